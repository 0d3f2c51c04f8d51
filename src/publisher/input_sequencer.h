// Decides which of a publisher's input is published, at which position and with which ingest time. All input passes
// through the buffer, so a takeover only moves the offset from which the pipeline is fed.
#pragma once

#include "publisher/delivery_monitor.h"
#include "publisher/file_cursor.h"
#include "publisher/segment_pipeline.h"
#include "publisher/succession.h"

namespace braidcast {

class InputSequencer {
 public:
  // The references must outlive the sequencer.
  InputSequencer(const InputConfig& config, SegmentPipeline& pipeline, NodeOutput& output);

  [[nodiscard]] InputBuffer& get_buffer() { return buffer_; }
  [[nodiscard]] StreamTracker& get_tracker() { return tracker_; }
  [[nodiscard]] const StreamTracker& get_tracker() const { return tracker_; }

  // `is_held` tells whether the pool has enough copies of a segment. `clock_offset` is the clock of the newest commit
  // minus the node's, if it is known. The input has waited for a primary since `wait_start_time`, unless that is
  // kNever.
  void begin_epoch(TimePoint now, const EpochRecord& record, const std::function<bool(const Commit&)>& is_held,
                   std::optional<Duration> clock_offset, TimePoint wait_start_time);
  void end_epoch();
  // The oldest own commit after which the media can still be played, so that the viewers of a stopped epoch get that
  // media too. Null if there is none, or if that epoch's newest commit is such a one.
  [[nodiscard]] const Commit* find_own_predecessor(TimePoint now) const;
  // Compares the input with the commits of other publishers, unless it has resumed.
  void update_locks(TimePoint now);
  void restart_input() { cursor_.record_seek(); }
  void record_input_start(TimePoint time) { start_time_ = time; }
  void record_input_end() { has_input_ended_ = true; }
  // Call it periodically, and before each commit.
  void check_confirmations(TimePoint now, const SeederRegistry& registry);
  // See EpochController::get_announced_segment.
  void set_announced_segment(const SegmentDescriptor& descriptor) { announced_segment_ = descriptor; }
  void withdraw_stale_segments(TimePoint now);
  // Passes new input to the pipeline. The end of the stream waits for `may_end_stream`.
  void feed_pipeline(TimePoint now, bool may_open_segment, bool may_end_stream);
  void record_commit(TimePoint now, const Commit& commit);
  // The rest of the input will not be published.
  void discard_input() { ranges_.record_discard(buffer_.get_end_offset()); }

  // Whether it has found the point at which its epoch continues the stream.
  [[nodiscard]] bool has_resumed() const { return offset_.has_value(); }
  // Whether it has had to offer input again, and has published nothing since.
  [[nodiscard]] bool is_retrying() const { return is_retrying_; }
  // Within an epoch: whether the pipeline has yet to get a segment, or the end of the stream.
  [[nodiscard]] bool has_unfed_input() const;
  // Whether the last finished segment of the input could still meet its deadline.
  [[nodiscard]] bool has_publishable_input(TimePoint now) const;
  // Whether the media after the newest commit could still meet the deadline that an earlier feed adopts from it.
  // Requires a commit. `clock_offset` is as for begin_epoch.
  [[nodiscard]] bool can_keep_deadlines(TimePoint now, std::optional<Duration> clock_offset) const;
  // See Succession::is_input_short. `clock_offset` is as for begin_epoch.
  [[nodiscard]] bool is_input_short(TimePoint now, std::optional<Duration> clock_offset) const;
  // Within an epoch: whether its input is a very late copy that has yet to reach the end of the stream.
  [[nodiscard]] bool is_far_behind_stream(TimePoint now) const;
  // Whether its epoch has published nothing, and a lower one has begun a timeline of which it had not heard.
  [[nodiscard]] bool has_missed_timeline_start() const;
  // Whether a file is being read up to the end of the stream.
  [[nodiscard]] bool is_seeking() const {
    return config_.file && !has_resumed() && !has_input_ended_ && cursor_.is_seeking();
  }
  [[nodiscard]] ReadRequest get_read_request(TimePoint now) const {
    return config_.file && !has_resumed() && !has_input_ended_ ? cursor_.get_read_request(now) : ReadRequest{};
  }
  // The input bytes that the stream lacks. Those after the last published one count only with `includes_end`.
  [[nodiscard]] PublishedRanges::Shortfall compute_shortfall(bool includes_end) const;
  [[nodiscard]] std::uint64_t get_late_size() const { return delivery_monitor_.get_late_size(); }
  // Whether the final commit of a missed stream may yet show that it has more of this input.
  [[nodiscard]] bool awaits_history(TimePoint now) const;
  // Whether all of the input so far belongs to a stream that another has followed.
  [[nodiscard]] bool is_within_missed_stream() const;
  // Whether the stream of its file has ended, and may have had any part of the file's rest.
  [[nodiscard]] bool is_file_abandoned(TimePoint now) const;

