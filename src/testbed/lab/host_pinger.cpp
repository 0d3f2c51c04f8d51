#include "testbed/lab/host_pinger.h"

#include <algorithm>
#include <cstring>

#include "runtime/udp/send_batch.h"

namespace braidcast {
namespace {

// Reaches 1,000 hosts in 15 s, before an idle link expires.
constexpr Duration kMinPingInterval = 15ms;
constexpr Duration kMinRoundDuration = 1s;

using Ping = ByteArray<sizeof(std::uint32_t)>;  // The sender's host index.

}  // namespace

HostPinger::HostPinger(EventLoop& loop, const LabLayout& layout)
    : layout_(layout),
      socket_({.local_endpoint = layout.get_local_endpoint(layout.get_ping_port())}),
      timer_(loop, [this] { send_ping(); }),
      is_heard_(layout.get_plan().host_count),
      destination_index_(layout.get_plan().host_index) {
  is_heard_.at(layout.get_plan().host_index) = true;
  send_ping();
}

int HostPinger::count_unheard_hosts() {
  receive_pings();
  return static_cast<int>(std::ranges::count(is_heard_, false));
}

void HostPinger::send_ping() {
  const LabPlan& plan = layout_.get_plan();
  destination_index_ = (destination_index_ + 1) % plan.host_count;
  Ping ping;
  std::memcpy(ping.data(), &plan.host_index, ping.size());
  send_segmented_message(socket_, {plan.hosts[destination_index_].address, layout_.get_ping_port()}, ping, ping.size());
  receive_pings();
  timer_.set_deadline(read_clock() + std::max(kMinPingInterval, kMinRoundDuration / plan.host_count));
}

void HostPinger::receive_pings() {
  for (const Datagram& datagram : batch_.receive_datagrams(socket_)) {
    std::uint32_t host_index = UINT32_MAX;
    if (datagram.payload.size() == sizeof(Ping)) std::memcpy(&host_index, datagram.payload.data(), sizeof(Ping));
    if (host_index < is_heard_.size()) is_heard_[host_index] = true;
  }
}

}  // namespace braidcast
