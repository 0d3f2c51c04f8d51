#pragma once

#include "common/random.h"
#include "protocol/control_messages.h"

namespace braidcast {

// Every reachable seeder sends a heartbeat within this time, and so reports the newest segment that it knows. A seeder
// that has just started or returned has by then heard from any other publisher.
inline constexpr Duration kLearningDelay = kFastHeartbeatInterval + 50ms;

// What the publisher observes of the pool and of its own input.
struct PoolObservation {
  int live_count = 0;
  int informed_count = 0;          // Seeders that have been live for kLearningDelay.
  int idle_report_count = 0;       // Live seeders that report PublisherActivity::kIdle.
  int ingesting_report_count = 0;  // Live seeders that report PublisherActivity::kIngesting.
  Duration max_heartbeat_interval{};
  bool has_input = false;
};

// Decides when a publisher becomes active and when it steps down. It follows the majority of the seeders for whether
// another publisher is at work, and only signed records for epochs and segment numbers.
class EpochController {
 public:
  // `signer` must outlive the controller.
  EpochController(const Signer& signer, bool is_standby, std::uint64_t random_seed);

  // Learns from the signed records in `heartbeat`. Returns whether they ended the own epoch.
  bool observe_heartbeat(const Heartbeat& heartbeat);
  // Returns the record of an own epoch that began. Call it periodically while there is none.
  std::optional<EpochRecord> update_state(TimePoint now, StreamTime stream_time, const PoolObservation& observation);
  void record_commit(const Commit& commit) { newest_commit_segment_ = commit.descriptor.segment; }

  // The newest that it has published, or that a signed record in a heartbeat names. 0 if there is none.
  [[nodiscard]] SegmentNumber get_newest_commit_segment() const { return newest_commit_segment_; }
  // Present while active.
  [[nodiscard]] const std::optional<EpochRecord>& get_epoch_record() const { return epoch_record_; }
  // Whether it has enough seeders but leaves the stream to another publisher.
  [[nodiscard]] bool is_on_standby() const { return is_on_standby_; }

 private:
  void begin_epoch(StreamTime stream_time);

  const Signer& signer_;
  Verifier verifier_;
  bool is_configured_standby_;
  Random random_;
  std::optional<EpochRecord> epoch_record_;
  SegmentNumber highest_epoch_ = 0;
  SegmentNumber newest_commit_segment_ = 0;
  TimePoint contact_start_time_ = kNever;     // Since when it has had enough seeders and no epoch.
  TimePoint sole_input_start_time_ = kNever;  // Since when it has had input and the active publisher has had none.
  TimePoint update_time_ = kNever;
  TimePoint resume_time_ = kDistantPast;  // The end of the last long interval between updates.
  bool is_on_standby_ = false;
};

}  // namespace braidcast
