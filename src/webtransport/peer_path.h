// The address to which a server sends, its validation and its amplification limit: RFC 9000, Sections 8 and 9.
#pragma once

#include <memory>
#include <optional>

#include "common/endpoint.h"
#include "common/time.h"

namespace braidcast {

using PathChallenge = ByteArray<8>;
PathChallenge generate_path_challenge();

class PeerPath {
 public:
  static constexpr std::size_t kAmplificationFactor = 3;

  explicit PeerPath(const Endpoint& address) : address_(address), validated_address_(address) {}

  // Both count UDP payloads of the current address.
  void add_received_size(std::size_t size) {
    if (send_budget_ != SIZE_MAX) send_budget_ += kAmplificationFactor * size;
  }
  void add_sent_size(std::size_t size) {
    if (send_budget_ != SIZE_MAX) send_budget_ -= std::min(size, send_budget_);
  }
  // The handshake or a Retry token has proven the first address.
  void remove_amplification_limit() { send_budget_ = SIZE_MAX; }

  // Starts to validate `address`, unless it is the validated one. A failure returns to that one.
  void change_address(TimePoint now, const Endpoint& address, Duration probe_timeout);
  // Returns a challenge if one is due. It must be padded to the minimum MTU if the budget allows that.
  std::optional<PathChallenge> process_timeout(TimePoint now);
  // Returns whether `data` completes the validation.
  bool receive_response(TimePoint now, ByteView data);

  [[nodiscard]] const Endpoint& get_address() const { return address_; }
  [[nodiscard]] const Endpoint& get_validated_address() const { return validated_address_; }
  [[nodiscard]] std::size_t get_send_budget() const { return send_budget_; }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return validation_ ? std::min(validation_->challenge_time, validation_->end_time) : kNever;
  }

 private:
  struct SentChallenge {
    PathChallenge data;
    bool is_padded = false;
  };
  struct Validation {
    TimePoint challenge_time;
    TimePoint end_time;
    Duration interval;
    std::vector<SentChallenge> challenges;
  };

  std::size_t send_budget_ = 0;  // SIZE_MAX once the peer has proven that it receives at `address_`.
  std::unique_ptr<Validation> validation_;
  Endpoint address_;
  Endpoint validated_address_;
};

}  // namespace braidcast
