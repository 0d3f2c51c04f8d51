#include "testbed/sim/server_loop.h"

#include <bit>

#include "protocol/messages.h"
#include "runtime/event_loop.h"

namespace braidcast {
namespace {

constexpr int kMaxReadCount = 512;
constexpr Duration kMaxCatchUpDuration = 100ms;

}  // namespace

ServerLoop::ServerLoop(const CpuProfile& profile, const CpuCosts& costs, LinkTime start_time, std::uint64_t random_seed)
    : cpu_(profile, start_time, random_seed), costs_(costs), buffer_capacity_(profile.receive_buffer_datagram_count) {}

void ServerLoop::enqueue_datagram(const Datagram& datagram) {
  if (buffer_.get_datagram_count() < buffer_capacity_) return buffer_.push_datagram(datagram);
  ++counters_.drop_count;
}

void ServerLoop::discard_datagrams() { buffer_ = {}; }

LinkTime ServerLoop::get_next_step_time(LinkTime timer_time) const {
  if (is_iterating_) return cpu_.get_ready_time();
  const LinkTime input_time = buffer_.get_datagram_count() > 0 ? -kLinkNever : timer_time;
  return std::max({cpu_.get_ready_time(), poll_time_ + kBusyPollInterval, input_time});
}

ServerLoop::Step ServerLoop::begin_step(LinkTime now) {
  if (!cpu_.try_begin_work(now)) return Step::kWait;
  if (!std::exchange(is_iterating_, true)) {
    poll_time_ = now;
    read_count_ = 0;
  }
  const bool has_datagram = buffer_.get_datagram_count() > 0;
  const bool is_catching_up = !is_overloaded_ && now - poll_time_ < kMaxCatchUpDuration;
  if (has_datagram && (read_count_++ < kMaxReadCount || is_catching_up)) return Step::kReadDatagram;
  is_overloaded_ = has_datagram;
  is_iterating_ = false;
  return Step::kRunTimers;
}

SocketBuffer::Entry ServerLoop::read_datagram(LinkTime now, TimePoint clock_reading) {
  SocketBuffer::Entry entry = buffer_.pop_datagram();
  const auto type = static_cast<MessageType>(entry.get_datagram().payload[0]);
  cpu_.add_work(now, costs_.receive_us + (type == MessageType::kHello ? costs_.handshake_us : 0));
  if (type != MessageType::kMedia) {
    ++counters_.received_count;
    counters_.total_age += clock_reading - entry.header.arrival_time;
  }
  return entry;
}

LinkTime ServerLoop::charge_burst(LinkTime now, const Burst& burst) {
  int packet_count = 0;
  for (const PacketSelection& selection : burst.selections) packet_count += std::popcount(selection.packets);
  ++(packet_count > 0 ? counters_.burst_count : counters_.lone_message_count);
  const LinkTime end_time = cpu_.add_work(now, costs_.send_us + costs_.packet_us * packet_count);
  // A scaled-down CPU must not spread a train of UplinkProbes as a slow link does.
  const LinkTime unscaled_end_time = std::max(send_time_, now) + from_seconds(costs_.send_us * 1e-6);
  return send_time_ = packet_count > 0 ? end_time : std::min(end_time, unscaled_end_time);
}

}  // namespace braidcast
