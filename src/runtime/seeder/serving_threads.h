// Serves a seeder's clients from one or more threads. Each thread has its own socket on the seeder's port and its own
// Server. They share only immutable content, and a BudgetPool that each consults ten times a second, and
// whenever the backlog of replication changes.
#pragma once

#include <memory>
#include <vector>

#include "runtime/host/node_host.h"
#include "runtime/seeder/websocket_settings.h"
#include "runtime/transport/websocket_listener.h"
#include "seeder/seeder.h"
#include "serve/budget_pool.h"

namespace braidcast {

// One byte of the connection ID selects the thread, which would be uneven with more.
inline constexpr int kMaxServingThreadCount = 64;

// Lowers `thread_count`, which is at least 1, until each thread's share of `upload_cap` can serve any viewer.
[[nodiscard]] int limit_serving_thread_count(int thread_count, DataRate upload_cap);

// The node to attach to `host` in place of `seeder`, whose own server is that of the first thread.
class ServingThreads : public NodeDecorator {
 public:
  // Starts `thread_count` - 1 threads. `socket` is the configuration of `host`, without UDP_GRO: the kernel selects
  // one socket for a whole coalesced message. `thread_count` is a result of limit_serving_thread_count. The
  // loop of `host` must not run after the destructor.
  ServingThreads(NodeHost& host, SocketConfig socket, Seeder& seeder, const SeederConfig& config, int thread_count,
                 const std::optional<WebSocketSettings>& websocket = {});
  ~ServingThreads() override;

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  void begin_shutdown(TimePoint now) override;

  // Requires that limit_serving_thread_count allows the same threads for it.
  void set_upload_cap(TimePoint now, DataRate upload_cap);

  // Requires `websocket` settings.
  void set_tls_credentials(const TlsCredentials& credentials);

  // These are sums over all threads.
  [[nodiscard]] ServerStatistics get_server_statistics() const { return pool_.sum_statistics(); }
  [[nodiscard]] SocketStatistics get_socket_statistics() const;
  [[nodiscard]] WebSocketStatistics get_websocket_statistics() const;

 private:
  class BudgetTimer;
  class Worker;

  void update_replication_backlog(TimePoint now);

  Seeder& seeder_;
  BudgetPool pool_;
  std::unique_ptr<WebSocketListener> listener_;  // Optional.
  std::unique_ptr<BudgetTimer> budget_timer_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace braidcast
