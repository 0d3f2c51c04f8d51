#pragma once

#include <climits>
#include <string_view>

namespace braidcast {

// Selects the algorithms of a client. Each switch exists to measure what one remedy gains; the journal has the figures.
struct FetchPolicy {
  enum class RateControl {
    kTfrc,        // Every loss counts as congestion.
    kExcessLoss,  // The equation sees only the loss that congestion explains.
    kFlowCount,   // The equation's rate times an adaptive flow count. See journal/rate-control.md for why it is off.
  };

  RateControl rate_control = RateControl::kExcessLoss;
  bool early_fetch = true;       // Request parts while their segment is being ingested.
  bool whole_skips = true;       // Skip a segment that cannot arrive in time instead of fetching part.
  bool grants = true;            // Reserve the real demand, and prefer seeders with spare capacity.
  bool hysteresis = true;        // Replace one healthy sender at a time, rarely, at a random moment.
  bool pooled_loss = true;       // Shrink a path's loss toward the home link's.
  bool repair_elsewhere = true;  // Repair from another sender than the one that lost the packet.
  bool request_copies = true;    // Send requests several times on lossy paths.
  bool repair_copies = true;     // Request a packet from several senders near its deadline.
  bool link_pacing = true;       // Give each burst its own period on the home link.
  bool sender_windows = true;    // Limit each sender's outstanding packets.
  bool fast_failover = true;     // Reassign when one burst is overdue, not at the nofeedback timeout.
  // Lowers the burst size, for a driver whose bursts cost less if they fit its datagrams. See journal/density.md.
  int max_burst_packet_count = INT_MAX;
};

// Parses a policy name, optionally followed by switches: "default", "tfrc", "default,early_fetch=off". Throws
// UserError.
FetchPolicy parse_fetch_policy(std::string_view text);

}  // namespace braidcast
