// Relates the published stream to a publisher's own input. It folds update_lock over the known commits, and needs no
// copy of their media.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <tuple>

#include "publisher/published_ranges.h"
#include "publisher/segment_search.h"

namespace braidcast {

// The mirror has fetched the commits of the window within this time, and the seeders have sent their final commits.
inline constexpr Duration kHistoryTimeout = 1s;
// Less different media may be an undetected loss on either path.
inline constexpr Duration kMinDivergedDuration = 1500ms;

struct InputFile {
  std::uint64_t fingerprint = 0;  // Not 0.
  std::uint64_t size = 0;
};

struct InputConfig {
  MacKey digest_key{};
  Duration max_segment_age{};  // No viewer can play a segment that is published later after its first byte.
  Duration clock_offset{};     // This publisher's stream time minus the node's time.
  bool is_input_finite = false;
  std::optional<InputFile> file;
  bool is_standby = false;
  BroadcastId broadcast_id = 0;
  std::optional<Duration> declared_feed_delay;
};

class StreamTracker {
 public:
  struct Location {
    InputOffset end_offset = 0;
    Duration position_offset{};  // The signed position minus that of the input.
    TimePoint ingest_time{};
  };
  struct Record {
    Commit commit;
    InputOffset input_size = 0;     // When the commit became known.
    bool is_repeated = false;       // Its timeline or the input has its bytes twice.
    bool is_head_repeated = false;  // Another commit begins with the same bytes.
    SegmentSearch search;
    std::optional<FeedLock> lock;
    std::optional<Location> location;   // Present if the input has its bytes at the lock's latest alignment.
    TimePoint declared_time{};          // At which an input without lag would have had its first byte.
    std::optional<Duration> known_lag;  // Declared or measured, unless the input contradicts it.
    bool is_lag_measured = false;       // So its expected time depends on no other clock.
    LagRange lags = kUnknownLag;        // Those that a copy can have, beyond `known_lag`.
    Duration regular_duration{};        // For how long the known commits of its run have had no timestamp jump.
    // A cache: the input segment that is_remuxed_copy has last compared, and the result.
    mutable std::optional<InputOffset> remux_offset;
    mutable bool has_remuxed_copy = false;

    [[nodiscard]] bool is_proven() const { return location && lock->is_exact(); }
    [[nodiscard]] bool is_locked() const { return lock.has_value(); }
    [[nodiscard]] TimePoint get_expected_time() const { return declared_time + known_lag.value_or(0s); }
    // In the input, which may have yet to reach it. Requires is_locked.
    [[nodiscard]] InputOffset get_end_offset() const {
      return commit.get_end_offset() + lock.value().get_latest().displacement;
    }
  };

  // The references must outlive the tracker.
  StreamTracker(const InputConfig& config, const InputBuffer& buffer, PublishedRanges& ranges)
      : config_(config), buffer_(buffer), ranges_(ranges) {}

  // Takes a verified commit of another publisher, in any order.
  void add_commit(const Commit& commit);
  void add_own_commit(const Commit& commit, const Location& location, InputOffset input_run);
  // `clock_offset` is the clock of `epoch` minus the node's. Without it, the wall clock dates commits and proves
  // nothing.
  void set_clock_offset(SegmentNumber epoch, Duration clock_offset) { clock_offsets_[epoch] = clock_offset; }
  void set_transport(Duration delay, std::uint32_t flow) { std::tie(transport_delay_, flow_) = std::pair(delay, flow); }
  void set_input_remuxed(bool is_remuxed) { is_input_remuxed_ = is_remuxed; }
  // See SegmentFlags::is_feed_start.
  void record_feed_start(TimePoint time) { feed_start_time_ = time; }
  // The newest commit is that of the pool, and not just of one seeder that may lag. So is `highest_epoch`.
  // With `follows_process_start`, this publisher was running before that commit, even if it reached no seeder.
  void join_stream(SegmentNumber highest_epoch, bool follows_process_start);
  // For live input. Unless it `has_waited` in a pipe, it is no part of a stream that has ended, whatever its bytes.
  void record_input_start(bool has_waited);
  // Call it when the buffer has been cleared.
  void clear_locations();
  void update_locks(TimePoint now);

