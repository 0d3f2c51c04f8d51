#pragma once

#include <absl/container/flat_hash_map.h>

#include "fetch/sender_rates.h"

namespace braidcast {

// Replaces the range allocator and the repair planner on a home link with little spare rate or a shallow queue.
//
// Those plan independently and up to a second ahead, so their bursts collide. The pacer keeps one schedule for the
// link: it requests the missing packets in deadline order, only of parts that exist, and only a few bursts ahead. A
// repair therefore delays a first transmission instead of adding to it. The cost is several times as many requests.
class LinkPacer {
 public:
  explicit LinkPacer(FetchState& state) : state_(state) {}

  // Sets `state.is_paced`.
  void update_mode(TimePoint now);
  // Requires `state.is_paced`. Returns when to call again.
  TimePoint request_packets(TimePoint now);

 private:
  void withdraw_jobs(TimePoint now);
  // The longest of the senders'.
  [[nodiscard]] Duration get_base_rtt() const;
  // Of all packets, repairs and lost ones included.
  [[nodiscard]] DataRate compute_rate() const;
  [[nodiscard]] Edge find_confirmed_edge() const;
  [[nodiscard]] bool is_feasible(const Download& download) const;
  // Returns whether packets of `download` remain for a later call.
  bool request_download(TimePoint now, Download& download, const Edge& edge);
  // Requests the first burst of `packets`, and returns it.
  PacketMask request_burst(Download& download, int part_index, PacketMask packets);
  int select_burst_size(int packet_count);
  // Returns `avoided_sender` only if the other senders' limits are exhausted, and nullptr if all are.
  Path* select_sender(PathId avoided_sender);
  void charge_sender(const Path& path, int packet_count);

  FetchState& state_;
  DataRate rate_;
  TimePoint idle_time_ = kDistantPast;  // When a request to the most distant sender would next find the link idle.
  TimePoint probe_time_ = kDistantPast;
  TimePoint constraint_time_ = kDistantPast;     // When the link last showed that it needs pacing.
  absl::flat_hash_map<PathId, double> credits_;  // Each sender's share of the requested packets, less its own.
  PathId last_sender_ = 0;
  int run_packet_count_ = 0;  // Given to `last_sender_` in succession, in this call.
};

}  // namespace braidcast
