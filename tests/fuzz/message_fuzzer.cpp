// Whatever a decoder accepts must encode to the same bytes, apart from the MAC.
#include "fuzz/fuzz_support.h"
#include "protocol/token_messages.h"
#include "protocol/wire.h"
#include "testbed/check/wire_observer.h"

namespace braidcast {
namespace {

template <typename Message>
void check_encoding(const std::optional<Message>& message, ByteView payload) {
  if (!message) return;
  if constexpr (requires { message->version; }) {
    if (message->version != kProtocolVersion) return;
  }
  MessageBuffer buffer;
  if constexpr (requires { encode_message(*message, buffer); }) {
    assert_invariant(std::ranges::equal(encode_message(*message, buffer), payload), "a message has one encoding");
  } else {
    const ByteView encoded = encode_message(*message, MacKey{}, buffer);
    assert_invariant(verify_mac(encoded, MacKey{}), "an encoded message has a valid MAC");
    assert_invariant(
        std::ranges::equal(encoded.first(encoded.size() - kMacSize), payload.first(payload.size() - kMacSize)),
        "a message has one encoding");
  }
}

// The promise checker has a decoder of its own.
void check_observer(ByteView payload) {
  const std::optional<ObservedRequest> observed = observe_request(payload);
  const std::optional<Request> request = decode_message<Request>(payload);
  assert_invariant(!request || (observed && observed->connection_id == request->connection_id &&
                                std::ranges::equal(observed->jobs, request->jobs, {}, &ObservedJob::id, &Job::id) &&
                                std::ranges::equal(observed->canceled_job_ids, request->canceled_jobs)),
                   "the checker sees the jobs that a server sees");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView payload(data, std::min(size, kPacketSize));
  check_encoding(decode_message<Hello>(payload), payload);
  check_encoding(decode_message<Welcome>(payload), payload);
  check_encoding(decode_message<Refusal>(payload), payload);
  check_encoding(decode_message<Request>(payload), payload);
  check_encoding(decode_message<Status>(payload), payload);
  check_encoding(decode_message<Challenge>(payload), payload);
  check_encoding(decode_message<Reset>(payload), payload);
  check_encoding(decode_message<CorruptionReport>(payload), payload);
  check_encoding(decode_control_message<Heartbeat>(payload), payload);
  check_encoding(decode_control_message<HeartbeatReply>(payload), payload);
  check_encoding(decode_control_message<EpochReport>(payload), payload);
  check_encoding(decode_control_message<HeartbeatRefusal>(payload), payload);
  check_encoding(decode_control_message<Notice>(payload), payload);
  check_encoding(decode_control_message<Relay>(payload), payload);
  check_encoding(decode_control_message<Inventory>(payload), payload);
  check_encoding(decode_control_message<UplinkProbe>(payload), payload);
  check_encoding(decode_control_message<DeliveryCount>(payload), payload);
  check_encoding(decode_control_message<RevocationMessage>(payload), payload);
  check_encoding(decode_control_message<ViewerReport>(payload), payload);
  check_observer(payload);
  return 0;
}

}  // namespace braidcast
