// TLS records, both as an attacker on the path alters them and as a peer with the keys chooses their content.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "support/websocket_pair.h"

namespace braidcast {
namespace {

void check_records(FuzzedDataProvider& input) {
  const bool is_tls13 = input.ConsumeBool();
  const auto make_records = [&] { return is_tls13 ? TlsRecords(Secret{1}) : TlsRecords(AesBlock{1}, GcmNonce{2}); };
  TlsRecords writer = make_records();
  TlsRecords reader = make_records();
  const auto type = TlsContentType{input.ConsumeIntegral<std::uint8_t>()};
  const Bytes content = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>());
  if (content.empty()) return;
  OutputBuffer output;
  writer.write_records(type, std::array{ByteView(content)}, kMaxTlsContentSize, output);
  const ByteView written = output.take_bytes();
  Bytes record(written.begin(), written.end());
  Bytes truncated(record.begin(), record.begin() + input.ConsumeIntegralInRange<int>(0, std::ssize(record) - 1));
  assert_invariant(!reader.read_record(truncated), "a truncated record is not authentic");
  const std::optional<TlsContent> result = reader.read_record(record);
  // In TLS 1.3, the type 0 is padding.
  assert_invariant(
      type == TlsContentType{0} || (result && result->type == type && std::ranges::equal(result->bytes, content)),
      "a record keeps its type and content");
}

void check_altered_stream(FuzzedDataProvider& input) {
  static const auto kCredentials = [] {
    const TlsTestCredentials files;
    return std::array{files.load_server(), files.load_client(TLS1_2_VERSION), files.load_client(TLS1_3_VERSION)};
  }();
  WebSocketPair pair(kCredentials[0], kCredentials[input.ConsumeIntegralInRange(1, 2)]);
  const Bytes datagram(100, 7);
  try {
    for (int flight = 0; flight < 10; ++flight) {
      WebSocketPair::Side& side = flight % 2 == 0 ? pair.client : pair.server;
      if (side.stream.is_open()) side.stream.send_datagrams(std::array{ByteView(datagram)}, side.output);
      const ByteView sent = side.output.take_bytes();
      Bytes bytes(sent.begin(), sent.end());
      if (input.ConsumeBool()) {
        const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size());
        const std::string replacement = input.ConsumeRandomLengthString(600);
        bytes.resize(std::max(bytes.size(), offset + replacement.size()));
        std::ranges::copy(replacement, bytes.data() + offset);
      }
      for (const Bytes& received : pair.get_peer(side).receive_bytes(bytes))
        assert_invariant(received == datagram, "only authentic datagrams arrive");
    }
  } catch (const StreamError&) {
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? check_records(input) : check_altered_stream(input);
  return 0;
}

}  // namespace braidcast
