#include "viewer/viewer.h"

#include <fmt/format.h>

#include <bit>

namespace braidcast {
namespace {

constexpr Duration kIsolationTimeout = 1s;
constexpr Duration kContactWarningDelay = 3s;
constexpr Duration kContactWarningInterval = 30s;
// Datagrams that arrived before a suspension have been read by then.
constexpr Duration kReceiveQueueDuration = 20ms;

Credential make_credential(const ViewerConfig& config) {
  Credential credential = config.token.credential;
  credential.claims.viewer_id = static_cast<std::uint32_t>(derive_random_seed(config.entropy, "viewer id"));
  credential.claims.is_in_session = config.has_sessions;
  return credential;
}

}  // namespace

Viewer::Viewer(const ViewerConfig& config, NodeOutput& output)
    : output_(output),
      refusals_(config.token.credential.claims,
                config.bootstrap_addresses.empty()
                    ? std::max(config.bootstrap_seeders.size(), config.websocket_urls.size())
                    : config.bootstrap_addresses.size()),
      stream_verifier_(config.token, config.signature_cache),
      fetcher_({make_credential(config), stream_verifier_.get_verifier(), config.entropy, config.policy}, output,
               *this),
      selector_(CandidatePool(config.bootstrap_seeders, stream_verifier_.get_verifier(),
                              derive_random_seed(config.entropy, "candidates"), config.has_sessions),
                fetcher_, output, derive_random_seed(config.entropy, "senders")),
      playout_(config.live_delay, config.token.content_secret, fetcher_, output, config.outlives_stream) {
  set_websocket_urls(config.websocket_urls);
  selector_.get_pool().select_transport(config.transport);
}

void Viewer::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (!is_finished_) fetcher_.receive_datagram(now, datagram);
}

void Viewer::process_timeouts(TimePoint now) {
  if (is_finished_) return;
  last_call_time_ = now;
  epoch_reporter_.send_recorded_commit(now);
  if (now >= selector_.get_next_timeout()) {
    selector_.update_senders(now, fetcher_.is_playing(), playout_.has_begun());
    check_contact(now);
    if (is_finished_) return;
  }
  if (now >= playout_.get_next_timeout()) playout_.process_timeouts(now);
  if (playout_.is_finished()) return finish_viewer(now, "");
  fetcher_.process_timeouts(now);
}

TimePoint Viewer::get_next_timeout() const {
  if (is_finished_) return kNever;
  return std::min({selector_.get_next_timeout(), playout_.get_next_timeout(), fetcher_.get_next_timeout()});
}

void Viewer::begin_shutdown(TimePoint now) {
  if (!is_finished_) finish_viewer(now, "");
}

void Viewer::finish_viewer(TimePoint now, std::string error) {
  is_finished_ = true;
  // The sender that is likeliest to be alive gets the last report.
  const auto get_priority = [](const auto& path) { return std::pair(path->is_open(), path->get_last_receive_time()); };
  while (!fetcher_.get_paths().empty()) {
    const Endpoint endpoint = (*std::ranges::max_element(fetcher_.get_paths(), {}, get_priority))->get_endpoint();
    fetcher_.remove_sender(now, endpoint, fetcher_.take_unsent_report());
  }
  output_.emit_event(FinishedEvent{std::move(error)});
}

// A waiting viewer asks rarely, and a full seeder answers only some Hellos.
bool Viewer::is_isolated(TimePoint now) const {
  return now - selector_.get_contact_time() >= (selector_.is_waiting() ? 5 * kMaxRetryDelay : kIsolationTimeout);
}

void Viewer::verify_clock(TimePoint now) {
  playout_.require_clock_confirmation(now + kReceiveQueueDuration);
  for (const auto& path : fetcher_.get_paths()) fetcher_.poll_sender(now, path->get_endpoint());
}

void Viewer::set_bootstrap_seeders(const std::vector<Endpoint>& seeders) {
  selector_.get_pool().set_bootstrap_seeders(seeders);
}

std::string Viewer::format_address(const Endpoint& endpoint) const {
  const WebSocketUrl* url = find_websocket_url(endpoint);
  return url != nullptr ? format_websocket_url(*url) : format_endpoint(endpoint);
}

void Viewer::check_contact(TimePoint now) {
  const TimePoint contact_time = selector_.get_contact_time();
  if (const auto error = refusals_.find_final_refusal(now, contact_time, selector_.get_candidate_count()))
    return finish_viewer(now, *error);

  if (warning_time_ == kNever || !is_isolated(now)) warning_time_ = now + kContactWarningDelay;
  if (now < warning_time_) return;
  warning_time_ = now + kContactWarningInterval;
  if (!refusals_.get_message().empty()) {
    return output_.emit_event(
        LogEvent{LogEvent::Level::kWarning, refusals_.get_message() + "; no other seeder answers; retrying"});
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

void Viewer::handle_part(TimePoint now, const PartPointer& part) { playout_.add_part(now, part); }

void Viewer::handle_commit(TimePoint now, const Commit& commit) {
  if (commit.descriptor.segment > newest_commit_.descriptor.segment) newest_commit_ = commit;
  playout_.add_commit(now, commit);
}

void Viewer::handle_manifest(TimePoint now, const Manifest& manifest) {
  playout_.add_descriptor(now, manifest.descriptor);
}

void Viewer::handle_edge(TimePoint now, const SegmentDescriptor& descriptor) {
  playout_.add_edge(now, descriptor);
  epoch_reporter_.report_epoch_to_senders(now);
}

void Viewer::handle_welcome(TimePoint now, const ConnectionOffer& offer, const Welcome& welcome) {
  stream_verifier_.add_certificate(welcome.certificate);
  has_stream_started_ |= welcome.has_open_stream;
  playout_.add_welcome(now, welcome);
  playout_.add_offer(offer);
  selector_.add_welcome(now, offer, welcome);
  epoch_reporter_.add_welcome(now, offer.endpoint, welcome);
}

void Viewer::handle_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal) {
  refusals_.add_refusal(now, source, refusal);
}

ViewerStatistics Viewer::get_statistics() const {
  const FetchState& state = fetcher_.get_state();
  const PacketCounts& counts = fetcher_.get_packet_counts();
  ViewerStatistics statistics{.candidate_count = selector_.get_candidate_count(),
                              .played_count = playout_.get_played_count(),
                              .skipped_count = playout_.get_skipped_count(),
                              .received_packet_count = counts.received,
                              .duplicate_packet_count = counts.duplicate,
                              .corrupt_packet_count = counts.corrupt,
                              .playout_delay = playout_.get_playout_delay(),
                              .contact_time = selector_.get_contact_time(),
                              .newest_commit = newest_commit_,
                              .reached_end = playout_.get_reached_end(),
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
