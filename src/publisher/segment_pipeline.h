#pragma once

#include <deque>

#include "protocol/control_messages.h"
#include "protocol/media_digest.h"
#include "protocol/node.h"
#include "publisher/input_buffer.h"
#include "serve/segment_window.h"

namespace braidcast {

// Where a segment belongs in the stream.
struct SegmentPlacement {
  TimePoint ingest_time{};
  Duration ingest_delay{};
  SegmentNumber timeline = 0;
  Duration position{};
  PositionError position_error;
  Junction junction = Junction::kBreak;
  BroadcastId broadcast_id = 0;
  std::uint64_t file_fingerprint = 0;
  InputOffset file_offset = 0;
  RunId compared_run = 0;  // See Succession.
};

// Takes a publisher's segments from their first byte through their commit, in order, and keeps the window.
class SegmentPipeline {
 public:
  // `signer` and `output` must outlive the pipeline. `clock_offset` is stream time minus the node's time.
  SegmentPipeline(const Signer& signer, const Secret& content_secret, const Secret& entropy, Duration clock_offset,
                  Duration target_duration, std::uint32_t min_discontinuity_count, NodeOutput& output);

  void begin_epoch(TimePoint now, const EpochRecord& record);
  void discard_unpublished_segments();
  // The published segment that the next one follows. At the start of a timeline, the previous stream's end, if any.
  void set_previous_commit(const std::optional<Commit>& commit);

  // Requires an epoch.
  void open_segment(const SegmentPlacement& placement);
  void append_media(ByteView media);
  // All of the media of `input` has been appended.
  void finish_segment(TimePoint finish_time, const InputSegment& input, SegmentFlags flags,
                      MediaTimestamp end_timestamp, FeedIdentity feed);
  [[nodiscard]] bool has_open_segment() const { return sealer_.has_value(); }

  // The oldest finished segment that is not yet published.
  [[nodiscard]] std::optional<SegmentNumber> get_segment_awaiting_quorum() const;
  // Of that segment, which must exist.
  [[nodiscard]] TimePoint get_finish_time() const { return pending_segments_.front().finish_time; }
  // Publishes that segment.
  Commit commit_segment(TimePoint now, int holder_count);
  // Discards the finished, unpublished segments that began before `ingest_time`, and returns their media size.
  std::size_t discard_segments_before(TimePoint ingest_time);
  void evict_segments(TimePoint now);

  [[nodiscard]] SegmentNumber get_first_pending_segment() const;
  [[nodiscard]] TimePoint get_epoch_start_time() const { return epoch_start_time_; }
  [[nodiscard]] Duration get_clock_offset() const { return clock_offset_; }
  [[nodiscard]] SegmentNumber get_next_segment() const { return next_segment_; }
  [[nodiscard]] const SegmentWindow& get_window() const { return window_; }
  // Counts IP bytes.
  [[nodiscard]] DataRate get_stream_rate() const { return mean_segment_size_ / mean_segment_duration_; }
  // The highest so far, to which a stream with a variable bit rate can return at any time.
  [[nodiscard]] DataRate get_peak_stream_rate() const { return std::max(peak_rate_, get_stream_rate()); }
  [[nodiscard]] std::uint64_t get_unpublished_count() const { return unpublished_count_; }

 private:
  struct PendingSegment {
    Commit commit;  // Not yet signed.
    Sha256Digest media_sha256{};
    TimePoint finish_time{};
    Junction junction = Junction::kBreak;
  };

  [[nodiscard]] StreamTime to_stream_time(TimePoint time) const {
    return StreamTime{time.time_since_epoch() + clock_offset_};
  }
  void assign_run(Commit& commit, Junction junction) const;
  void discard_segment(SegmentNumber segment);

  const Signer& signer_;
  Secret content_secret_;
  MacKey digest_key_ = derive_digest_key(content_secret_);
  Secret entropy_;
  Duration clock_offset_;
  Duration target_duration_;
  std::uint32_t min_discontinuity_count_;
  NodeOutput& output_;

  EpochRecord epoch_record_;
  TimePoint epoch_start_time_ = kNever;
  SegmentNumber next_segment_ = 0;
  std::optional<Commit> previous_commit_;
  MediaDigest previous_digest_ = 0;  // Of the newest finished segment, which may be unpublished.
  std::optional<SegmentSealer> sealer_;
  Commit open_commit_;
  Junction open_junction_ = Junction::kBreak;
  std::deque<PendingSegment> pending_segments_;
  std::deque<std::pair<SegmentNumber, TimePoint>> eviction_times_;
  SegmentWindow window_;
  // Moving averages, which start from a typical broadcast stream.
  DataSize mean_segment_size_ = DataRate::from_kbps(4200) * target_duration_;
  Duration mean_segment_duration_ = target_duration_;
  DataRate peak_rate_;
  std::uint64_t unpublished_count_ = 0;
  // Since the last commit. Only a later one shows that their media is lost, and not published by a successor.
  std::uint64_t discarded_count_ = 0;
};

}  // namespace braidcast
