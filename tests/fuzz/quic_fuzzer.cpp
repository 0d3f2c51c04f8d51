// The frames of correctly encrypted packets, from a client that has no token.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "support/raw_quic_client.h"

namespace braidcast {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  RawQuicClient client;
  assert_invariant(client.server.get_session_count() == 1, "the handshake opens a session");
  std::array<std::int64_t, 4> send_budgets{INT32_MAX};  // By port. The handshake has validated only the first.
  client.handle_reply = [&](const Endpoint& destination, ByteView packet, ByteView /*frames*/) {
    send_budgets.at(destination.port) -= std::ssize(packet);
    assert_invariant(send_budgets[destination.port] >= 0, "an unvalidated address gets at most three times its bytes");
  };
  for (FuzzedDataProvider input(data, size); input.remaining_bytes() > 0;) {
    const std::string frames = input.ConsumeRandomLengthString(RawQuicClient::kMaxFramesSize);
    const auto number_step = input.ConsumeIntegralInRange<std::uint32_t>(1, 3);
    const Endpoint source{.port = input.ConsumeIntegralInRange<std::uint16_t>(0, 3)};
    client.now += input.ConsumeIntegral<std::uint8_t>() * 1ms;
    send_budgets[source.port] += 3 * (RawQuicClient::kPacketOverhead + frames.size());
    client.send_frames(view_bytes(frames), number_step, source);
  }
  client.server.process_timeouts(std::max(client.now + 1ms, TimePoint{10s}));
  assert_invariant(client.server.get_session_count() == 0, "a session without a token ends after 10 s");
  return 0;
}

}  // namespace braidcast
