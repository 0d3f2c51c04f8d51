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
  // A stream that merely stalls is left out, because one faulty publisher must not make the whole pool unhealthy.
  const auto is_missing = [&](const ReplicaStatistics& each) {
    if (each.stream == kDefaultStream) return each.is_registered && !each.is_accepting;
    return catalog_streams.at(each.stream).admission.is_live_on_peers(now_) &&
           (!each.has_caught_up || each.stored_segment_count == 0);
  };
  if (const auto stream = std::ranges::find_if(streams, is_missing); stream != streams.end()) {
    ReplicaStatistics statistics = *stream;
    statistics.is_accepting = false;
    return statistics;
  }
  const auto served_stream = std::ranges::find_if(streams, [](const ReplicaStatistics& each) {
    return each.is_accepting && !each.is_cut_off && (each.is_registered || each.stream == kDefaultStream);
  });
  if (served_stream != streams.end()) return *served_stream;
  const auto default_stream = std::ranges::find(streams, kDefaultStream, &ReplicaStatistics::stream);
  if (default_stream != streams.end() && (default_stream->epoch != 0 || config_.peers.empty())) return *default_stream;

  // Between streams, a seeder that hears its peers is ready for the next one.
  const bool is_registered = find_registered_replica(now_) != nullptr;
  const bool refuses_live_stream =
      default_admission_.is_refused() || std::ranges::any_of(catalog_streams, [&](const auto& entry) {
        return entry.second.admission.is_refused() && entry.second.admission.is_live_on_peers(now_);
      });
  return {.is_registered = is_registered,
          .is_accepting =
              !is_registered && !refuses_live_stream && revocations_.is_current() && !revocations_.is_isolated()};
}

}  // namespace braidcast
