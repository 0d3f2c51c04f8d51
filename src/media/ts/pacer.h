#pragma once

#include <deque>

#include "media/ts/live_writer_detector.h"
#include "media/ts/packet_run.h"

namespace braidcast {

// Releases packets at the rate of the stream's own clock, and gives them their ingest times. The lead of a live writer
// is released faster, so that it does not remain as delay. Performs no I/O and reads no clock.
class Pacer {
 public:
  // A pipe may come from a live encoder, so it is delayed only beyond this lead. A regular file gets no lead.
  static constexpr Duration kMaxPipeLead = 1s;
  // A file that falls further behind continues from the present instead of in a burst.
  static constexpr Duration kMaxFileLag = 1s;
  // A pipe is read ahead up to this size. A writer that gets further ahead counts as that of a file.
  static constexpr std::size_t kMaxQueuedSize = 128 << 20;

  explicit Pacer(bool is_pipe) : is_pipe_(is_pipe) {}

  // `packets` holds whole packets. Throws UserError if the stream goes on without timestamps.
  void append_packets(TimePoint now, ByteView packets);
  // Returns the next run of packets, or nothing if it is not yet due.
  std::optional<PacketRun> take_due_run(TimePoint now);

  // Dates the next packets by the stream's clock, as if the writer had never been blocked, until it has caught up.
  // `live_edge`, if known, is a reading of that clock counted from the next packets' first one.
  void begin_backlog(TimePoint now, std::optional<MediaClockReading> live_edge = std::nullopt);
  // Makes the next packets due from `now` on, instead of in a burst or after a wait.
  void resume_at(TimePoint now);
  // Returns the earliest ingest time that a later run can have.
  TimePoint update_horizon(TimePoint now);

  [[nodiscard]] bool is_empty() const { return runs_.empty(); }
  [[nodiscard]] bool is_full() const { return queued_size_ >= kMaxQueuedSize; }
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct Run {
    TimePoint arrival_time;  // Dated back for a backlog.
    Duration position{};
    Bytes packets;
    bool is_writer_live = false;  // At its arrival. A jump then hides that from LiveWriterDetector for seconds.
  };

  // Does not wait for a step of the clock that a live writer has not waited for.
  void skip_queued_jump();
  // Returns its arrival time.
  TimePoint add_clock_sample(TimePoint now, const ClockSample& clock);
  [[nodiscard]] TimePoint get_arrival_time(TimePoint now) const;
  [[nodiscard]] TimePoint get_paced_time(Duration position) const;
  [[nodiscard]] Duration get_max_lead() const { return is_pipe_ ? kMaxPipeLead : 0s; }

  bool is_pipe_;
  StreamParser parser_;
  std::deque<Run> runs_;
  std::size_t queued_size_ = 0;
  std::optional<TimePoint> origin_;  // When the clock's position was 0.
  MediaClockReading last_reading_;   // With its arrival time.
  TimePoint pacing_end_time_{};      // No later packet has had to wait.
  // Of the latest run that was taken.
  Duration released_position_{};
  TimePoint released_arrival_time_{};
  LiveWriterDetector live_writer_detector_;
  std::optional<CatchUpDetector> backlog_;
  Duration live_edge_position_ = Duration::min();
  bool has_new_origin_ = false;  // last_reading_.time is that of the next clock sample.
  std::size_t size_since_clock_ = 0;
};

}  // namespace braidcast
