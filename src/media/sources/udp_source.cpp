#include "media/sources/udp_source.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <cstring>
#include <fstream>

#include "common/error.h"
#include "media/descriptor_wait.h"
#include "media/sources/multicast.h"

namespace braidcast {
namespace {

// Encoders send a keyframe as one burst. The kernel limits this to net.core.rmem_max.
constexpr int kReceiveBufferSize = 8 << 20;
constexpr Duration kRenewalInterval = 1s;

template <typename Value>
Value read_control_value(const cmsghdr& entry) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(&entry), sizeof(value));
  return value;
}

// The kernel stamps datagrams with the wall clock. A step of that clock misdates only those that are queued.
Duration compute_age(timeval timestamp) {
  const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
  return std::max<Duration>(now - timestamp.tv_sec * 1s - timestamp.tv_usec * 1us, 0s);
}

FileDescriptor open_socket(const InputUrl& url, const ResolvedAddress& address) {
  // pkt_size concerns only the sender; it is accepted so that one URL serves both ends.
  url.check_option_names({"interface", "source", "sources", "pkt_size"});
  FileDescriptor descriptor(socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (descriptor.is_open()) configure_multicast(descriptor.get(), url, address);
  const int is_enabled = 1;
  if (!descriptor.is_open() ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_TIMESTAMP, &is_enabled, sizeof(is_enabled)) != 0 ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_RXQ_OVFL, &is_enabled, sizeof(is_enabled)) != 0 ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferSize, sizeof(kReceiveBufferSize)) != 0 ||
      bind(descriptor.get(), address.get_pointer(), address.size) != 0) {
    throw UserError("cannot listen on input {}: {}", url.display_name, format_errno());
  }
  return descriptor;
}

// A unicast address such as 0.0.0.0:5000 names a socket only within one network namespace of one running kernel.
std::string identify_destination(const ResolvedAddress& address) {
  if (is_multicast_address(address)) return address.format_address();
  std::string boot_id;
  struct stat network_namespace {};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id) ||
      stat("/proc/self/ns/net", &network_namespace) != 0)
    return {};
  return fmt::format("{} in {}/{}", address.format_address(), boot_id, network_namespace.st_ino);
}

}  // namespace

UdpSource::UdpSource(const InputUrl& url, SourceContext context)
    : NetworkSource(std::move(context)),
      url_(url),
      address_(url.resolve_address()),
      destination_(identify_destination(address_)),
      socket_(open_socket(url_, address_)),
      activity_time_(get_context().read_clock()) {}

// A membership ends with its interface, and the socket is not told. The new socket joins before the old one leaves, so
// routers see no change if the membership was intact.
void UdpSource::renew_membership() {
  const TimePoint now = get_context().read_clock();
  if (!is_multicast_address(address_) || now - activity_time_ < kRenewalInterval) return;
  activity_time_ = now;
  try {
    FileDescriptor descriptor = open_socket(url_, address_);
    if (wait_for_descriptor(socket_.get(), POLLIN, 0s)) return;
    socket_ = std::move(descriptor);
    drop_count_ = 0;
  } catch (const UserError& error) {
    report_problem(Problem::kSocket, error.what());
  }
}

std::optional<SenderMessage> UdpSource::receive_message(Duration timeout) {
  if (!wait_for_descriptor(socket_.get(), POLLIN, timeout)) {
    renew_membership();
    return std::nullopt;
  }
  ResolvedAddress sender;
  iovec vector{buffer_.data(), buffer_.size()};
  alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(timeval)) + CMSG_SPACE(sizeof(drop_count_))> control{};
  msghdr header{.msg_name = sender.get_pointer(),
                .msg_namelen = sender.size,
                .msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket_.get(), &header, 0);
  if (size < 0) return std::nullopt;
  sender.size = header.msg_namelen;
  if (std::memcmp(sender.get_pointer(), last_sender_.get_pointer(), sender.size) != 0) {
    last_sender_ = sender;
    last_sender_name_ = sender.format_address();
  }

  SenderMessage message{last_sender_name_, {buffer_.begin(), buffer_.begin() + size}, get_context().read_clock()};
  message.destination = destination_;
  activity_time_ = message.arrival_time;
  for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr; entry = CMSG_NXTHDR(&header, entry)) {
    if (entry->cmsg_type == SCM_TIMESTAMP) {
      message.arrival_time -= compute_age(read_control_value<timeval>(*entry));
    } else if (entry->cmsg_type == SO_RXQ_OVFL) {
      // The count is that of the moment at which this datagram was queued, so it locates the loss exactly.
      const auto drop_count = read_control_value<std::uint32_t>(*entry);
      if (std::exchange(drop_count_, drop_count) != drop_count) message.continuity = Continuity::kBroken;
    }
  }
  return message;
}

}  // namespace braidcast
