#pragma once

#include <bitset>

#include "media/ts/break_meter.h"
#include "media/ts/filler_gate.h"

namespace braidcast {

struct IngestedFrame {
  Frame frame;
  std::uint16_t pid = kNullPid;
  TimePoint ingest_time{};         // Of the tables before it, if any.
  StreamPoint point;               // Its start, or the latest timestamp of the streams that have continued without it.
  Duration duration{};             // An estimate, since the next frame has not arrived.
  bool is_video_paused = false;    // It is from the substitute for a video stream that has had frames.
  bool has_other_streams = false;  // It is a picture, and its program has further streams.
  bool has_earlier_media = false;  // Other streams have advanced between its tables and itself.
  Duration max_progress{};

  void record_progress(TimePoint now, const StreamProgress& progress);
};

// Turns packets and cuts into input events, and accounts for media time: each instant is in one segment or one gap.
class SegmentWriter {
 public:
  SegmentWriter(bool is_live, InputEventHandler handle_event)
      : is_live_(is_live), handle_event_(std::move(handle_event)) {}

  // Opens a segment if none is open, and another at kMaxSegmentSize. `last_frame` is the last that starts in
  // `packets` or before them.
  void write_packets(TimePoint ingest_time, ByteView packets, const std::optional<IngestedFrame>& last_frame);
  // Before the first frame: how far the other streams have advanced with the next packets.
  void record_initial_progress(const StreamProgress& progress) { initial_progress_ = progress; }
  // Announces that the next packets start `frame` of the stream on `pid`, and cuts before them if `is_cut`.
  void begin_frame(TimePoint ingest_time, const Frame& frame, std::uint16_t pid, bool is_cut);
  // Emits the packets that were written.
  void emit_chunk();
  // Ends the open segment, if any, after the last written frame. If `may_lack_frames`, viewers can start at a segment
  // that no recent frame precedes.
  void finish_segment(bool may_lack_frames);
  void finish_stream(TimePoint now);
  // Requires that no segment is open. The next write_packets reports the gap, and so does that once, however often the
  // stream breaks until then. `discard_time` and `last_frame` date its start if nothing has been written.
  void begin_gap(TimePoint discard_time, const std::optional<IngestedFrame>& last_frame);
  // Ends the open segment. Nothing is lost, but the time until the next frame is a gap if the encoder has restarted.
  void begin_splice();
  // Requires that no segment is open. The next write_packets reports the break.
  void change_sender(TimePoint previous_end_time, TimePoint now, const SenderChange& change);
  void report_loss() const { handle_event_(InputLoss{}); }

  // The ingest time of the open segment, or kNever.
  [[nodiscard]] TimePoint get_ingest_time() const { return segment_ ? segment_->ingest_time : kNever; }

 private:
  struct OpenSegment {
    TimePoint ingest_time{};
    std::size_t size = 0;
    std::bitset<kPidCount> payload_pids;
  };

  PendingBreak& begin_break(InputBreak::Kind kind);
  // Ends the open segment if a silence precedes the media at `ingest_time`.
  void record_media(TimePoint ingest_time);
  void report_break(TimePoint ingest_time, const std::optional<IngestedFrame>& next);
  // Whether the encoder has restarted and omitted media. `frame` is null if another stream resumes first.
  [[nodiscard]] bool is_restart(const Frame* frame, const BreakIntervals& intervals) const;
  void finish_segment_at(Duration end_position);

  bool is_live_;
  InputEventHandler handle_event_;
  std::optional<OpenSegment> segment_;
  SegmentFlags flags_;  // Of the open segment, or else the next.
  Duration start_position_{};
  StreamProgress initial_progress_;
  BreakMeter meter_;
  MediaChunk chunk_;
  TimePoint write_time_ = kNever;  // The ingest time of the last written packets.
  MediaDetector media_detector_;
  std::optional<TimePoint> media_time_;  // The same for packets with media.
  std::optional<PendingBreak> break_;
  std::optional<IngestedFrame> last_frame_;
};

}  // namespace braidcast
