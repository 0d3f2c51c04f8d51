#include "cli/publish_session.h"

#include "runtime/role_metrics.h"

namespace braidcast {
namespace {

constexpr Duration kReadinessPollInterval = 20ms;

PublisherConfig complete_config(PublisherConfig config) {
  config.entropy = generate_secret();
  config.unix_time_offset = read_unix_time_offset();
  return config;
}

}  // namespace

PublishSession::PublishSession(const RoleConfig& role, const PublisherConfig& config, const std::string& input_location)
    : process_(role, kBusyPollInterval),
      publisher_(process_.get_loop(), process_.make_host_config(), complete_config(config)),
      readiness_timer_(process_.get_loop(), [this] { start_input_when_ready(); }),
      input_(input_location, read_clock, [this](InputEvent event) {
        process_.get_loop().post_task([this, event = std::move(event)] { handle_input_event(event); });
      }) {
  log_server_socket(*publisher_.get_socket());
}

bool PublishSession::run_until_finished() {
  start_input_when_ready();
  return process_.run_until_finished([this] { publisher_.begin_shutdown(); }, [this] { return take_snapshot(); });
}

void PublishSession::start_input_when_ready() {
  if (publisher_.get_node().is_ready()) return input_.set_reading(true);
  readiness_timer_.set_deadline(read_clock() + kReadinessPollInterval);
}

void PublishSession::handle_input_event(const InputEvent& event) {
  if (const auto* chunk = std::get_if<MediaChunk>(&event)) {
    publisher_.call_node(
        [&](TimePoint now) { publisher_.get_node().append_media(now, chunk->ingest_time, chunk->media); });
  } else if (const auto* end = std::get_if<SegmentEnd>(&event)) {
    publisher_.call_node([&](TimePoint now) { publisher_.get_node().finish_segment(now, end->flags, end->duration); });
  } else if (const auto* gap = std::get_if<InputGap>(&event)) {
    publisher_.call_node([&](TimePoint now) { publisher_.get_node().add_input_gap(now, gap->duration); });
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
