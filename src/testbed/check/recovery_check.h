// The `recovery` promise.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "testbed/check/delivery_prover.h"
#include "testbed/check/viewer_checks.h"

namespace braidcast {

// The failure of a seeder while it was serving a viewer.
struct SenderFailure {
  RecordTime time{};
  const SenderSpan* span = nullptr;
};

// Why a skip after a sender's failure does not count.
enum class RecoveryExemption : std::uint8_t { kViewerLink, kUtilization, kPublicationOutage };
inline constexpr std::array kRecoveryExemptionNames{"viewer_link", "utilization", "publication_outage"};

class RecoveryChecker {
 public:
  using ExemptSkipCounts = std::array<std::int64_t, kRecoveryExemptionNames.size()>;

  explicit RecoveryChecker(const RunTimeline& timeline);

  [[nodiscard]] std::vector<SenderFailure> find_sender_failures(const ViewerRecord& viewer) const;
  // Returns the number of `failures` to which the check applied.
  int check_viewer(const ViewerRecord& viewer, const ViewerOutcome& outcome, std::span<const SenderFailure> failures);
  // Call it after the last check_viewer, because a proof of impossibility needs the demand of all viewers.
  void report_violations(ViolationLog& violations);
  // By RecoveryExemption. Each viewer's skip of a segment counts once.
  [[nodiscard]] const ExemptSkipCounts& get_exempt_skip_counts() const { return exempt_skip_counts_; }

 private:
  struct SegmentConditions {
    double utilization = 0;                     // The peak between its ingest and its deadline.
    std::optional<RecordTime> outage_end_time;  // Of the outages that held it up.
  };
  // What one failure demands of one viewer. All indexes are of segments that are not exempt, in ascending order.
  struct FailureOutcome {
    const ViewerProfile* viewer = nullptr;
    SenderFailure failure;
    std::vector<std::size_t> required_indexes;  // Ingested over 1 s after the failure.
    std::vector<std::size_t> skipped_indexes;
  };
  // The sums over one viewer's failures.
  struct ViewerTotals {
    absl::flat_hash_map<std::size_t, RecoveryExemption> exempt_skips;  // By segment index.
    absl::flat_hash_set<std::size_t> required_indexes;
  };
  using ViewerSegmentSet = absl::flat_hash_set<std::pair<const ViewerProfile*, std::size_t>>;

  // Returns whether the check applied to any segment.
  bool check_failure(const ViewerRecord& viewer, const ViewerOutcome& outcome, const SenderFailure& failure,
                     ViewerTotals& totals);
  [[nodiscard]] bool breaks_promise(const FailureOutcome& outcome) const;
  // Moves to `exempt_skips` the segments that an outage held up until the network could not carry them in time.
  void exempt_backlog(FailureOutcome& outcome, ViewerSegmentSet& exempt_skips);
  [[nodiscard]] std::string find_impossibility(FailureOutcome outcome);
  [[nodiscard]] std::optional<RecoveryExemption> find_exemption(const ViewerProfile& profile,
                                                                const ViewerOutcome& outcome,
                                                                const StreamSegment& segment);

  const RunTimeline& timeline_;
  DeliveryProver prover_;
  std::vector<FailureOutcome> violations_;
  absl::flat_hash_map<Endpoint, int> seeder_indexes_;
  std::vector<SegmentConditions> conditions_;  // By segment index.
  ExemptSkipCounts exempt_skip_counts_{};
};

}  // namespace braidcast
