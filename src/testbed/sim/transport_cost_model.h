#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "common/endpoint.h"
#include "testbed/link/link_profile.h"
#include "testbed/scenario/cpu_settings.h"

namespace braidcast {

struct PeerTransport {
  ViewerTransport transport = ViewerTransport::kNative;
  double loss_ratio = 0;  // Of its link.
  Duration rtt{};
};

// The CPU time that QUIC or TCP would add to one server's datagrams. The simulated network carries plain datagrams.
class TransportCostModel {
 public:
  using PeerFinder = std::function<PeerTransport(const Endpoint&)>;

  // Without `find_peer`, all peers are native.
  TransportCostModel(const CpuCosts& costs, PeerFinder find_peer);

  // Returns the microseconds of a handshake if `peer` had no session, and otherwise 0.
  double charge_received_datagram(LinkTime now, const Endpoint& peer);
  [[nodiscard]] double compute_send_cost_us(const Endpoint& peer, int datagram_count) const;
  void close_session(const Endpoint& peer) { receive_times_.erase(peer); }
  // For the end of the server's process.
  void close_sessions();
  // Whether a datagram from `peer` that arrived at `arrival_time` is of a session with an earlier process. The first
  // one is answered with a reset, and those of the next round trip were sent before the peer got that.
  enum class Staleness : std::uint8_t { kNone, kNeedsReset, kPrecedesReset };
  Staleness check_staleness(TimePoint now, const Endpoint& peer, TimePoint arrival_time);

 private:
  [[nodiscard]] const TransportCosts* find_costs(ViewerTransport transport) const;

  CpuCosts costs_;
  PeerFinder find_peer_;
  absl::flat_hash_map<Endpoint, LinkTime> receive_times_;  // The latest of each session.
  absl::flat_hash_map<Endpoint, TimePoint> reset_times_;   // Of the stale sessions. kNever before the reset.
  LinkTime sweep_time_ = -kLinkNever;
};

}  // namespace braidcast
