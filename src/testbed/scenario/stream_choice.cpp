#include "testbed/scenario/stream_choice.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace braidcast {
namespace {

// Draws by Zipf's law from the streams that `patterns` select, which rank in file order. It prefers those that run at
// `time`, and then those that are not `current_index`.
int draw_stream(const World& world, const ViewerGroup& group, std::span<const std::string> patterns, Duration time,
                std::optional<int> current_index, Random& random) {
  std::map<std::pair<bool, bool>, std::vector<int>, std::greater<>> tiers;
  for (int index = 0; index < std::ssize(world.get_streams()); ++index) {
    const StreamPlan& stream = world.get_streams()[index];
    if (!patterns.empty() && std::ranges::none_of(patterns, std::bind_front(&StreamPlan::matches_pattern, &stream)))
      continue;
    const Duration age = time - from_seconds(stream.start_s);
    tiers[{age >= 0s && age < world.compute_duration(stream), index != current_index}].push_back(index);
  }
  const std::vector<int>& candidates = tiers.begin()->second;
  std::vector<double> sums;
  for (double sum = 0; sums.size() < candidates.size();)
    sums.push_back(sum += std::pow(static_cast<double>(sums.size() + 1), -group.zipf_exponent));
  return candidates[std::ranges::lower_bound(sums, random.draw_between(0, sums.back())) - sums.begin()];
}

// A periodic switch has no fault.
std::map<Duration, const Fault*> draw_switch_times(const World& world, const ViewerGroup& group, Duration join_time,
                                                   Random& random) {
  std::map<Duration, const Fault*> switches;
  for (Duration time = join_time; group.switch_every_s && time < world.get_stream_duration();)
    switches[time += from_seconds(draw_value(*group.switch_every_s, random))] = nullptr;
  for (const Fault& fault : world.get_scenario().faults) {
    if (fault.action != FaultAction::kSwitch || !(fault.target.empty() || fault.target == group.name)) continue;
    if (random.draw_bernoulli(fault.fraction))
      switches[from_seconds(fault.at_s + random.draw_between(0, fault.spread_s))] = &fault;
  }
  return switches;
}

}  // namespace

std::vector<StreamChoice> list_stream_choices(const World& world, NodeIndex viewer) {
  const NodeProfile& profile = world.get_node(viewer);
  std::vector<StreamChoice> choices{{.start_time = profile.join_time}};
  if (world.get_streams().size() == 1) return choices;
  const ViewerGroup& group = world.get_scenario().viewers[profile.group_index];
  Random random(world.derive_seed(RandomPurpose::kStreamChoice, viewer - world.get_viewers().begin));
  choices[0].stream_index = draw_stream(world, group, group.streams, profile.join_time, std::nullopt, random);
  for (const auto& [time, fault] : draw_switch_times(world, group, profile.join_time, random)) {
    if (time <= profile.join_time || time >= std::min(profile.exit_time, world.get_stream_duration())) continue;
    const int current_index = choices.back().stream_index;
    const int index = fault != nullptr ? draw_stream(world, group, {&fault->stream, 1}, time, std::nullopt, random)
                                       : draw_stream(world, group, group.streams, time, current_index, random);
    if (index == current_index) continue;
    choices.back().end_time = time;
    choices.push_back({index, time});
  }
  return choices;
}

StreamChoice find_stream_choice(const World& world, NodeIndex viewer, Duration time) {
  const std::vector<StreamChoice> choices = list_stream_choices(world, viewer);
  return *std::ranges::upper_bound(choices, time, {}, &StreamChoice::end_time);
}

}  // namespace braidcast
