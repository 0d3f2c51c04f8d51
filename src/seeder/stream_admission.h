// What a seeder knows of one stream's admission, from its own replica and from the reports of its peers. It outlasts
// the replica, and a restarted seeder gets it from its peers. See journal/stream-admission.md.
#pragma once

#include <vector>

#include "seeder/stream_budget.h"

namespace braidcast {

// Of a replica.
struct StreamMeasurement {
  DataRate rate;  // 0 if the window is empty.
  double copy_ratio = 0;
  std::optional<SegmentDescriptor> newest_segment;  // Of those with a commit.
  bool has_ended = false;
};

class StreamAdmission {
 public:
  // Call it every second while the seeder has a replica. A stream that `is_dormant` has no publisher. A higher rate is
  // admitted once the seeder has had `has_spare_capacity` for a whole window.
  void add_measurement(TimePoint now, const StreamMeasurement& measurement, bool is_dormant, bool has_spare_capacity);
  void add_report(TimePoint now, const Endpoint& peer, const StreamReport& report);
  void refuse_stream(TimePoint now, LeaseResult reason);
  // Ends a refusal.
  void resume_stream(TimePoint now);

  // Without the stream's numbers and size. Empty while it is too early to end a refusal.
  [[nodiscard]] std::optional<StreamLoad> get_load(TimePoint now) const;
  [[nodiscard]] DataRate get_rate() const { return rate_; }
  [[nodiscard]] DataRate get_admitted_rate() const { return admitted_rate_; }
  // Whether a rate from the window would be more than that of a keyframe's segment.
  [[nodiscard]] bool has_reliable_rate(TimePoint now) const;
  // Why this seeder has no replica, or kGranted. Other seeders decide for themselves.
  [[nodiscard]] LeaseResult get_refusal() const { return refusal_; }
  [[nodiscard]] bool is_refused() const { return refusal_ != LeaseResult::kGranted; }
  // Whether enough other seeders to publish the stream have reported a replica since this one refused it.
  [[nodiscard]] bool is_carried_by_pool(TimePoint now) const;
  // Whether a peer has recently reported the stream as live.
  [[nodiscard]] bool is_live_on_peers(TimePoint now) const;
  // When a peer first reported that the stream has stopped, or kNever.
  [[nodiscard]] TimePoint get_reported_stop_time() const { return reported_stop_time_; }

 private:
  struct Carrier {
    Endpoint peer;
    TimePoint report_time;
  };

  void observe_initial_rate(const SegmentDescriptor& segment);
  [[nodiscard]] int count_carriers(TimePoint now) const;

  DataRate rate_;
  DataRate admitted_rate_;
  double copy_ratio_ = 0;
  bool is_new_ = false;       // This seeder saw it start, and it has not been admitted.
  bool is_measured_ = false;  // By the present replica.
  // The window of an ended stream has emptied, and no other has begun. Peers notice that at different times.
  bool has_expired_ = false;
  // These two are for a stream without `admitted_rate_`.
  std::optional<SegmentDescriptor> first_segment_;
  DataRate peak_rate_;
  TimePoint media_start_time_ = kNever;  // Since when the window has had media.
  TimePoint spare_start_time_ = kNever;  // Since when the seeder has had room for an excess of the rate.
  TimePoint lapse_time_ = kDistantPast;  // When it last had no reservation.
  LeaseResult refusal_ = LeaseResult::kGranted;
  TimePoint refusal_time_ = kDistantPast;
  std::vector<Carrier> carriers_;  // The latest last.
  TimePoint reported_live_time_ = kDistantPast;
  TimePoint reported_stop_time_ = kNever;
};

}  // namespace braidcast
