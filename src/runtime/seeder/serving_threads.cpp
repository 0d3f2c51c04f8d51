#include "runtime/seeder/serving_threads.h"

#include <thread>

#include "runtime/host/tunnel_host.h"
#include "runtime/seeder/core_monitor.h"
#include "runtime/transport/browser_tunnels.h"
#include "runtime/udp/socket_steering.h"

namespace braidcast {
namespace {

constexpr Duration kBudgetInterval = 100ms;
constexpr std::size_t kMinDescriptorsPerThread = 16;  // Without WebSocket sessions.
// More than the WebSocket sessions of the browsers that one thread can serve.
constexpr std::size_t kMaxSessionsPerThread = 65'536;

// Runs a call of the seeder on the main thread.
using SeederCall = std::function<void(TimePoint now, Seeder& seeder)>;
using SeederCallPoster = std::function<void(SeederCall)>;

struct ServerNodeConfig {
  ServerConfig server;
  SeederCallPoster post_call;
};

class ServerNode : public Node {
 public:
  ServerNode(const ServerNodeConfig& config, NodeOutput& output)
      : server(config.server, output), post_call_(config.post_call) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (has_message_type(datagram.payload, ControlType::kEpochReport)) forward_epoch_report(now, datagram);
    if (!has_message_type(datagram.payload, MessageType::kCorruptionReport))
      return server.receive_datagram(now, datagram);
    if (const auto report = server.accept_corruption_report(now, datagram)) {
      post_call_([stream = peek_stream(datagram.payload).value(), report = *report](TimePoint time, Seeder& seeder) {
        seeder.forward_corruption_report(time, stream, report);
      });
    }
  }
  void process_timeouts(TimePoint now) override { server.process_timeouts(now); }
  [[nodiscard]] TimePoint get_next_timeout() const override { return server.get_next_timeout(); }
  // Draining arrives with the content.
  void begin_shutdown(TimePoint /*now*/) override {}

  Server server;

 private:
  // That of a browser arrives on the thread of its session.
  void forward_epoch_report(TimePoint now, const Datagram& datagram) {
    if (now - epoch_report_time_ < kMinEpochReportInterval) return;
    const auto report = decode_control_message<EpochReport>(datagram.payload);
    if (!report || !server.verify_epoch_report(now, datagram, *report)) return;
    epoch_report_time_ = now;
    post_call_([source = datagram.source, payload = Bytes(datagram.payload.begin(), datagram.payload.end())](
                   TimePoint time, Seeder& seeder) {
      seeder.receive_datagram(time, {source, payload});
    });
  }

  SeederCallPoster post_call_;
  TimePoint epoch_report_time_ = kDistantPast;
};

std::unique_ptr<WebSocketListener> make_listener(NodeHost& host, Server& server,
                                                 const std::optional<WebSocketListenerConfig>& config) {
  return config ? std::make_unique<WebSocketListener>(host, server, *config) : nullptr;
}

WebSocketListenerConfig make_listener_config(const WebSocketSettings& settings, int thread_count) {
  const std::size_t socket_count = raise_descriptor_limit(kMinDescriptorsPerThread * 2 * thread_count) / thread_count;
  return {.local_endpoint = settings.local_endpoint,
          .credentials = settings.certificate.credentials,
          .max_session_count = std::min(kMaxSessionsPerThread, socket_count - kMinDescriptorsPerThread)};
}

}  // namespace

// Periodically renews a server's budget, and tells it how busy its thread is.
class ServingThreads::BudgetTimer {
 public:
  BudgetTimer(NodeHost& host, Server& server, BudgetPool& pool, int index, const WebSocketListener* listener)
      : host_(host), pool_(pool), index_(index), server_(server), listener_(listener), timer_(host.get_loop(), [this] {
          host_.call_node([this](TimePoint now) {
            server_.record_thread_times(
                now, {read_thread_cpu_time(), host_.get_loop().get_idle_time(), core_monitor_.read_busy_time(now),
                      read_run_queue_delay(), host_.get_handshake_time()});
            server_.set_unix_time_offset(now, read_unix_time_offset());
            update_budget(now);
          });
        }) {
    update_budget(read_clock());
  }

