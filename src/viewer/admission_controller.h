#pragma once

#include <optional>

#include "common/random.h"
#include "viewer/probe_scheduler.h"

namespace braidcast {

// Decides when a viewer may have senders. Grants that do not add up to a stream help nobody, so in a full pool it
// returns them and waits, with one Hello per retry delay. See journal/overload.md.
class AdmissionController {
 public:
  AdmissionController(SenderSet& senders, ViewerFetcher& fetcher, ProbeScheduler& probes, Random& random,
                      NodeOutput& output)
      : senders_(senders), fetcher_(fetcher), probes_(probes), random_(random), output_(output) {}

  void add_welcome(TimePoint now, const ConnectionOffer& offer, const Welcome& welcome);
  // Must precede the removal of senders without a grant.
  void detect_shedding(TimePoint now);
  // Returns whether the viewer may take senders now.
  bool check_admission(TimePoint now, bool has_playout_begun);
  // A shortage of grants for the previous stream says nothing about the next.
  void switch_stream() { shortage_time_ = deficit_time_ = yield_time_ = kNever; }
  void mark_senders_sufficient() { shortage_time_ = kNever; }
  // Asks the senders to shed later sessions, from when this viewer is about to yield until its grants suffice.
  void assign_required_rates(TimePoint now);
  // Whether the viewer has returned its grants. This class then sends all probes.
  [[nodiscard]] bool is_waiting() const { return retry_time_ != kNever; }
  // Whether it waits because the pool is full, and not because its seeders start or stop.
  [[nodiscard]] bool lacks_capacity() const { return is_waiting() && reported_cause_ == WaitingCause::kFullPool; }

 private:
  enum class WaitingCause : std::uint8_t { kNone, kRestart, kFullPool };

  struct DeferredOffer {
    Endpoint endpoint;
    TimePoint probe_time;  // From when the viewer asks for it again, and takes it.
  };

  bool defer_offer(TimePoint now, const ConnectionOffer& offer);
  bool check_new_viewer(TimePoint now, bool has_playout_begun);
  bool check_playing_viewer(TimePoint now);
  bool check_lasting_deficit(TimePoint now);
  bool check_starvation(TimePoint now);
  void poll_stream_state(TimePoint now);
  void add_full_senders(TimePoint now);
  void discard_offers();
  void start_waiting(TimePoint now);
  void report_cause(TimePoint now);
  void schedule_retry(TimePoint now);
  // Whether every sender answers, and the home link takes what it has committed.
  [[nodiscard]] bool are_grants_usable() const;
  [[nodiscard]] bool is_pool_overloaded() const;
  [[nodiscard]] DataRate compute_available_rate(TimePoint now) const;

  SenderSet& senders_;
  ViewerFetcher& fetcher_;
  ProbeScheduler& probes_;
  Random& random_;
  NodeOutput& output_;
  TimePoint survey_time_ = kNever;         // When the probes for the first choice of senders were sent.
  TimePoint shortage_time_ = kNever;       // Since when the senders have not sufficed.
  TimePoint deficit_time_ = kNever;        // Since when a playing viewer has lacked grants and found no spare capacity.
  TimePoint lag_time_ = kDistantPast;      // When it last skipped in such a deficit, or was late in a severe one.
  TimePoint failure_time_ = kDistantPast;  // When a sender was last doubtful or draining.
  TimePoint starvation_time_ = kNever;     // Since when it has kept skipping behind other viewers at its senders.
  TimePoint starved_skip_time_ = kDistantPast;
  TimePoint refusal_time_ = kDistantPast;
  TimePoint shedding_time_ = kDistantPast;
  TimePoint full_seeder_time_ = kDistantPast;
  TimePoint reserve_use_time_ = kDistantPast;        // When a Welcome last showed a failover reserve in use.
  TimePoint restarting_seeder_time_ = kDistantPast;  // When one last offered no rate although it was not full.
  TimePoint yield_time_ = kNever;                    // When a playing viewer starts to wait, unless it finds grants.
  TimePoint retry_time_ = kNever;
  TimePoint poll_time_ = kDistantPast;  // The earliest time of the next poll of `welcome_source_`.
  TimePoint waiting_start_time_ = kNever;
  Endpoint welcome_source_;  // Of the latest Welcome.
  std::optional<DeferredOffer> deferred_offer_;
  bool is_welcome_source_cpu_limited_ = false;
  Duration retry_delay_ = kMaxRetryDelay / 2;
  Duration survey_rtt_{};
  int refusal_margin_ = 0;  // Refusals minus other Welcomes, since the survey.
  WaitingCause reported_cause_ = WaitingCause::kNone;
};

}  // namespace braidcast
