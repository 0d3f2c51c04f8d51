#pragma once

#include <atomic>
#include <cmath>
#include <optional>
#include <vector>

#include "common/random.h"
#include "protocol/keys.h"

namespace braidcast {

// The streams of a `load` run, among which its viewers choose. Thread-safe.
class LoadStreams {
 public:
  // `tokens` has one for each stream, with the most popular first. A `switch_interval` of 0 means no switch.
  LoadStreams(std::vector<ViewerToken> tokens, double zipf_exponent, Duration switch_interval)
      : tokens_(std::move(tokens)),
        zipf_exponent_(zipf_exponent),
        switch_interval_(switch_interval),
        has_ended_(tokens_.size()) {}

  [[nodiscard]] const std::vector<ViewerToken>& get_tokens() const { return tokens_; }
  void record_end(int stream_index) { has_ended_[stream_index] = true; }

  // Draws by Zipf's law from the streams that have not ended, apart from `current_index`.
  [[nodiscard]] std::optional<int> draw_stream_index(Random& random, std::optional<int> current_index = {}) const {
    std::optional<int> result;
    double total_weight = 0;
    for (int index = 0; index < std::ssize(tokens_); ++index) {
      if (index == current_index || has_ended_[index]) continue;
      const double weight = std::pow(index + 1, -zipf_exponent_);
      total_weight += weight;
      if (!result || random.draw_bernoulli(weight / total_weight)) result = index;
    }
    return result;
  }

  [[nodiscard]] TimePoint draw_switch_time(TimePoint now, Random& random) const {
    return switch_interval_ == 0s ? kNever : now + random.draw_between(switch_interval_ / 2, switch_interval_ * 3 / 2);
  }

 private:
  std::vector<ViewerToken> tokens_;
  double zipf_exponent_;
  Duration switch_interval_;
  std::vector<std::atomic<bool>> has_ended_;
};

}  // namespace braidcast
