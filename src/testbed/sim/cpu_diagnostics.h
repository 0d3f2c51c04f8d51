#pragma once

#include "testbed/sim/engine.h"

namespace braidcast {

// The report's figures about the seeders that have a finite CPU.
class CpuDiagnostics {
 public:
  CpuDiagnostics(const World& world, const Engine& engine);

  // Call at each whole second from 0, when the engine has run until `time`.
  void take_sample(TrueTime time);
  void add_to_report(Report& report) const;

 private:
  // Cumulative.
  struct Sample {
    TrueTime time{};
    std::vector<LinkTime> spare_times;  // By index in `seeders_`.
    LoopCounters counters;
    Duration watch_duration{};
    std::int64_t played_count = 0;
  };
  using Figures = std::map<std::string, double>;

  [[nodiscard]] Sample read_sample(TrueTime time) const;
  void add_figures(const std::string& prefix, const Sample& begin, const Sample& end, Figures& figures) const;

  const World& world_;
  const Engine& engine_;
  std::vector<NodeIndex> seeders_;
  Sample first_sample_;
  Sample latest_sample_;
  Figures timeline_;
};

}  // namespace braidcast
