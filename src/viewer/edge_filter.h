#pragma once

#include <vector>

#include "fetch/fetcher.h"

namespace braidcast {

// Judges the unsigned edges that seeders announce, against signed records and against the other seeders' edges.
class EdgeFilter {
 public:
  // How far one seeder may be ahead of all other evidence: the segment in transfer, and one that awaits its quorum.
  static constexpr SegmentNumber kMaxLead = 2;

  enum class Verdict : std::uint8_t {
    kSupported,       // Close enough to a signed record or to another seeder's edge.
    kUncontradicted,  // Further ahead, but no other seeder is heard.
    kContradicted,
  };

  void add_signed_segment(SegmentNumber segment, SegmentNumber epoch);
  // Records `edge` as the latest of `source`. `elapsed_count` is how many segments can have been ingested since the
  // newest signed one.
  Verdict judge_edge(TimePoint now, const Endpoint& source, const Edge& edge, SegmentNumber elapsed_count);

 private:
  struct Claim {
    Endpoint source;
    Edge edge;
    TimePoint time{};
  };

  std::vector<Edge> signed_edges_;  // The highest of each epoch, in ascending order.
  std::vector<Claim> claims_;       // The latest of each seeder.
};

}  // namespace braidcast
