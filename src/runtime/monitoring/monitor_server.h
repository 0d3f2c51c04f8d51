#pragma once

#include <memory>

#include "runtime/address/socket_address.h"
#include "runtime/loop/event_loop.h"

namespace braidcast {

struct Metric {
  std::string name;  // Without the prefix "braidcast_". A name that ends with "_total" is a counter.
  std::string help;
  double value = 0;
  std::vector<std::pair<std::string, std::string>> labels;
};

struct MonitorSnapshot {
  std::vector<Metric> metrics;
  std::string health_problem;  // Empty if the role is healthy.

  template <typename Number>
  Metric& add_metric(std::string name, Number value, std::string help) {
    return metrics.emplace_back(Metric{std::move(name), std::move(help), static_cast<double>(value)});
  }
};

using SnapshotFunction = std::function<MonitorSnapshot()>;

// Serves /metrics (Prometheus) and /health on its own threads. The loop's only work is one snapshot per request.
class MonitorServer {
 public:
  // `take_snapshot` runs on the loop's thread. Throws UserError if it cannot listen.
  MonitorServer(const HostAndPort& address, EventLoop& loop, SnapshotFunction take_snapshot);
  ~MonitorServer();

  [[nodiscard]] int get_port() const;

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace braidcast
