#include "viewer/viewer.h"

#include <fmt/format.h>

#include <bit>

#include "common/error.h"

namespace braidcast {
namespace {

constexpr Duration kIsolationTimeout = 1s;
// A viewer asks for a stream that the seeders do not carry once a second.
constexpr Duration kAbsenceIsolationTimeout = 2500ms;
constexpr Duration kContactWarningDelay = 3s;
constexpr Duration kContactWarningInterval = 30s;
// Longer than the interval of routine probes, so that it adds none in a large pool.
constexpr Duration kMaxCertificateAge = 12s;
// Datagrams that arrived before a suspension have been read by then.
constexpr Duration kReceiveQueueDuration = 20ms;

std::uint32_t select_viewer_id(const ViewerConfig& config) {
  return config.viewer_id.value_or(static_cast<std::uint32_t>(derive_random_seed(config.entropy, "viewer id")));
}

Credential make_credential(const ViewerConfig& config, const ViewerToken& token) {
  Credential credential = token.credential;
  credential.claims.viewer_id = select_viewer_id(config);
  credential.claims.is_in_session = config.has_sessions;
  return credential;
}

// A prefix of all streams of `token`. Seeders have only its hash, and cannot relate that to a wider revocation.
std::string get_common_prefix(const ViewerToken& token) {
  return token.scopes.size() == 1 ? token.scopes.front().prefix : "";
}

}  // namespace

std::uint32_t Viewer::get_id() const { return select_viewer_id(config_); }

Viewer::Viewer(const ViewerConfig& config, NodeOutput& output)
    : config_(config),
      output_(output),
      is_idle_(config.starts_idle ||
               (config.token.stream_name.empty() && !config.token.credential.claims.covers_stream(""))),
      refusals_(config.token.credential.claims,
                config.bootstrap_addresses.empty()
                    ? std::max(config.bootstrap_seeders.size(), config.websocket_urls.size())
                    : config.bootstrap_addresses.size(),
                std::bind_front(&Viewer::format_address, this)),
      stream_verifier_(config.token, config.signature_cache),
      fetcher_({make_credential(config, config.token), stream_verifier_.get_verifier(), config.entropy, config.policy},
               output, *this),
      selector_(CandidatePool(config.bootstrap_seeders, stream_verifier_.get_verifier(),
                              derive_random_seed(config.entropy, "candidates"), config.has_sessions),
                fetcher_, output, derive_random_seed(config.entropy, "senders")),
      playout_(make_playout()) {
  set_websocket_urls(config.websocket_urls);
  selector_.get_pool().select_transport(config.transport);
  fetcher_.get_quality_meter().set_transport(config.transport);
}

std::unique_ptr<Playout> Viewer::make_playout() {
  return std::make_unique<Playout>(config_.live_delay, config_.token.content_secret, fetcher_,
                                   fetcher_.get_quality_meter(), config_.outlives_stream, config_.releases_early,
                                   config_.adapts_live_delay);
}

void Viewer::switch_stream(TimePoint now, std::string_view name) {
  if (!name.empty()) validate_stream_name("the stream name", name);
  ViewerToken token = select_stream(config_.token, name);
  if (is_finished_) return;
  playout_->report_played_segment();
  offer_reporter_.finish_session(now, fetcher_.get_paths());
  config_.token = std::move(token);
  is_idle_ = false;
  stream_verifier_ = StreamVerifier(config_.token, config_.signature_cache);
  fetcher_.switch_stream(now, make_credential(config_, config_.token), stream_verifier_.get_verifier());
  selector_.switch_stream(now, stream_verifier_.get_verifier());
  refusals_.clear_refusals();
  earlier_played_count_ += playout_->get_played_count();
  earlier_skipped_count_ += playout_->get_skipped_count();
  playout_ = make_playout();
  playout_->allow_start_lead();
  epoch_reporter_ = std::make_unique<EpochReporter>(fetcher_);
  newest_commit_ = {};
  has_stream_started_ = false;
  warning_time_ = kNever;
  if (renewal_query_) start_renewal_query();
}

void Viewer::renew_token(TimePoint now, const ViewerToken& token) {
  if (token.publisher_public_key != config_.token.publisher_public_key)
    throw UserError("the new token was issued with other keys than the present one");
  next_token_ = is_idle_ ? token : select_stream(token, config_.token.stream_name);
  list_query_ = nullptr;
  start_renewal_query();
  process_queries(now);
}

// The token may be revoked for only some of its streams.
void Viewer::start_renewal_query() {
  renewal_query_ = make_query(next_token_, is_idle_ ? get_common_prefix(next_token_) : config_.token.stream_name);
}

void Viewer::request_stream_list(TimePoint now) {
  needs_stream_list_ = true;
  process_queries(now);
}

std::unique_ptr<StreamQuery> Viewer::make_query(const ViewerToken& token, const std::string& stream_name) {
  query_entropy_ = derive_secret(query_entropy_, "stream query");
  Credential credential = make_credential(config_, token);
  credential.stream = compute_stream_number(stream_name);
  return std::make_unique<StreamQuery>(credential, stream_name, query_entropy_, refusals_.get_bootstrap_count(),
                                       output_, std::bind_front(&Viewer::format_address, this));
}

void Viewer::process_queries(TimePoint now) {
  if (is_finished_ || (!needs_stream_list_ && !renewal_query_)) return;
  std::vector<Endpoint> seeders;
  for (const Path* path : fetcher_.get_state().senders) seeders.push_back(path->get_endpoint());
  for (const Candidate& candidate : selector_.get_pool().get_candidates()) {
    if (candidate.is_bootstrap || candidate.answer_time != kDistantPast) seeders.push_back(candidate.get_endpoint());
  }
  if (renewal_query_) {
    renewal_query_->process_timeouts(now, seeders);
    if (!renewal_query_->is_finished()) return;
    finish_renewal(now, std::exchange(renewal_query_, nullptr)->get_result().error);
  }
  if (!needs_stream_list_) return;
  if (!list_query_) list_query_ = make_query(config_.token, get_common_prefix(config_.token));
  list_query_->process_timeouts(now, seeders);
  if (!list_query_->is_finished()) return;
  needs_stream_list_ = false;
  output_.emit_event(std::exchange(list_query_, nullptr)->get_result());
}

void Viewer::finish_renewal(TimePoint now, std::string error) {
  const std::string& name = config_.token.stream_name;
  if (error.empty() && !is_idle_ && !next_token_.credential.claims.covers_stream(name))
    error = "the new token does not cover the stream to which the viewer has switched";
  if (error.empty()) {
    if (next_token_.credential.claims.token_id != config_.token.credential.claims.token_id)
      fetcher_.restart_viewer_age(now);
    config_.token = is_idle_ ? next_token_ : select_stream(next_token_, name);
    fetcher_.renew_token(now, make_credential(config_, config_.token));
    fetcher_.get_quality_meter().begin_period();
    selector_.get_pool().invalidate_offers();
    refusals_ = RefusalMonitor(config_.token.credential.claims, refusals_.get_bootstrap_count(),
                               std::bind_front(&Viewer::format_address, this));
  }
  output_.emit_event(TokenRenewalEvent{std::move(error)});
}

void Viewer::probe_seeder(TimePoint now, const Endpoint& seeder) {
  if (is_finished_) return;
  if (!is_idle_) fetcher_.send_probe(now, seeder, kMaxWelcomeMemberCount);
  for (const StreamQuery* query : {renewal_query_.get(), list_query_.get()}) {
    if (query != nullptr) query->send_query(now, seeder);
  }
}

void Viewer::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (is_finished_) return;
  fetcher_.get_quality_meter().advance_time(now);
  if (datagram.payload.empty() && config_.has_sessions) return selector_.record_session_end(now, datagram.source);
  offer_reporter_.observe_datagram(datagram, fetcher_.get_paths());
  fetcher_.receive_datagram(now, datagram);
  if (renewal_query_) renewal_query_->receive_datagram(now, datagram);
  if (list_query_) list_query_->receive_datagram(now, datagram);
}

