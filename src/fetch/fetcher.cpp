#include "fetch/fetcher.h"

#include <algorithm>

#include "common/assert.h"
#include "common/prefetch.h"

namespace braidcast {
namespace {

constexpr std::size_t kRecentCommitCount = 3;
// A timeout that is overdue by this much means that the process was paused. Shorter delays are measured as jitter.
constexpr Duration kPauseThreshold = 400ms;

// A pass reads most of `state`, which a process with many clients has evicted from the cache since the last one.
void prefetch_state(const FetchState& state) {
  const auto prefetch_elements = [](const auto& list) { prefetch_memory(list.data(), std::span(list).size_bytes()); };
  prefetch_memory(&state, sizeof state);
  for (const auto& path : state.paths) prefetch_memory(path.get(), sizeof(Path));
  prefetch_elements(state.subscription.downloads);
  for (const auto& path : state.paths) prefetch_elements(path->get_jobs());
  for (const Download& download : state.subscription.downloads) prefetch_elements(download.get_parts());
}

}  // namespace

Fetcher::Fetcher(const FetcherConfig& config, NodeOutput& output, FetchObserver& observer,
                 const PollIntervals& poll_intervals)
    : state_(config.policy, derive_random_seed(config.entropy, "fetcher")),
      verifier_(config.verifier),
      output_(output),
      observer_(observer),
      credential_(config.credential),
      handshaker_(config.credential, config.entropy, output),
      former_senders_(output),
      jobs_(state_, output),
      poll_intervals_(poll_intervals) {}

void Fetcher::add_sender(TimePoint now, const Endpoint& endpoint, DataRate desired_rate, bool is_origin) {
  if (find_path(endpoint) == nullptr) {
    const auto is_in_use = [&](const auto& path) { return path->get_id() == last_path_id_; };
    while (++last_path_id_ == 0 || std::ranges::any_of(state_.paths, is_in_use)) continue;
    const RequestBudget budget = former_senders_.get_budget(endpoint);
    state_.paths.push_back(std::make_unique<Path>(now, last_path_id_, endpoint, is_origin, budget, poll_intervals_));
    schedule_timeout(now);
  }
  find_path(endpoint)->get_grant().set_desired_rate(desired_rate);
}

void Fetcher::add_sender(TimePoint now, const ConnectionOffer& offer, DataRate desired_rate) {
  add_sender(now, offer.endpoint, desired_rate);
  open_connection(now, *find_path(offer.endpoint), offer);
}

bool Fetcher::is_alias_of_sender(const ConnectionOffer& offer) const {
  return offer.process_id != 0 && std::ranges::any_of(state_.paths, [&](const auto& path) {
           return path->get_process_id() == offer.process_id && path->get_endpoint() != offer.endpoint &&
                  path->get_endpoint().transport == offer.endpoint.transport;
         });
}

void Fetcher::open_connection(TimePoint now, Path& path, const ConnectionOffer& offer) {
  // A seeder is exempt: the directory lists each peer once, and one that claims the origin's ID must not exclude it.
  if (path.has_connection() || (credential_.claims.role == Claims::Role::kViewer && is_alias_of_sender(offer))) return;
  if (const RequestBudget* budget = former_senders_.find_alias_budget(offer);
      budget != nullptr && path.get_process_id() != offer.process_id) {
    path.set_budget(*budget);
  }
  jobs_.release_jobs(path);
  path.open_connection(now, offer, credential_);
  state_.subscription.clock.add_reading(offer.hello_time + offer.rtt, offer.endpoint, offer.clock, offer.hello_time,
                                        0ms, offer.process_id);
  schedule_timeout(now);
}

void Fetcher::remove_sender(TimePoint now, const Endpoint& endpoint, const std::optional<ClientReport>& exit_report) {
  Path* path = find_path(endpoint);
  if (path == nullptr) return;
  jobs_.release_jobs(*path);
  // Nothing is repeated after the exit. Copies have the same totals, so they count once.
  constexpr int kExitReportCopyCount = 5;
  const ClientReport report = exit_report.value_or(ClientReport{});
  const bool has_counts = report.played_count + report.skipped_count > 0 || report_retransmitter_.has_report(*path);
  former_senders_.add_sender(now, *path, report, exit_report && has_counts ? kExitReportCopyCount : 1);
  std::erase_if(state_.paths, [&](const auto& other) { return other.get() == path; });
  update_senders();
  schedule_timeout(now);
}

void Fetcher::poll_sender(TimePoint now, const Endpoint& endpoint) {
  find_path(endpoint)->get_liveness().schedule_poll();
  schedule_timeout(now);
}

void Fetcher::send_probe(TimePoint now, const Endpoint& endpoint, int member_count,
                         std::uint16_t probe_cycle_size) const {
  handshaker_.send_hello(now, endpoint, member_count, is_playing(), probe_cycle_size);
}

void Fetcher::renew_token(TimePoint now, const Credential& credential) {
  credential_ = credential;
  handshaker_.set_credential(credential);
  for (auto& path : state_.paths) path->renew_token(credential);
  schedule_timeout(now);
}

void Fetcher::replace_subscription(TimePoint now, const Credential& credential, const Verifier& verifier) {
  for (auto& path : state_.paths) {
    BRAIDCAST_ASSERT(path->get_jobs().empty());
    // The sender may not know such a connection yet, so it cannot be rebound.
    if (path->has_connection() && !path->is_open()) former_senders_.add_sender(now, *path);
    path->suspend_connection();
  }
  state_.subscription = {};
  verifier_ = verifier;
  renew_token(now, credential);
  update_senders();
}

const Download* Fetcher::find_segment(SegmentNumber segment) const {
  return find_download(state_.subscription.downloads, segment);
}

void Fetcher::add_segment(TimePoint now, SegmentNumber segment, TimePoint deadline) {
  auto download = std::ranges::lower_bound(state_.subscription.downloads, segment, {}, &Download::get_segment);
  if (download == state_.subscription.downloads.end() || download->get_segment() != segment) {
    download = state_.subscription.downloads.emplace(download, segment);
    for (const Commit& commit : state_.subscription.recent_commits) {
      if (commit.descriptor.segment == segment) download->apply_commit(now, commit);
    }
    schedule_timeout(now);
  }
  download->is_backfill = false;
  if (download->deadline <= now && deadline > now) schedule_timeout(now);
  download->deadline = deadline;
}

void Fetcher::remove_segment(TimePoint now, SegmentNumber segment) {
  const Download* download = find_segment(segment);
  if (download == nullptr) return;
  if (jobs_.drop_jobs(now, segment, get_job_monitor())) schedule_timeout(now);
  state_.subscription.downloads.erase(state_.subscription.downloads.begin() +
                                      (download - state_.subscription.downloads.data()));
}

void Fetcher::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (peek_stream(datagram.payload) != verifier_.get_stream()) return;
  detect_pause(now);
  const auto type = static_cast<MessageType>(datagram.payload[0]);
  if (type == MessageType::kWelcome) return receive_welcome(now, datagram);
  if (has_message_type(datagram.payload, ControlType::kNotice) && handshaker_.is_authentic(datagram.payload)) {
    const std::optional<Notice> notice = decode_control_message<Notice>(datagram.payload);
    if (notice && notice->commit) receive_commit(now, *notice->commit);
    return;
  }
  if (type == MessageType::kRefusal) {
    const std::optional<Refusal> refusal = decode_message<Refusal>(datagram.payload);
    if (refusal && handshaker_.is_own_refusal(now, datagram.source, *refusal)) {
      observer_.handle_refusal(now, datagram.source, *refusal);
    }
    return;
  }
  Path* path = find_path(datagram.source);
  if (type == MessageType::kStatus) {
    const bool is_current = path != nullptr && path->receive_status(now, datagram.payload);
    return is_current ? receive_status(now, *path) : receive_former_status(now, datagram);
  }
  if (path == nullptr) return;
  if (type == MessageType::kMedia) return receive_packet(now, *path, datagram);
  if (type == MessageType::kChallenge) path->receive_challenge(now, datagram.payload);
  if (type == MessageType::kReset) path->receive_reset(datagram.payload);
  schedule_timeout(path->get_next_send_time());
}

