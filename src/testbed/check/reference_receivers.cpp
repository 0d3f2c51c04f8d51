#include "testbed/check/reference_receivers.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace braidcast {
namespace {

constexpr double kWireSizeRatio = 1.06;  // IP bytes per media byte on a link without loss.
constexpr int kIngestStepCount = 50;

// One segment, in positions of the trace.
struct Transfer {
  double size = 0;
  double earliest_end = -HUGE_VAL;  // No byte is sent before its ingest.
  double deadline = 0;

  [[nodiscard]] double compute_end(double start) const { return std::max(start + size, earliest_end); }
};

Transfer plan_transfer(const TracedLink& link, const ViewerProfile& viewer, const StreamSegment& segment,
                       Duration segment_duration) {
  Transfer transfer{
      .size = static_cast<double>(segment.size_bytes) * kWireSizeRatio / std::max(1.0 - viewer.loss, 1e-6),
      .deadline = link.find_position(segment.deadline - viewer.rtt / 2)};
  for (int step = 0; step <= kIngestStepCount; ++step) {
    const double position =
        link.find_position(segment.ingest_time + LinkTime{segment_duration} * step / kIngestStepCount);
    transfer.earliest_end =
        std::max(transfer.earliest_end, position + transfer.size * (kIngestStepCount - step) / kIngestStepCount);
  }
  return transfer;
}

// A dynamic program over the skip count.
class IdealReceiver {
 public:
  void add_segment(const StreamSegment& segment, const Transfer& transfer) {
    for (const auto& [state, position] : std::exchange(positions_, {})) {
      const auto [skip_count, has_played_last] = state;
      add_state({skip_count + 1, false}, position);
      const double end = transfer.compute_end(position);
      if (segment.is_published() && (has_played_last || segment.media.is_keyframe) && end <= transfer.deadline)
        add_state({skip_count, true}, end);
    }
  }
  // Drops the states that cannot gain on one with fewer skips whose link is idle at `position`.
  void remove_dominated_states(double position) {
    const auto idle = std::ranges::find_if(positions_, [&](const auto& entry) { return entry.second <= position; });
    if (idle != positions_.end()) positions_.erase(std::next(idle), positions_.end());
  }
  [[nodiscard]] int get_skip_count() const { return positions_.begin()->first.first; }

 private:
  using State = std::pair<int /*skip_count*/, bool /*has_played_last*/>;

  void add_state(State state, double position) {
    double& earliest_position = positions_.try_emplace(state, position).first->second;
    earliest_position = std::min(earliest_position, position);
  }

  std::map<State, double> positions_{{{0, true}, -HUGE_VAL}};  // The earliest at which the link is idle.
};

}  // namespace

ReferenceSkips count_reference_skips(const TracedLink& link, const ViewerProfile& viewer,
                                     std::span<const StreamSegment> segments, Duration segment_duration) {
  IdealReceiver ideal;
  int in_order_count = 0;
  double position = -HUGE_VAL;
  bool is_played = true;
  for (const StreamSegment& segment : segments) {
    const Transfer transfer = plan_transfer(link, viewer, segment, segment_duration);
    if (segment.media.is_keyframe) ideal.remove_dominated_states(link.find_position(segment.ingest_time));
    ideal.add_segment(segment, transfer);
    const double end = transfer.compute_end(position);
    const bool is_fetched = segment.is_published() && (is_played || segment.media.is_keyframe);
    if (is_fetched) position = std::min(end, transfer.deadline);
    is_played = is_fetched && end <= transfer.deadline;
    in_order_count += is_played ? 0 : 1;
  }
  return {ideal.get_skip_count(), in_order_count};
}

void add_reference_skips(const RunTimeline& timeline, const ViewerProfile& viewer, const ViewerOutcome& outcome,
                         Report& report) {
  const TracedLink link = timeline.get_config().get_traced_link(viewer.index);
  if (!link.trace || outcome.segment_count == 0) return;
  const ReferenceSkips skips = count_reference_skips(
      link, viewer, std::span(timeline.get_segments()).subspan(outcome.begin_index, outcome.segment_count),
      timeline.get_config().source.get_segment_duration());
  const auto add_count = [&](const char* name, std::int64_t count) {
    const std::string& group = timeline.get_config().viewer_groups.at(viewer.group_index).name;
    report.diagnostics[fmt::format("traces/{}/{}", group, name)] += static_cast<double>(count);
  };
  add_count("ideal_skips", skips.ideal_count);
  add_count("in_order_skips", skips.in_order_count);
  add_count("feasible_segments", skips.ideal_count == 0 ? outcome.segment_count : 0);
  add_count("feasible_skips", skips.ideal_count == 0 ? std::ssize(outcome.missed_segments) : 0);
}

}  // namespace braidcast