void Viewer::process_timeouts(TimePoint now) {
  if (is_finished_) return;
  if (std::exchange(last_call_time_, now) == kDistantPast) playout_->allow_join_lead(now);
  fetcher_.get_quality_meter().advance_time(now);
  process_queries(now);
  if (is_idle_) return;
  epoch_reporter_->send_recorded_commit(now);
  if (now >= selector_.get_next_timeout()) {
    selector_.update_senders(now, fetcher_.is_playing(), playout_->has_begun());
    request_certificate(now);
    check_contact(now);
    if (is_finished_) return;
  }
  if (now >= playout_->get_next_timeout()) playout_->process_timeouts(now);
  if (playout_->is_finished()) return finish_viewer(now, "");
  fetcher_.process_timeouts(now);
}

TimePoint Viewer::get_next_timeout() const {
  if (is_finished_) return kNever;
  const TimePoint query_time = std::min(renewal_query_ ? renewal_query_->get_next_timeout() : kNever,
                                        list_query_ ? list_query_->get_next_timeout() : kNever);
  if (is_idle_) return query_time;
  return std::min(
      {query_time, selector_.get_next_timeout(), playout_->get_next_timeout(), fetcher_.get_next_timeout()});
}

void Viewer::begin_shutdown(TimePoint now) {
  if (!is_finished_) finish_viewer(now, "");
}

