#include "cli/publish_session.h"

#include "runtime/role_metrics.h"

namespace braidcast {
namespace {

constexpr Duration kReadinessPollInterval = 20ms;

PublisherConfig complete_config(PublisherConfig config, InputKind input_kind) {
  config.is_input_finite = input_kind != InputKind::kNetwork;
  config.can_pause_input = input_kind == InputKind::kFile;
  config.entropy = generate_secret();
  config.unix_time_offset = read_unix_time_offset();
  return config;
}

// The publisher dates commits by the arrival of heartbeats, which may wait in the socket through a pause.
NodeHostConfig enable_timestamps(NodeHostConfig config) {
  config.socket.uses_timestamps = true;
  return config;
}

}  // namespace

PublishSession::PublishSession(const RoleConfig& role, const PublisherConfig& config, const std::string& input_location)
    : process_(role, kBusyPollInterval),
      input_(input_location, read_clock,
             [this](InputEvent event) {
               process_.get_loop().post_task([this, event = std::move(event)] { handle_input_event(event); });
             }),
      publisher_(process_.get_loop(), enable_timestamps(process_.make_host_config()),
                 complete_config(config, input_.get_kind())),
      readiness_timer_(process_.get_loop(), [this] { update_reading(); }) {
  log_server_socket(*publisher_.get_socket());
}

bool PublishSession::run_until_finished() {
  update_reading();
  return process_.run_until_finished([this] { publisher_.begin_shutdown(); }, [this] { return take_snapshot(); });
}

void PublishSession::update_reading() {
  const Publisher& publisher = publisher_.get_node();
  const bool is_last_update = publisher.is_ready() && input_.get_kind() != InputKind::kFile;
  // A standby must be at the live edge, whereas the first publisher must lose nothing.
  if (is_last_update && publisher.get_statistics().is_on_standby) input_.drain_backlog();
  input_.set_reading(publisher.is_ready());
  if (is_last_update) return;
  readiness_timer_.set_deadline(read_clock() + kReadinessPollInterval);
}

void PublishSession::handle_input_event(const InputEvent& event) {
  if (const auto* chunk = std::get_if<MediaChunk>(&event)) {
    publisher_.call_node(
        [&](TimePoint now) { publisher_.get_node().append_media(now, chunk->ingest_time, chunk->media); });
  } else if (const auto* end = std::get_if<SegmentEnd>(&event)) {
    publisher_.call_node([&](TimePoint now) {
      publisher_.get_node().finish_segment(now, end->flags, end->duration, end->end_timestamp);
    });
  } else if (const auto* gap = std::get_if<InputGap>(&event)) {
    publisher_.call_node([&](TimePoint now) { publisher_.get_node().add_input_gap(now, gap->duration); });
  } else if (std::holds_alternative<InputLoss>(event)) {
    publisher_.call_node([&](TimePoint now) { publisher_.get_node().add_input_loss(now); });
  } else if (const auto* log = std::get_if<LogEvent>(&event)) {
    process_.handle_common_event(*log);
  } else if (const auto* finished = std::get_if<FinishedEvent>(&event)) {
    process_.finish_run(finished->error);
  }
}

MonitorSnapshot PublishSession::take_snapshot() {
  MonitorSnapshot snapshot =
      make_publisher_snapshot(publisher_.get_node().get_statistics(), publisher_.get_socket_statistics());
  if (const std::string problem = input_.get_problem(); !problem.empty()) {
    snapshot.health_problem += (snapshot.health_problem.empty() ? "" : "; ") + problem;
  }
  return snapshot;
}

}  // namespace braidcast
