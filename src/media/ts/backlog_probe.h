// A pipe holds 64 kB, so the backlog of a live encoder waits inside the encoder, and at first looks like a file. The
// difference is that it runs out.
#pragma once

#include "media/ts/stream_parser.h"

namespace braidcast {

struct MediaClockReading {
  TimePoint time{};
  Duration position{};  // Of the stream's clock.
};

// Tells when a pipe that is read without delay no longer delivers faster than real time.
class CatchUpDetector {
 public:
  explicit CatchUpDetector(MediaClockReading start) : best_reading_(start) {}

  bool has_caught_up(MediaClockReading reading);
  [[nodiscard]] MediaClockReading get_best_reading() const { return best_reading_; }

 private:
  MediaClockReading best_reading_;  // The last one that gained on real time.
};

// Reads ahead in a pipe until it is known whether the writer is live. Performs no I/O and reads no clock.
class BacklogProbe {
 public:
  // Without `needs_live_edge`, it does not wait for a writer that catches up slowly.
  explicit BacklogProbe(TimePoint now, bool needs_live_edge = true)
      : start_time_(now), needs_live_edge_(needs_live_edge), detector_({now, {}}), live_edge_{now, {}} {}

  // `packets` holds whole packets, or none. Returns whether the probe is finished.
  bool append_packets(TimePoint now, ByteView packets);

  // The reading that arrived with the least delay, if the writer is live.
  [[nodiscard]] std::optional<MediaClockReading> get_live_edge() const {
    return is_live_ ? std::optional(live_edge_) : std::nullopt;
  }
  // Whether the writer has kept sending after its backlog, unlike one that has copied a file and keeps the pipe open.
  [[nodiscard]] bool has_writer_continued() const;
  [[nodiscard]] ByteView get_packets() const { return packets_; }

 private:
  TimePoint start_time_;
  bool needs_live_edge_;
  CatchUpDetector detector_;
  MediaClockReading live_edge_;
  StreamParser parser_;
  MediaClockReading last_reading_;
  Bytes packets_;
  bool is_live_ = false;
};

}  // namespace braidcast
