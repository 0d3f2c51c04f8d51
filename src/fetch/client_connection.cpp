#include "fetch/client_connection.h"

namespace braidcast {

ClientConnection::ClientConnection(const ConnectionOffer& offer, const Credential& credential)
    : offer_(offer),
      claims_(credential.claims),
      key_(derive_connection_key(credential, offer.nonce, offer.connection_id)) {}

void ClientConnection::rebind_connection(const Credential& credential) {
  key_.stream = credential.stream;
  rebinding_ = {compute_rebinding_proof(credential, offer_.connection_id), credential.claims};
  rebinding_sequence_ = UINT32_MAX;
}

void ClientConnection::send_request(TimePoint now, Request& request, NodeOutput& output) {
  request.connection_id = offer_.connection_id;
  request.sequence = ++request_sequence_;
  if (!is_open()) request.opening = ConnectionOpening{offer_.nonce, claims_};
  if (is_open() && rebinding_) {
    request.rebinding = rebinding_;
    rebinding_sequence_ = std::min(rebinding_sequence_, request_sequence_);
  }
  request.address_token = address_token_;
  request.report.played_count = played_count_ += request.report.played_count;
  request.report.skipped_count = skipped_count_ += request.report.skipped_count;
  request_times_[request_sequence_ % kRequestTimeCount] = now;
  MessageBuffer buffer;
  output.send_message(offer_.endpoint, encode_message(request, key_, buffer));
}

void ClientConnection::send_corruption_report(const Endpoint& seeder, NodeOutput& output) const {
  MessageBuffer buffer;
  const CorruptionReport report{offer_.connection_id, get_next_sequence(), seeder};
  output.send_message(offer_.endpoint, encode_message(report, key_, buffer));
}

std::optional<Status> ClientConnection::decode_status(ByteView payload) const {
  std::optional<Status> status = verify_mac(payload, key_) ? decode_message<Status>(payload) : std::nullopt;
  if (status && status->request_sequence < min_answered_sequence_) status.reset();
  return status;
}

std::optional<Status> ClientConnection::accept_status(ByteView payload) {
  std::optional<Status> status = decode_status(payload);
  if (!status || status->sequence <= status_sequence_ || status->request_sequence > request_sequence_) {
    return std::nullopt;
  }
  status_sequence_ = status->sequence;
  if (status->request_sequence >= challenge_sequence_) address_token_.reset();
  if (status->request_sequence >= rebinding_sequence_) rebinding_.reset();
  return status;
}

bool ClientConnection::accept_challenge(ByteView payload) {
  const std::optional<Challenge> challenge = decode_message<Challenge>(payload);
  if (!challenge || !verify_mac(payload, key_) || address_token_ == challenge->address_token) return false;
  address_token_ = challenge->address_token;
  challenge_sequence_ = get_next_sequence();
  return true;
}

std::optional<Reset> ClientConnection::decode_reset(ByteView payload) const {
  const std::optional<Reset> reset = decode_message<Reset>(payload);
  return reset && reset->connection_id == offer_.connection_id ? reset : std::nullopt;
}

std::optional<TimePoint> ClientConnection::find_request_time(std::uint32_t sequence) const {
  if (sequence == 0 || sequence > request_sequence_ || request_sequence_ - sequence >= kRequestTimeCount) {
    return std::nullopt;
  }
  return request_times_[sequence % kRequestTimeCount];
}

}  // namespace braidcast