void Fetcher::detect_pause(TimePoint now) {
  const Duration delay = now - std::max(next_timeout_, std::exchange(last_call_time_, now));
  state_.host.add_delay(delay);
  if (delay < kPauseThreshold) return;
  resume_time_ = now;
  for (auto& path : state_.paths) path->record_pause(now);
}

void Fetcher::receive_packet(TimePoint now, Path& path, const Datagram& datagram) {
  const PacketReceiver::Result result = packet_receiver_.receive_packet(now, path, datagram);
  schedule_timeout(result.timeout);
  if (result.needs_certificate) send_probe(now, path.get_endpoint(), 0);
  if (!path.is_reliable()) state_.link.add_packet(now, path, result.job);
  if (result.manifest != nullptr) {
    state_.subscription.newest_segment = std::max(state_.subscription.newest_segment, result.manifest->header.segment);
    observer_.handle_manifest(now, *result.manifest);
  }
  if (result.part != nullptr) observer_.handle_part(now, *result.part);
}

void Fetcher::receive_status(TimePoint now, Path& path) {
  const Status& status = path.get_status();
  if (const std::optional<TimePoint> request_time = path.find_answered_request_time()) {
    state_.subscription.clock.add_reading(now, path.get_endpoint(), status.clock, *request_time, status.request_age,
                                          path.get_process_id());
  }
  report_retransmitter_.record_status(path);
  if (status.commit) receive_commit(now, *status.commit);
  apply_status(now, path);
}