  [[nodiscard]] const std::map<SegmentNumber, Record>& get_records() const { return records_; }
  [[nodiscard]] const Commit* get_newest_commit() const {
    return records_.empty() ? nullptr : &records_.rbegin()->second.commit;
  }
  [[nodiscard]] Duration get_feed_delay() const { return config_.declared_feed_delay.value_or(transport_delay_); }
  [[nodiscard]] std::uint32_t get_flow() const { return flow_; }
  [[nodiscard]] bool is_input_remuxed() const { return is_input_remuxed_; }
  // Whether an operator or a common flow states the lag behind the publisher of `commit`.
  [[nodiscard]] bool is_delay_declared(const Commit& commit) const {
    return config_.declared_feed_delay || commit.flags.is_delay_declared || commit.feed.has_flow(flow_);
  }
  [[nodiscard]] bool has_seen_feed_start() const { return feed_start_time_.has_value(); }
  [[nodiscard]] bool has_feed_started_after(TimePoint time) const { return feed_start_time_ > time; }
  // The newest that satisfies `predicate`, or null.
  [[nodiscard]] const Record* find_record(const std::function<bool(const Record&)>& predicate) const;
  // Null unless the segment ends within the buffer.
  [[nodiscard]] const Location* find_location(SegmentNumber segment) const;
  // The newest record on `timeline` with such a location, or null. Null too if the feeds have diverged since.
  [[nodiscard]] const Record* find_anchor(SegmentNumber timeline) const;
  // By how much the finished input extends beyond the newest commit, if it has an anchor. Negative if it lags.
  [[nodiscard]] std::optional<Duration> compute_input_lead() const;
  [[nodiscard]] bool has_same_feed() const { return compute_input_lead().has_value(); }
  [[nodiscard]] bool has_reached_stream() const { return compute_input_lead() > -kCutTolerance; }
  [[nodiscard]] bool has_passed_stream() const { return compute_input_lead() >= kCutTolerance; }
  // Whether no segment has matched, and the timestamps put all of the input ahead of the stream like a copy.
  [[nodiscard]] bool may_be_earlier_copy() const;
  // Whether the stream of `commit` may have media of this input.
  [[nodiscard]] bool is_concurrent(const Commit& commit) const;
  // Whether the newest commit is of a broadcast that this publisher may not continue.
  [[nodiscard]] bool follows_other_broadcast() const;
  // Whether the bytes of `segment` or of an earlier one recur, and no new keyframe has followed those.
  [[nodiscard]] bool is_looping(SegmentNumber segment = UINT64_MAX) const;
  // The first timeline whose final commit it has missed, while the pool may still supply that and the ones before it.
  [[nodiscard]] std::optional<SegmentNumber> find_missed_timeline(TimePoint now) const;

 private:
  // What the commits of one epoch have shown so far about the lag of this input behind their publisher's.
  struct PathState {
    std::optional<Duration> measured_lag;  // By an exact lock, or by measure_lag.
    bool is_contradicted = false;          // The input lacks the stream's bytes at the measured or declared lag.
    LagRange lags = kUnknownLag;           // Those that no comparison has refuted.
  };

  void detect_missed_end(TimePoint now);
  // From evidence that a loop does not repeat. `previous` is the last record of the same run, or null.
  [[nodiscard]] std::optional<Duration> measure_lag(const Record& record, const Record* previous) const;
  void remove_refuted_alignments(Record& record) const;
  void update_live_lock(TimePoint now, Record& record, LockContext context, PathState& path);
  // Requires a commit with media.
  [[nodiscard]] bool is_replay(TimePoint now, const Record& record) const;
  void update_file_lock(TimePoint now, Record& record);
  // `previous` is the last located record of the same run, or null.
  [[nodiscard]] std::optional<Location> locate_record(const Record& record, const Record* previous) const;

  const InputConfig& config_;
  const InputBuffer& buffer_;
  PublishedRanges& ranges_;
  std::map<SegmentNumber, Record> records_;
  std::map<SegmentNumber, Duration> clock_offsets_;  // By epoch.
  std::set<RunId> other_file_runs_;
  Duration transport_delay_{};
  std::uint32_t flow_ = 0;
  bool is_input_remuxed_ = false;
  std::optional<TimePoint> feed_start_time_;
  SegmentNumber first_concurrent_segment_ = UINT64_MAX;
  SegmentNumber segment_before_start_ = 0;  // The newest commit that may precede the start of the process.
  std::optional<Commit> seen_commit_;       // The newest at the last update.
  SegmentNumber missed_timeline_ = 0;
  TimePoint missed_end_time_ = kDistantPast;  // When it learned that `missed_timeline_` has ended.
};

}  // namespace braidcast
