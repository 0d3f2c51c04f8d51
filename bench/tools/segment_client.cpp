// HTTP/1.1 viewers for nginx. wrk and h2load block in epoll_wait and verify nothing, which is why this exists.
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <cmath>
#include <deque>
#include <fstream>
#include <iterator>
#include <memory>
#include <utility>

#include "support/clock.h"
#include "support/command.h"
#include "support/sockets.h"

namespace braidcast::bench {
namespace {

constexpr int kReadSize = 1 << 18;
constexpr double kFetchTimeoutS = 3;  // A 4 s live delay, less the segment's own second.
constexpr std::size_t kMaxPendingCount = 3;
constexpr std::string_view kRequest = "GET /segment.ts HTTP/1.1\r\nHost: origin\r\n\r\n";

struct Config {
  std::string host;
  std::string first_source_host = "0.0.0.0";
  int port = 0;
  int viewer_count = 1;
  bool uses_tls = false;
  std::string segment_path;
  Window window;
};

class Connection {
 public:
  // `context` is null for plain HTTP. The first call of add_request only connects.
  Connection(const sockaddr_in& source, const sockaddr_in& destination, SSL_CTX* context)
      : descriptor_(check_call(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket")), destination_(destination) {
    set_socket_option(descriptor_, IPPROTO_TCP, TCP_NODELAY, 1);
    check_call(bind(descriptor_, to_generic(source), sizeof source), "bind");
    if (context == nullptr) return;
    tls_.reset(SSL_new(context));
    SSL_set_fd(tls_.get(), descriptor_);
    SSL_set_connect_state(tls_.get());
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

  // Requests are pipelined, so a slow response costs no round trip. With more pending ones, the segment is skipped.
  void add_request(double now_s) {
    if (!std::exchange(is_open_, true)) {
      const int status = connect(descriptor_, to_generic(destination_), sizeof destination_);
      if (errno != EINPROGRESS) check_call(status, "connect");
      return;
    }
    if (request_times_s_.size() < kMaxPendingCount) {
      request_times_s_.push_back(now_s);
      ++unsent_count_;
    }
    send_requests();
  }

  // Returns the times of the requests whose responses are now complete.
  std::vector<double> receive_responses(std::string_view expected_body, std::string& buffer) {
    std::vector<double> completed_times_s;
    if (request_times_s_.empty()) return completed_times_s;
    send_requests();
    while (true) {
      const long size =
          tls_ ? SSL_read(tls_.get(), buffer.data(), buffer.size()) : read(descriptor_, buffer.data(), buffer.size());
      if (size <= 0) return completed_times_s;
      for (std::string_view data(buffer.data(), size); skip_header(data);) {
        const std::string_view body = data.substr(0, expected_body.size() - body_size_);
        if (expected_body.substr(body_size_, body.size()) != body) {
          throw std::runtime_error(fmt::format("a response differs from the segment after byte {}", body_size_));
        }
        data.remove_prefix(body.size());
        body_size_ += body.size();
        if (body_size_ < expected_body.size()) break;
        completed_times_s.push_back(request_times_s_.front());
        request_times_s_.pop_front();
        header_.clear();
        body_size_ = 0;
      }
    }
  }

 private:
  void send_requests() {
    while (unsent_count_ > 0 && (tls_ ? SSL_write(tls_.get(), kRequest.data(), kRequest.size())
                                      : write(descriptor_, kRequest.data(), kRequest.size())) > 0) {
      --unsent_count_;
    }
  }

  // Returns whether the current response's header is complete.
  bool skip_header(std::string_view& data) {
    for (; !header_.ends_with("\r\n\r\n"); data.remove_prefix(1)) {
      if (data.empty()) return false;
      header_ += data[0];
    }
    return true;
  }

  int descriptor_;
  sockaddr_in destination_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  bool is_open_ = false;
  std::deque<double> request_times_s_;
  int unsent_count_ = 0;
  std::string header_;
  std::size_t body_size_ = 0;
};

void fetch_segments(const Config& config) {
  std::ifstream file(config.segment_path, std::ios::binary);
  const std::string expected_body(std::istreambuf_iterator<char>(file), {});
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(
      config.uses_tls ? SSL_CTX_new(TLS_client_method()) : nullptr, SSL_CTX_free);
  Poller poller;
  std::vector<Connection> connections;
  for (int index = 0; index < config.viewer_count; ++index) {
    sockaddr_in source = make_address(config.first_source_host, 0);
    if (source.sin_addr.s_addr != INADDR_ANY) source.sin_addr.s_addr = htonl(ntohl(source.sin_addr.s_addr) + index);
    connections.emplace_back(source, make_address(config.host, config.port), context.get());
    poller.add_descriptor(connections.back().get_descriptor(), index);
  }

  // Requests are spread evenly over each second, and the window holds one per connection per second.
  const auto get_due_time_s = [&](std::int64_t index) {
    return config.window.start_s + (static_cast<double>(index) + 0.5) / config.viewer_count;
  };
  std::int64_t request_index = std::llround((get_time_s() - config.window.start_s) * config.viewer_count);
  std::int64_t played_count = 0;
  const std::int64_t expected_count = std::llround(config.window.end_s - config.window.start_s) * config.viewer_count;
  std::string buffer(kReadSize, 0);
  while (played_count < expected_count && get_time_s() < config.window.end_s + kFetchTimeoutS) {
    const double now_s = get_time_s();
    for (; request_index < expected_count && get_due_time_s(request_index) <= now_s; ++request_index) {
      const std::int64_t index = (request_index % config.viewer_count + config.viewer_count) % config.viewer_count;
      connections[index].add_request(get_due_time_s(request_index));
    }
    for (const epoll_event& event : poller.poll_events()) {
      for (const double request_time_s : connections[event.data.u32].receive_responses(expected_body, buffer)) {
        if (request_time_s >= config.window.start_s && now_s - request_time_s < kFetchTimeoutS) ++played_count;
      }
    }
    sleep_until_s(now_s + kPollIntervalS);
  }
  print_segment_counts(expected_count, expected_count - played_count);
}

}  // namespace
}  // namespace braidcast::bench

using namespace braidcast::bench;

int main(int argc, char** argv) {
  Config config;
  return run_command(
      argc, argv, "Fetches and verifies one segment per second on each connection.",
      {{"--host", &config.host, "Address of the server"},
       {"--port", &config.port, "Port of the server"},
       {"--first-source-host", &config.first_source_host, "Connections use consecutive addresses from this one"},
       {"--viewers", &config.viewer_count, "Number of connections"},
       {"--tls", &config.uses_tls, "Use HTTPS"},
       {"--segment", &config.segment_path, "File with the expected response body"},
       {"--window-start-s", &config.window.start_s, "Monotonic time at which counting starts"},
       {"--window-end-s", &config.window.end_s, "Monotonic time at which counting ends"}},
      [&] { fetch_segments(config); });
}
