// The part of Seeder that starts and stops replicas.
#include <fmt/core.h>

#include <algorithm>

#include "seeder/seeder.h"

namespace braidcast {
namespace {

constexpr std::ptrdiff_t kMaxSavedCommitCount = 1024;  // Of all streams.
constexpr double kMaxSpareUtilization = 0.8;

}  // namespace

Replica& Seeder::add_replica(const SeederKey& key, const std::vector<Endpoint>& publishers) {
  const bool is_default = key.stream == kDefaultStream;
  // A publisher takes a replica that is started again for another process, whose sequence numbers begin anew.
  const ReplicaConfig config{
      .key = key,
      .entropy = is_default ? config_.entropy
                            : derive_secret(config_.entropy, fmt::format("replica {}", ++started_replica_count_)),
      .publishers = publishers,
      .advertised_endpoint = config_.advertised_endpoint,
      .upload_cap = config_.upload_cap,
      .signature_cache = config_.signature_cache,
      .final_commit_storage = make_final_commit_storage(key),
      .site = config_.site,
      .pool_tag = config_.pool_tag,
      .websocket_url = config_.websocket_url,
      .pool_public_key = config_.key.publisher_public_key};
  return replicas_.add_replica(std::make_unique<Replica>(config, server_, prober_, capped_output_));
}

FinalCommitStorage Seeder::make_final_commit_storage(const SeederKey& key) {
  FinalCommitStorage storage;
  const Verifier verifier = make_verifier(key, config_.signature_cache);
  std::ranges::copy_if(config_.final_commit_storage.saved_commits, std::back_inserter(storage.saved_commits),
                       [&](const Commit& commit) { return verify_record(commit, verifier); });
  storage.save_commits = [this, stream = key.stream](std::span<const Commit> commits) {
    auto& [all_commits, save_commits] = config_.final_commit_storage;
    std::erase_if(all_commits, [&](const Commit& commit) { return commit.descriptor.stream == stream; });
    all_commits.insert(all_commits.end(), commits.begin(), commits.end());
    all_commits.erase(all_commits.begin(), all_commits.end() - std::min(std::ssize(all_commits), kMaxSavedCommitCount));
    if (save_commits) save_commits(all_commits);
  };
  return storage;
}

void Seeder::apply_catalog(TimePoint now) {
  const Catalog& catalog = catalog_exchange_.get_catalog();
  if (std::exchange(applied_catalog_change_count_, catalog.get_change_count()) == catalog.get_change_count()) return;

  std::vector<StreamNumber> ended_streams;
  for (const auto& replica : replicas_.get_replicas()) {
    const SeederKey& key = replica->get_key();
    const auto entry = catalog.get_streams().find(key.stream);
    if (!key.certificate) continue;
    if (entry != catalog.get_streams().end() && (entry->second.certificate == key.certificate ||
                                                 entry->second.certificate.replaces_certificate(*key.certificate))) {
      if (entry->second.local_refusal != LeaseResult::kGranted) ended_streams.push_back(key.stream);
      continue;
    }
    ended_streams.push_back(key.stream);
    output_.emit_event(
        LogEvent{LogEvent::Level::kInfo, fmt::format("stream {}: removed from the catalog", key.get_stream_name())});
  }
  for (const StreamNumber stream : ended_streams) {
    for (ContentSink* sink : sinks_) sink->remove_stream(now, stream);
    replicas_.remove_replica(stream);
  }

  for (const auto& [number, stream] : catalog.get_streams()) {
    std::vector<Endpoint> publishers;
    publishers.reserve(stream.publishers.size());
    for (const auto& [endpoint, publisher] : stream.publishers) publishers.push_back(endpoint);
    if (Replica* replica = replicas_.find_replica(number)) {
      replica->set_certificate(stream.certificate, stream.accepts_replaced_key);
      // A publisher whose key was withdrawn may still respond.
      replica->get_publisher_client().set_publishers(now, publishers,
                                                     /*keeps_responsive=*/!stream.certificate.find_replaced_key());
      replicas_.update_timeout(*replica);
    } else if (drain_end_time_ == kNever && stream.local_refusal == LeaseResult::kGranted) {
      Replica& new_replica = add_replica(derive_stream_seeder_key(config_.key, stream.certificate), publishers);
      new_replica.set_certificate(stream.certificate, stream.accepts_replaced_key);
      new_replica.restart_catch_up(now);
      publish_content(now, new_replica);
    }
  }
  update_upload_rates();
}

void Seeder::update_catalog(TimePoint now) {
  // A running stream therefore outlasts all of its publisher's bootstrap seeders.
  for (const auto& replica : replicas_.get_replicas()) {
    for (const Endpoint& publisher : replica->get_publisher_client().list_responsive_publishers(now))
      catalog_exchange_.get_catalog().renew_lease(now, replica->get_stream(), publisher);
  }
  const bool has_running_stream = find_registered_replica(now) != nullptr;
  catalog_exchange_.update_catalog(now, has_running_stream ? *neighbors_ : std::span<const MemberRecord>{},
                                   config_.peers);
  apply_catalog(now);
  // Seeders that measure at the same Unix times reach the same decisions, and count each report once.
  const std::int64_t unix_time_s = (now.time_since_epoch() + server_.get_unix_time_offset()) / 1s;
  if (std::exchange(measurement_unix_s_, unix_time_s) == unix_time_s) return;
  const ServerStatistics server = sum_statistics_();
  for (const auto& replica : replicas_.get_replicas()) replica->measure_audience(now, server);
  refuse_excess_streams(now, server);
}

void Seeder::refuse_excess_streams(TimePoint now, const ServerStatistics& server) {
  Catalog& catalog = catalog_exchange_.get_catalog();
  const bool has_spare_capacity = server.committed_rate < server.usable_capacity * kMaxSpareUtilization &&
                                  server.cpu_utilization < kMaxSpareUtilization;
  std::vector<StreamLoad> loads;
  replica_rate_ = {};
  for (const auto& replica : replicas_.get_replicas()) {
    StreamLoad& load = loads.emplace_back(replica->measure_load(now, has_spare_capacity));
    if (load.stream != kDefaultStream) load.admission_number = catalog.get_streams().at(load.stream).admission_number;
    if (loads.size() > 1) replica_rate_ += load.rate;
  }
  StreamBudget budget{config_.memory_size, neighbors_->empty() ? config_.upload_cap : DataRate{}};
  for (const MemberRecord& member : *neighbors_)
    budget.mean_upload_cap += member.upload_cap / static_cast<double>(neighbors_->size());
  while (const std::optional<StreamRefusal> refusal = select_refused_stream(loads, budget)) {
    catalog.refuse_stream(now, refusal->stream, refusal->reason);
    output_.emit_event(
        LogEvent{LogEvent::Level::kWarning,
                 fmt::format("stream {}: refused: {}", catalog.get_streams().at(refusal->stream).certificate.name,
                             describe_refusal(LeaseReply{.result = refusal->reason}))});
    std::erase_if(loads, [&](const StreamLoad& load) { return load.stream == refusal->stream; });
  }
  apply_catalog(now);
}

}  // namespace braidcast
