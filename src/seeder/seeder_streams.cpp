// The part of Seeder that starts and stops replicas.
#include <fmt/core.h>

#include <algorithm>

#include "seeder/seeder.h"

namespace braidcast {
namespace {

constexpr std::ptrdiff_t kMaxSavedCommitCount = 1024;  // Of all streams.
constexpr double kMaxSpareUtilization = 0.8;
// Several comparisons of the catalog, and the registration of the replicas.
constexpr Duration kCatalogDelay = 2s;
constexpr DataSize kMinUncheckedSize{kPacketsPerPart * kPacketSize};
constexpr DataSize kMaxUncheckedSize{1 << 30};

}  // namespace

Replica& Seeder::add_replica(const SeederKey& key, const std::vector<Endpoint>& publishers) {
  const bool is_first_default = key.stream == kDefaultStream && now_ == kDistantPast;
  // A publisher takes a replica that is started again for another process, whose sequence numbers begin anew.
  const ReplicaConfig config{
      .key = key,
      .entropy = is_first_default ? config_.entropy
                                  : derive_secret(config_.entropy, fmt::format("replica {}", ++started_replica_count_)),
      .publishers = publishers,
      .advertised_endpoint = config_.advertised_endpoint,
      .upload_cap = config_.upload_cap,
      .signature_cache = config_.signature_cache,
      .final_commit_storage = make_final_commit_storage(key),
      .site = config_.site,
      .pool_tag = config_.pool_tag,
      .websocket_url = config_.websocket_url,
      .pool_public_key = config_.key.publisher_public_key,
      .earlier_segment = find_earlier_segment(key.stream)};
  return replicas_.add_replica(std::make_unique<Replica>(config, server_, prober_, capped_output_));
}

FinalCommitStorage Seeder::make_final_commit_storage(const SeederKey& key) {
  FinalCommitStorage storage;
  // The key that a certificate replaces may have signed the end.
  const Verifier verifier = key.certificate
                                ? Verifier(config_.key.publisher_public_key, config_.signature_cache, key.stream,
                                           std::make_shared<std::vector<PublicKey>>(key.certificate->list_keys()))
                                : make_verifier(key, config_.signature_cache);
  std::ranges::copy_if(config_.final_commit_storage.saved_commits, std::back_inserter(storage.saved_commits),
                       [&](const Commit& commit) { return verify_record(commit, verifier); });
  storage.save_commits = [this, stream = key.stream](std::span<const Commit> commits) {
    auto& [all_commits, save_commits] = config_.final_commit_storage;
    std::erase_if(all_commits, [&](const Commit& commit) { return commit.descriptor.stream == stream; });
    all_commits.insert(all_commits.end(), commits.begin(), commits.end());
    all_commits.erase(all_commits.begin(), all_commits.end() - std::min(std::ssize(all_commits), kMaxSavedCommitCount));
    final_commits_ = std::make_shared<std::vector<Commit>>(all_commits);
    if (save_commits) save_commits(all_commits);
  };
  return storage;
}

// The default stream has one key, so its viewers can always prove their epoch.
SegmentNumber Seeder::find_earlier_segment(StreamNumber stream) const {
  if (stream == kDefaultStream) return 0;
  SegmentNumber segment = saved_numbers_.find_segment(stream);
  for (const auto& [number, highest_segment] : removed_replicas_) {
    if (number == stream) segment = std::max(segment, highest_segment);
  }
  for (const Commit& commit : config_.final_commit_storage.saved_commits) {
    if (commit.descriptor.stream == stream) segment = std::max(segment, commit.descriptor.segment);
  }
  return segment;
}

void Seeder::remove_replica(TimePoint now, StreamNumber stream) {
  std::erase_if(removed_replicas_, [&](const auto& each) { return each.first == stream; });
  if (std::ssize(removed_replicas_) == kMaxSavedCommitCount) removed_replicas_.erase(removed_replicas_.begin());
  removed_replicas_.emplace_back(stream, replicas_.find_replica(stream)->get_highest_segment());
  for (ContentSink* sink : sinks_) sink->remove_stream(now, stream);
  replicas_.remove_replica(stream);
  update_upload_rates();
}

void Seeder::apply_catalog(TimePoint now) {
  const Catalog& catalog = catalog_exchange_.get_catalog();
  if (std::exchange(applied_catalog_change_count_, catalog.get_change_count()) == catalog.get_change_count()) return;

  std::vector<StreamNumber> ended_streams;
  for (const auto& replica : replicas_.get_replicas()) {
    const SeederKey& key = replica->get_key();
    const auto entry = catalog.get_streams().find(key.stream);
    if (!key.certificate) continue;
    if (entry != catalog.get_streams().end()) {
      const StreamCertificate& certificate = entry->second.certificate;
      if (certificate == key.certificate || certificate.replaces_certificate(*key.certificate)) continue;
      // A replacement that is withdrawn before it has signed anything leaves the stream as it was.
      if (key.certificate->replaces_certificate(certificate) && replica->is_signed_by(certificate)) continue;
    }
    ended_streams.push_back(key.stream);
    output_.emit_event(
        LogEvent{LogEvent::Level::kInfo, fmt::format("stream {}: removed from the catalog", key.get_stream_name())});
  }
  for (const StreamNumber stream : ended_streams) remove_replica(now, stream);

  for (const auto& [number, stream] : catalog.get_streams()) {
    Replica* replica = replicas_.find_replica(number);
    if (replica == nullptr) continue;
    // A publisher whose key was withdrawn may still respond.
    const bool has_one_key =
        replica->get_key().certificate == stream.certificate && !stream.certificate.find_replaced_key();
    replica->set_certificate(stream.certificate, stream.accepts_replaced_key);
    replica->get_publisher_client().set_publishers(now, stream.list_publishers(), /*keeps_responsive=*/has_one_key);
    replicas_.update_timeout(*replica);
  }
  admit_streams(now);
}

void Seeder::start_replicas(TimePoint now) {
  if (drain_end_time_ != kNever) return;
  const auto start_replica = [&](Replica& replica) {
    replica.restart_catch_up(now);
    publish_content(now, replica);
    update_upload_rates();
  };
  if (!config_.publishers.empty() && !default_admission_.is_refused() &&
      replicas_.find_replica(kDefaultStream) == nullptr)
    start_replica(add_replica(config_.key, config_.publishers));
  for (const auto& [number, stream] : catalog_exchange_.get_catalog().get_streams()) {
    if (stream.admission.is_refused() || replicas_.find_replica(number) != nullptr) continue;
    Replica& replica = add_replica(derive_stream_seeder_key(config_.key, stream.certificate), stream.list_publishers());
    replica.set_certificate(stream.certificate, stream.accepts_replaced_key);
    catalog_exchange_.get_catalog().set_state(number, StreamReport::State::kIdle, /*needs_members=*/true);
    start_replica(replica);
  }
}

void Seeder::update_catalog(TimePoint now) {
  Catalog& catalog = catalog_exchange_.get_catalog();
  for (const auto& replica : replicas_.get_replicas()) {
    if (replica->get_stream() == kDefaultStream) continue;
    if (const std::optional<Commit>& commit = replica->get_newest_commit()) saved_numbers_.add_commit(*commit);
    // A running stream therefore outlasts all of its publisher's bootstrap seeders.
    for (const Endpoint& publisher : replica->get_publisher_client().list_responsive_publishers(now))
      catalog.renew_lease(now, replica->get_stream(), publisher);
    const bool has_stopped = get_stream_statistics(*replica).has_stopped();
    catalog.set_state(replica->get_stream(), has_stopped ? StreamReport::State::kStopped : replica->get_state(now),
                      replica->get_members()->empty());
  }
  contact_start_time_ = revocations_.is_isolated() ? kNever : std::min(contact_start_time_, now);
  catalog_exchange_.set_current(revocations_.is_current() && contact_start_time_ <= now - kCatalogDelay);
  // Without peers, it finds the other seeders only through its publisher, which may start much later.
  const bool knows_pool = !config_.peers.empty() || contact_start_time_ != kNever;
  first_contact_timeout_ = knows_pool ? kNever : first_contact_timeout_.value_or(now + kCatalogDelay);
  const bool has_running_stream = find_registered_replica(now) != nullptr;
  catalog_exchange_.update_catalog(now, has_running_stream ? *neighbors_ : std::span<const MemberRecord>{},
                                   config_.peers);
  apply_catalog(now);
  // Seeders that measure at the same Unix times reach the same decisions, and count each report once.
  const std::int64_t unix_time_s = (now.time_since_epoch() + server_.get_unix_time_offset()) / 1s;
  if (std::exchange(measurement_unix_s_, unix_time_s) == unix_time_s) return;
  measure_streams(now);
  admit_streams(now);
  update_referrals(now);
}

void Seeder::measure_streams(TimePoint now) {
  const ServerStatistics server = sum_statistics_();
  const bool has_spare_capacity = server.committed_rate < server.usable_capacity * kMaxSpareUtilization &&
                                  server.cpu_utilization < kMaxSpareUtilization;
  replica_rate_ = {};
  for (const auto& replica : replicas_.get_replicas()) {
    const StreamNumber stream = replica->get_stream();
    const bool is_dormant = stream == kDefaultStream
                                ? !replica->is_registered(now)
                                : catalog_exchange_.get_catalog().get_streams().at(stream).is_dormant(now);
    const StreamMeasurement measurement = replica->measure_load(now);
    get_admission(stream).add_measurement(now, measurement, is_dormant, has_spare_capacity);
    replica->apply_admission(now, get_admission(stream));
    replica->measure_audience(now, server);
    if (replica != replicas_.get_replicas().front()) replica_rate_ += measurement.rate;
  }
}

StreamAdmission& Seeder::get_admission(StreamNumber stream) {
  return stream == kDefaultStream ? default_admission_ : catalog_exchange_.get_catalog().get_admission(stream);
}

std::vector<StreamLoad> Seeder::list_loads(TimePoint now) const {
  std::vector<StreamLoad> loads;
  const auto add_load = [&](StreamNumber stream, const StreamAdmission& admission, std::uint64_t admission_number) {
    std::optional<StreamLoad> load = admission.get_load(now);
    if (!load) return;
    load->stream = stream;
    load->admission_number = admission_number;
    if (const Replica* replica = replicas_.find_replica(stream)) load->size = replica->compute_size();
    load->rate = std::max(load->rate, load->size / kRetentionDuration);
    loads.push_back(*load);
  };
  if (!config_.publishers.empty()) add_load(kDefaultStream, default_admission_, 0);
  for (const auto& [number, stream] : catalog_exchange_.get_catalog().get_streams())
    add_load(number, stream.admission, stream.admission_number);
  return loads;
}

void Seeder::admit_streams(TimePoint now) {
  StreamBudget budget{config_.memory_size, config_.process_size, neighbors_->empty() ? config_.upload_cap : DataRate{}};
  for (const MemberRecord& member : *neighbors_)
    budget.mean_upload_cap += member.upload_cap / static_cast<double>(neighbors_->size());
  std::vector<StreamLoad> loads = list_loads(now);
  while (const std::optional<StreamRefusal> refusal = select_refused_stream(loads, budget)) {
    const StreamNumber stream = refusal->stream;
    std::erase_if(loads, [&](const StreamLoad& load) { return load.stream == stream; });
    if (get_admission(stream).is_refused()) continue;
    get_admission(stream).refuse_stream(now, refusal->reason);
    if (replicas_.find_replica(stream) != nullptr) remove_replica(now, stream);
    const std::string name =
        stream == kDefaultStream
            ? "the default stream"
            : "stream " + catalog_exchange_.get_catalog().get_streams().at(stream).certificate.name;
    output_.emit_event(
        LogEvent{LogEvent::Level::kWarning,
                 fmt::format("{}: refused: {}", name, describe_refusal(LeaseReply{.result = refusal->reason}))});
  }
  DataSize free_size = budget.compute_max_window_size().value_or(kMaxUncheckedSize);
  for (const StreamLoad& load : loads) {
    if (load.is_refused) get_admission(load.stream).resume_stream(now);
    free_size -= load.size;
  }
  unchecked_size_limit_ = budget.memory_size ? std::max(free_size, kMinUncheckedSize) : kMaxUncheckedSize;
  start_replicas(now);
}

}  // namespace braidcast
