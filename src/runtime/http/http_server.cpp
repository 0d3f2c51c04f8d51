#include "runtime/http/http_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <thread>

#include "common/error.h"
#include "runtime/address/socket_address.h"
#include "runtime/http/http_connection.h"
#include "runtime/logging/log.h"
#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kPollInterval = 5ms;
constexpr Duration kAcceptRetryInterval = 50ms;

tcp::acceptor open_acceptor(asio::io_context& context, const HttpServer::Config& config) {
  boost::system::error_code error;
  for (const auto& result : tcp::resolver(context).resolve(config.host, std::to_string(config.port),
                                                           tcp::resolver::numeric_service, error)) {
    try {
      tcp::acceptor acceptor(context, result.endpoint().protocol());
      acceptor.set_option(tcp::acceptor::reuse_address(true));
      if (result.endpoint().address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
      // Connections inherit these.
      acceptor.set_option(tcp::no_delay(true));
      if (config.send_buffer_size > 0) acceptor.set_option(tcp::acceptor::send_buffer_size(config.send_buffer_size));
      fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
      acceptor.bind(result.endpoint());
      acceptor.listen();
      return acceptor;
    } catch (const boost::system::system_error& failure) {
      error = failure.code();
      if (error == asio::error::address_in_use) break;
    }
  }
  const bool has_address = error == asio::error::address_in_use || error == asio::error::access_denied;
  throw UserError("{}: cannot listen on host \"{}\", TCP port {}: {}", config.option_name, config.host, config.port,
                  has_address ? error.message() : "no such address on this machine");
}

}  // namespace

class HttpServer::Listener {
 public:
  Listener(const Config& config, HttpHandler handle_request)
      : config_(config),
        handle_request_(std::move(handle_request)),
        acceptor_(open_acceptor(context_, config)),
        endpoint_(acceptor_.local_endpoint()),
        serving_thread_(std::bind_front(&Listener::serve_until_stopped, this)),
        accepting_thread_(std::bind_front(&Listener::accept_until_stopped, this)) {}

  [[nodiscard]] std::uint16_t get_port() const { return endpoint_.port(); }

 private:
  using Network = decltype(Endpoint::address);
  struct Client {
    Network network;  // Its address, or the /64 that one IPv6 host can use.
    std::shared_ptr<HttpConnection> connection;
  };

  void accept_until_stopped(const std::stop_token& stop) {
    const int listener = acceptor_.native_handle();
    const std::stop_callback interrupt(stop, [listener] { shutdown(listener, SHUT_RDWR); });
    while (!stop.stop_requested()) {
      SocketAddress address{};
      socklen_t size = sizeof(address);
      const int descriptor = accept4(listener, &address.generic, &size, SOCK_CLOEXEC);
      if (descriptor < 0) {  // Each error is that of one connection, or a shortage that may pass (accept(2)).
        std::this_thread::sleep_for(kAcceptRetryInterval);
        continue;
      }
      // Waiting leaves further connections in the kernel's queue.
      asio::post(context_, asio::use_future([&] { add_client(descriptor, to_endpoint(address)); })).wait();
    }
  }

  void serve_until_stopped(const std::stop_token& stop) {
    const auto work = asio::make_work_guard(context_);
    const std::stop_callback interrupt(stop, [this] { asio::post(context_, [] {}); });
    for (TimePoint deadline = kNever; deadline == kNever || !clients_.empty();) {
      try {
        clients_.empty() && !stop.stop_requested() ? context_.run_one() : context_.run_for(kPollInterval);
        if (stop.stop_requested()) deadline = std::min(deadline, read_clock() + config_.shutdown_timeout);
        for (const Client& client : clients_) {
          HttpConnection& connection = *client.connection;
          connection.poll_connection();
          if (deadline != kNever && (!connection.is_serving() || read_clock() >= deadline))
            connection.close_connection();
        }
      } catch (const std::exception& error) {
        log_warning("{}: an HTTP request failed: {}", config_.option_name, error.what());
      }
      remove_closed_clients();
    }
  }

  void add_client(int descriptor, Endpoint peer) {
    tcp::socket socket(context_, endpoint_.protocol(), descriptor);
    remove_closed_clients();
    if (clients_.size() >= config_.max_connection_count) select_evicted_connection().close_connection();
    if (!peer.is_ipv4()) std::fill(peer.address.begin() + 8, peer.address.end(), 0);
    clients_.push_back({peer.address, std::make_shared<HttpConnection>(std::move(socket), handle_request_)});
    clients_.back().connection->read_request();
  }

  // Clients that are not being served displace only each other beyond a quarter of the connections. Within each kind,
  // the network with the most connections loses the one that has waited longest for its client.
  HttpConnection& select_evicted_connection() {
    const auto is_serving = [](const Client& client) { return client.connection->is_serving(); };
    const bool evicts_serving = 4 * std::ranges::count_if(clients_, is_serving) > 3 * std::ssize(clients_);
    std::map<Network, int> counts;
    for (const Client& client : clients_) counts[client.network] += is_serving(client) == evicts_serving ? 1 : 0;
    const auto get_rank = [&](const Client& client) {
      return std::tuple(is_serving(client) != evicts_serving, -counts[client.network],
                        client.connection->get_progress_time());
    };
    return *std::ranges::min_element(clients_, {}, get_rank)->connection;
  }

  void remove_closed_clients() {
    std::erase_if(clients_, [](const Client& client) { return !client.connection->is_open(); });
  }

  Config config_;
  HttpHandler handle_request_;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  tcp::endpoint endpoint_;
  std::vector<Client> clients_;
  std::jthread serving_thread_;
  std::jthread accepting_thread_;  // It ends first, because it waits for the serving thread.
};

HttpServer::HttpServer(const Config& config, HttpHandler handle_request)
    : host_(config.host), listener_(std::make_unique<Listener>(config, std::move(handle_request))) {}

HttpServer::~HttpServer() = default;

std::uint16_t HttpServer::get_port() const { return listener_->get_port(); }

std::string HttpServer::get_url() const {
  const std::string host = host_ == "0.0.0.0" || host_ == "::" ? "localhost" : host_;
  return fmt::format("http://{}:{}/", host.find(':') == std::string::npos ? host : '[' + host + ']', get_port());
}

}  // namespace braidcast
