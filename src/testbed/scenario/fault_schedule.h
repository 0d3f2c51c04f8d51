#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "testbed/scenario/world.h"

namespace braidcast {

// Whether `action` is kill or stop.
bool ends_process(FaultAction action);
// Whether `action` is kill, stop, pause or partition.
bool holds_node_down(FaultAction action);

// A fault that begins or ends on one node.
struct FaultChange {
  Duration time{};
  NodeIndex node = 0;
  FaultAction action = FaultAction::kKill;
  bool is_undo = false;
  std::size_t fault_index = 0;  // In Scenario::faults.
};

// The combined effect on a node's traffic of the faults that are active on it.
struct NodeCondition {
  LinkProfile link;
  bool is_partitioned = false;
  bool is_isolated_from_publisher = false;
  double corrupt_ratio = 0;
  bool is_split = false;  // From the servers of other sites.
  bool has_lost_feed = false;
};

// Decides when faults begin and end, and on which nodes. No fault begins after the end of the stream. Separate
// processes get the same changes, provided that their `get_send_rate` agree.
class FaultSchedule {
 public:
  // Ranks the nodes for select = "busiest".
  using SendRateFunction = std::function<DataRate(NodeIndex)>;

  // `world` must outlive the schedule.
  explicit FaultSchedule(const World& world);

  [[nodiscard]] std::optional<Duration> get_next_time() const;
  // Applies and returns the changes up to `now`, in order.
  std::vector<FaultChange> apply_due_changes(Duration now, const SendRateFunction& get_send_rate);

  [[nodiscard]] NodeCondition get_condition(NodeIndex node) const;
  [[nodiscard]] CpuProfile get_cpu_profile(NodeIndex node) const;
  // Whether the node is killed, stopped, paused or partitioned.
  [[nodiscard]] bool is_down(NodeIndex node) const { return has_fault(node, holds_node_down); }
  [[nodiscard]] bool has_fault(NodeIndex node, bool (*matches_action)(FaultAction)) const;
  // Three seeders that are not down, or fewer if there are not as many. With none up, it draws from all.
  [[nodiscard]] std::vector<NodeIndex> draw_bootstrap_seeders(NodeIndex viewer) const;

 private:
  struct Occurrence {
    std::size_t fault_index = 0;
    int repeat_index = 0;

    bool operator==(const Occurrence&) const = default;
  };
  struct Step {
    Occurrence occurrence;
    std::vector<NodeIndex> undo_nodes;
  };
  // At equal times, an undo comes first, so that the node can be drawn again.
  using StepKey = std::pair<Duration, bool /*is_start*/>;

  void schedule_start(Occurrence occurrence);
  // For the values that a fault draws per target.
  [[nodiscard]] Random make_target_random(Occurrence occurrence, NodeIndex node) const;
  [[nodiscard]] std::vector<NodeIndex> select_nodes(Duration now, Occurrence occurrence,
                                                    const SendRateFunction& get_send_rate) const;

  const World& world_;
  std::multimap<StepKey, Step> steps_;
  absl::flat_hash_map<NodeIndex, std::vector<Occurrence>> active_faults_;  // Oldest first.
};

}  // namespace braidcast
