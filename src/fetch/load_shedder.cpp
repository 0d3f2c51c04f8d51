#include "fetch/load_shedder.h"

#include <algorithm>

#include "fetch/sender_rates.h"

namespace braidcast {
namespace {

constexpr int kOverloadRoundCount = 3;          // With fewer, repairs need copies, which add to the load.
constexpr double kSlightShortageFactor = 0.75;  // Of the stream's rate: one sender in four is still to be replaced.
constexpr Duration kOverloadMemory = 1500ms;    // Covers the plan of the next segment.

constexpr double kOutageRateFactor = 0.6;       // Of the stream's rate. More than one sender in four has failed.
constexpr Duration kMinOutageDuration = 400ms;  // A sender that was suspected by mistake answers sooner.
// A viewer takes up to this long to find and connect to seeders that have returned, so a segment that began within
// this time of its last shortage may have begun after the outage.
constexpr Duration kReconnectionDuration = 2s;
// Of the stream's rate. Grants are still arriving after an outage, so their present sum is too low an estimate.
constexpr double kMinFairRateFactor = 0.9;
// Seeders that have just returned report a low utilization until their viewers have all reconnected.
constexpr Duration kSettlingDuration = 4s;
constexpr double kHighUtilization = 0.75;           // Above this, a backlog of one segment takes over 3 s to work off.
constexpr Duration kGrantArrivalDuration = 1500ms;  // From a first sender until the viewer has enough of them.
constexpr int kExpendableRoundCount = 2;
constexpr double kSmallRemainder = 0.4;  // Of a segment. Finishing this much costs less than what was already sent.

}  // namespace

bool LoadShedder::is_expendable(const Download& download) const {
  if (download.ingest_time + kReconnectionDuration >= outage_time_) return false;
  if (usual_utilization_ > kHighUtilization) return true;
  // The first sender to answer after a silence says nothing about the others.
  return has_insufficient_grants(state_) ||
         (2 * std::ranges::count_if(state_.senders, &Path::is_full) >= std::ssize(state_.senders) &&
          std::ranges::none_of(state_.paths, &Path::is_suspected));
}

Duration LoadShedder::compute_fair_duration(DataSize size) const {
  return size /
         std::max(compute_fair_fetch_rate(state_, usual_utilization_), state_.profile.get_rate() * kMinFairRateFactor);
}

void LoadShedder::shed_downloads(TimePoint now) {
  const bool is_short = sum_committed_rates(state_) < state_.profile.get_rate() * kOutageRateFactor;
  if (now - shortage_start_time_ > kMinOutageDuration) outage_time_ = now;
  shortage_start_time_ = is_short ? std::min(shortage_start_time_, now) : kNever;
  if (state_.senders.empty()) {
    disconnection_time_ = now;
    return;
  }
  if (!is_short && now - outage_time_ > kSettlingDuration) {
    usual_utilization_ = 0;
    for (const Path* path : state_.senders) usual_utilization_ += path->get_status().load.utilization;
    usual_utilization_ /= static_cast<double>(state_.senders.size());
  }
  TimePoint start_time = now;
  for (Download& download : state_.downloads) {
    if (download.planned_count == 0 || download.is_abandoned || !is_expendable(download)) continue;
    const int unplanned_count =
        download.has_end() ? std::max(download.get_packet_count() - download.planned_count, 0) : 0;
    const int packet_count =
        unplanned_count + download.get_missing_count() + state_.count_unsent_packets(now, download);
    const DataSize size = kMaxIpPacketSize * packet_count;
    if (packet_count > state_.profile.get_high_packet_count() * kSmallRemainder &&
        is_shed(download, size, start_time)) {
      state_.abandon_download(now, download);
    } else {
      start_time += compute_fair_duration(size);
    }
  }
}

bool LoadShedder::is_reconnecting(TimePoint now) const { return now - disconnection_time_ < kGrantArrivalDuration; }

bool LoadShedder::is_shed(const Download& download, DataSize size, TimePoint start_time) const {
  return is_expendable(download) &&
         compute_fair_duration(size) > state_.get_remaining_time(download, start_time, kExpendableRoundCount);
}

bool LoadShedder::is_feasible(const Download& download, DataSize size, TimePoint start_time, Duration duration) const {
  if (is_shed(download, size, start_time)) return false;
  // Without an outage of its senders, a segment is this late for all of their viewers, because it was published late.
  const bool is_published_late = start_time - download.ingest_time > 2 * state_.profile.get_segment_duration() &&
                                 start_time - outage_time_ > kSettlingDuration;
  if (is_published_late && compute_fair_duration(size) > state_.get_remaining_time(download, start_time, 0))
    return false;
  // When only some segments can be fetched, those that leave time for repairs are the ones to spend the rate on.
  const double rate_factor = compute_max_fetch_rate(state_) / state_.profile.get_rate();
  int repair_round_count =
      rate_factor >= kRateLimitFactor ? 0 : state_.rate_controller.compute_min_repair_round_count() + 1;
  // The delay that a viewer builds up in an overload stays with it afterward, while the pool has little to spare.
  if (has_insufficient_grants(state_))
    repair_round_count = kOverloadRoundCount - (rate_factor > kSlightShortageFactor ? 1 : 0);
  // With whole grants too, viewers that all fetch at the last moment keep the pool saturated with copies and late
  // packets.
  if (state_.is_pool_saturated() && start_time - state_.overload_time < kOverloadMemory)
    repair_round_count = std::max(repair_round_count, kOverloadRoundCount - 1);
  return duration <= state_.get_remaining_time(download, start_time, repair_round_count);
}

}  // namespace braidcast
