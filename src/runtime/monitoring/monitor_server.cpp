#include "runtime/monitoring/monitor_server.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <future>
#include <map>

#include "runtime/http/http_server.h"
#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

// A loop that takes longer has already missed deadlines.
constexpr Duration kSnapshotTimeout = 1s;
constexpr int kServiceUnavailable = 503;

HttpResponse format_metrics(const MonitorSnapshot& snapshot) {
  std::vector<Metric> metrics = snapshot.metrics;
  metrics.push_back({"healthy", "1 if /health reports no problem", snapshot.health_problem.empty() ? 1.0 : 0.0});
  std::vector<prometheus::MetricFamily> families;
  std::map<std::string_view, std::size_t> family_indexes;
  for (const Metric& metric : metrics) {
    prometheus::ClientMetric sample;
    sample.counter.value = sample.gauge.value = metric.value;
    for (const auto& [name, value] : metric.labels) sample.label.push_back({name, value});
    const auto type = metric.name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    // The text format permits one group of lines for each name.
    const auto [entry, is_new] = family_indexes.try_emplace(metric.name, families.size());
    if (is_new) families.push_back({"braidcast_" + metric.name, metric.help, type, {}});
    families[entry->second].metric.push_back(std::move(sample));
  }
  return make_http_response("text/plain; version=0.0.4", prometheus::TextSerializer().Serialize(families));
}

HttpResponse format_health(const MonitorSnapshot& snapshot) {
  if (!snapshot.health_problem.empty()) return make_http_error(kServiceUnavailable, snapshot.health_problem);
  return make_http_response("text/plain", "ok\n");
}

}  // namespace

class MonitorServer::Server {
 public:
  Server(const HostAndPort& address, EventLoop& loop, SnapshotFunction take_snapshot)
      : loop_(loop),
        take_snapshot_(std::move(take_snapshot)),
        http_({"--metrics", address.host, address.port}, std::bind_front(&Server::handle_request, this)) {}

  [[nodiscard]] int get_port() const { return http_.get_port(); }

 private:
  HttpResponse handle_request(const HttpRequest& request) {
    if (request.path != "/metrics" && request.path != "/health") {
      return make_http_error(404, "expected /metrics or /health");
    }
    // Concurrent requests share a snapshot, so the loop never has a queue of them.
    if (!snapshot_.valid() || snapshot_.wait_for(0s) == std::future_status::ready) {
      const auto task = std::make_shared<std::packaged_task<MonitorSnapshot()>>(take_snapshot_);
      snapshot_ = task->get_future();
      loop_.post_task([task] { (*task)(); });
    }
    const auto format_snapshot = request.path == "/health" ? format_health : format_metrics;
    const TimePoint deadline = read_clock() + kSnapshotTimeout;
    return {.poll_response = [=, snapshot = snapshot_]() -> std::optional<HttpResponse> {
      if (snapshot.wait_for(0s) == std::future_status::ready) return format_snapshot(snapshot.get());
      if (read_clock() < deadline) return std::nullopt;
      return make_http_error(kServiceUnavailable, "the event loop does not respond");
    }};
  }

  EventLoop& loop_;
  SnapshotFunction take_snapshot_;
  std::shared_future<MonitorSnapshot> snapshot_;
  HttpServer http_;
};

MonitorServer::MonitorServer(const HostAndPort& address, EventLoop& loop, SnapshotFunction take_snapshot)
    : server_(std::make_unique<Server>(address, loop, std::move(take_snapshot))) {}

MonitorServer::~MonitorServer() = default;

int MonitorServer::get_port() const { return server_->get_port(); }

}  // namespace braidcast