  // Call it only on the server's thread, within a call of its node.
  void renew_budget(TimePoint now) {
    server_.set_upload_budget(now, pool_.update_budget(index_, server_.get_statistics()));
  }

  // May be called from any thread. `on_renewal` runs on the server's thread.
  void post_renewal(Callback on_renewal = [] {}) {
    host_.get_loop().post_task([this, on_renewal = std::move(on_renewal)] {
      host_.call_node([this](TimePoint now) { renew_budget(now); });
      on_renewal();
    });
  }

  // As of the last renewal. May be called from any thread.
  [[nodiscard]] SocketStatistics get_socket_statistics() const {
    const std::lock_guard lock(mutex_);
    return socket_statistics_;
  }
  [[nodiscard]] WebSocketStatistics get_websocket_statistics() const {
    const std::lock_guard lock(mutex_);
    return websocket_statistics_;
  }

 private:
  void update_budget(TimePoint now) {
    renew_budget(now);
    timer_.set_deadline(now + kBudgetInterval);
    const std::lock_guard lock(mutex_);
    socket_statistics_ = host_.get_socket_statistics();
    if (listener_ != nullptr) websocket_statistics_ = listener_->get_statistics();
  }

  NodeHost& host_;
  BudgetPool& pool_;
  int index_;
  Server& server_;
  const WebSocketListener* listener_;
  CoreMonitor core_monitor_;
  Timer timer_;
  mutable std::mutex mutex_;
  SocketStatistics socket_statistics_;
  WebSocketStatistics websocket_statistics_;
};

