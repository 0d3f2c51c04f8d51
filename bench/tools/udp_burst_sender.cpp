// The roofline: what the kernel charges for the seeder's datagrams. The options vary how they are passed to it.
#include <netinet/udp.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <memory>

#include "support/clock.h"
#include "support/command.h"
#include "support/sockets.h"
#include "support/udp_load.h"

namespace braidcast::bench {
namespace {

constexpr int kSegmentCount = 2;  // Viewers at the live edge read about two segments.
constexpr int kTrailerSize = 96;  // About a Status.
constexpr int kSendBufferSize = 8 << 20;

// Without a copy, a full burst fits a socket buffer only from a huge page.
struct alignas(2 << 20) HugePage {
  std::array<std::uint8_t, 2 << 20> bytes;
};

struct Config {
  std::string host;
  int first_port = 0;
  int viewer_count = 1;
  int burst_size = 16;
  int batch_size = 64;
  int iovec_count = 1;
  double tick_s = kPollIntervalS;
  bool has_trailer = false;
  bool is_connected = false;
  bool is_zero_copy = false;
  bool is_mtu_probe = false;
};

class BurstSender {
 public:
  explicit BurstSender(const Config& config)
      : config_(config),
        messages_(config.is_connected ? 1 : config.batch_size),
        iovecs_(messages_.size() * (config.iovec_count + 1)) {
    madvise(media_.get(), sizeof(HugePage), MADV_HUGEPAGE);
    media_->bytes.fill(1);
    for (int index = 0; index < config.viewer_count; ++index) {
      addresses_.push_back(make_address(config.host, config.first_port + index));
      if (config.is_connected) descriptors_.push_back(open_connected_socket(SOCK_DGRAM, addresses_.back()));
    }
    if (!config.is_connected) descriptors_.push_back(check_call(socket(AF_INET, SOCK_DGRAM, 0), "socket"));
    for (const int descriptor : descriptors_) {
      set_socket_option(descriptor, SOL_UDP, UDP_SEGMENT, kDatagramSize);
      set_socket_option(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, kSendBufferSize);
      if (config.is_zero_copy) set_socket_option(descriptor, SOL_SOCKET, SO_ZEROCOPY, 1);
      if (config.is_mtu_probe) set_socket_option(descriptor, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
    }
  }

  void send_forever() {
    const double bursts_per_s = 1.0 * config_.viewer_count * kDatagramsPerSegment / config_.burst_size;
    const double start_s = get_time_s();
    while (true) {
      const double now_s = get_time_s();
      const auto due_count = static_cast<std::int64_t>((now_s - start_s) * bursts_per_s);
      while (sent_count_ < due_count) send_batch(std::min<std::int64_t>(due_count - sent_count_, messages_.size()));
      sleep_until_s(now_s + config_.tick_s);
    }
  }

 private:
  void send_batch(int message_count) {
    for (int index = 0; index < message_count; ++index) prepare_message(index);
    const int descriptor = descriptors_[sent_count_ % descriptors_.size()];
    const int flags = config_.is_zero_copy ? MSG_ZEROCOPY : 0;
    // ENOBUFS: too many zero-copy messages are outstanding.
    if (const int count = sendmmsg(descriptor, messages_.data(), message_count, flags); count > 0 || errno != ENOBUFS)
      sent_count_ += check_call(count, "sendmmsg");
    msghdr completion{};
    while (config_.is_zero_copy && recvmsg(descriptor, &completion, MSG_ERRQUEUE) >= 0) {
    }
  }

  void prepare_message(int index) {
    const std::int64_t burst_index = sent_count_ + index;
    const int position_count = kSegmentCount * kDatagramsPerSegment / config_.burst_size;
    std::uint8_t* const burst = &media_->bytes[burst_index % position_count * config_.burst_size * kDatagramSize];
    iovec* const iovecs = &iovecs_[index * (config_.iovec_count + 1)];
    for (int piece = 0; piece < config_.iovec_count; ++piece) {
      const std::size_t first = piece * config_.burst_size / config_.iovec_count;
      const std::size_t end = (piece + 1) * config_.burst_size / config_.iovec_count;
      iovecs[piece] = {burst + first * kDatagramSize, (end - first) * kDatagramSize};
    }
    iovecs[config_.iovec_count] = {trailer_.data(), trailer_.size()};
    msghdr& header = messages_[index].msg_hdr;
    header.msg_iov = iovecs;
    header.msg_iovlen = config_.iovec_count + (config_.has_trailer ? 1 : 0);
    if (config_.is_connected) return;
    header.msg_name = &addresses_[burst_index % config_.viewer_count];
    header.msg_namelen = sizeof(sockaddr_in);
  }

  Config config_;
  std::unique_ptr<HugePage> media_ = std::make_unique_for_overwrite<HugePage>();
  std::array<std::uint8_t, kTrailerSize> trailer_{};
  std::vector<mmsghdr> messages_;
  std::vector<iovec> iovecs_;
  std::vector<sockaddr_in> addresses_;
  std::vector<int> descriptors_;
  std::int64_t sent_count_ = 0;
};

}  // namespace
}  // namespace braidcast::bench

using namespace braidcast::bench;

int main(int argc, char** argv) {
  Config config;
  return run_command(argc, argv, "Sends each viewer's datagrams with UDP_SEGMENT.",
                     {{"--host", &config.host, "Address of the viewers"},
                      {"--first-port", &config.first_port, "Port of the first viewer"},
                      {"--viewers", &config.viewer_count, "Number of viewers"},
                      {"--burst-size", &config.burst_size, "Datagrams per message"},
                      {"--batch-size", &config.batch_size, "Messages per sendmmsg call, at most"},
                      {"--iovecs", &config.iovec_count, "Pieces per message"},
                      {"--tick-s", &config.tick_s, "Interval between wakeups"},
                      {"--trailer", &config.has_trailer, "End each message with a short datagram"},
                      {"--connected", &config.is_connected, "Use one connected socket per viewer"},
                      {"--zero-copy", &config.is_zero_copy, "Use MSG_ZEROCOPY"},
                      {"--mtu-probe", &config.is_mtu_probe, "Use IP_PMTUDISC_PROBE"}},
                     [&] { BurstSender(config).send_forever(); });
}
