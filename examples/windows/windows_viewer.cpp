// Drives the viewer core on Windows, and writes the stream to standard output. A port needs what this file has: a
// clock, random bytes and a UDP socket.
#include <ws2tcpip.h>
// bcrypt.h needs the types of the header above.
#include <bcrypt.h>
#include <fcntl.h>
#include <io.h>

#include <cstdio>
#include <cstring>

#include "common/error.h"
#include "viewer/viewer.h"

extern "C" void randombytes_buf(void* output, std::size_t size) {
  if (BCryptGenRandom(nullptr, static_cast<PUCHAR>(output), size, BCRYPT_USE_SYSTEM_PREFERRED_RNG) != 0) std::abort();
}

namespace braidcast {
namespace {

// QueryPerformanceCounter, which advances during a suspend.
TimePoint read_clock() {
  return TimePoint{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

void check_socket_call(int result, const char* name) {
  if (result != 0) throw UserError("{} failed with Winsock error {}", name, WSAGetLastError());
}

Endpoint make_endpoint(const sockaddr_in6& address) {
  return {std::bit_cast<ByteArray<16>>(address.sin6_addr), ntohs(address.sin6_port)};
}

Endpoint resolve_seeder(const char* host, const char* port) {
  addrinfo* result = nullptr;
  check_socket_call(getaddrinfo(host, port, nullptr, &result), "getaddrinfo");
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> result_owner(result, freeaddrinfo);
  if (result->ai_family == AF_INET6) return make_endpoint(*reinterpret_cast<sockaddr_in6*>(result->ai_addr));
  const auto& address = *reinterpret_cast<sockaddr_in*>(result->ai_addr);
  return Endpoint::from_ipv4(ntohl(address.sin_addr.s_addr), ntohs(address.sin_port));
}

class WindowsHost : public NodeOutput {
 public:
  explicit WindowsHost(const ViewerConfig& config) : config_(config), viewer_(config, *this) {
    set_socket_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
    set_socket_option(SOL_SOCKET, SO_RCVBUF, 1 << 21);
    const sockaddr_in6 address{.sin6_family = AF_INET6};
    check_socket_call(bind(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  }
  ~WindowsHost() override { closesocket(socket_); }

  void run_until_finished() {
    while (!result_) {
      const Duration timeout = std::clamp<Duration>(viewer_.get_next_timeout() - read_clock(), 0s, 1s);
      WSAPOLLFD request{.fd = socket_, .events = POLLIN};
      if (WSAPoll(&request, 1, std::chrono::ceil<std::chrono::milliseconds>(timeout).count()) > 0) receive_datagram();
      if (viewer_.get_next_timeout() <= read_clock()) viewer_.process_timeouts(read_clock());
    }
    if (!result_->error.empty()) throw UserError("{}", result_->error);
  }

  // A viewer sends only messages, and repeats those that are lost.
  void send_burst(const Burst& burst) override {
    const sockaddr_in6 address{.sin6_family = AF_INET6,
                               .sin6_port = htons(burst.destination.port),
                               .sin6_addr = std::bit_cast<in6_addr>(burst.destination.address)};
    sendto(socket_, reinterpret_cast<const char*>(burst.message.data()), burst.message.size(), 0,
           reinterpret_cast<const sockaddr*>(&address), sizeof address);
  }

  void emit_event(Event event) override {
    if (const auto* played = std::get_if<PlayedEvent>(&event)) {
      Bytes media;
      decrypt_segment(played->segment, config_.token.content_secret, media);
      if (std::fwrite(media.data(), 1, media.size(), stdout) != media.size() || std::fflush(stdout) != 0)
        result_ = {"cannot write to standard output"};
    } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
      fmt::print(stderr, "skipped {} ms: {}\n", skipped->duration / 1ms, format_skip_reason(skipped->reason));
    } else if (const auto* gap = std::get_if<GapEvent>(&event)) {
      fmt::print(stderr, "gap of at least {} ms\n", gap->min_duration / 1ms);
    } else if (const auto* log = std::get_if<LogEvent>(&event)) {
      fmt::print(stderr, "{}\n", log->message);
    } else if (const auto* finished = std::get_if<FinishedEvent>(&event); finished != nullptr && !result_) {
      result_ = *finished;
    }
  }

 private:
  void set_socket_option(int level, int name, int value) {
    check_socket_call(setsockopt(socket_, level, name, reinterpret_cast<const char*>(&value), sizeof value),
                      "setsockopt");
  }

  void receive_datagram() {
    ByteArray<2048> buffer;
    sockaddr_in6 source{};
    int source_size = sizeof source;
    const int size = recvfrom(socket_, reinterpret_cast<char*>(buffer.data()), buffer.size(), 0,
                              reinterpret_cast<sockaddr*>(&source), &source_size);
    if (size > 0) viewer_.receive_datagram(read_clock(), {make_endpoint(source), ByteView(buffer).first(size)});
  }

  SOCKET socket_ = socket(AF_INET6, SOCK_DGRAM, 0);
  std::optional<FinishedEvent> result_;
  ViewerConfig config_;
  Viewer viewer_;
};

}  // namespace
}  // namespace braidcast

int main(int argument_count, char** arguments) try {
  using namespace braidcast;
  const char* token = std::getenv("BRAIDCAST_TOKEN");
  if (argument_count != 3 || token == nullptr)
    throw UserError("usage: windows_viewer SEEDER_HOST SEEDER_PORT, with the token in BRAIDCAST_TOKEN");
  WSADATA winsock;
  check_socket_call(WSAStartup(MAKEWORD(2, 2), &winsock), "WSAStartup");
  _setmode(_fileno(stdout), _O_BINARY);
  WindowsHost host({.token = parse_viewer_token(token),
                    .entropy = generate_secret(),
                    .bootstrap_seeders = {resolve_seeder(arguments[1], arguments[2])}});
  host.run_until_finished();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
