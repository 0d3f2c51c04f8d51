// Decides from a finished run whether the links allowed any protocol to restore three holders within 2 s.
#pragma once

#include "sim/support/simulation_fixture.h"

namespace braidcast {

// What a protocol may take beyond the transmission of the bytes.
struct RestorationMargin {
  double rate_share = 1;  // Of each node's upload rate after loss.
  double round_trip_count = 0;
  Duration delay{};
};

// A period in which some segments had under three live holders although a copy and three seeders existed.
struct Deficit {
  TrueTime start_time{};
  Duration duration{};    // The longest among the segments.
  int overdue_count = 0;  // The segments for which it lasted over 2 s.
};

class RestorationBound {
 public:
  // `result` must outlive the bound.
  explicit RestorationBound(const SimulationResult& result);

  [[nodiscard]] std::vector<Deficit> find_deficits() const;
  // The bytes that must be sent within 2 s of `start_time` over those that the links can carry, at the narrowest cut.
  // Above 1, no protocol within `margin` keeps the promise.
  [[nodiscard]] double compute_load(TrueTime start_time, const RestorationMargin& margin) const;

 private:
  using NodeSet = std::uint64_t;  // Bit i is node i.

  struct Segment {
    TrueTime publish_time{};
    DataSize size;
  };
  // The state of the publishers and the seeders in one time step.
  struct Step {
    NodeSet live_nodes = 0;
    NodeSet isolated_nodes = 0;
    NodeSet erased_nodes = 0;  // Killed or stopped.
    std::vector<NodeCondition> conditions;
    std::vector<NodeSet> copies;  // By segment. Includes nodes that are paused or partitioned.
  };
  // The bytes of one segment, and the nodes that have them or could receive them.
  struct Transfer {
    DataSize size;
    NodeSet sources = 0;
    int copy_count = 0;
  };

  [[nodiscard]] bool has_deficit(std::size_t step, std::size_t segment) const;
  [[nodiscard]] double compute_load(std::size_t first_step, std::size_t last_step,
                                    const RestorationMargin& margin) const;
  [[nodiscard]] DataSize compute_capacity(NodeIndex sender, NodeSet receivers, int receiver_count,
                                          std::size_t first_step, std::size_t end_step,
                                          const RestorationMargin& margin) const;

  const World& world_;
  NodeSet seeders_ = 0;
  std::vector<Segment> segments_;
  std::vector<Step> steps_;
};

}  // namespace braidcast