void Viewer::finish_viewer(TimePoint now, std::string error) {
  is_finished_ = true;
  playout_->report_played_segment();
  offer_reporter_.finish_session(now, fetcher_.get_paths());
  // The sender that is likeliest to be alive gets the last report.
  const auto get_priority = [](const auto& path) { return std::pair(path->is_open(), path->get_last_receive_time()); };
  while (!fetcher_.get_paths().empty()) {
    const Path& path = **std::ranges::max_element(fetcher_.get_paths(), {}, get_priority);
    ClientReport report = fetcher_.take_unsent_report(path);
    report.quality = fetcher_.get_quality_meter().make_final_report(now, path);
    fetcher_.remove_sender(now, Endpoint(path.get_endpoint()), report);
  }
  output_.emit_event(FinishedEvent{std::move(error)});
}

bool Viewer::is_isolated(TimePoint now) const {
  return lacks_contact(now) && now - selector_.get_absence_time() >= kAbsenceIsolationTimeout;
}

// A waiting viewer asks rarely, and a full seeder answers only some Hellos.
bool Viewer::lacks_contact(TimePoint now) const {
  return !is_idle_ &&
         now - selector_.get_contact_time() >= (selector_.is_waiting() ? 5 * kMaxRetryDelay : kIsolationTimeout);
}

void Viewer::verify_clock(TimePoint now) {
  playout_->require_clock_confirmation(now + kReceiveQueueDuration);
  for (const auto& path : fetcher_.get_paths()) fetcher_.poll_sender(now, path->get_endpoint());
}

void Viewer::set_bootstrap_seeders(const std::vector<Endpoint>& seeders) {
  selector_.get_pool().set_bootstrap_seeders(seeders);
}

std::string Viewer::format_address(const Endpoint& endpoint) const {
  const WebSocketUrl* url = find_websocket_url(endpoint);
  return url != nullptr ? format_websocket_url(*url) : format_endpoint(endpoint);
}

// Only a Welcome tells of a key that replaces the stream's, and a viewer without spare seeders probes none.
void Viewer::request_certificate(TimePoint now) {
  const PathList& senders = fetcher_.get_state().senders;
  if (now < certificate_request_time_ || senders.empty()) return;
  certificate_request_time_ = now + kMaxCertificateAge / 4;
  fetcher_.send_probe(now, std::ranges::max(senders, {}, &Path::get_last_receive_time)->get_endpoint(), 0);
}

void Viewer::check_contact(TimePoint now) {
  const TimePoint contact_time = selector_.get_contact_time();
  const auto error = refusals_.find_final_refusal(now, contact_time, selector_.get_candidate_count());
  if (error && !renewal_query_) {
    fetcher_.get_quality_meter().record_final_refusal(refusals_.get_final_reason());
    return finish_viewer(now, *error);
  }

  if (warning_time_ == kNever || !lacks_contact(now)) warning_time_ = now + kContactWarningDelay;
  if (now < warning_time_) return;
  warning_time_ = now + kContactWarningInterval;
  if (!refusals_.get_message().empty()) {
    const char* action = is_isolated(now) ? "; no other seeder answers; retrying" : "; waiting for the stream";
    return output_.emit_event(LogEvent{LogEvent::Level::kWarning, refusals_.get_message() + action});
  }
  std::vector<std::string> addresses;
  for (const Candidate& candidate : selector_.get_pool().get_candidates()) {
    if (candidate.is_bootstrap) addresses.push_back(format_address(candidate.get_endpoint()));
  }
  output_.emit_event(LogEvent{
      LogEvent::Level::kWarning,
      fmt::format("no seeder answers: {} {} unreachable; retrying", fmt::join(addresses, ", "),
                  contact_time == kDistantPast ? (addresses.size() == 1 ? "is" : "are") : "and all others are")});
}

void Viewer::handle_part(TimePoint now, const PartPointer& part) { playout_->add_part(now, part); }

