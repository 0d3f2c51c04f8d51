// Everything that a scenario's seed decides about its nodes. Every process that builds a World from the same Scenario
// gets the same one. Times count from the start of the stream.
#pragma once

#include <span>

#include "common/random.h"
#include "protocol/keys.h"
#include "testbed/check/records.h"
#include "testbed/scenario/scenario.h"

namespace braidcast {

// The seeders start this long before the scenario, and a publisher this long before its stream, to be ready for it.
inline constexpr Duration kWarmUpDuration = 5s;

// The publishers come first, each followed by its standby, if any; then the seeders and the viewers, in file order.
using NodeIndex = std::uint32_t;

struct NodeRange {
  NodeIndex begin = 0;
  NodeIndex end = 0;

  [[nodiscard]] std::size_t get_size() const { return end - begin; }
  [[nodiscard]] bool contains_node(NodeIndex node) const { return node >= begin && node < end; }
};

struct NodeProfile {
  NodeRole role = NodeRole::kViewer;
  int group_index = 0;   // In Scenario::seeders or Scenario::viewers. It is 1 for the standby publisher.
  int stream_index = 0;  // Of a publisher.
  LinkProfile link;
  DataRate upload_cap;  // Of a publisher or a seeder.
  CpuProfile cpu;       // Likewise.
  int site_index = 0;   // 0 is no site. That of a viewer is its nearest.
  // The rest applies to viewers.
  Duration join_time{};
  Duration exit_time{};  // May be far beyond the end of the stream.
  Duration clock_offset{};
  double clock_drift_ppm = 0;
  Duration leave_time{};
  Duration return_time{};

  [[nodiscard]] bool is_absent(Duration time) const { return leave_time <= time && time < return_time; }
  [[nodiscard]] bool is_watching(Duration time) const {
    return join_time <= time && time < exit_time && !is_absent(time);
  }
  // Of the process that starts at `start_time`.
  [[nodiscard]] Duration find_exit_time(Duration start_time) const {
    return start_time < leave_time ? std::min(leave_time, exit_time) : exit_time;
  }
};

// The state directory of a publisher with `keeps_state`.
struct PublisherState {
  SegmentNumber epoch = 0;
  Bytes checkpoint;  // A commit in its wire form, or empty.
};

// Separates the random sequences, so that a change to one part of a scenario leaves the other draws as they were.
enum class RandomPurpose : std::uint8_t {
  kProfile,
  kPath,
  kEntropy,
  kFault,
  kBootstrap,
  kStream,
  kUplink,
  kDownlink,
  kPacket,
  kClock,
  kTcp,
  kDiagnostics,
  kCpu,
  kFeed,
  kTrace,
  kSite,
  kStreamChoice
};

class World {
 public:
  explicit World(Scenario scenario);

  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] std::span<const StreamPlan> get_streams() const { return streams_; }
  // From its start until its end or that of the scenario.
  [[nodiscard]] Duration compute_duration(const StreamPlan& stream) const;
  // Until the end of all streams.
  [[nodiscard]] Duration get_stream_duration() const { return from_seconds(scenario_.duration_s); }
  [[nodiscard]] Duration get_live_delay() const { return from_milliseconds(scenario_.stream.live_delay_ms); }
  // When a run ends: after the last deadline, and after the time to report a skip of that segment.
  [[nodiscard]] Duration compute_end_time() const;
  // In whole milliseconds, like the records' deadlines.
  [[nodiscard]] Duration draw_standby_offset(int stream_index) const;

  [[nodiscard]] std::span<const NodeProfile> get_nodes() const { return nodes_; }
  [[nodiscard]] const NodeProfile& get_node(NodeIndex node) const { return nodes_[node]; }
  [[nodiscard]] NodeRange get_publishers() const { return {0, seeders_.begin}; }
  // Those of the default stream, whose addresses every seeder is given.
  [[nodiscard]] std::vector<NodeIndex> list_default_publishers() const;
  // The seeders through which the servers find each other for named streams. Empty without such streams.
  [[nodiscard]] std::vector<NodeIndex> list_peer_seeders() const;
  [[nodiscard]] Duration get_server_start_time(NodeIndex server) const;
  [[nodiscard]] NodeRange get_seeders() const { return seeders_; }
  [[nodiscard]] NodeRange get_viewers() const { return {seeders_.end, static_cast<NodeIndex>(nodes_.size())}; }
  // Throws UserError if there is no such group.
  [[nodiscard]] NodeRange find_group(std::string_view name) const;
  // The members of a group, the servers of a site, or publishers of the streams that match `stream_pattern`.
  [[nodiscard]] std::vector<NodeIndex> list_target_nodes(std::string_view target,
                                                         std::string_view stream_pattern = {}) const;
  [[nodiscard]] bool is_server_of_other_site(NodeIndex server, NodeIndex peer) const {
    return peer < seeders_.end && nodes_[peer].site_index != nodes_[server].site_index;
  }
  // What a seeder is told with `--site`.
  [[nodiscard]] std::string get_configured_site(NodeIndex seeder) const {
    return scenario_.sites ? sites_[nodes_[seeder].site_index] : "";
  }
  // Returns "publisher", "standby", or the group's name and the index in it, as in "edge[3]".
  [[nodiscard]] std::string format_node(NodeIndex node) const;

  // Without a trace unless `node` is a viewer with `downlink_trace`.
  [[nodiscard]] TracedLink get_traced_link(NodeIndex node) const;
  // Symmetric. Between two servers, it has only the delay between their sites.
  [[nodiscard]] PathProfile get_path(NodeIndex first, NodeIndex second) const;

  [[nodiscard]] std::uint64_t derive_seed(RandomPurpose purpose, std::uint64_t first_index,
                                          std::uint64_t second_index = 0) const;
  // `start_count` is the number of earlier starts of the node. These follow from the seed, so they protect nothing.
  [[nodiscard]] Secret derive_entropy(NodeIndex node, int start_count) const;
  [[nodiscard]] PublisherKey derive_publisher_key() const;
  [[nodiscard]] StreamKey derive_stream_key(int stream_index) const;
  // One token that covers all streams, selected for each.
  [[nodiscard]] std::vector<ViewerToken> issue_viewer_tokens(std::uint64_t token_id) const;

 private:
  struct Group {
    std::string name;
    NodeRange nodes;
  };

  void add_publishers(int stream_index);
  void add_group(std::string_view name, int count);
  int add_site(const std::string& name);
  [[nodiscard]] Duration get_site_rtt(NodeIndex first, NodeIndex second) const;

  Scenario scenario_;
  std::vector<StreamPlan> streams_;
  std::vector<NodeProfile> nodes_;
  std::vector<Group> groups_;  // In node order.
  std::vector<std::string> sites_{""};
  NodeRange seeders_;
};

}  // namespace braidcast
