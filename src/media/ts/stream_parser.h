#pragma once

#include "media/ts/continuity_counter.h"
#include "media/ts/dropout_detector.h"
#include "media/ts/frame_number_tracker.h"
#include "media/ts/program_tracker.h"
#include "media/ts/silence_detector.h"

namespace braidcast {

// Returns the DTS, or else the PTS, of the PES packet that `packet` starts.
std::optional<std::uint64_t> parse_decoding_timestamp(TsPacket packet);

// A PES packet of the boundary stream: normally one picture, or a few audio frames.
struct Frame : FrameTime {
  bool is_keyframe = false;
  bool is_reordered = false;              // Its own timestamp is below `timestamp`.
  bool follows_loss = false;              // record_loss was called since the previous frame.
  bool follows_counter_jump = false;      // In one of the program's streams.
  bool lacks_reference_pictures = false;  // By the coded video.
  bool may_follow_loss = false;           // The coded video does not rule out missing pictures.
  bool follows_silence = false;           // No other stream continued during `interval`.
  bool lacks_parameter_sets = false;      // Set only for a keyframe.
};

struct PacketAnalysis {
  bool changes_program = false;
  bool has_boundary_payload = false;       // It carries new data of the boundary stream.
  bool follows_packet_loss = false;        // By the continuity counter of one of the program's streams.
  bool ends_frame = false;                 // It visibly ends a frame. One frame end in 184 is not visible.
  std::optional<Frame> frame;              // Set on the packet that settles whether a frame is a keyframe.
  std::optional<Duration> audio_duration;  // Of the frame that it ends, if the boundary stream is audio.
  std::optional<ClockSample> clock;
  StreamProgress progress;            // See Timeline::get_progress.
  Duration audio_dropout_duration{};  // Set a few PES packets after the dropout.
};

// Extracts the frames and the clock of the selected program from a sequence of packets.
class StreamParser {
 public:
  PacketAnalysis read_packet(TsPacket packet);
  // Records that packets are missing before the next one, which the 4-bit continuity counters may not show.
  void record_loss();
  // Records that the next packet does not continue the previous ones.
  void restart_stream();

  [[nodiscard]] const ProgramTracker& get_tables() const { return tables_; }

 private:
  struct PartialFrame {
    Bytes pes_header;
    bool is_header_complete = false;
    Bytes prefix;  // Of the elementary stream data.
    std::optional<std::uint64_t> timestamp;
    bool has_random_access_indicator = false;
    int pes_count = 0;
  };

  bool track_activity(TsPacket packet);
  void read_timestamps(TsPacket packet);
  void reset_boundary_stream();
  void reset_continuity_counters();
  PictureLoss find_picture_loss(const PartialFrame& frame);
  Frame finish_frame(bool is_keyframe, bool is_scrambled);
  std::optional<bool> extend_frame(TsPacket packet);

  ProgramTracker tables_;
  Timeline timeline_;
  FrameTime last_frame_time_;
  std::optional<PartialFrame> partial_frame_;
  std::map<std::uint16_t, ContinuityCounter> continuity_counters_;  // For each PID of the program.
  std::map<std::uint16_t, AudioDropoutDetector> audio_dropout_detectors_;
  FrameNumberTracker frame_number_tracker_;
  Ticks min_frame_step_ = 1s;
  SilenceDetector silence_detector_;
  bool has_frame_timestamps_ = false;  // In the current boundary stream.
  bool has_loss_ = false;              // Since the last frame.
  bool has_counter_jump_ = false;      // The same.
  bool has_frames_ = false;
  bool has_new_boundary_stream_ = false;
};

}  // namespace braidcast
