#pragma once

#include "testbed/link/link_profile.h"
#include "testbed/scenario/cpu_settings.h"

namespace braidcast {

// Cumulative. Time in which the process was stalled, paused or preempted is in neither.
struct CpuTimes {
  LinkTime running{};
  LinkTime idle{};
  LinkTime spare{};  // The idle time that the other processes on its cores did not use.
};

// Decides when one simulated process can run, and how long its work takes. Several cores act as one faster core.
class CpuModel {
 public:
  CpuModel(const CpuProfile& profile, LinkTime start_time, std::uint64_t random_seed);
  void set_profile(LinkTime now, const CpuProfile& profile);

  // The process does nothing before this time.
  [[nodiscard]] LinkTime get_ready_time() const { return ready_time_; }
  [[nodiscard]] CpuTimes get_times(LinkTime now) const;

  // Requires `now` >= get_ready_time(). Returns false, with a later ready time, if the process is stalled or preempted.
  bool try_begin_work(LinkTime now);
  // Appends work that takes `cost_us` on one core, and returns the time at which it is done.
  LinkTime add_work(LinkTime now, double cost_us);
  void set_paused(LinkTime now, bool is_paused);

 private:
  void wait_until(LinkTime now);
  void schedule_stall(LinkTime now);

  CpuProfile profile_;
  Random random_;
  LinkTime ready_time_;
  LinkTime stall_time_ = kLinkNever;
  LinkTime owed_time_{};  // To the other processes on its cores. Idle time repays it.
  CpuTimes times_;
  bool is_paused_ = false;
};

}  // namespace braidcast
