#pragma once

#include "fetch/handshaker.h"

namespace braidcast {

// The client's end of one connection: keys, sequence numbers and address validation.
class ClientConnection {
 public:
  ClientConnection(const ConnectionOffer& offer, const Credential& credential);

  // Moves the connection to the token of `credential` and, which requires that it is open, to its stream.
  void rebind_connection(const Credential& credential);
  // Ignores the Statuses that answer the requests so far. They presume what the client knew of its stream then.
  void discard_pending_statuses() { min_answered_sequence_ = get_next_sequence(); }

  // Completes the connection fields of `request` and sends it under a new sequence number.
  void send_request(TimePoint now, Request& request, NodeOutput& output);
  void send_corruption_report(const Endpoint& seeder, NodeOutput& output) const;

  // Returns the Status in `payload` if it is authentic and newer than all before it.
  std::optional<Status> accept_status(ByteView payload);
  // Returns an authentic Status even if a later one has overtaken it.
  [[nodiscard]] std::optional<Status> decode_status(ByteView payload) const;
  // Returns whether `payload` is an authentic Challenge, which the next requests answer.
  bool accept_challenge(ByteView payload);
  // Returns the Reset in `payload` if it is for this connection.
  [[nodiscard]] std::optional<Reset> decode_reset(ByteView payload) const;

  [[nodiscard]] const ConnectionOffer& get_offer() const { return offer_; }
  [[nodiscard]] bool is_open() const { return status_sequence_ > 0; }

  [[nodiscard]] std::uint32_t get_next_sequence() const { return request_sequence_ + 1; }
  // Only the latest requests' times are kept.
  [[nodiscard]] std::optional<TimePoint> find_request_time(std::uint32_t sequence) const;

 private:
  static constexpr std::uint32_t kRequestTimeCount = 32;

  ConnectionOffer offer_;
  Claims claims_;
  MessageKey key_;
  std::uint32_t request_sequence_ = 0;
  std::uint32_t status_sequence_ = 0;
  std::optional<std::uint64_t> address_token_;
  std::uint32_t challenge_sequence_ = 0;  // The first request that answers the Challenge.
  std::optional<ConnectionRebinding> rebinding_;
  std::uint32_t rebinding_sequence_ = 0;  // The first request that carries it.
  std::uint32_t min_answered_sequence_ = 0;
  std::uint8_t played_count_ = 0;
  std::uint8_t skipped_count_ = 0;
  std::array<TimePoint, kRequestTimeCount> request_times_{};
};

}  // namespace braidcast
