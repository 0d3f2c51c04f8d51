// Measures what a server sends for its viewers beside media packets, which no grant includes: Statuses, handshake
// replies and QUIC's own bytes. With small segments, that is up to a fifth of the media. See journal/real-use.md.
#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace braidcast {

// Cumulative. They omit TCP's own bytes, which TcpAccount predicts.
struct OverheadSizes {
  DataSize viewer_size;     // For viewers' connections, beyond the kMaxIpPacketSize that a grant counts for a packet.
  DataSize handshake_size;  // Of the replies to authentic Hellos, which do not grow with the grants.
};

class OverheadEstimator {
 public:
  // Returns true if an interval ended, which may change the result.
  bool update_estimate(TimePoint now, const OverheadSizes& sizes, DataRate committed_rate, DataRate capacity) {
    if (start_time_ != kNever && now - start_time_ < kInterval) return false;
    if (start_time_ != kNever) {
      const Duration duration = now - start_time_;
      viewer_ratio_.add_sample((sizes.viewer_size - start_sizes_.viewer_size) / duration /
                                   std::max(committed_rate, capacity * kMinCommittedFraction),
                               kFastGain);
      // Only viewers that wait keep sending Hellos.
      handshake_ratio_.add_sample((sizes.handshake_size - start_sizes_.handshake_size) / duration / capacity,
                                  kSlowGain);
    }
    start_time_ = now;
    start_sizes_ = sizes;
    return true;
  }

  // The fraction of the capacity that remains for grants. From twice kIncludedRatio on, all of the overhead counts.
  [[nodiscard]] double get_grant_fraction() const {
    const double ratio = viewer_ratio_.mean + handshake_ratio_.mean;
    return 1 / (1 + std::max(std::min(ratio, 2 * (ratio - kIncludedRatio)), 0.0));
  }

 private:
  static constexpr Duration kInterval = 1s;
  static constexpr double kFastGain = 0.5;
  static constexpr double kSlowGain = 0.125;
  // The messages of a nearly idle server do not grow with its grants.
  static constexpr double kMinCommittedFraction = 0.25;
  // The overhead of ordinary streams, for which the utilization limits leave room.
  static constexpr double kIncludedRatio = 0.03;

  struct LastingRatio {
    double mean = 0;
    double previous_sample = 0;

    // The openings after a failover end within an interval, and viewers that are admitted in a lull would be shed.
    void add_sample(double sample, double rise_gain) {
      const double ratio = std::min(sample, std::exchange(previous_sample, sample));
      mean += (ratio - mean) * (ratio > mean ? rise_gain : kSlowGain);
    }
  };

  TimePoint start_time_ = kNever;
  OverheadSizes start_sizes_;
  LastingRatio viewer_ratio_;     // To the committed rates.
  LastingRatio handshake_ratio_;  // To the capacity.
};

}  // namespace braidcast
