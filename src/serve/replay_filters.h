// Sliding windows that detect repeated request sequence numbers and job IDs.
#pragma once

#include <bitset>

#include "protocol/messages.h"

namespace braidcast {

class RequestReplayFilter {
 public:
  [[nodiscard]] bool is_new(std::uint32_t sequence) const {
    if (sequence >= highest_) return sequence > highest_;
    const std::uint32_t bit = highest_ - 1 - sequence;
    return sequence != 0 && bit < 32 && (mask_ >> bit & 1) == 0;
  }

  // Requires is_new(sequence).
  void add_sequence(std::uint32_t sequence) {
    if (sequence < highest_) {
      mask_ |= 1U << (highest_ - 1 - sequence);
      return;
    }
    const std::uint32_t shift = sequence - highest_;
    const std::uint64_t received = std::uint64_t{mask_} << 1 | (highest_ != 0 ? 1 : 0);
    mask_ = shift > 32 ? 0 : static_cast<std::uint32_t>(received << (shift - 1));
    highest_ = sequence;
  }

  [[nodiscard]] std::uint32_t get_highest() const { return highest_; }
  // As Status::request_mask.
  [[nodiscard]] std::uint32_t get_mask() const { return mask_; }

 private:
  std::uint32_t highest_ = 0;
  std::uint32_t mask_ = 0;
};

class JobReplayFilter {
 public:
  // Returns false if `id` was added before, or is kJobIdWindow or more behind the newest.
  bool add_id(JobId id) {
    if (is_empty_) newest_ = id;
    is_empty_ = false;
    const int distance = static_cast<std::int16_t>(id - newest_);
    if (distance <= -kJobIdWindow) return false;
    if (distance >= kJobIdWindow) {
      seen_.reset();
      newest_ = id;
    }
    while (distance > 0 && newest_ != id) seen_[++newest_ % kJobIdWindow] = false;
    if (seen_[id % kJobIdWindow]) return false;
    seen_[id % kJobIdWindow] = true;
    return true;
  }

 private:
  std::bitset<kJobIdWindow> seen_;
  JobId newest_ = 0;
  bool is_empty_ = true;
};

}  // namespace braidcast
