// The part of Seeder that judges its own state, for the health check, the metrics and `braidcast status`.
#include <algorithm>

#include "seeder/seeder.h"

namespace braidcast {

ReplicaStatistics Seeder::get_stream_statistics(const Replica& replica) const {
  ReplicaStatistics statistics = replica.get_statistics(now_);
  if (statistics.stream == kDefaultStream || replica.has_commit()) return statistics;
  // A stream that stopped before this replica started has left it no commit.
  const TimePoint stop_time =
      catalog_exchange_.get_catalog().get_streams().at(statistics.stream).admission.get_reported_stop_time();
  if (stop_time == kNever) return statistics;
  statistics.is_live = true;
  statistics.commit_age = kStreamStopTimeout + (now_ - stop_time);
  return statistics;
}

ReplicaStatistics Seeder::describe_host(std::span<const ReplicaStatistics> streams) const {
  const auto& catalog_streams = catalog_exchange_.get_catalog().get_streams();
  const auto is_running = [](const ReplicaStatistics& each) { return each.is_live && !each.has_stopped(); };
  // Without a publisher and without new segments, a stream says nothing about the host.
  const auto is_active = [&](const ReplicaStatistics& each) { return each.is_registered || is_running(each); };
  // A stream that merely stalls is left out, because one faulty publisher must not make the whole pool unhealthy.
  const auto is_missing = [&](const ReplicaStatistics& each) {
    const auto entry = catalog_streams.find(each.stream);
    if (entry != catalog_streams.end() && entry->second.admission.is_live_on_peers(now_))
      return !each.has_caught_up || each.stored_segment_count == 0;
    return is_running(each) && !each.has_caught_up;
  };
  if (const auto stream = std::ranges::find_if(streams, is_missing); stream != streams.end()) {
    ReplicaStatistics statistics = *stream;
    statistics.is_accepting = false;
    return statistics;
  }
  const auto served_stream = std::ranges::find_if(
      streams, [&](const ReplicaStatistics& each) { return each.is_accepting && !each.is_cut_off && is_active(each); });
  if (served_stream != streams.end()) return *served_stream;

  auto stream = std::ranges::find_if(streams, is_active);
  if (stream == streams.end()) stream = std::ranges::find(streams, kDefaultStream, &ReplicaStatistics::stream);
  ReplicaStatistics statistics = stream == streams.end() ? ReplicaStatistics{} : *stream;
  if (config_.peers.empty() && stream != streams.end() && stream->stream == kDefaultStream) return statistics;

  // Between streams, a seeder that hears its peers is ready for the next one.
  const bool refuses_live_stream =
      default_admission_.is_refused() || std::ranges::any_of(catalog_streams, [&](const auto& entry) {
        return entry.second.admission.is_refused() && entry.second.admission.is_live_on_peers(now_);
      });
  statistics.is_accepting =
      !is_active(statistics) && !refuses_live_stream && revocations_.is_current() && !revocations_.is_isolated();
  statistics.is_cut_off &= !statistics.is_accepting;
  return statistics;
}

}  // namespace braidcast