 private:
  struct PendingLocation : StreamTracker::Location {
    TimePoint offer_time{};  // When the pipeline got the start of the segment.
    InputOffset input_run = 0;
  };

  void withdraw_all_segments();
  [[nodiscard]] Predecessor make_predecessor(TimePoint now, const Commit& commit,
                                             std::optional<Duration> clock_offset) const;
  // The newest commit, or an earlier one if this input can replace the segments after it and they fail `is_held`.
  [[nodiscard]] const Commit* select_predecessor(TimePoint now,
                                                 const std::function<bool(const Commit&)>& is_held) const;
  void cut_input_after(const Commit& commit);
  bool resume_stream(TimePoint now);
  // If no commit has matched a pipe, all of it since the start of the epoch counts, even what may have been a repeat.
  void record_own_input(InputOffset resume_offset);
  void log_succession(const Commit& predecessor, const Succession& point);
  // Accounts for the gap before `segment`, unless the succession has.
  void add_segment_gap(const InputSegment& segment);
  // Whether viewers may have skipped the media after `predecessor` under the number that its publisher gave it.
  [[nodiscard]] bool is_continuation_overdue(TimePoint now, const Predecessor& predecessor) const;
  // Adds a gap from 0 once the own `commit` shows that `early_predecessor_` was in a loop.
  void check_early_takeover(const Commit& commit);
  void set_backlog_delay(TimePoint now, const Succession& point);
  void open_segment(TimePoint now, const InputSegment& segment);
  void finish_segment(TimePoint now, const InputSegment& segment);
  void skip_segment(const InputSegment& segment);
  // The oldest ingest time that leaves viewers the time to fetch a segment.
  [[nodiscard]] TimePoint get_min_ingest_time(TimePoint now) const { return now - config_.max_segment_age * 3 / 4; }
  // How long after its arrival at `time` input is due.
  [[nodiscard]] Duration compute_backlog_delay(TimePoint time) const;
  // Converts a time of arrival to the time that is signed.
  [[nodiscard]] TimePoint remove_input_lag(TimePoint time) const;

  InputConfig config_;
  SegmentPipeline& pipeline_;
  NodeOutput& output_;
  InputBuffer buffer_;
  PublishedRanges ranges_;
  StreamTracker tracker_{config_, buffer_, ranges_};
  FileCursor cursor_{buffer_, tracker_};
  DeliveryMonitor delivery_monitor_{config_.max_segment_age};
  TimePoint start_time_ = kNever;  // Of the input.
  bool has_input_ended_ = false;
  SegmentDescriptor announced_segment_;

  SegmentNumber epoch_ = 0;  // 0 outside an epoch.
  TimePoint epoch_start_time_{};
  InputOffset epoch_start_offset_ = 0;  // The end of the input at that time.
  SegmentNumber known_segment_ = 0;     // The newest commit at that time.
  // Of a wait for the primary that preceded the epoch, until the resume point is found.
  TimePoint primary_wait_start_time_ = kNever;
  std::vector<Commit> own_commits_;         // The latest of its last epoch, oldest first.
  std::optional<Predecessor> predecessor_;  // The own newest commit, once there is one.
  std::optional<InputOffset> offset_;       // Of the open or the next segment. Absent until the resume point is found.
  std::size_t fed_size_ = 0;                // Of that segment.
  InputOffset resume_offset_ = UINT64_MAX;  // Until the first commit. A restart of the epoch keeps it.
  SegmentPlacement placement_;              // Of the open or the next segment.
  InputOffset succession_offset_ = 0;
  SegmentNumber early_predecessor_ = 0;  // The one of a Succession that may_be_early, or 0.
  Duration position_offset_{};           // The signed position minus that of the input.
  Duration input_lag_{};
  TimePoint backlog_start_time_{};        // The arrival of the resume point.
  Duration backlog_delay_{};              // How long after that it is due.
  TimePoint ingest_time_ = kDistantPast;  // Of the newest segment.
  TimePoint offer_time_{};                // Of that segment.
  bool has_awaited_comparison_ = false;   // Whether plan_succession has needed more input in this epoch.
  bool is_retrying_ = false;
  bool is_new_feed_ = false;          // Whether its input is another feed than the predecessor's.
  bool is_next_commit_late_ = false;  // Its media has missed a deadline under an earlier number.
  // Of the segments that await their quorum, with the signed ingest times.
  std::map<SegmentNumber, PendingLocation> pending_locations_;
};

}  // namespace braidcast
