#include <fuzzer/FuzzedDataProvider.h>

#include <set>

#include "fuzz/fuzz_support.h"
#include "webtransport/http3_acceptor.h"
#include "webtransport/quic_packets.h"

namespace braidcast {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (const auto id = is_quic_packet({data, size}) ? parse_destination_id({data, size}) : std::nullopt) {
    assert_invariant(encode_stateless_reset({}, *id, size).size() < size, "a reset is smaller than its cause");
    if (const auto initial = parse_initial_packet({}, {}, {}, {data, size})) {
      assert_invariant(encode_retry({}, {}, {}, *initial).size() < size, "a Retry is smaller than its cause");
    }
  }

  static const std::array kValidPrefixes{Bytes{}, encode_control_stream(),
                                         encode_headers_frame({{":method", "CONNECT"},
                                                               {":protocol", "webtransport"},
                                                               {":scheme", "https"},
                                                               {":authority", "seeder"},
                                                               {":path", kWebTransportPath}})};
  FuzzedDataProvider input(data, size);
  Http3Acceptor acceptor;
  std::set<std::int64_t> answered_ids;
  while (input.remaining_bytes() > 0) {
    const std::int64_t stream_id = 2 * input.ConsumeIntegralInRange(0, 7);
    Bytes bytes = kValidPrefixes[input.ConsumeIntegralInRange<std::size_t>(0, kValidPrefixes.size() - 1)];
    std::ranges::copy(input.ConsumeRandomLengthString(), std::back_inserter(bytes));
    for (const StreamData& response : acceptor.receive_stream_data(stream_id, bytes, input.ConsumeBool())) {
      assert_invariant(response.stream_id % 4 == 0, "a response is on a client's bidirectional stream");
      assert_invariant(answered_ids.insert(response.stream_id).second, "a request has one response");
      assert_invariant(response.is_last != (response.stream_id == acceptor.get_session_id()),
                       "only the session stays open");
    }
  }
  assert_invariant(!acceptor.receive_datagram({data, size}) || acceptor.get_session_id(), "a datagram needs a session");
  return 0;
}

}  // namespace braidcast