// A sender that was removed for its delay may still be the only one to tell of a segment.
void Fetcher::receive_former_status(TimePoint now, const Datagram& datagram) {
  std::optional<Status> status = former_senders_.decode_status(datagram);
  if (status && status->commit) receive_commit(now, *status->commit);
  // So may an overtaken Status, because the later ones omit the edge that it proves.
  if (const Path* path = find_path(datagram.source); !status && path != nullptr) {
    const std::optional<ClientConnection>& connection = path->get_connection();
    if (connection) status = connection->decode_status(datagram.payload);
  }
  if (status) receive_edge(now, *status);
}

bool Fetcher::is_behind(TimePoint now, SegmentNumber held_segment, Duration rtt) const {
  if (state_.subscription.recent_commits.empty() ||
      (held_segment == 0 && state_.subscription.recent_commits.back().flags.is_end_of_stream))
    return false;
  const SegmentNumber newest_segment = state_.subscription.recent_commits.back().descriptor.segment;
  return held_segment < newest_segment &&
         (held_segment + 1 < newest_segment || now - state_.subscription.newest_commit_time > rtt);
}

void Fetcher::receive_welcome(TimePoint now, const Datagram& datagram) {
  const std::optional<Welcome> welcome = decode_message<Welcome>(datagram.payload);
  if (!welcome || !handshaker_.is_authentic(datagram.payload)) return;
  if (!observer_.accept_pool_tag(now, datagram.source, *welcome)) return;
  std::optional<ConnectionOffer> offer = handshaker_.accept_welcome(now, datagram, *welcome);
  if (offer && offer->hello_time + kHelloTimeResolution >= resume_time_) {
    // If all senders have failed, nothing else shows that the queue moves.
    state_.link.record_entry_time(offer->hello_time);
    Path* path = find_path(datagram.source);
    if (path != nullptr) open_connection(now, *path, *offer);
    report_retransmitter_.resend_reports(now, *offer, path, output_);
    const SegmentNumber held_segment = welcome->newest_commit ? welcome->newest_commit->descriptor.segment + 1 : 0;
    if (is_behind(now, held_segment, offer->rtt) || is_other_side(offer->clock.epoch)) offer->available_rate = {};
    if (welcome->newest_commit && welcome->newest_commit->descriptor.epoch == offer->clock.epoch &&
        is_plausible_reading(offer->clock)) {
      state_.subscription.welcome_epoch = offer->clock.epoch;
      state_.subscription.welcome_clock_offset =
          offer->clock.time.time_since_epoch() - offer->hello_time.time_since_epoch();
    }
    observer_.handle_welcome(now, *offer, *welcome);
  }
  // A Welcome that is too old for a connection still shows that its segment exists.
  if (welcome->newest_commit) receive_commit(now, *welcome->newest_commit);
  if (offer && welcome->available_rate == DataRate{} && find_path(datagram.source) == nullptr)
    handle_empty_offer(now, *offer);
}

void Fetcher::receive_commit(TimePoint now, const Commit& commit) {
  const SegmentNumber segment = commit.descriptor.segment;
  Download* download = find_download(state_.subscription.downloads, segment);
  const bool is_newest = state_.subscription.recent_commits.empty() ||
                         segment > state_.subscription.recent_commits.back().descriptor.segment;
  const bool is_needed = download != nullptr && !download->has_commit();
  // In a split network, seeders on the other side keep naming segments of the earlier epoch.
  if (commit.descriptor.epoch < state_.subscription.newest_epoch && verify_record(commit, verifier_)) {
    observer_.handle_edge(now, commit.descriptor);
  }
  if ((!is_newest && !is_needed) || !verify_record(commit, verifier_)) return;
  if (!adopt_epoch(now, commit.descriptor)) return;
  if (is_newest) {
    if (state_.subscription.recent_commits.size() == kRecentCommitCount)
      state_.subscription.recent_commits.erase(state_.subscription.recent_commits.begin());
    state_.subscription.recent_commits.push_back(commit);
    state_.subscription.newest_commit_time = now;
    state_.subscription.profile.add_commit(commit);
    state_.subscription.newest_epoch = std::max(state_.subscription.newest_epoch, commit.descriptor.epoch);
    state_.subscription.newest_segment = std::max(state_.subscription.newest_segment, segment);
  }
  if (is_needed) download->apply_commit(now, commit);
  observer_.handle_commit(now, commit);
  schedule_timeout(now);
}

void Fetcher::process_timeouts(TimePoint now) {
  if (now < next_timeout_) return;
  prefetch_state(state_);
  detect_pause(now);
  state_.host.record_timeout(now);
  state_.link.set_host_late(state_.host.is_saturated());
  next_timeout_ = kNever;
  state_.link.update_rates(now, state_.paths, state_.subscription.profile.get_rate());
  update_jobs(now);
  BRAIDCAST_ASSERT(std::ranges::is_sorted(state_.subscription.downloads, {}, &Download::get_segment));
  BRAIDCAST_ASSERT(std::ranges::all_of(state_.senders, &Path::has_connection));
  send_requests(now);
  schedule_timeout(former_senders_.send_closes(now));
  schedule_timeout(get_job_monitor().find_next_timeout());
  next_timeout_ = std::max(next_timeout_, now + 1us);
}

}  // namespace braidcast
