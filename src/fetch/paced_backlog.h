#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

using DownloadList = absl::InlinedVector<Download*, 8>;

// The packets that the LinkPacer may request next: those that are missing from segments that can still arrive in time.
//
// A part's announcement and the request for it take a round trip. Where the deadline cannot spare that, packets are
// requested for the time at which their part is predicted to reach the senders. Such a request only takes time on the
// link that would be idle otherwise, but one that is too early waits at its sender and then leaves with the others.
class PacedBacklog {
 public:
  explicit PacedBacklog(FetchState& state) : state_(state) {}

  // Returns the downloads that can arrive in time at `delivery_rate` from `send_time` on, and abandons the others.
  // `base_rtt` is the longest of the senders'. Requires a sender.
  DownloadList select_downloads(TimePoint now, TimePoint send_time, Duration base_rtt, DataRate delivery_rate);
  // For the `send_time` of the last selection.
  [[nodiscard]] PacketMask get_requestable_packets(const Download& download, int part_index) const;
  [[nodiscard]] int count_requestable_packets(const Download& download) const;
  // When the next part is predicted to become requestable, or kNever.
  [[nodiscard]] TimePoint get_next_part_time() const { return next_part_time_; }

 private:
  [[nodiscard]] Edge find_confirmed_edge() const;
  void record_edge(TimePoint now, Download& download);
  [[nodiscard]] bool is_feasible(const Download& download, DataRate delivery_rate) const;
  // Whether waiting for the announcement of the last part would leave `download` too few repair rounds.
  [[nodiscard]] bool needs_prediction(const Download& download, DataRate delivery_rate) const;
  // The time between two parts, of which `known_count` have been announced.
  [[nodiscard]] Duration estimate_part_interval(TimePoint now, const Download& download, int known_count) const;
  // Returns how many of the first packets the senders should hold by `send_time_`, and updates `next_part_time_`.
  int predict_packet_count(TimePoint now, const Download& download);
  // When a request finds the last part at the senders, if the segment has the usual duration.
  [[nodiscard]] TimePoint predict_end_time(const Download& download) const {
    return download.ingest_time + state_.profile.get_segment_duration() + replication_delay_;
  }
  // The origin of the parts' times. Their delay is shorter than that of the last part, which waits for the cut.
  [[nodiscard]] TimePoint predict_start_time(const Download& download) const {
    return download.ingest_time + replication_delay_ / 2;
  }

  FetchState& state_;
  TimePoint send_time_{};
  Duration base_rtt_{};
  Edge edge_;
  SegmentNumber ended_segment_ = 0;    // The newest whose last part has been announced.
  Duration replication_delay_ = 60ms;  // From the end of a segment's ingest until the senders hold all of it.
  TimePoint next_part_time_ = kNever;
};

}  // namespace braidcast
