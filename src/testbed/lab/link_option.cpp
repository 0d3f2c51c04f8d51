#include "testbed/lab/link_option.h"

#include <absl/hash/hash.h>

#include <atomic>
#include <random>

#include "common/error.h"
#include "runtime/loop/clock.h"
#include "testbed/lab/emulated_link.h"
#include "testbed/scenario/trace_files.h"

namespace braidcast {
namespace {

// Nodes draw their links from a world of this size, and peers are mapped to its seeders by their address.
constexpr int kDrawnSeederCount = 256;
constexpr int kDrawnViewerCount = 10'000;

// Two decorators in the place of one.
class DecoratorPair : public NodeDecorator {
 public:
  DecoratorPair(std::unique_ptr<NodeDecorator> outer, std::unique_ptr<NodeDecorator> inner)
      : NodeDecorator(static_cast<NodeOutput&>(*inner)), outer_(std::move(outer)), inner_(std::move(inner)) {}

  void attach_node(Node& node) override {
    inner_->attach_node(node);
    outer_->attach_node(*inner_);
    NodeDecorator::attach_node(*outer_);
  }

 private:
  std::unique_ptr<NodeDecorator> outer_;
  std::unique_ptr<NodeDecorator> inner_;
};

std::shared_ptr<const World> create_world(const std::string& seeder_settings, const std::string& viewer_settings) {
  const auto format_suffix = [](const std::string& settings) { return settings.empty() ? "" : "," + settings; };
  // The cap only sets the default uplink, to a rate that no real link has.
  const std::string text = fmt::format(
      "name = 'link'\nduration_s = 1\nseeders = [{{name = 'server', count = {}, upload_cap_mbps = 1e6{}}}]\n"
      "viewers = [{{name = 'viewer', count = {}{}}}]",
      kDrawnSeederCount, format_suffix(seeder_settings), kDrawnViewerCount, format_suffix(viewer_settings));
  Scenario scenario = parse_scenario(text, "--emulate-link");
  scenario.traces = parse_trace_files(read_trace_files(scenario, {}));
  scenario.seed = std::random_device{}();
  return std::make_shared<World>(std::move(scenario));
}

LinkFactory make_link_factory(const std::shared_ptr<const World>& world, NodeRange nodes) {
  return [world, nodes, link_count = std::make_shared<std::atomic<NodeIndex>>()](NodeOutput& output) {
    const NodeIndex link_index = (*link_count)++;
    const NodeIndex node = nodes.begin + link_index % nodes.get_size();
    const auto find_path = [world, node](const Endpoint& peer) {
      return world->get_path(node, world->get_seeders().begin + absl::Hash<Endpoint>{}(peer) % kDrawnSeederCount);
    };
    TracedLink traced_link = world->get_traced_link(node);
    traced_link.start_time += read_clock().time_since_epoch();
    return std::make_unique<EmulatedLink>(
        output, EmulatedLinkConfig{.condition = {.link = world->get_node(node).link},
                                   .downlink_trace = std::move(traced_link),
                                   .seed = world->derive_seed(RandomPurpose::kPacket, link_index),
                                   .find_path = find_path});
  };
}

}  // namespace

LinkFactory make_server_link_factory(const std::string& settings) {
  const std::shared_ptr<const World> world = create_world(settings, {});
  return make_link_factory(world, world->get_seeders());
}

LinkFactory make_viewer_link_factory(const std::string& settings) {
  const std::shared_ptr<const World> world = create_world({}, settings);
  return make_link_factory(world, world->get_viewers());
}

LinkFactory chain_decorators(LinkFactory outer, LinkFactory inner) {
  if (!outer) return inner;
  return [outer = std::move(outer), inner = std::move(inner)](NodeOutput& output) {
    std::unique_ptr<NodeDecorator> outer_decorator = outer(output);
    std::unique_ptr<NodeDecorator> inner_decorator = inner(*outer_decorator);
    return std::make_unique<DecoratorPair>(std::move(outer_decorator), std::move(inner_decorator));
  };
}

}  // namespace braidcast
