// Cuts MPEG-TS into segments of about 1 s without changing a byte.
//
// Packets are passed on frame by frame. Held back are an incomplete frame, and the packets that could begin the next
// segment: a PAT and what follows it until the next video data. The bytes alone determine the cuts. Only a stalled
// encoder causes an additional one, which moves no other, because a play deadline counts from a segment's first byte.
//
// Where a network stream breaks, the incomplete frame and everything up to the next keyframe become a reported gap.
#pragma once

#include "media/ts/cut_planner.h"
#include "media/ts/packet_run.h"
#include "media/ts/segment_writer.h"
#include "media/ts/stream_monitor.h"

namespace braidcast {

// Performs no I/O and reads no clock. `now` is the time up to which input has been appended, so it lags while a backlog
// is read. It must be non-decreasing.
class Segmenter {
 public:
  // From a segment's first byte until it ends after its last complete frame.
  static constexpr Duration kSegmentTimeout = 1250ms;
  // From a frame's first byte until it is passed on although incomplete. A standby has taken over by then.
  static constexpr Duration kFrameTimeout = 2500ms;

  Segmenter(InputKind kind, const InputEventHandler& handle_event)
      : kind_(kind), monitor_(handle_event), writer_(handle_event) {}

  // `packets` holds whole packets.
  void append_packets(TimePoint now, ByteView packets, Continuity continuity = Continuity::kContinuous);
  void finish_stream(TimePoint now);

  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  // Why viewers cannot play the stream as it is now, or an empty string.
  [[nodiscard]] std::string get_problem() const {
    return is_in_gap_ ? "input was interrupted; waiting for its next keyframe" : monitor_.get_problem();
  }

 private:
  // Where the segment begins if the next frame starts one.
  struct CutCandidate {
    std::size_t offset = 0;  // In held_packets_.
    TimePoint ingest_time{};
    bool has_pat = false;
    bool has_frame_start = false;
  };

  void append_packet(TimePoint now, TsPacket packet);
  void update_candidate(TimePoint now, TsPacket packet, bool has_boundary_payload);
  void assign_frame(TimePoint now, Frame frame);
  [[nodiscard]] bool is_stream_broken(const Frame& frame) const;
  [[nodiscard]] bool follows_lost_frames(const Frame& frame) const;
  void begin_gap();
  // Passes on the held packets before the candidate, or discards them within a gap.
  void release_packets();
  void release_all_packets();
  [[nodiscard]] TimePoint get_hold_deadline() const;

  InputKind kind_;
  StreamParser parser_;
  StreamMonitor monitor_;
  CutPlanner planner_;
  SegmentWriter writer_;
  std::size_t size_since_planned_cut_ = 0;
  std::optional<IngestedFrame> last_frame_;

  Bytes held_packets_;
  TimePoint hold_time_{};
  TimePoint arrival_time_ = kNever;  // Of the latest packet.
  TimePoint last_ingest_time_ = kDistantPast;
  std::optional<CutCandidate> candidate_;
  std::optional<TimePoint> incomplete_frame_time_;  // Of the latest packet of a frame that may continue.
  bool is_after_table_ = false;

  bool has_pending_discontinuity_ = false;
  bool has_new_sender_ = false;  // Since the last frame.
  bool is_in_gap_ = false;
  bool has_discarded_packets_ = false;  // In this gap.
};

}  // namespace braidcast