class ServingThreads::Worker : public ContentSink {
 public:
  Worker(const SocketConfig& socket, const ServerNodeConfig& config, BudgetPool& pool, int index,
         const Endpoint& advertised_endpoint, const std::optional<WebSocketListenerConfig>& listener_config)
      : host_(loop_, {.socket = socket, .has_receive_queues = true}, config),
        listener_(make_listener(host_, host_.get_node().server, listener_config)),
        budget_timer_(host_, host_.get_node().server, pool, index, listener_.get()) {
    host_.attach_server(host_.get_node().server);
    accept_browsers(host_, host_.get_node().server, config.server.key, advertised_endpoint);
    thread_ = std::thread([this] { loop_.run_until_stopped(); });
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() override {
    loop_.request_stop();
    thread_.join();
  }

  void set_host_state(TimePoint /*now*/, const HostState& state) override {
    HostState own_state = state;
    own_state.replica_rate = {};
    post_call(&Server::set_host_state, std::move(own_state));
  }
  void set_content(TimePoint /*now*/, std::shared_ptr<const ServerContent> content) override {
    post_call(&Server::set_content, std::move(content));
  }
  void remove_stream(TimePoint /*now*/, StreamNumber stream) override { post_call(&Server::remove_stream, stream); }
  void set_upload_cap(DataRate upload_cap) { post_call(&Server::set_upload_cap, upload_cap); }
  void set_tls_credentials(const TlsCredentials& credentials) {
    loop_.post_task([this, credentials] { listener_->set_credentials(credentials); });
  }

  BudgetTimer& get_budget_timer() { return budget_timer_; }

 private:
  void post_call(auto method, auto argument) {
    loop_.post_task([this, method, argument = std::move(argument)] {
      host_.call_node([&](TimePoint now) { std::invoke(method, host_.get_node().server, now, argument); });
    });
  }

  EventLoop loop_{kBusyPollInterval};
  HostedNode<ServerNode> host_;
  std::unique_ptr<WebSocketListener> listener_;
  BudgetTimer budget_timer_;
  std::thread thread_;
};

int limit_serving_thread_count(int thread_count, DataRate upload_cap) {
  // One thread serves a connection, so its share of the cap must cover the burst rate of a distant, lossy viewer.
  constexpr DataRate kMinCapPerThread = DataRate::from_mbps(20);
  static_assert(kMinCapPerThread >= kMinCapPerServer);
  return static_cast<int>(std::clamp<double>(upload_cap / kMinCapPerThread, 1, thread_count));
}

ServingThreads::ServingThreads(NodeHost& host, SocketConfig socket, Seeder& seeder, const SeederConfig& config,
                               int thread_count, const std::optional<WebSocketSettings>& websocket)
    : NodeDecorator(host), seeder_(seeder), pool_(config.upload_cap, thread_count) {
  NodeDecorator::attach_node(seeder);
  host.attach_server(seeder.get_server());
  seeder.set_statistics_source([this] { return get_server_statistics(); });
  accept_browsers(host, seeder.get_server(), config.key, config.advertised_endpoint);
  std::optional<WebSocketListenerConfig> listener_config;
  if (websocket) listener_config = make_listener_config(*websocket, thread_count);
  listener_ = make_listener(host, seeder.get_server(), listener_config);
  budget_timer_ = std::make_unique<BudgetTimer>(host, seeder.get_server(), pool_, 0, listener_.get());

  socket.local_endpoint = host.get_socket()->get_local_endpoint();
  socket.reuses_port = true;
  if (listener_config) listener_config->shares_port = true;
  const auto post_call = [&host, &seeder](SeederCall call) {
    host.get_loop().post_task(
        [&host, &seeder, call = std::move(call)] { host.call_node([&](TimePoint now) { call(now, seeder); }); });
  };
  for (int index = 1; index < thread_count; ++index) {
    const ServerConfig server{.key = config.key,
                              .entropy = generate_secret(),
                              .upload_cap = config.upload_cap,
                              .unix_time_offset = config.unix_time_offset,
                              .process_id = seeder.get_server().get_process_id(),
                              .session_sink = config.session_sink};
    workers_.push_back(std::make_unique<Worker>(socket, ServerNodeConfig{server, post_call}, pool_, index,
                                                config.advertised_endpoint, listener_config));
    seeder.add_content_sink(*workers_.back());
  }
  attach_steering_program(*host.get_socket(), thread_count);
}

ServingThreads::~ServingThreads() = default;

void ServingThreads::receive_datagram(TimePoint now, const Datagram& datagram) {
  seeder_.receive_datagram(now, datagram);
}

void ServingThreads::process_timeouts(TimePoint now) {
  seeder_.process_timeouts(now);
  update_replication_backlog(now);
}

void ServingThreads::begin_shutdown(TimePoint now) { seeder_.begin_shutdown(now); }

void ServingThreads::set_upload_cap(TimePoint now, DataRate upload_cap) {
  pool_.set_upload_cap(upload_cap);
  seeder_.set_upload_cap(now, upload_cap);
  budget_timer_->renew_budget(now);
  for (const auto& worker : workers_) {
    worker->set_upload_cap(upload_cap);
    worker->get_budget_timer().post_renewal();
  }
}

void ServingThreads::set_tls_credentials(const TlsCredentials& credentials) {
  listener_->set_credentials(credentials);
  for (const auto& worker : workers_) worker->set_tls_credentials(credentials);
}

WebSocketStatistics ServingThreads::get_websocket_statistics() const {
  WebSocketStatistics total = budget_timer_->get_websocket_statistics();
  for (const auto& worker : workers_) total.add_statistics(worker->get_budget_timer().get_websocket_statistics());
  return total;
}

SocketStatistics ServingThreads::get_socket_statistics() const {
  SocketStatistics total = budget_timer_->get_socket_statistics();
  for (const auto& worker : workers_) {
    const SocketStatistics part = worker->get_budget_timer().get_socket_statistics();
    total.received_datagram_count += part.received_datagram_count;
    total.receive_drop_count += part.receive_drop_count;
    total.send_error_count += part.send_error_count;
  }
  return total;
}

// Waiting for the periodic renewals would take a tenth of the time in which three holders must be restored.
void ServingThreads::update_replication_backlog(TimePoint now) {
  if (workers_.empty() || !pool_.set_replication_backlog(seeder_.get_server().get_replication_backlog(now))) return;
  budget_timer_->renew_budget(now);
  for (const auto& worker : workers_) {
    worker->get_budget_timer().post_renewal([this] { budget_timer_->post_renewal(); });
  }
}

}  // namespace braidcast
