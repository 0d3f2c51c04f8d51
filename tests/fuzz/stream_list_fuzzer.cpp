// A seeder answers a viewer's query for streams with arbitrary authentic pages.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "protocol/stream_names.h"
#include "support/sample_segment.h"
#include "viewer/stream_query.h"

namespace braidcast {
namespace {

constexpr Endpoint kSeeder{.port = 1};

struct HelloRecorder : NodeOutput {
  void send_burst(const Burst& burst) override { hello = decode_message<Hello>(burst.message).value(); }
  void emit_event(Event /*event*/) override {}

  Hello hello;
};

StreamList draw_page(FuzzedDataProvider& input, const Hello& hello) {
  StreamList page{.nonce = hello.nonce, .cursor = hello.stream_list_cursor.value(), .has_more = input.ConsumeBool()};
  page.streams.resize(input.ConsumeIntegralInRange(0, 8));
  for (StreamListEntry& stream : page.streams) {
    stream.name =
        input.PickValueInArray({"league/", "league/x", "cup/"}) + std::to_string(input.ConsumeIntegral<std::uint8_t>());
  }
  return page;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Credential credential = issue_viewer_token(sample::kPublisherKey, 1, 0, {"league"}).credential;
  FuzzedDataProvider input(data, size);
  HelloRecorder output;
  StreamQuery query(credential, "", {}, 1, output);
  for (TimePoint now{1s}; input.remaining_bytes() > 0 && !query.is_finished(); now += 50ms) {
    query.process_timeouts(now, {&kSeeder, 1});
    MessageBuffer buffer;
    const ByteView page = encode_message(draw_page(input, output.hello), derive_handshake_key(credential), buffer);
    query.receive_datagram(now, {kSeeder, page});
  }
  const std::vector<StreamListEntry>& streams = query.get_result().streams;
  assert_invariant(std::ssize(streams) <= 4 * std::ptrdiff_t{kMaxStreamCount}, "a list is bounded");
  for (std::size_t index = 0; index < streams.size(); ++index) {
    assert_invariant(has_stream_prefix(streams[index].name, "league"), "the token covers each listed stream");
    assert_invariant(index == 0 || streams[index - 1].name < streams[index].name, "names are ordered and unique");
  }
  return 0;
}

}  // namespace braidcast
