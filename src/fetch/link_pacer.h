#pragma once

#include <absl/container/flat_hash_map.h>

#include "fetch/paced_backlog.h"
#include "fetch/pacing_rate.h"
#include "fetch/pacing_selector.h"
#include "fetch/sender_rates.h"

namespace braidcast {

// Replaces the range allocator and the repair planner on a home link with little spare rate or a shallow queue.
//
// Those plan independently and up to a second ahead, so their bursts collide. The pacer keeps one schedule for the
// link: it requests the packets of the PacedBacklog in deadline order, and only a few bursts ahead. A
// repair therefore delays a first transmission instead of adding to it. The cost is several times as many requests.
// If even such bursts overflow the link, the packets leave one by one, in interleaved trains from several senders.
class LinkPacer {
 public:
  explicit LinkPacer(FetchState& state) : state_(state) {}

  // Sets `state.is_paced`. `received_count` is the number of media packets that have arrived so far.
  void update_mode(TimePoint now, std::int64_t received_count);
  // Requires `state.is_paced`. Returns when to call again.
  TimePoint request_packets(TimePoint now);
  // The paths that may send a message now. While pacing, that is one at most, because the uplink's queue may be short.
  PathList select_requesting_paths(TimePoint now);
  // Before this time, select_requesting_paths returns none.
  [[nodiscard]] TimePoint get_uplink_idle_time() const { return uplink_idle_time_; }

 private:
  // Of N lanes, each has every Nth packet slot of the link.
  struct Lane {
    int packet_count = 0;
    PathId sender = 0;  // Of its last job.
    int run_count = 0;  // Packets given to that sender in succession.
  };
  using Lanes = absl::InlinedVector<Lane, 4>;

  // The jobs that are requested together, and start at `idle_time_`.
  struct Round {
    int packet_count = 0;  // Still to request.
    int job_size = 0;
    bool is_train = false;
    Lanes lanes = Lanes(1);
    int job_count = 0;
  };

  void withdraw_jobs(TimePoint now);
  // The longest of the senders'.
  [[nodiscard]] Duration get_base_rtt() const;
  [[nodiscard]] int count_packets(Duration duration) const;
  [[nodiscard]] int count_rounds(const Download& download) const;
  [[nodiscard]] int compute_round_size() const;
  [[nodiscard]] int compute_burst_size() const;
  void request_trains(const DownloadList& downloads, int packet_count);
  // Requests one burst, if one is due.
  void request_probe(const DownloadList& downloads);
  void request_round(const DownloadList& downloads, Round round);
  // Returns whether the round has room for later downloads.
  bool request_download(Round& round, Download& download);
  // Requests the first of `packets` as one job, and returns them.
  PacketMask request_job(Round& round, Download& download, int part_index, PacketMask packets);
  // `avoided_sender` is 0 for a first request. Returns nullptr if all senders' limits are exhausted.
  Path* select_sender(const Round& round, const Lane& lane, PathId avoided_sender);
  void charge_sender(const Path& path, int packet_count);

  FetchState& state_;
  PacingSelector selector_{state_};
  PacedBacklog backlog_{state_};
  PacingRate pacing_rate_{state_};
  DataRate rate_;
  TimePoint idle_time_ = kDistantPast;  // When a request to the most distant sender would next find the link idle.
  Duration base_rtt_{};                 // Of that sender.
  TimePoint uplink_idle_time_ = kDistantPast;
  TimePoint start_time_{};                       // Of pacing.
  int unprobed_count_ = 0;                       // Packets in trains since the last burst.
  absl::flat_hash_map<PathId, double> credits_;  // Each sender's share of the requested packets, less its own.
};

}  // namespace braidcast
