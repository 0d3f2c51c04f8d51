#include "testbed/sim/cpu_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

// How long Linux lets a process run while others wait for its core.
constexpr LinkTime kTimeSlice = 3ms;

LinkTime scale_time(LinkTime time, double factor) {
  return LinkTime{std::llround(static_cast<double>(time.count()) * factor)};
}

}  // namespace

CpuModel::CpuModel(const CpuProfile& profile, LinkTime start_time, std::uint64_t random_seed)
    : random_(random_seed), ready_time_(start_time) {
  set_profile(start_time, profile);
}

void CpuModel::set_profile(LinkTime now, const CpuProfile& profile) {
  const bool keeps_stall_rate = profile.mean_stall_interval == profile_.mean_stall_interval;
  profile_ = profile;
  if (!keeps_stall_rate) schedule_stall(now);
}

CpuTimes CpuModel::get_times(LinkTime now) const {
  const LinkTime idle_duration = is_paused_ ? 0ns : std::max(std::min(now, stall_time_) - ready_time_, 0ns);
  return {times_.running, times_.idle + idle_duration, times_.spare + std::max(idle_duration - owed_time_, 0ns)};
}

bool CpuModel::try_begin_work(LinkTime now) {
  wait_until(now);
  if (owed_time_ > scale_time(kTimeSlice, 1 / profile_.share - 1)) ready_time_ += std::exchange(owed_time_, {});
  return ready_time_ <= now;
}

LinkTime CpuModel::add_work(LinkTime now, double cost_us) {
  wait_until(now);
  const LinkTime duration = scale_time(1us, cost_us / profile_.core_count);
  times_.running += duration;
  owed_time_ += scale_time(duration, 1 / profile_.share - 1);
  return ready_time_ += duration;
}

void CpuModel::set_paused(LinkTime now, bool is_paused) {
  wait_until(now);
  is_paused_ = is_paused;
}

void CpuModel::wait_until(LinkTime now) {
  while (true) {
    const CpuTimes times = get_times(now);
    owed_time_ = std::max(owed_time_ - (times.idle - times_.idle), 0ns);
    times_ = times;
    ready_time_ = std::max(ready_time_, std::min(now, stall_time_));
    if (stall_time_ > now) return;
    ready_time_ += from_milliseconds(draw_value(profile_.stall_ms, random_));
    schedule_stall(ready_time_);
  }
}

// Stalls are a Poisson process in the time between them.
void CpuModel::schedule_stall(LinkTime now) {
  stall_time_ = profile_.mean_stall_interval > 0us
                    ? now + scale_time(profile_.mean_stall_interval, -std::log1p(-random_.draw_fraction()))
                    : kLinkNever;
}

}  // namespace braidcast
