// Whatever a decoder accepts must encode to the same bytes, apart from the MAC, unknown extensions and padding.
#include "fuzz/fuzz_support.h"
#include "protocol/catalog_messages.h"
#include "protocol/cdn_access.h"
#include "protocol/receive_queue.h"
#include "protocol/survey_messages.h"
#include "protocol/token_messages.h"
#include "protocol/wire.h"
#include "testbed/check/wire_observer.h"

namespace braidcast {
namespace {

template <typename Message>
constexpr bool kHasMac = requires(const Message& message, MessageBuffer& buffer) {
  encode_message(message, MessageKey{}, buffer);
};

template <typename Message>
void check_encoding(const std::optional<Message>& message, ByteView payload) {
  if (!message) return;
  if constexpr (requires { message->version; }) {
    if (message->version != kProtocolVersion) return;
  }
  MessageBuffer buffer;
  ByteView encoded;
  if constexpr (kHasMac<Message>) {
    const MessageKey key{.stream = peek_stream(payload).value()};
    encoded = encode_message(*message, key, buffer);
    assert_invariant(verify_mac(encoded, key), "an encoded message has a valid MAC");
    encoded = encoded.first(encoded.size() - kMacSize);
    payload = payload.first(payload.size() - kMacSize);
  } else {
    encoded = encode_message(*message, buffer);
  }
  if constexpr (std::is_same_v<Message, Hello>) {
    // The sender chooses the size of the padding.
    const Claims& claims = message->claims;
    encoded = encoded.first(kHelloRoleOffset + kClaimsSize + 1 + 4 * claims.scopes.count +
                            (claims.viewer_limit > 0 ? 4 : 0) + 2);
    payload = payload.first(encoded.size());
  }
  if constexpr (std::is_same_v<Message, Refusal>) {
    // Another version defines the rest.
    if (message->reason == Refusal::Reason::kUnsupportedVersion) payload = payload.first(encoded.size());
  }
  WireReader reader(payload);
  for (const std::uint8_t expected : encoded) {
    for (std::uint8_t byte = reader.read_u8(); byte != expected; byte = reader.read_u8()) {
      assert_invariant(byte != 0 && byte % 2 == 0, "the encoder omits only whole extensions of even types");
      reader.read_bytes(reader.read_u8());
    }
  }
  assert_invariant(reader.is_complete(), "a message has one encoding");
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
  const ByteView payload(data, std::min(size, kMaxMessageSize));
  check_encoding(decode_message<Hello>(payload), payload);
  check_encoding(decode_message<Welcome>(payload), payload);
  check_encoding(decode_message<Refusal>(payload), payload);
  check_encoding(decode_message<Request>(payload), payload);
  check_encoding(decode_message<Status>(payload), payload);
  check_encoding(decode_message<Challenge>(payload), payload);
  check_encoding(decode_message<Reset>(payload), payload);
  check_encoding(decode_message<CorruptionReport>(payload), payload);
  check_encoding(decode_message<StreamList>(payload), payload);
  check_encoding(decode_control_message<Heartbeat>(payload), payload);
  check_encoding(decode_control_message<HeartbeatReply>(payload), payload);
  check_encoding(decode_control_message<EpochReport>(payload), payload);
  check_encoding(decode_control_message<HeartbeatRefusal>(payload), payload);
  check_encoding(decode_control_message<Notice>(payload), payload);
  check_encoding(decode_control_message<Relay>(payload), payload);
  check_encoding(decode_control_message<Inventory>(payload), payload);
  check_encoding(decode_control_message<UplinkProbe>(payload), payload);
  check_encoding(decode_control_message<RevocationMessage>(payload), payload);
  check_encoding(decode_control_message<ViewerReport>(payload), payload);
  check_encoding(decode_control_message<LeaseRequest>(payload), payload);
  check_encoding(decode_control_message<LeaseReply>(payload), payload);
  check_encoding(decode_control_message<CatalogMessage>(payload), payload);
  check_encoding(decode_control_message<SurveyQuery>(payload), payload);
  check_encoding(decode_control_message<SurveyAnswer>(payload), payload);
  check_encoding(decode_control_message<AccessQuery>(payload), payload);
  check_encoding(decode_control_message<AccessAnswer>(payload), payload);
  if (const auto credential = parse_cdn_credential(format_hex(payload)))
    assert_invariant(format_cdn_credential(*credential) == format_hex(payload), "a credential has one text form");
  check_observer(payload);
  return 0;
}

}  // namespace braidcast
