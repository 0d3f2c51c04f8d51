#include "protocol/messages.h"

#include "protocol/message_fields.h"

namespace braidcast {

MessageKey derive_handshake_key(const Credential& credential) {
  return {derive_mac_key(credential.secret, "handshake"), credential.stream};
}

MessageKey derive_connection_key(const Credential& credential, std::uint64_t nonce, ConnectionId connection_id) {
  ByteArray<sizeof nonce + sizeof connection_id> context;
  WireWriter writer(context);
  writer.write_u64(nonce);
  writer.write_u64(connection_id);
  return {derive_mac_key(credential.secret, "connection", context), credential.stream};
}

std::uint64_t compute_rebinding_proof(const Credential& credential, ConnectionId connection_id) {
  ByteArray<sizeof connection_id> input;
  WireWriter(input).write_u64(connection_id);
  return compute_mac(derive_mac_key(credential.secret, "rebinding"), input);
}

template <typename Message>
std::optional<Message> decode_message(ByteView payload) {
  std::optional<Message> message(std::in_place);
  WireReader reader(payload);
  read_message(reader, *message);
  if (!reader.is_complete()) message.reset();
  return message;
}

template std::optional<Hello> decode_message(ByteView payload);
template std::optional<Welcome> decode_message(ByteView payload);
template std::optional<StreamList> decode_message(ByteView payload);
template std::optional<Refusal> decode_message(ByteView payload);
template std::optional<Request> decode_message(ByteView payload);
template std::optional<Status> decode_message(ByteView payload);
template std::optional<Challenge> decode_message(ByteView payload);
template std::optional<Reset> decode_message(ByteView payload);
template std::optional<CorruptionReport> decode_message(ByteView payload);

bool verify_mac(ByteView payload, const MessageKey& key) {
  if (payload.size() <= kMacSize || peek_stream(payload) != key.stream) return false;
  return WireReader(payload.last(kMacSize)).read_u64() ==
         compute_mac(key.mac_key, payload.first(payload.size() - kMacSize));
}

}  // namespace braidcast
