#include "testbed/sim/event_writer.h"

#include <nlohmann/json.hpp>

#include "runtime/logging/output_check.h"
#include "testbed/sim/addressing.h"

namespace braidcast {
namespace {

using Json = nlohmann::ordered_json;

// A visitor that returns the name and the fields of an event.
struct EventFormatter {
  const World& world;

  [[nodiscard]] std::string format_sender(const Endpoint& endpoint) const {
    const NodeIndex node = find_simulated_node(endpoint);
    return node < world.get_nodes().size() ? world.format_node(node) : format_endpoint(endpoint);
  }

  Json operator()(const PublishedEvent& event) const {
    return {{"event", "published"},
            {"segment", event.commit.descriptor.segment},
            {"size_bytes", event.commit.media_size},
            {"sha256", format_hex(event.media_sha256)},
            {"ingest_time_ms",
             to_milliseconds(event.commit.descriptor.ingest_time.time_since_epoch() - kStreamStartUnixTime)},
            {"holder_count", event.holder_count}};
  }
  Json operator()(const IngestStartedEvent& event) const {
    return {{"event", "ingest_started"}, {"segment", event.descriptor.segment}};
  }
  Json operator()(const StoredEvent& event) const { return {{"event", "stored"}, {"segment", event.segment}}; }
  Json operator()(const EvictedEvent& event) const { return {{"event", "evicted"}, {"segment", event.segment}}; }
  Json operator()(const PlayedEvent& event) const {
    const Commit& commit = event.segment.commit;
    return {{"event", "played"}, {"segment", commit.descriptor.segment}, {"size_bytes", commit.media_size}};
  }
  Json operator()(const SkippedEvent& event) const {
    return {{"event", "skipped"},
            {"segment", event.segment},
            {"reason", format_skip_reason(event.reason)},
            {"duration_ms", event.duration / 1ms}};
  }
  Json operator()(const GapEvent& event) const {
    return {{"event", "gap"},
            {"segment", event.segment},
            {"min_duration_ms", event.min_duration / 1ms},
            {"max_duration_ms", event.max_duration
                                    ? Json(std::chrono::ceil<std::chrono::milliseconds>(*event.max_duration).count())
                                    : Json()}};
  }
  Json operator()(const LiveDelayEvent& event) const {
    return {{"event", "live_delay"}, {"live_delay_ms", event.live_delay / 1ms}};
  }
  Json operator()(const StreamListEvent& event) const {
    return {{"event", "stream_list"}, {"stream_count", event.streams.size()}, {"error", event.error}};
  }
  Json operator()(const TokenRenewalEvent& event) const { return {{"event", "token_renewal"}, {"error", event.error}}; }
  Json operator()(const StreamEndedEvent& /*event*/) const { return {{"event", "stream_ended"}}; }
  Json operator()(const SenderEvent& event) const {
    return {{"event", event.is_added ? "sender_added" : "sender_removed"}, {"sender", format_sender(event.sender)}};
  }
  Json operator()(const ReassignedEvent& event) const {
    return {{"event", "reassigned"}, {"sender", format_sender(event.sender)}};
  }
  Json operator()(const LogEvent& event) const {
    return {{"event", event.level == LogEvent::Level::kWarning ? "warning" : "info"}, {"message", event.message}};
  }
  Json operator()(const FinishedEvent& event) const { return {{"event", "finished"}, {"error", event.error}}; }
};

std::string format_line(const World& world, TrueTime time, NodeIndex node, const Json& fields) {
  Json line{{"time_ms", static_cast<double>(time.count()) / 1000}, {"node", world.format_node(node)}};
  line.update(fields);
  return line.dump() + '\n';
}

}  // namespace

EventWriter::EventWriter(const World& world, const std::filesystem::path& path)
    : world_(world), path_(path), file_(path) {
  flush_file();
}

void EventWriter::write_event(const NodeEvent& event) {
  file_ << format_line(world_, event.time, event.node, std::visit(EventFormatter{world_}, event.event));
}

void EventWriter::write_fault(const FaultChange& change) {
  const Json fields{{"event", change.is_undo ? "fault_undone" : "fault"},
                    {"action", format_fault_action(change.action)}};
  file_ << format_line(world_, change.time, change.node, fields);
}

void EventWriter::flush_file() {
  if (!file_.flush()) throw_file_error(errno, "--events " + path_.string() + ": cannot write the file");
}

}  // namespace braidcast
