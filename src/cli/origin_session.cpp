#include "cli/origin_session.h"

#include "cli/viewer_reload.h"
#include "common/error.h"
#include "media/outputs/hls_playlist.h"
#include "protocol/stream_names.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr Duration kUpdateInterval = 1s;
constexpr Duration kIsolationTimeout = 5 * kUpdateInterval;

std::string format_stream_name(const std::string& name) { return name.empty() ? "the default stream" : name; }

}  // namespace

OriginSession::OriginSession(const WatchConfig& config)
    : config_(config),
      process_(config.role),
      origin_(config.cdn_origin.value()),
      seeders_(config.viewer.bootstrap_seeders),
      resolver_(process_.get_loop(), {config.viewer.bootstrap_addresses, [this] { return is_isolated(); },
                                      [this](const auto& seeders) { config_.viewer.bootstrap_seeders = seeders; }}),
      update_timer_(process_.get_loop(), [this] { update_streams(); }) {
  ViewerConfig lister_config = config.viewer;
  lister_config.starts_idle = true;
  lister_ = start_viewer(lister_config, [this](const Event& event) { handle_list_event(event); });
  log_info("serving a CDN at {}, with each named stream in the directory of its name", origin_.get_playlist_url());
  update_streams();
}

bool OriginSession::run_until_finished() {
  return process_.run_until_finished(
      [this] { begin_shutdown(); }, [this] { return take_snapshot(); },
      make_viewer_reload({config_.token_path, [this](const ViewerToken& token) { renew_token(token); },
                          config_.cdn_secret_path, [this](const auto& secrets) { origin_.set_secrets(secrets); }}));
}

std::unique_ptr<HostedNode<Viewer>> OriginSession::start_viewer(ViewerConfig config, EventHandler handle_event) {
  config.entropy = generate_secret();
  config.bootstrap_seeders = seeders_;
  config.outlives_stream = true;
  return std::make_unique<HostedNode<Viewer>>(process_.get_loop(), process_.make_host_config(std::move(handle_event)),
                                              config);
}

void OriginSession::handle_list_event(const Event& event) {
  if (const auto* list = std::get_if<StreamListEvent>(&event)) {
    if (!list->error.empty()) return process_.finish_run(list->error);
    list_time_ = read_clock();
    process_.get_loop().post_task([this, entries = list->streams] { add_streams(entries); });
  } else if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event)) {
    log_token_renewal(*renewal);
    if (renewal->error.empty()) process_.get_loop().post_task([this] { apply_token(); });
  } else {
    process_.handle_common_event(event);
  }
}

void OriginSession::add_streams(const std::vector<StreamListEntry>& entries) {
  // A viewer that started now would miss the renewal. Another list follows that.
  if (lister_->get_node().has_pending_renewal()) return;
  const ViewerToken& token = lister_->get_node().get_token();
  for (auto& [name, stream] : streams_) stream.is_live = false;
  for (const StreamListEntry& entry : entries) {
    if (!has_any_stream_prefix(entry.name, config_.cdn_origin.value().stream_prefixes)) continue;
    try {
      if (!streams_.contains(entry.name)) {
        ViewerConfig config = config_.viewer;
        config.token = select_stream(token, entry.name);
        auto viewer = start_viewer(config, [this, name = entry.name](const Event& event) {
          handle_stream_event(name, streams_.at(name), event);
        });
        streams_[entry.name].viewer = std::move(viewer);
        log_info("{}: added", format_stream_name(entry.name));
      }
      Stream& stream = streams_.at(entry.name);
      stream.activity_time = read_clock();
      stream.is_live = entry.is_live;
    } catch (const UserError& error) {
      log_warning("{}: {}", format_stream_name(entry.name), error.what());
    }
  }
}

void OriginSession::handle_stream_event(const std::string& name, Stream& stream, const Event& event) {
  if (const auto* played = std::get_if<PlayedEvent>(&event)) {
    const auto report_drop = [&](std::string_view reason) {
      stream.viewer->get_node().report_dropped_segment(played->segment.commit.duration, reason);
    };
    PlayerSegment segment;
    try {
      segment = make_player_segment(*played, stream.viewer->get_node().get_token().content_secret);
    } catch (const UserError& error) {
      // One stream's publisher must not end the others.
      if (stream.skipped_count++ == 0) log_warning("{}: {}", format_stream_name(name), error.what());
      return report_drop("");
    }
    stream.activity_time = read_clock();
    if (const std::optional<SkipReason> reason = stream.release_gate.check_segment(stream.activity_time, *played)) {
      ++stream.skipped_count;
      return report_drop(format_skip_reason(*reason));
    }
    segment.follows_gap |= stream.release_gate.follows_skip();
    origin_.write_segment(segment, played->deadline - ReleaseGuard::kMinDuration, name);
    ++stream.played_count;
  } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
    stream.skipped_count += skipped->segment_count;
  } else if (std::holds_alternative<StreamEndedEvent>(event)) {
    origin_.end_stream(name);
    log_info("{}: ended", format_stream_name(name));
  } else if (const auto* log = std::get_if<LogEvent>(&event)) {
    process_.handle_common_event(LogEvent{log->level, format_stream_name(name) + ": " + log->message});
  } else if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event)) {
    if (!renewal->error.empty())
      log_warning("{}: keeping the previous token: {}", format_stream_name(name), renewal->error);
  } else if (const auto* finished = std::get_if<FinishedEvent>(&event)) {
    if (!finished->error.empty()) log_warning("{}: {}", format_stream_name(name), finished->error);
    stream.is_finished = true;
  }
}

