#include "runtime/monitor_server.h"

#include <httplib.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <future>

#include "common/error.h"

namespace braidcast {
namespace {

// A loop that takes longer has already missed deadlines.
constexpr Duration kSnapshotTimeout = 1s;
constexpr int kThreadCount = 4;
constexpr int kServiceUnavailable = 503;

void format_metrics(const MonitorSnapshot& snapshot, httplib::Response& response) {
  std::vector<Metric> metrics = snapshot.metrics;
  metrics.push_back({"healthy", "1 if /health reports no problem", snapshot.health_problem.empty() ? 1.0 : 0.0});
  std::vector<prometheus::MetricFamily> families;
  for (const Metric& metric : metrics) {
    prometheus::ClientMetric sample;
    sample.counter.value = sample.gauge.value = metric.value;
    for (const auto& [name, value] : metric.labels) sample.label.push_back({name, value});
    const auto type = metric.name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    families.push_back({"braidcast_" + metric.name, metric.help, type, {sample}});
  }
  response.set_content(prometheus::TextSerializer().Serialize(families), "text/plain; version=0.0.4");
}

void format_problem(const std::string& problem, httplib::Response& response) {
  response.status = kServiceUnavailable;
  response.set_content(problem + "\n", "text/plain");
}

void format_health(const MonitorSnapshot& snapshot, httplib::Response& response) {
  if (!snapshot.health_problem.empty()) return format_problem(snapshot.health_problem, response);
  response.set_content("ok\n", "text/plain");
}

}  // namespace

class MonitorServer::Server {
 public:
  Server(const HostAndPort& address, EventLoop& loop, SnapshotFunction take_snapshot)
      : loop_(loop), take_snapshot_(std::move(take_snapshot)), port_(address.port) {
    http_.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
    http_.set_keep_alive_max_count(1);  // An idle connection would occupy a thread.
    http_.set_keep_alive_timeout(1);
    http_.set_read_timeout(1);
    // The library's default, SO_REUSEPORT, would let two processes share the port without an error.
    http_.set_socket_options([](int descriptor) {
      const int enabled = 1;
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    });
    // Before routing, so that the library reads no request body.
    http_.set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      handle_request(request, response);
      return httplib::Server::HandlerResponse::Handled;
    });
    const bool is_bound =
        port_ == 0 ? (port_ = http_.bind_to_any_port(address.host)) > 0 : http_.bind_to_port(address.host, port_);
    if (!is_bound) {
      throw UserError("--metrics: cannot listen on host {}, TCP port {}: {}", address.host, address.port,
                      format_errno());
    }
    listener_ = std::async(std::launch::async, [this] { http_.listen_after_bind(); });
    // The library ignores a stop before this point.
    while (!http_.is_running() && listener_.wait_for(1ms) == std::future_status::timeout) continue;
  }

  ~Server() { http_.stop(); }

  [[nodiscard]] int get_port() const { return port_; }

 private:
  void handle_request(const httplib::Request& request, httplib::Response& response) {
    if (request.path != "/metrics" && request.path != "/health") {
      response.status = 404;
      return response.set_content("expected /metrics or /health\n", "text/plain");
    }
    const auto task = std::make_shared<std::packaged_task<MonitorSnapshot()>>(take_snapshot_);
    std::future<MonitorSnapshot> snapshot = task->get_future();
    loop_.post_task([task] { (*task)(); });
    if (snapshot.wait_for(kSnapshotTimeout) == std::future_status::timeout) {
      return format_problem("the event loop does not respond", response);
    }
    (request.path == "/health" ? format_health : format_metrics)(snapshot.get(), response);
  }

  EventLoop& loop_;
  SnapshotFunction take_snapshot_;
  int port_;
  httplib::Server http_;
  std::future<void> listener_;
};

MonitorServer::MonitorServer(const HostAndPort& address, EventLoop& loop, SnapshotFunction take_snapshot)
    : server_(std::make_unique<Server>(address, loop, std::move(take_snapshot))) {}

MonitorServer::~MonitorServer() = default;

int MonitorServer::get_port() const { return server_->get_port(); }

}  // namespace braidcast
