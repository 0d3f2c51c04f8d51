#pragma once

#include <map>

#include "common/random.h"
#include "common/token_bucket.h"
#include "serve/revocation_log.h"

namespace braidcast {

// Reads what one peer has and `log` lacks, by descending into the ranges whose hash sums differ. A missing revocation
// takes at most four round trips, whatever else the two have.
class RevocationTransfer {
 public:
  RevocationTransfer(TimePoint now, const RevocationLog& log, DataRate request_rate, std::uint64_t peer_cookie);

  // Returns false if no request awaits `answer`. `has_new_revocation` is whether the log has taken its revocation.
  bool receive_answer(TimePoint now, const RevocationMessage& answer, bool has_new_revocation);
  void queue_retries(TimePoint now);
  // Call it until it returns std::nullopt.
  std::optional<RevocationMessage> dequeue_request(TimePoint now);

  [[nodiscard]] bool is_complete() const { return unrequested_ranges_.empty() && requests_.empty(); }
  // Whether the peer is silent, or its answers bring neither a revocation nor another top-level range.
  [[nodiscard]] bool has_failed(TimePoint now) const;

 private:
  struct PendingRequest {
    std::uint64_t peer_sum = 0;
    TimePoint send_time;
  };

  void queue_children(const HashRange& range, std::span<const std::uint64_t> sums);

  const RevocationLog& log_;
  std::uint64_t peer_cookie_;
  Random random_{peer_cookie_};
  TokenBucket budget_;
  std::vector<std::pair<HashRange, std::uint64_t>> unrequested_ranges_;  // A stack, with the peer's sums.
  std::map<HashRange, PendingRequest> requests_;
  TimePoint answer_time_;
  TimePoint progress_time_;
};

// Whether `answer` is for a top-level range, and shows a revocation that `log` has too. A transfer accepts at most
// HashRange::kChildCount of these, so they measure the progress of its comparison.
[[nodiscard]] bool is_shared_top_level_range(const RevocationLog& log, const RevocationMessage& answer);

// Returns std::nullopt for a single hash that `log` lacks.
std::optional<RevocationMessage> answer_range_request(const RevocationLog& log, const HashRange& range);

}  // namespace braidcast
