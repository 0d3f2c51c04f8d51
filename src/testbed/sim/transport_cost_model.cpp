#include "testbed/sim/transport_cost_model.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

// After which a seeder closes an unused session of either transport.
constexpr LinkTime kSessionIdleTimeout = 30s;
constexpr Duration kResetMargin = 5ms;  // For the server's own link.

// Fitted to Chromium's QUIC and to Linux's TCP in journal/browser-benchmark.md.
double compute_acks_per_packet(const PeerTransport& peer) {
  return peer.transport == ViewerTransport::kWebSocket ? 0.3 : std::min(0.1 + 3 * peer.loss_ratio, 0.5);
}

}  // namespace

TransportCostModel::TransportCostModel(const CpuCosts& costs, PeerFinder find_peer)
    : costs_(costs), find_peer_(find_peer ? std::move(find_peer) : [](const Endpoint&) { return PeerTransport{}; }) {}

double TransportCostModel::charge_received_datagram(LinkTime now, const Endpoint& peer) {
  const TransportCosts* costs = find_costs(find_peer_(peer).transport);
  if (costs == nullptr) return 0;
  const auto is_expired = [now](LinkTime time) { return now - time > kSessionIdleTimeout; };
  if (is_expired(sweep_time_)) {
    absl::erase_if(receive_times_, [&](const auto& entry) { return is_expired(entry.second); });
    sweep_time_ = now;
  }
  LinkTime& receive_time = receive_times_.try_emplace(peer, -kLinkNever).first->second;
  return is_expired(std::exchange(receive_time, now)) ? costs->session_us : 0;
}

void TransportCostModel::close_sessions() {
  for (const auto& entry : std::exchange(receive_times_, {})) reset_times_[entry.first] = kNever;
}

TransportCostModel::Staleness TransportCostModel::check_staleness(TimePoint now, const Endpoint& peer,
                                                                  TimePoint arrival_time) {
  const auto entry = reset_times_.find(peer);
  if (entry == reset_times_.end()) return Staleness::kNone;
  if (entry->second == kNever) {
    entry->second = now;
    return Staleness::kNeedsReset;
  }
  if (arrival_time < entry->second + find_peer_(peer).rtt + kResetMargin) return Staleness::kPrecedesReset;
  reset_times_.erase(entry);
  return Staleness::kNone;
}

double TransportCostModel::compute_send_cost_us(const Endpoint& peer, int datagram_count) const {
  const PeerTransport transport = find_peer_(peer);
  const TransportCosts* costs = find_costs(transport.transport);
  return costs != nullptr ? datagram_count * (costs->packet_us + costs->ack_us * compute_acks_per_packet(transport))
                          : 0;
}

const TransportCosts* TransportCostModel::find_costs(ViewerTransport transport) const {
  if (transport == ViewerTransport::kNative) return nullptr;
  return transport == ViewerTransport::kWebSocket ? &costs_.websocket : &costs_.webtransport;
}

}  // namespace braidcast