// Each viewer asks the seeders itself, so that none ends on a refusal of its previous token meanwhile.
void OriginSession::renew_token(const ViewerToken& token) {
  lister_->call_node([&](TimePoint now) { lister_->get_node().renew_token(now, token); });
  for (const auto& [name, stream] : streams_) {
    HostedNode<Viewer>& viewer = *stream.viewer;
    if (token.credential.claims.covers_stream(name))
      viewer.call_node([&](TimePoint now) { viewer.get_node().renew_token(now, token); });
  }
}

void OriginSession::apply_token() {
  const ViewerToken& token = lister_->get_node().get_token();
  origin_.set_token(token);
  for (const auto& [name, stream] : streams_) {
    if (token.credential.claims.covers_stream(name)) continue;
    log_warning("{}: the token does not cover that stream", format_stream_name(name));
    stream.viewer->begin_shutdown();
  }
}

void OriginSession::update_streams() {
  const TimePoint now = read_clock();
  update_timer_.set_deadline(now + kUpdateInterval);
  std::vector<Endpoint> senders;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    auto& [name, stream] = *entry;
    // One seeder's list may lack a running stream, and players need the last media segments of an ended one.
    if (list_time_ > stream.activity_time + HlsPlaylist::kRetainedDuration) stream.viewer->begin_shutdown();
    if (stream.is_finished) {
      log_info("{}: removed", format_stream_name(name));
      origin_.remove_stream(name);
      entry = streams_.erase(entry);
      continue;
    }
    const ViewerStatistics statistics = stream.viewer->get_node().get_statistics();
    if (statistics.newest_commit.flags.is_end_of_stream) origin_.confirm_end(statistics.contact_time, name);
    const std::vector<Endpoint> stream_senders = statistics.list_answering_senders();
    stream.backfill.update_viewer(process_, origin_, config_.viewer, stream.viewer->get_node(), stream_senders);
    for (const Endpoint& sender : stream_senders) {
      if (std::ranges::count(senders, sender) == 0) senders.push_back(sender);
    }
    if (stream.viewer->get_node().is_isolated(now))
      stream.viewer->get_node().set_bootstrap_seeders(config_.viewer.bootstrap_seeders);
    ++entry;
  }
  origin_.set_seeders(senders.empty() ? config_.viewer.bootstrap_seeders : senders);
  // The senders keep the origin in the pool after its bootstrap seeders have failed.
  seeders_ = config_.viewer.bootstrap_seeders;
  if (config_.viewer.transport == Transport::kDatagram) {
    std::erase_if(senders, [&](const Endpoint& sender) { return std::ranges::count(seeders_, sender) > 0; });
    seeders_.insert(seeders_.begin(), senders.begin(),
                    senders.begin() + std::min<std::ptrdiff_t>(std::ssize(senders), kMaxSenderCount));
  }
  lister_->call_node([&](TimePoint time) {
    lister_->get_node().set_bootstrap_seeders(seeders_);
    lister_->get_node().request_stream_list(time);
  });
}

bool OriginSession::is_isolated() const { return read_clock() > list_time_ + kIsolationTimeout; }

void OriginSession::begin_shutdown() {
  for (const auto& [name, stream] : streams_) stream.viewer->begin_shutdown();
  process_.finish_run();
}

// One stream's encoder must not take the origin out of service, so it is healthy while it serves any live stream.
MonitorSnapshot OriginSession::take_snapshot() {
  MonitorSnapshot snapshot;
  const auto add_stream_metric = [&](const char* metric_name, const char* help, const auto& read_value) {
    for (const auto& [name, stream] : streams_)
      snapshot.add_metric(metric_name, read_value(name, stream), help).labels = {{"stream_name", name}};
  };
  add_stream_metric("viewer_played_segments_total", "Segments handed to the player",
                    [](const auto& /*name*/, const Stream& stream) { return stream.played_count; });
  add_stream_metric("viewer_skipped_segments_total", "Segments reported as skipped",
                    [](const auto& /*name*/, const Stream& stream) { return stream.skipped_count; });
  add_stream_metric("viewer_origin_stream_current", "1 if the CDN origin has the stream's live or final playlist",
                    [&](const auto& name, const Stream& /*stream*/) { return origin_.is_current(name) ? 1 : 0; });
  const auto is_live = [](const auto& entry) { return entry.second.is_live; };
  const auto is_served = [&](const auto& entry) { return is_live(entry) && origin_.is_current(entry.first); };
  if (is_isolated()) {
    snapshot.health_problem = "no seeder answers";
  } else if (std::ranges::any_of(streams_, is_live) && std::ranges::none_of(streams_, is_served)) {
    snapshot.health_problem = "the CDN origin does not have the playlist of any live stream";
  }
  return snapshot;
}

}  // namespace braidcast
