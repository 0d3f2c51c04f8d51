#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "media/ts/timeline.h"

namespace braidcast {

// Measures for how long one stream has been silent, by the timestamps of the others.
class SilenceDetector {
 public:
  // Records a PES packet of another stream. Returns how far that stream has advanced during the silence.
  Ticks add_timestamp(std::uint16_t pid, std::uint64_t timestamp) {
    Progress& progress = progress_.try_emplace(pid, Progress{timestamp, {}}).first->second;
    const Ticks step = subtract_timestamps(timestamp, progress.timestamp);
    progress = {timestamp, progress.elapsed_time + std::clamp(step, -kMaxCountedStep, kMaxCountedStep)};
    return progress.elapsed_time;
  }

  void end_silence() { progress_.clear(); }

  // How far the fastest stream has advanced during the silence.
  [[nodiscard]] Ticks get_elapsed_time() const {
    Ticks elapsed_time{};
    for (const auto& entry : progress_) elapsed_time = std::max(elapsed_time, entry.second.elapsed_time);
    return elapsed_time;
  }

  // The PIDs that had a timestamp during the silence.
  [[nodiscard]] std::set<std::uint16_t> get_active_pids() const {
    std::set<std::uint16_t> pids;
    for (const auto& entry : progress_) pids.insert(entry.first);
    return pids;
  }

 private:
  // One jump, as between two subtitles or at a splice, is no evidence that time has passed.
  static constexpr Ticks kMaxCountedStep = 500ms;

  struct Progress {
    std::uint64_t timestamp;
    Ticks elapsed_time;
  };

  std::map<std::uint16_t, Progress> progress_;
};

}  // namespace braidcast
