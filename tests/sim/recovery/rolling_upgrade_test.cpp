// A later release, which adds extensions to every message and signed record, replaces this one server by server.
#include <fmt/core.h>

#include <map>

#include "protocol/messages.h"
#include "sim/support/simulation_fixture.h"
#include "support/later_release.h"

namespace braidcast {
namespace {

// The signed records with unknown extensions that nodes of this release have sent on.
struct ForwardedCounts {
  int commit_count = 0;
  int ingest_record_count = 0;
  int member_count = 0;
  int part_count = 0;
};

class ReleaseNode : public WrappedNode {
 public:
  ReleaseNode(const NodeContext& context, NodeOutput& output, bool is_later_release, ForwardedCounts& counts)
      : WrappedNode(context, output), is_later_release_(is_later_release), counts_(counts) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    const LaterReleaseScope scope(is_later_release_);
    WrappedNode::receive_datagram(now, datagram);
  }
  void process_timeouts(TimePoint now) override {
    const LaterReleaseScope scope(is_later_release_);
    WrappedNode::process_timeouts(now);
  }
  void send_burst(const Burst& burst) override {
    if (!is_later_release_) count_records(burst);
    WrappedNode::send_burst(burst);
  }

 private:
  void count_records(const Burst& burst) {
    for (const PacketSelection& selection : burst.selections)
      counts_.part_count += selection.part->get_manifest().descriptor.extensions.size > 0;
    if (const auto status = decode_message<Status>(burst.message)) {
      counts_.commit_count += status->commit && status->commit->extensions.size > 0;
      counts_.ingest_record_count += status->ingest_record && status->ingest_record->descriptor.extensions.size > 0;
    } else if (const auto welcome = decode_message<Welcome>(burst.message)) {
      for (const MemberRecord& member : welcome->members) counts_.member_count += member.extensions.size > 0;
    }
  }

  bool is_later_release_;
  ForwardedCounts& counts_;
};

// The simulator passes input to the active publisher directly, so this selects the release that signs it.
class FirstPublisher : public ReleaseNode {
 public:
  using ReleaseNode::ReleaseNode;

  void begin_shutdown(TimePoint now) override {
    ReleaseNode::begin_shutdown(now);
    are_test_extensions_enabled = true;
  }
};

// Four seeders, the standby, the publisher and four more seeders are replaced, 4 s apart, at 70% utilization.
std::string make_upgrade_scenario(int seed) {
  std::string text = fmt::format(R"(seed = {}
      duration_s = 52
      publisher = {{standby = true}}
      viewers = [{{name = "old", count = 25, join_s = [0, 6], rtt_ms = [20, 200], loss_percent = [0, 5]}},
                 {{name = "new", count = 25, join_s = [0, 6], rtt_ms = [20, 200], loss_percent = [0, 5]}},
                 {{name = "joining", count = 10, join_s = [8, 44]}}])",
                                 seed);
  int time_s = 4;
  for (const std::string_view name : {"a", "b", "c", "d", "standby", "publisher", "e", "f", "g", "h"}) {
    if (name.size() == 1) text += fmt::format("\n[[seeders]]\nname = '{}'\ncount = 1\nupload_cap_mbps = 48", name);
    text += fmt::format("\n[[faults]]\naction = 'stop'\ntarget = '{}'\nat_s = {}\nduration_s = 3", name, time_s += 4);
  }
  return text;
}

TEST(RollingUpgradeTest, ViewersOfBothReleasesSkipNothing) {
  for (int seed = 1; seed <= get_seed_count(3); ++seed) {
    SCOPED_TRACE(seed);
    const LaterReleaseScope scope(false);
    ForwardedCounts counts;
    std::map<NodeIndex, int> start_counts;
    const auto wrap_node = [&](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) {
      const bool is_later_release =
          ++start_counts[context.index] > 1 || context.world.find_group("new").contains_node(context.index);
      auto node = context.index == 0 && !is_later_release
                      ? std::make_unique<FirstPublisher>(context, output, false, counts)
                      : std::make_unique<ReleaseNode>(context, output, is_later_release, counts);
      node->adopt_node(create_node(*node));
      return node;
    };
    const Report report = simulate_scenario(make_upgrade_scenario(seed), {.wrap_node = wrap_node}).report;
    EXPECT_TRUE(check_report(report));
    EXPECT_EQ(report.total.skipped_segments, 0);
    EXPECT_GT(report.total.viewer_segments, 2500);
    EXPECT_EQ(std::ranges::count_if(start_counts, [](const auto& entry) { return entry.second == 2; }), 10);
    EXPECT_GT(std::min({counts.commit_count, counts.ingest_record_count, counts.member_count, counts.part_count}), 0);
  }
}

}  // namespace
}  // namespace braidcast