void Viewer::handle_commit(TimePoint now, const Commit& commit) {
  if (commit.descriptor.segment > newest_commit_.descriptor.segment) newest_commit_ = commit;
  if (!commit.flags.is_end_of_stream) fetcher_.get_quality_meter().record_stream_state(true);
  playout_->add_commit(now, commit);
}

void Viewer::handle_manifest(TimePoint now, const Manifest& manifest) {
  playout_->add_descriptor(now, manifest.descriptor);
}

void Viewer::handle_edge(TimePoint now, const SegmentDescriptor& descriptor) {
  playout_->add_edge(now, descriptor);
  epoch_reporter_->report_epoch_to_senders(now);
}

void Viewer::handle_welcome(TimePoint now, const ConnectionOffer& offer, const Welcome& welcome) {
  stream_verifier_.add_certificate(welcome.certificate);
  certificate_request_time_ = welcome.certificate ? now + kMaxCertificateAge : kNever;
  has_stream_started_ |= welcome.has_open_stream;
  fetcher_.get_quality_meter().record_stream_state(welcome.has_open_stream);
  playout_->add_welcome(now, welcome);
  playout_->add_offer(offer);
  fetcher_.add_handshake_rtt(now, offer.rtt);
  ConnectionOffer remaining_offer = offer;
  if (fetcher_.get_paths().empty() && !fetcher_.is_playing() &&
      offer_reporter_.add_offer(now, offer, make_credential(config_, config_.token))) {
    remaining_offer.available_rate = {};
  }
  selector_.add_welcome(now, remaining_offer, welcome);
  epoch_reporter_->add_welcome(now, offer.endpoint, welcome);
}

void Viewer::handle_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal) {
  if (refusal.reason == Refusal::Reason::kUnknownStream) {
    fetcher_.get_quality_meter().record_stream_state(false);
    selector_.record_stream_absence(now);
    playout_->record_stream_absence(now);
    epoch_reporter_->request_final_commit(now, source);
  }
  refusals_.add_refusal(now, source, refusal);
  // After an outage, this seeder is reachable long before the query's next attempt.
  if (renewal_query_) renewal_query_->send_query(now, source);
}

std::vector<Endpoint> ViewerStatistics::list_answering_senders() const {
  std::vector<Endpoint> endpoints;
  for (const SenderStatistics& sender : senders) {
    if (!sender.is_suspected) endpoints.push_back(sender.endpoint);
  }
  return endpoints;
}

ViewerStatistics Viewer::get_statistics() const {
  const FetchState& state = fetcher_.get_state();
  const PacketCounts& counts = fetcher_.get_packet_counts();
  ViewerStatistics statistics{.candidate_count = selector_.get_candidate_count(),
                              .played_count = earlier_played_count_ + playout_->get_played_count(),
                              .skipped_count = earlier_skipped_count_ + playout_->get_skipped_count(),
                              .received_packet_count = counts.received,
                              .duplicate_packet_count = counts.duplicate,
                              .corrupt_packet_count = counts.corrupt,
                              .playout_delay = playout_->get_playout_delay(),
                              .contact_time = selector_.get_contact_time(),
                              .absence_time = selector_.get_absence_time(),
                              .newest_commit = newest_commit_,
                              .reached_end = playout_->get_reached_end(),
                              .is_waiting = selector_.lacks_capacity(),
                              .has_stream_started = has_stream_started_};
  for (const auto& path : state.paths) {
    statistics.senders.push_back({.endpoint = path->get_endpoint(),
                                  .receive_rate = path->get_estimates().get_receive_rate(last_call_time_),
                                  .usable_rate = path->get_usable_rate(),
                                  .loss = path->get_loss(),
                                  .rtt = path->get_rtt(),
                                  .is_suspected = path->is_suspected()});
  }
  for (const Download& download : state.subscription.downloads) {
    std::array<int, 256> counts_by_sender{};
    for (const PartDownload& part : download.get_parts()) {
      for (PacketMask stored = part.assembler.get_stored_mask(); stored != 0; stored &= stored - 1) {
        ++counts_by_sender[part.senders[std::countr_zero(stored)]];
      }
    }
    SegmentProgress& progress = statistics.segments.emplace_back(SegmentProgress{
        download.get_segment(),
        download.has_end() ? download.get_packet_count() : state.subscription.profile.get_high_packet_count()});
    for (const auto& path : state.paths) {
      progress.received_packet_counts.emplace_back(path->get_endpoint(), counts_by_sender[path->get_id()]);
    }
  }
  return statistics;
}

}  // namespace braidcast
