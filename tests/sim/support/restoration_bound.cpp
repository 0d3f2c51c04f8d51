#include "sim/support/restoration_bound.h"

#include <bit>
#include <map>
#include <set>

namespace braidcast {
namespace {

constexpr Duration kStepDuration = 10ms;
constexpr Duration kWindowDuration = 30s;
constexpr Duration kRestoreLimit = 2s;
constexpr std::size_t kRestoreStepCount = kRestoreLimit / kStepDuration;
constexpr int kHolderCount = 3;
constexpr DataSize kIpv4PacketSize{kPacketSize + 28};

TrueTime get_time(std::size_t step) { return kStepDuration * static_cast<int>(step); }

}  // namespace

RestorationBound::RestorationBound(const SimulationResult& result) : world_(result.world) {
  const NodeRange seeders = world_.get_seeders();
  seeders_ = (NodeSet{1} << seeders.end) - (NodeSet{1} << seeders.begin);
  std::map<SegmentNumber, std::size_t> indexes;
  for (const NodeEvent& event : result.events) {
    const auto* published = std::get_if<PublishedEvent>(&event.event);
    if (published == nullptr) continue;
    indexes[published->commit.descriptor.segment] = segments_.size();
    segments_.push_back({event.time, kIpv4PacketSize * compute_packet_count(published->commit.media_size)});
  }

  FaultSchedule schedule(world_);
  Step step{.copies = std::vector<NodeSet>(segments_.size())};
  const auto set_copy = [&](SegmentNumber segment, NodeSet node, bool has_copy) {
    const auto index = indexes.find(segment);
    if (index != indexes.end())
      step.copies[index->second] = (step.copies[index->second] & ~node) | (has_copy ? node : 0);
  };
  for (auto event = result.events.begin(); event != result.events.end(); steps_.push_back(step)) {
    const TrueTime time = get_time(steps_.size());
    // Makes select = "busiest" choose the nodes that it chose in the run.
    const auto get_send_rate = [&](NodeIndex node) {
      const auto is_selected = [&](const FaultChange& change) {
        return change.node == node && !change.is_undo && change.time <= time && change.time > time - kStepDuration;
      };
      return DataRate::from_mbps(std::ranges::any_of(result.faults, is_selected) ? 1 : 0);
    };
    for (const FaultChange& change : schedule.apply_due_changes(time, get_send_rate)) {
      const bool erases_node = change.action == FaultAction::kKill || change.action == FaultAction::kStop;
      if (erases_node && change.node < seeders.end) step.erased_nodes ^= NodeSet{1} << change.node;
    }
    for (; event != result.events.end() && event->time <= time; ++event) {
      if (const auto* stored = std::get_if<StoredEvent>(&event->event))
        set_copy(stored->segment, NodeSet{1} << event->node, true);
      if (const auto* evicted = std::get_if<EvictedEvent>(&event->event)) {
        set_copy(evicted->segment, NodeSet{1} << event->node, false);
      }
      if (const auto* published = std::get_if<PublishedEvent>(&event->event)) {
        set_copy(published->commit.descriptor.segment, NodeSet{1} << event->node, true);
      }
    }
    for (NodeSet& copies : step.copies) copies &= ~step.erased_nodes;
    step.conditions.clear();
    step.live_nodes = step.isolated_nodes = 0;
    for (NodeIndex node = 0; node < seeders.end; ++node) {
      step.conditions.push_back(schedule.get_condition(node));
      if (step.conditions.back().is_isolated_from_publisher) step.isolated_nodes |= NodeSet{1} << node;
      if (!schedule.is_down(node)) step.live_nodes |= NodeSet{1} << node;
    }
  }
}

bool RestorationBound::has_deficit(std::size_t step, std::size_t segment) const {
  const Duration age = get_time(step) - segments_[segment].publish_time;
  const NodeSet live_seeders = steps_[step].live_nodes & seeders_;
  const NodeSet live_copies = steps_[step].live_nodes & steps_[step].copies[segment];
  if (age < 0s || age >= kWindowDuration || live_copies == 0 || std::popcount(live_seeders) < kHolderCount ||
      std::popcount(live_copies & seeders_) >= kHolderCount) {
    return false;
  }
  return (live_copies & seeders_) != 0 || (live_seeders & ~steps_[step].isolated_nodes) != 0;
}

std::vector<Deficit> RestorationBound::find_deficits() const {
  std::map<std::size_t, Deficit> deficits;
  for (std::size_t segment = 0; segment < segments_.size(); ++segment) {
    for (std::size_t step = 0; step < steps_.size(); ++step) {
      const std::size_t first_step = step;
      while (step < steps_.size() && has_deficit(step, segment)) ++step;
      if (step == first_step) continue;
      Deficit& deficit = deficits.try_emplace(first_step, Deficit{get_time(first_step)}).first->second;
      deficit.duration = std::max(deficit.duration, get_time(step - first_step));
      deficit.overdue_count += step - first_step > kRestoreStepCount;
    }
  }
  std::vector<Deficit> result;
  result.reserve(deficits.size());
  for (const auto& [step, deficit] : deficits) result.push_back(deficit);
  return result;
}

// Three holders at any moment end a deficit, so it suffices to finish before one of the next failures.
double RestorationBound::compute_load(TrueTime start_time, const RestorationMargin& margin) const {
  const std::size_t first_step = start_time / kStepDuration;
  const std::size_t last_step = std::min(first_step + kRestoreStepCount, steps_.size()) - 1;
  double load = compute_load(first_step, last_step, margin);
  for (std::size_t step = first_step; step < last_step; ++step) {
    const bool precedes_failure = (steps_[step].live_nodes & ~steps_[step + 1].live_nodes) != 0;
    if (precedes_failure) load = std::min(load, compute_load(first_step, step, margin));
  }
  return load;
}

double RestorationBound::compute_load(std::size_t first_step, std::size_t last_step,
                                      const RestorationMargin& margin) const {
  // The seeders that are live in `last_step` and keep what they receive from each step on.
  std::map<std::size_t, NodeSet> lasting_seeders;
  NodeSet seeders = steps_[last_step].live_nodes & seeders_;
  for (std::size_t step = last_step + 1; step-- > first_step;) {
    lasting_seeders[step] = seeders &= ~steps_[step].erased_nodes;
  }
  const NodeSet final_seeders = lasting_seeders[last_step];
  const auto compute_cut_load = [&](DataSize size, NodeSet senders, NodeSet relays, NodeSet receivers,
                                    int receiver_count, std::size_t start_step) {
    DataSize capacity{1};
    for (NodeIndex node = 0; node < world_.get_seeders().end; ++node) {
      if ((senders >> node & 1) == 0) continue;
      // A node that is erased has nothing to send, unless it passes on what it receives afterwards.
      std::size_t end_step = (relays >> node & 1) != 0 ? last_step + 1 : first_step;
      while (end_step <= last_step && (steps_[end_step].erased_nodes >> node & 1) == 0) ++end_step;
      capacity +=
          compute_capacity(node, receivers & ~(NodeSet{1} << node), receiver_count, start_step, end_step, margin);
    }
    return size / capacity;
  };

  std::vector<Transfer> transfers;
  for (std::size_t segment = 0; segment < segments_.size(); ++segment) {
    const NodeSet sources = steps_[first_step].copies[segment];
    const int copy_count = kHolderCount - std::popcount(sources & lasting_seeders[first_step]);
    const bool expires = segments_[segment].publish_time + kWindowDuration <= get_time(first_step) + kRestoreLimit;
    if (has_deficit(first_step, segment) && copy_count > 0 && !expires) {
      transfers.push_back({segments_[segment].size, sources, copy_count});
    }
  }

  double load = 0;
  std::set<NodeSet> source_sets;
  NodeSet all_sources = 0;
  for (const Transfer& transfer : transfers) source_sets.insert({transfer.sources, all_sources |= transfer.sources});
  for (const NodeSet sources : source_sets) {
    // Each byte leaves the nodes that have it at least once.
    DataSize size;
    int copy_count = 0;
    for (const Transfer& transfer : transfers) {
      if ((transfer.sources & ~sources) != 0) continue;
      size += transfer.size;
      copy_count = std::max(copy_count, transfer.copy_count);
    }
    const NodeSet receivers = final_seeders & ~(sources & lasting_seeders[first_step]);
    if (receivers != 0) load = std::max(load, compute_cut_load(size, sources, 0, receivers, copy_count, first_step));
  }
  // The copies that `other_receivers` cannot take must come from `senders`, from `start_step` on.
  const auto compute_copy_load = [&](NodeSet senders, NodeSet other_receivers, std::size_t start_step, int copy_limit) {
    DataSize size;
    int max_copy_count = 0;
    NodeSet receivers = 0;
    for (const Transfer& transfer : transfers) {
      const NodeSet holders = other_receivers | (transfer.sources & lasting_seeders[first_step]);
      const int copy_count = kHolderCount - std::popcount(holders);
      if (copy_count <= 0) continue;
      size += transfer.size * std::min(copy_count, copy_limit);
      max_copy_count = std::max(max_copy_count, copy_count);
      receivers |= final_seeders & ~holders;
    }
    return compute_cut_load(size, senders, seeders_, receivers, max_copy_count, start_step);
  };
  // A seeder gets nothing before it is up, and nothing from a publisher while it is isolated.
  NodeSet early_seeders = 0;
  NodeSet connected_seeders = 0;
  for (std::size_t step = first_step; step <= last_step; ++step) {
    const NodeSet live_seeders = lasting_seeders[step] & steps_[step].live_nodes;
    if (step == first_step || (live_seeders & ~early_seeders) != 0) {
      load = std::max(load, compute_copy_load(seeders_ | all_sources, early_seeders, step, kHolderCount));
    }
    early_seeders |= live_seeders;
    connected_seeders |= live_seeders & ~steps_[step].isolated_nodes;
  }
  load =
      std::max(load, compute_copy_load(connected_seeders | (all_sources & seeders_), connected_seeders, first_step, 1));
  return load;
}

// What `sender` can deliver over its path to the last of the best `receiver_count` of `receivers`.
DataSize RestorationBound::compute_capacity(NodeIndex sender, NodeSet receivers, int receiver_count,
                                            std::size_t first_step, std::size_t end_step,
                                            const RestorationMargin& margin) const {
  DataSize capacity;
  std::size_t contact_step = first_step;
  for (std::size_t step = first_step; step < end_step; ++step) {
    const std::vector<NodeCondition>& conditions = steps_[step].conditions;
    std::vector<Duration> rtts;
    std::vector<double> losses;
    for (NodeIndex node = 0; node < conditions.size(); ++node) {
      const bool is_cut_off = (seeders_ >> sender & 1) == 0 && conditions[node].is_isolated_from_publisher;
      if (((receivers & steps_[step].live_nodes) >> node & 1) == 0 || is_cut_off) continue;
      rtts.push_back(conditions[node].link.rtt);
      losses.push_back(conditions[node].link.loss_ratio);
    }
    if ((steps_[step].live_nodes >> sender & 1) == 0 || rtts.empty()) {
      contact_step = step + 1;
      continue;
    }
    std::ranges::sort(rtts);
    std::ranges::sort(losses);
    const std::size_t index = std::clamp<std::size_t>(receiver_count, 1, rtts.size()) - 1;
    const NodeCondition& condition = conditions[sender];
    const Duration setup_duration =
        margin.delay + scale_duration(condition.link.rtt + rtts[index], margin.round_trip_count);
    if (get_time(step - contact_step) < setup_duration) continue;
    const double delivery_ratio = (1 - condition.link.loss_ratio) * (1 - losses[index]) * (1 - condition.corrupt_ratio);
    const DataRate rate = std::min(world_.get_node(sender).upload_cap, condition.link.uplink);
    capacity += rate * (delivery_ratio * margin.rate_share) * kStepDuration;
  }
  return capacity;
}

}  // namespace braidcast
