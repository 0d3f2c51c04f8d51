// The `recovery` promise.
#pragma once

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

  RecoveryChecker(const RunTimeline& timeline, ViolationLog& violations);

  [[nodiscard]] std::vector<SenderFailure> find_sender_failures(const ViewerRecord& viewer) const;
  // Returns the number of `failures` to which the check applied.
  int check_viewer(const ViewerRecord& viewer, const ViewerOutcome& outcome, std::span<const SenderFailure> failures);
  // By RecoveryExemption. Each viewer's skip of a segment counts once.
  [[nodiscard]] const ExemptSkipCounts& get_exempt_skip_counts() const { return exempt_skip_counts_; }

 private:
  struct SegmentConditions {
    double utilization = 0;                          // The peak between its ingest and its deadline.
    std::optional<RecordTime> delayed_publish_time;  // As far as an outage explains it.
  };
  using ExemptSkips = absl::flat_hash_map<std::size_t, RecoveryExemption>;  // By segment index.

  // Returns whether the check applied to any segment.
  bool check_failure(const ViewerRecord& viewer, const ViewerOutcome& outcome, const SenderFailure& failure,
                     ExemptSkips& exempt_skips);
  [[nodiscard]] RecordTime find_insufficient_link_time(const ViewerProfile& profile, TimeInterval interval) const;
  [[nodiscard]] std::optional<RecoveryExemption> find_segment_exemption(const ViewerProfile& profile,
                                                                        const StreamSegment& segment) const;

  const RunTimeline& timeline_;
  ViolationLog& violations_;
  absl::flat_hash_map<Endpoint, int> seeder_indexes_;
  std::vector<SegmentConditions> conditions_;  // By segment index.
  ExemptSkipCounts exempt_skip_counts_{};
};

}  // namespace braidcast
