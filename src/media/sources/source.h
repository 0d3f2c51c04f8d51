#pragma once

#include "media/input_event.h"
#include "media/ts/packet_run.h"

namespace braidcast {

struct SourceData {
  std::vector<PacketRun> runs;
  // All input that arrived before this time has been returned. It lags while there is a backlog.
  TimePoint horizon = kDistantPast;
  TimePoint held_media_time = kDistantPast;  // The latest arrival of media, if the next packet may be on a slower path.
  std::size_t discarded_size = 0;            // Bytes that belong to no whole packet.
  bool is_end = false;
};

struct SourceContext {
  std::function<TimePoint()> read_clock;
  InputEventHandler handle_event;

  void log_info(std::string message) const { handle_event(LogEvent{LogEvent::Level::kInfo, std::move(message)}); }
  void log_warning(std::string message) const { handle_event(LogEvent{LogEvent::Level::kWarning, std::move(message)}); }
};

// Admits a repeated warning once in 10 s.
class WarningLimiter {
 public:
  bool admit_warning(TimePoint now) {
    if (now < next_time_) return false;
    next_time_ = now + 10s;
    return true;
  }

 private:
  TimePoint next_time_ = kDistantPast;
};

// The packets of an encoder. Constructors and read_data throw UserError.
class Source {
 public:
  virtual ~Source() = default;

  [[nodiscard]] virtual InputKind get_kind() const = 0;
  // Waits for at most `timeout`. May return no packets.
  virtual SourceData read_data(Duration timeout) = 0;
  // See Input::drain_backlog.
  virtual void drain_backlog() {}
  // A file's next packets are due now, whether it is behind its clock or ahead of it.
  virtual void resume_pacing() {}
  // What has recently kept an encoder's stream out, or an empty string.
  [[nodiscard]] virtual std::string get_problem() const { return {}; }
  [[nodiscard]] virtual std::optional<SrtStatistics> read_srt_statistics() { return std::nullopt; }
};

}  // namespace braidcast
