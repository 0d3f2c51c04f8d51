// The parsers of addresses: braidcast:// links, HOST:PORT, input URLs and HTTP origin headers. None resolves a name.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "media/outputs/origin_check.h"
#include "media/sources/srt_settings.h"
#include "runtime/address/socket_address.h"
#include "runtime/address/stream_link.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

void check_link(const std::string& text) {
  std::optional<StreamLink> link;
  ignore_user_error([&] { link = parse_stream_link(text); });
  if (!link || link->seeders.empty()) return;
  assert_invariant(parse_stream_link(format_stream_link(*link)).seeders == link->seeders, "a link round-trips");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::string token = format_key(issue_viewer_token(sample::kPublisherKey, 1, 0));
  const std::string text(view_text(data, size));
  check_link(text);
  check_link("braidcast://" + text + "/" + token);
  ignore_user_error([&] { parse_host_and_port("address", text); });
  ignore_user_error([&] {
    if (const auto url = parse_input_url(text))
      std::ignore = parse_srt_settings(*url).accepts_stream_id(text.substr(text.rfind('&') + 1));
  });

  FuzzedDataProvider input(data, size);
  ignore_user_error([&] { std::ignore = OriginCheck("localhost", {text}); });
  static const OriginCheck origin_check("localhost", {"https://example.com/live/"});
  std::ignore = origin_check.check_request({input.ConsumeRandomLengthString(), input.ConsumeRandomLengthString(),
                                            input.ConsumeRandomLengthString(), input.ConsumeBool()});
  return 0;
}

}  // namespace braidcast
