// Cuts MPEG-TS into segments of about a target duration without changing a byte.
//
// Packets are passed on frame by frame. Held back are an incomplete frame, and the packets that could begin the next
// segment: a PAT and what follows it until the next video data. The bytes alone determine the cuts. Only a stalled
// encoder causes an additional one, which moves no other, because a play deadline counts from a segment's first byte.
//
// At a loss, the incomplete frame and everything up to the next keyframe become a reported gap. Only the caller
// declares a loss. Without one every packet is passed on, whatever its timestamps and counters say.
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
  // A segment ends after its last complete frame once it has been open this much longer than the target duration.
  static constexpr Duration kMaxOverrun = 250ms;
  // From a frame's first byte until it is passed on although incomplete. A standby has taken over by then.
  static constexpr Duration kFrameTimeout = 2500ms;
  // From the start of a gap until frames are passed on without a keyframe. Viewers skip them, and so report the missing
  // media by its deadlines. A keyframe interval of 2 s gives one gap.
  static constexpr Duration kGapTimeout = 2100ms;

  Segmenter(InputKind kind, const InputEventHandler& handle_event, Duration target_duration = kDefaultSegmentDuration)
      : kind_(kind),
        segment_timeout_(target_duration + kMaxOverrun),
        monitor_(handle_event),
        planner_(target_duration),
        writer_(kind != InputKind::kFile, handle_event) {}

  // `packets` holds whole packets.
  void append_packets(TimePoint now, ByteView packets, Continuity continuity = Continuity::kContinuous,
                      const std::optional<SenderChange>& sender_change = std::nullopt);
  void finish_stream(TimePoint now);

  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] bool is_in_gap() const { return is_in_gap_; }
  // Why viewers cannot play the stream as it is now, or an empty string.
  [[nodiscard]] std::string get_problem() const {
    return awaits_keyframe_ && !monitor_.lacks_frames() ? "input was interrupted; waiting for its next keyframe"
                                                        : monitor_.get_problem();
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
  void begin_gap(TimePoint now, Continuity continuity);
  // Whether `frame` may be from a datagram that arrived after later ones.
  [[nodiscard]] bool is_stale(TimePoint now, const Frame& frame) const;
  void finish_segment();
  // Passes on the held packets before the candidate, except within a gap.
  void release_packets();
  // Removes the held packets before the candidate.
  void remove_packets();
  // Also ends a gap.
  void release_all_packets();
  [[nodiscard]] TimePoint get_hold_deadline() const;

  InputKind kind_;
  Duration segment_timeout_;
  StreamParser parser_;
  StreamMonitor monitor_;
  CutPlanner planner_;
  SegmentWriter writer_;
  std::size_t size_since_planned_cut_ = 0;
  std::optional<IngestedFrame> last_frame_;
  StreamProgress initial_progress_;  // Of the other streams, before the first frame.

  Bytes held_packets_;
  TimePoint hold_time_{};
  TimePoint arrival_time_ = kNever;                  // Of the latest packet.
  TimePoint resume_time_ = kNever;                   // Of the first packet, or the first after the latest loss.
  std::optional<std::uint64_t> released_timestamp_;  // Of the latest frame that was passed on.
  TimePoint last_ingest_time_ = kDistantPast;
  std::optional<CutCandidate> candidate_;
  std::optional<TimePoint> incomplete_frame_time_;  // Of the latest packet of a frame that may continue.
  bool is_after_table_ = false;

  bool has_pending_discontinuity_ = false;
  bool has_boundary_payload_ = false;
  bool has_primary_frames_ = false;  // Of a stream that is no substitute.
  bool is_in_gap_ = false;
  bool awaits_keyframe_ = false;  // Since a loss.
  bool has_new_program_ = false;  // During that wait.
};

}  // namespace braidcast
