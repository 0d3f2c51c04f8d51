// The parsers of URLs, upgrades and frames, without TLS.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "support/websocket_pair.h"
#include "websocket/websocket_upgrade.h"

namespace braidcast {
namespace {

// Returns the datagrams, with an empty one for an error, and what the side has sent.
std::pair<std::vector<Bytes>, std::size_t> receive_chunks(bool is_server, bool is_open, Bytes bytes,
                                                          std::size_t chunk_size) {
  WebSocketPair pair(nullptr, nullptr);
  if (is_open) pair.complete_handshake();
  WebSocketPair::Side& side = is_server ? pair.server : pair.client;
  std::vector<Bytes> datagrams;
  try {
    for (MutableByteView remainder = bytes; !remainder.empty();) {
      side.stream.receive_bytes(take_prefix(remainder, chunk_size), side.output, [&](ByteView datagram) {
        assert_invariant(!datagram.empty() && datagram.size() <= 1500, "a datagram fits a packet");
        datagrams.emplace_back(datagram.begin(), datagram.end());
      });
    }
  } catch (const StreamError&) {
    datagrams.emplace_back();
  }
  if (side.stream.has_control_frame()) side.stream.send_control_frame(side.output);
  return {datagrams, side.output.take_bytes().size()};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (const auto url = parse_websocket_url(view_text(data, size))) {
    assert_invariant(parse_websocket_url(format_websocket_url(*url)) == url, "a formatted URL parses to itself");
    assert_invariant(answer_upgrade_request(format_upgrade_request(*url, generate_upgrade_key())).is_accepted,
                     "a host cannot alter the request");
    MemberRecord record;
    record.extensions = encode_member_extensions(url);
    assert_invariant(find_websocket_url(record) == url, "a member record carries every URL");
  }

  FuzzedDataProvider input(data, size);
  const bool is_server = input.ConsumeBool();
  const bool is_open = input.ConsumeBool();
  const auto chunk_size = input.ConsumeIntegralInRange<std::size_t>(1, 64);
  static const std::string kRequest = format_upgrade_request({"localhost", 443}, "dGhlIHNhbXBsZSBub25jZQ==");
  static const std::string kResponse = answer_upgrade_request(kRequest).text;
  const std::string prefix =
      (is_server ? kRequest : kResponse).substr(0, is_open ? 0 : input.ConsumeIntegral<std::uint8_t>());
  Bytes bytes(prefix.begin(), prefix.end());
  std::ranges::copy(input.ConsumeRemainingBytes<std::uint8_t>(), std::back_inserter(bytes));
  assert_invariant(
      receive_chunks(is_server, is_open, bytes, chunk_size) == receive_chunks(is_server, is_open, bytes, SIZE_MAX),
      "the result does not depend on how TCP cuts the stream");
  return 0;
}

}  // namespace braidcast
