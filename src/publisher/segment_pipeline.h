#pragma once

#include <deque>

#include "protocol/control_messages.h"
#include "protocol/node.h"
#include "serve/segment_window.h"

namespace braidcast {

// Takes a publisher's segments from their first byte through their commit, in order, and keeps the window.
class SegmentPipeline {
 public:
  // `signer` and `output` must outlive the pipeline. `clock_offset` is stream time minus the node's time. A segment
  // waits for its quorum while a viewer with `live_delay` could play it.
  SegmentPipeline(const Signer& signer, const Secret& content_secret, const Secret& entropy, Duration clock_offset,
                  Duration live_delay, NodeOutput& output);

  void begin_epoch(TimePoint now, const EpochRecord& record);
  // Discards the segments that are not yet published.
  void end_epoch();

  // Both return whether the window changed. A segment whose first byte arrived outside the epoch is discarded: another
  // publisher may have published that media.
  bool append_media(TimePoint ingest_time, ByteView media);
  bool finish_segment(TimePoint now, SegmentFlags flags, Duration media_duration);
  void add_gap(Duration duration) { position_ += duration; }

  // The oldest finished segment that is not yet published.
  [[nodiscard]] std::optional<SegmentNumber> get_segment_awaiting_quorum() const;
  // Publishes that segment.
  Commit commit_segment(TimePoint now, int holder_count);
  // Discards stale unpublished segments and evicts old ones. Returns whether the window changed.
  bool remove_expired_segments(TimePoint now);

  [[nodiscard]] SegmentNumber get_first_pending_segment() const;
  // kNever outside an epoch.
  [[nodiscard]] TimePoint get_epoch_start_time() const { return epoch_start_time_; }
  [[nodiscard]] SegmentNumber get_next_segment() const { return next_segment_; }
  [[nodiscard]] const SegmentWindow& get_window() const { return window_; }
  // Counts IP bytes.
  [[nodiscard]] DataRate get_stream_rate() const { return mean_segment_size_ / mean_segment_duration_; }
  [[nodiscard]] std::uint64_t get_unpublished_count() const { return unpublished_count_; }

 private:
  struct PendingSegment {
    Commit commit;  // Not yet signed.
    Sha256Digest media_sha256{};
    TimePoint finish_time{};
  };

  [[nodiscard]] bool is_stale(TimePoint now, const PendingSegment& pending) const;
  void open_segment(TimePoint ingest_time);
  void discard_segment(SegmentNumber segment);

  const Signer& signer_;
  Secret content_secret_;
  Secret entropy_;
  Duration clock_offset_;
  Duration max_commit_delay_;
  NodeOutput& output_;

  EpochRecord epoch_record_;
  TimePoint epoch_start_time_ = kNever;
  SegmentNumber next_segment_ = 0;
  Duration position_{};
  bool is_segment_open_ = false;
  std::optional<SegmentSealer> sealer_;  // Absent while the open segment is discarded.
  Commit open_commit_;
  Bytes open_media_;
  std::deque<PendingSegment> pending_segments_;
  std::deque<std::pair<SegmentNumber, TimePoint>> eviction_times_;
  SegmentWindow window_;
  // Moving averages, which start from a typical broadcast stream.
  DataSize mean_segment_size_{525'000};
  Duration mean_segment_duration_ = 1s;
  std::uint64_t unpublished_count_ = 0;
};

}  // namespace braidcast
