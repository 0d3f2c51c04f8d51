#include "fuzz/fuzz_support.h"
#include "protocol/keys.h"

namespace braidcast {
namespace {

template <typename Key>
void check_parser(Key (*parse_key)(std::string_view), std::string_view text) {
  ignore_user_error([&] {
    assert_invariant(text.find(format_key(parse_key(text))) != std::string_view::npos, "a key has one text form");
  });
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  check_parser(parse_publisher_key, view_text(data, size));
  check_parser(parse_seeder_key, view_text(data, size));
  check_parser(parse_viewer_token, view_text(data, size));
  ignore_user_error([&] { parse_issuer_key(view_text(data, size)); });  // These two also accept a publisher key.
  ignore_user_error([&] { parse_stream_key(view_text(data, size)); });
  return 0;
}

}  // namespace braidcast
