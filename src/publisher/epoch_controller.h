#pragma once

#include <functional>
#include <utility>

#include "common/random.h"
#include "publisher/input_report_monitor.h"
#include "publisher/seeder_registry.h"

namespace braidcast {

struct EpochConfig {
  bool is_standby = false;
  StandbyId standby_id = 0;
  std::uint64_t random_seed = 0;
  SegmentNumber saved_epoch = 0;
  std::function<void(SegmentNumber)> save_epoch;
  std::function<void(std::uint32_t)> save_discontinuity_count;
  SegmentNumber saved_end_segment = 0;
  std::optional<Commit> checkpoint;
  std::function<void(const Commit&)> save_checkpoint;
  Duration live_delay = 4s;
  BroadcastId broadcast_id = 0;
};

struct InputState {
  TimePoint first_arrival_time = kNever;
  TimePoint last_arrival_time = kDistantPast;
  TimePoint last_loss_time = kDistantPast;
  TimePoint resume_time = kNever;  // The end of the latest stall.
  bool can_pause = false;          // It is a file.
  bool has_ended = false;
  bool has_same_feed = false;            // It contains published segments.
  bool is_behind_stream = false;         // It is the same feed, and has yet to reach the end of the newest one.
  bool has_further_media = false;        // It continues after the newest one.
  bool can_continue_stream = false;      // It is the same feed, and the stream's next byte can still meet its deadline.
  bool is_in_missed_stream = false;      // All of it so far belongs to a stream that another has followed.
  bool is_short = false;                 // It has ended with nothing to add, and lacks the end of the stream.
  bool follows_other_broadcast = false;  // It may not continue the stream of the newest commit.
  SegmentNumber own_predecessor = 0;     // If not 0, the own commit to continue from when it passes a stopped epoch.

  // The input may have held what arrived at `time` until `now`, and so may that of the other publisher.
  void record_arrival(TimePoint now, TimePoint time) {
    first_arrival_time = std::min(first_arrival_time, time);
    if (time - std::exchange(last_arrival_time, time) > kMaxFeedOffset) resume_time = now;
  }
  // An encoder writes at least once a second, even at the lowest frame rates.
  [[nodiscard]] bool is_flowing(TimePoint now) const { return now - last_arrival_time <= 1s; }
  // An open segment and the detection of a failure. With less input than this, a takeover loses media.
  [[nodiscard]] bool is_new(TimePoint now) const { return now - first_arrival_time < 2s; }
  // Whether a feed that had no stall for 2 s has one now.
  [[nodiscard]] bool is_interrupted(TimePoint now) const {
    return !has_ended && now - last_arrival_time > kMaxFeedOffset && last_arrival_time - 2s > resume_time;
  }
  // After this time the damaged segment has been published, also if it timed out or this feed is the earlier one.
  [[nodiscard]] bool has_recent_loss(TimePoint now) const { return now - last_loss_time <= 2500ms; }
};

// Each value from kFirstPublisher on is an active state, and names why the epoch began. The others name what a
// publisher without an epoch waits for.
enum class EpochState : std::uint8_t {
  kLackingSeeders,
  kLearning,
  kAwaitingViewers,
  kAwaitingPrimary,
  kAwaitingInput,
  kAwaitingUplink,
  kFollowing,
  kAwaitingBroadcastEnd,
  kAwaitingReturn,
  kFirstPublisher,
  kNamedSuccessor,
  kReplacedSilentPublisher,
  kReplacedIdlePublisher,
  kReplacedStalledPublisher,
  kPassedStoppedEpoch,
  kJoinedConcurrentStart,
};

constexpr bool is_active(EpochState state) { return state >= EpochState::kFirstPublisher; }
const char* describe_epoch_state(EpochState state);

// Decides when a publisher becomes active and when it steps down. It follows the majority of the seeders for whether
// another publisher is at work, and only signed records for other epochs and their segments.
class EpochController {
 public:
  // The references must outlive the controller.
  EpochController(const EpochConfig& config, const Signer& signer, const SeederRegistry& registry,
                  std::shared_ptr<const std::vector<PublicKey>> signing_keys = nullptr);

  // Learns from the signed records in `heartbeat`. Returns whether they ended the own epoch.
  bool observe_heartbeat(TimePoint now, const Heartbeat& heartbeat);
  // Takes the checkpoint for the newest commit, if the pool has no active publisher and no later one.
  void restore_checkpoint(TimePoint now, StreamTime stream_time, bool is_file);
  // Returns the record of an own epoch that began. Call it periodically while there is none.
  std::optional<EpochRecord> update_state(TimePoint now, StreamTime stream_time, const InputState& input,
                                          bool has_sufficient_uplink);
  // Ends the own epoch. The next update_state begins another, which names the newest commit as its predecessor.
  void restart_epoch();
  void record_commit(const Commit& commit);
  // For an own epoch that has just ended. One that only stalled delays the next takeover from a stalled publisher,
  // because the cause is then not that publisher's alone.
  void record_outcome(bool is_stalled, bool has_kept_up);

