#include "runtime/transport/tcp_socket.h"

#include <linux/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "common/error.h"
#include "runtime/address/socket_address.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

// The kernel doubles it. That bounds a connection's unacknowledged bytes, and allows 10 Mbit/s at 300 ms.
constexpr int kSendBufferSize = 212'992;
// The retransmission timer doubles during an outage, so a client then resumes sooner with a new connection.
constexpr int kAcknowledgementTimeoutMs = 8000;
constexpr std::string_view kBbr = "bbr";
constexpr socklen_t kMaxAlgorithmNameSize = 16;
// TCP_RTO_MAX_MS and its least value. Linux before 6.15 rejects the option.
constexpr int kTcpRtoMaxOption = 44;
constexpr Duration kMinRtoLimit = 1s;

void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

bool select_congestion_control(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

FileDescriptor open_tcp_socket(int family) {
  FileDescriptor descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return descriptor;
  set_option(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kAcknowledgementTimeoutMs);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  return descriptor;
}

int get_family(const Endpoint& endpoint) { return endpoint.is_ipv4() ? AF_INET : AF_INET6; }

int bind_socket(int descriptor, const Endpoint& endpoint) {
  const SocketAddress address = to_socket_address(endpoint, get_family(endpoint));
  return bind(descriptor, &address.generic, sizeof address);
}

}  // namespace

// Accepted sockets inherit the options.
FileDescriptor open_tcp_listener(const Endpoint& local_endpoint, bool shares_port) {
  FileDescriptor listener = open_tcp_socket(get_family(local_endpoint));
  if (!listener.is_open() && errno == EAFNOSUPPORT && local_endpoint.address == Endpoint{}.address)
    return open_tcp_listener(Endpoint::from_ipv4(0, local_endpoint.port), shares_port);
  const int descriptor = check_system_call(listener.get(), "socket");
  if (!local_endpoint.is_ipv4()) set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, shares_port ? 1 : 0);
  set_option(descriptor, SOL_SOCKET, SO_SNDBUF, kSendBufferSize);
  if (!select_congestion_control(descriptor, kBbr) && !shares_port) {
    log_warning(
        "cannot use BBR ({}), so WebSocket viewers with 2% loss will skip; load the module tcp_bbr, and add bbr to "
        "net.ipv4.tcp_allowed_congestion_control",
        format_errno());
  }
  const bool is_bound = bind_socket(descriptor, local_endpoint) == 0;
  if (is_bound) set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  if (!is_bound || listen(descriptor, SOMAXCONN) != 0) {
    const std::string reason = format_errno();
    throw UserError("cannot listen on TCP address {}: {}", format_endpoint(local_endpoint), reason);
  }
  return listener;
}

FileDescriptor connect_tcp_socket(Endpoint local_endpoint, const Endpoint& remote_endpoint) {
  FileDescriptor connection = open_tcp_socket(get_family(remote_endpoint));
  const int descriptor = check_system_call(connection.get(), "socket");
  if (!is_wildcard_address(local_endpoint)) {
    local_endpoint.port = 0;
    set_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    check_system_call(bind_socket(descriptor, local_endpoint), "bind");
  }
  const SocketAddress address = to_socket_address(remote_endpoint, get_family(remote_endpoint));
  const int result = connect(descriptor, &address.generic, sizeof address);
  if (errno != EINPROGRESS) check_system_call(result, "connect");
  return connection;
}

TcpSendState read_tcp_send_state(int descriptor, bool is_ipv4) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  const std::int64_t header_size = (is_ipv4 ? 40 : 60) + ((info.tcpi_options & TCPI_OPT_TIMESTAMPS) != 0 ? 12 : 0);
  const double ratio = 1 + static_cast<double>(header_size) / std::max(info.tcpi_snd_mss, 1U);
  const std::uint64_t first_sent_size = info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
  const std::uint64_t unsacked_size = std::uint64_t{info.tcpi_unacked - info.tcpi_sacked} * info.tcpi_snd_mss;
  return {.unsent_size = info.tcpi_notsent_bytes,
          .unacknowledged_size = std::min(
              first_sent_size - std::min<std::uint64_t>(info.tcpi_bytes_acked, first_sent_size), unsacked_size),
          .sent_ip_size = {static_cast<std::int64_t>(info.tcpi_bytes_sent) + header_size * info.tcpi_segs_out},
          .retransmitted_size = {static_cast<std::int64_t>(info.tcpi_bytes_retrans)},
          .ip_size_ratio = ratio,
          .idle_duration = 1ms * info.tcpi_last_data_sent,
          .min_rtt = Duration{info.tcpi_min_rtt},
          .acknowledged_size = info.tcpi_bytes_acked,
          .smoothed_rtt = Duration{info.tcpi_rtt},
          .pacing_rate = {static_cast<double>(info.tcpi_pacing_rate)},
          .congestion_window_size = {std::int64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss},
          .is_in_recovery = info.tcpi_ca_state > TCP_CA_Disorder};
}

void restart_bbr(int descriptor, Duration min_rtt) {
  std::array<char, kMaxAlgorithmNameSize + 1> name{};
  socklen_t size = kMaxAlgorithmNameSize;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) != 0 || name.data() != kBbr) return;
  // Selecting the present algorithm has no effect.
  select_congestion_control(descriptor, "reno");
  select_congestion_control(descriptor, kBbr);
  // TCP_THIN_LINEAR_TIMEOUTS does not apply in a startup.
  set_option(descriptor, IPPROTO_TCP, kTcpRtoMaxOption, static_cast<int>(std::max(kMinRtoLimit, 3 * min_rtt) / 1ms));
}

bool has_peer_closed(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

void set_unsent_limit(int descriptor, int unsent_size) {
  set_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, unsent_size);
}

void discard_unsent_bytes_at_close(int descriptor) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

}  // namespace braidcast
