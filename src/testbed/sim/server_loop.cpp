#include "testbed/sim/server_loop.h"

#include <algorithm>
#include <bit>

#include "protocol/messages.h"
#include "runtime/loop/event_loop.h"

namespace braidcast {

ServerLoop::ServerLoop(const CpuProfile& profile, const CpuCosts& costs, LinkTime start_time, std::uint64_t random_seed,
                       TransportCostModel::PeerFinder find_peer)
    : cpu_(profile, start_time, random_seed),
      costs_(costs),
      transports_(costs, std::move(find_peer)),
      buffer_capacity_(profile.receive_buffer_datagram_count) {}

void ServerLoop::enqueue_datagram(const Datagram& datagram) {
  const auto index = static_cast<std::size_t>(classify_datagram(datagram.payload));
  const double size_ratio =
      kReceiveQueues[index].buffer_size / kReceiveQueues[static_cast<std::size_t>(ReceiveQueue::kViewer)].buffer_size;
  if (buffers_[index].get_datagram_count() >= buffer_capacity_ * size_ratio) {
    ++counters_.drop_count;
    return;
  }
  buffers_[index].push_datagram(datagram);
  ++datagram_count_;
}

void ServerLoop::discard_datagrams() {
  buffers_ = {};
  transports_.close_sessions();
  handshakes_.clear();
  for (; !handshake_peers_.empty(); handshake_peers_.pop_back())
    handshake_order_.remove_handshake(handshake_peers_.size() - 1);
  datagram_count_ = 0;
}

LinkTime ServerLoop::get_next_step_time(LinkTime timer_time) const {
  if (is_iterating_) return cpu_.get_ready_time();
  const LinkTime input_time = datagram_count_ > 0 ? -kLinkNever : handshakes_.empty() ? timer_time : poll_time_ + 1us;
  const bool has_unfinished_work = has_unread_datagrams_ || !handshakes_.empty() || timer_time <= timer_run_time_ + 2us;
  return std::max({cpu_.get_ready_time(), poll_time_ + (has_unfinished_work ? 0us : kBusyPollInterval), input_time});
}

ServerLoop::Step ServerLoop::begin_step(LinkTime now) {
  if (!cpu_.try_begin_work(now)) return Step::kWait;
  if (!std::exchange(is_iterating_, true)) {
    poll_time_ = now;
    queue_index_ = 0;
    has_unread_datagrams_ = false;
  }
  for (; queue_index_ < buffers_.size(); ++queue_index_, read_count_ = 0) {
    if (buffers_[queue_index_].get_datagram_count() > 0 && read_count_++ < kReceiveQueues[queue_index_].max_read_count)
      return Step::kReadDatagram;
    has_unread_datagrams_ |= buffers_[queue_index_].get_datagram_count() > 0;
  }
  is_iterating_ = false;
  timer_run_time_ = now;
  return Step::kRunTimers;
}

SocketBuffer::Entry ServerLoop::read_datagram(LinkTime now, TimePoint clock_reading) {
  SocketBuffer::Entry entry = buffers_[queue_index_].pop_datagram();
  --datagram_count_;
  const auto type = static_cast<MessageType>(entry.get_datagram().payload[0]);
  constexpr double kSystemCallShare = 0.4;  // Of `receive_us`.
  const bool is_discarded = type == MessageType::kRequest && clock_reading - entry.header.arrival_time > kMaxRequestAge;
  cpu_.add_work(now, costs_.receive_us * (is_discarded ? kSystemCallShare : 1) +
                         (type == MessageType::kHello ? costs_.handshake_us : 0));
  if (type != MessageType::kMedia) {
    ++counters_.received_count;
    counters_.total_age += clock_reading - entry.header.arrival_time;
  }
  return entry;
}

bool ServerLoop::defer_datagram(LinkTime now, SocketBuffer::Entry& entry) {
  const Endpoint& peer = entry.header.source;
  const double cost_us = transports_.charge_received_datagram(now, peer);
  if (handshakes_.empty()) handshake_peers_.clear();
  if (cost_us > 0 && handshakes_.try_emplace(peer, Handshake{now, cost_us}).second) {
    handshake_order_.add_handshake(handshake_peers_.size(), TrafficClass::kUnauthenticated, entry.header.arrival_time,
                                   /*is_answered=*/false);
    handshake_peers_.push_back(peer);
  }
  const auto handshake = handshakes_.find(peer);
  if (handshake == handshakes_.end()) return false;
  handshake->second.held_entry = std::move(entry);
  return true;
}

void ServerLoop::run_handshakes(LinkTime now, TimePoint clock_reading, double share) {
  const auto read_running_time = [&] { return std::chrono::floor<Duration>(cpu_.get_times(now).running); };
  const auto run_handshake = [&] {
    const std::optional<std::uint32_t> index = handshake_order_.find_first_index(TrafficClass::kUnauthenticated);
    if (!index) return false;
    handshake_order_.remove_handshake(*index);
    auto node = handshakes_.extract(handshake_peers_[*index]);
    if (now - node.mapped().arrival_time > kMaxHelloAge) {
      transports_.close_session(node.key());
      return true;
    }
    cpu_.add_work(now, node.mapped().cost_us);
    Datagram datagram = node.mapped().held_entry.get_datagram();
    // A browser would send it now. A Hello keeps its age, which the viewer subtracts from the round trip.
    if (!has_message_type(datagram.payload, MessageType::kHello)) datagram.arrival_time = clock_reading;
    enqueue_datagram(datagram);
    return true;
  };
  handshake_budget_.run_handshakes(share, read_running_time, run_handshake);
  counters_.handshake_time = handshake_budget_.get_total_time();
}

LinkTime ServerLoop::charge_burst(LinkTime now, const Burst& burst) {
  int packet_count = 0;
  for (const PacketSelection& selection : burst.selections) packet_count += std::popcount(selection.packets);
  // As in SendBatch, a copy of a lone message joins that message.
  auto& [last_destination, last_message] = last_lone_message_;
  if (packet_count == 0 && now <= send_time_ && burst.destination == last_destination &&
      std::ranges::equal(burst.message, last_message)) {
    cpu_.add_work(now, costs_.packet_us);
    return send_time_;
  }
  last_destination = burst.destination;
  last_message.assign(burst.message.begin(), packet_count == 0 ? burst.message.end() : burst.message.begin());
  ++(packet_count > 0 ? counters_.burst_count : counters_.lone_message_count);
  const double transport_us =
      transports_.compute_send_cost_us(burst.destination, packet_count + (burst.message.empty() ? 0 : 1));
  const LinkTime end_time = cpu_.add_work(now, costs_.send_us + costs_.packet_us * packet_count + transport_us);
  // A scaled-down CPU must not spread a train of UplinkProbes as a slow link does.
  const LinkTime unscaled_end_time = std::max(send_time_, now) + from_seconds(costs_.send_us * 1e-6);
  return send_time_ = packet_count > 0 ? end_time : std::min(end_time, unscaled_end_time);
}

}  // namespace braidcast