  // The newest that it has published, or that a heartbeat has carried.
  [[nodiscard]] const std::optional<Commit>& get_newest_commit() const { return newest_commit_; }
  // Its number, or a later one that an epoch record names. 0 if there is none.
  [[nodiscard]] SegmentNumber get_newest_commit_segment() const;
  // The newest segment that a failed publisher has begun in the epoch of that commit, or in that of an earlier one.
  [[nodiscard]] const SegmentDescriptor& get_announced_segment() const { return announced_segment_; }
  // The clock of the newest commit minus the node's, if most seeders know it.
  [[nodiscard]] std::optional<Duration> estimate_commit_clock_offset() const;
  // Whether the seeders that still send heartbeats have enough copies of a segment, as far as they tell.
  [[nodiscard]] bool is_segment_held(TimePoint now, const SegmentDescriptor& descriptor) const;
  [[nodiscard]] bool verify_commit(const Commit& commit) const { return verify_record(commit, verifier_); }
  [[nodiscard]] SegmentNumber get_highest_epoch() const { return highest_epoch_; }
  [[nodiscard]] EpochState get_state() const { return state_; }
  // Present while active.
  [[nodiscard]] const std::optional<EpochRecord>& get_epoch_record() const { return epoch_record_; }
  // Whether it has enough seeders but leaves the stream to another publisher.
  [[nodiscard]] bool is_on_standby() const { return is_on_standby_; }
  // Whether it is a primary that has waited for the viewers' EpochReports, and is about to begin its first epoch.
  [[nodiscard]] bool is_start_delayed() const { return is_start_delayed_; }
  // The start of a wait for the primary that has just ended, or kNever.
  [[nodiscard]] TimePoint get_wait_start_time(TimePoint now) const {
    return has_awaited_primary(now) ? primary_wait_start_time_ : kNever;
  }

 private:
  [[nodiscard]] bool has_awaited_primary(TimePoint now) const;
  // Until when the broadcast of the newest commit may have had input. Requires that commit.
  [[nodiscard]] TimePoint estimate_other_input_time(TimePoint now, StreamTime stream_time,
                                                    const InputState& input) const;
  [[nodiscard]] bool awaits_epoch_report(TimePoint now, const InputState& input) const;
  [[nodiscard]] bool awaits_primary(TimePoint now, const InputState& input) const;
  [[nodiscard]] EpochState select_state(TimePoint now, const InputState& input, bool has_sufficient_uplink) const;
  // While most seeders report another publisher.
  [[nodiscard]] bool should_replace_idle_publisher(TimePoint now, const InputState& input) const;
  void save_number(SegmentNumber number);
  void save_checkpoint(const Heartbeat& heartbeat);
  void set_newest_commit(const Commit& commit);
  void raise_epoch(SegmentNumber epoch);
  void begin_epoch(StreamTime stream_time, SegmentNumber previous_segment);
  // Whether half of the voters report at least `activity`.
  [[nodiscard]] bool is_reported(PublisherActivity activity) const;

  EpochConfig config_;
  const Signer& signer_;
  const SeederRegistry& registry_;
  Verifier verifier_;
  Random random_;
  InputReportMonitor input_reports_;
  EpochState state_ = EpochState::kLackingSeeders;
  std::optional<EpochRecord> epoch_record_;
  SegmentNumber saved_number_ = config_.saved_epoch;
  std::uint32_t saved_discontinuity_count_ = 0;
  SegmentDescriptor saved_checkpoint_;
  SegmentNumber highest_epoch_ = 0;
  SegmentNumber earlier_segment_ = 0;  // The highest of a Heartbeat. It only raises the number of an own epoch.
  std::optional<Commit> newest_commit_;
  SegmentDescriptor announced_segment_;
  SegmentNumber named_segment_ = 0;             // The newest predecessor in an epoch record.
  TimePoint contact_start_time_ = kNever;       // Since when it has had enough seeders and no epoch.
  TimePoint sole_input_start_time_ = kNever;    // Its first input since the active publisher has had none.
  TimePoint other_active_time_ = kDistantPast;  // When the seeders last reported another publisher.
  TimePoint primary_wait_time_ = kDistantPast;  // When it last waited for a primary to start.
  TimePoint primary_wait_start_time_ = kNever;
  TimePoint step_down_time_ = kDistantPast;
  Duration retry_delay_{};  // From then until it may replace a stalled publisher.
  TimePoint last_arrival_time_ = kDistantPast;
  bool is_higher_epoch_stopped_ = false;  // The epoch that has just ended its own does not publish.
  bool has_seen_stream_ = false;          // It or another publisher has been at work on a stream since its start.
  bool is_start_delayed_ = false;
  bool is_on_standby_ = false;
};

}  // namespace braidcast
