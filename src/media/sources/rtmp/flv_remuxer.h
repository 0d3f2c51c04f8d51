#pragma once

#include <deque>

#include "media/sources/rtmp/adts_converter.h"
#include "media/sources/rtmp/avc_converter.h"
#include "media/sources/rtmp/chunk_stream.h"
#include "media/sources/rtmp/ts_muxer.h"

namespace braidcast {

// Turns the FLV tags of one connection into MPEG-TS. Performs no I/O and reads no clock.
class FlvRemuxer {
 public:
  struct Run {
    Bytes packets;              // One frame, and the tables before it.
    bool follows_loss = false;  // A damaged tag was discarded since the previous run.
  };

  // Returns why the tag was discarded, if it is damaged. Throws UserError if the stream's format is not supported.
  std::optional<std::string> append_tag(const RtmpMessage& tag);
  // Releases the frames that wait for a second track.
  void finish_stream() { is_probing_ = false; }
  std::optional<Run> take_run();

 private:
  struct QueuedFrame {
    TsMuxer::Frame frame;
    TsMuxer::Program program;
    bool follows_loss = false;
  };
  struct Track {
    bool has_frames = false;
    std::int64_t discarded_count = 0;  // Of tags, since its latest frame.
  };

  std::optional<TsMuxer::Frame> read_video_tag(const RtmpMessage& tag);
  std::optional<TsMuxer::Frame> read_audio_tag(const RtmpMessage& tag);
  void queue_frame(TsMuxer::Frame frame);

  AvcConverter avc_converter_;
  AdtsConverter adts_converter_;
  TsMuxer muxer_;
  TsMuxer::Program program_;
  Track video_;
  Track audio_;
  std::optional<std::uint32_t> picture_timestamp_ms_;  // Of the latest picture, unless a loss has followed it.
  // Players take their tracks from the first PMT, so the first frames wait briefly for the other track.
  bool is_probing_ = true;
  std::deque<QueuedFrame> queue_;
  bool has_loss_ = false;
  int unsupported_score_ = 0;
};

}  // namespace braidcast
