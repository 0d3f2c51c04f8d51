#pragma once

#include "protocol/messages.h"

namespace braidcast {

// The rate that a client asks one sender for, and the rates that the sender grants.
class SenderGrant {
 public:
  [[nodiscard]] DataRate get_desired_rate() const { return desired_rate_; }
  void set_desired_rate(DataRate rate) { desired_rate_ = rate; }
  // As in a Request.
  [[nodiscard]] DataRate get_required_rate() const { return required_rate_; }
  void set_required_rate(DataRate rate) { required_rate_ = rate; }
  [[nodiscard]] DataRate get_committed_rate() const { return committed_rate_; }
  // Whether a Status of the present connection has had a grant.
  [[nodiscard]] bool was_granted() const { return was_granted_; }
  // Whether the sender committed clearly less than it was asked for.
  [[nodiscard]] bool is_partial() const { return is_partial_; }
  [[nodiscard]] DataRate get_burst_rate() const { return burst_rate_; }
  // Whether the desired rate is far from what the sender was told.
  [[nodiscard]] bool has_large_change() const;

  // Presumes the `available_rate` of a Welcome, for the jobs of the opening request.
  void reset_rates(DataRate available_rate);
  void receive_status(const Status& status, DataRate upload_cap);
  // Returns the desired rate for the request with the number `sequence`.
  DataRate update_requested_rate(std::uint32_t sequence, bool is_cap_scarce);

 private:
  DataRate desired_rate_;
  DataRate required_rate_;
  DataRate requested_rate_;  // The desired rate that the sender was last told, from request `rate_sequence_` on.
  std::uint32_t rate_sequence_ = 0;
  DataRate committed_rate_;
  DataRate burst_rate_;
  bool is_partial_ = false;
  bool was_granted_ = false;
};

}  // namespace braidcast
