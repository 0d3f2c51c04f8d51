#include "testbed/link/reno_flows.h"

#include <utility>

namespace braidcast {
namespace {

constexpr LinkTime kMinTimeoutMargin = 200ms;  // As in Linux.
constexpr LinkTime kMaxTimeoutInterval = 60s;  // RFC 6298, Section 2.5.
constexpr double kMinSlowStartThreshold = 2;   // RFC 5681, equation 4.
// A random delay of each acknowledgment. Without it, flows lock to the phase at which a drop-tail queue has room.
constexpr Duration kMaxProcessingDelay = 1ms;

}  // namespace

RenoFlows::RenoFlows(int flow_count, LinkTime start_time, LinkTime end_time, Duration rtt, std::uint64_t seed)
    : start_time_(start_time), end_time_(end_time), rtt_(rtt), random_(seed), flows_(flow_count) {
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    events_.push({start_time + random_.draw_between(0us, rtt), FlowEvent::kStart, index});
  }
}

void RenoFlows::advance_to(LinkTime time, LinkDirection& downlink) {
  while (!events_.empty() && events_.top().time < std::min(time, end_time_)) {
    const FlowEvent event = events_.top();
    events_.pop();
    Flow& flow = flows_[event.flow_index];
    if (event.sequence == FlowEvent::kTimer) {
      if (event.time != flow.timer_event_time) continue;
      flow.timer_event_time = kLinkNever;
      if (event.time >= flow.timeout_time) handle_timeout(flow);
    } else if (event.sequence != FlowEvent::kStart) {
      handle_acknowledgment(event, flow);
    }
    send_window(event.time, event.flow_index, downlink);
  }
}

void RenoFlows::shift_acknowledgments(const DepartureShift& shift) {
  if (shift.duration_ratio == 1) return;
  const auto shift_time = [&](LinkTime& time) { time = shift.shift_time(time - rtt_) + rtt_; };
  for (Flow& flow : flows_) shift_time(flow.last_acknowledgment_time);
  for (auto events = std::exchange(events_, {}); !events.empty(); events.pop()) {
    FlowEvent event = events.top();
    if (event.sequence != FlowEvent::kTimer && event.sequence != FlowEvent::kStart) shift_time(event.time);
    events_.push(event);
  }
}

void RenoFlows::handle_acknowledgment(const FlowEvent& event, Flow& flow) {
  // RFC 6298, Section 2.
  const LinkTime rtt = event.time - event.send_time;
  const bool is_first_sample = flow.smoothed_rtt == 0ns;
  flow.rtt_variation = is_first_sample ? rtt / 2 : (3 * flow.rtt_variation + abs(flow.smoothed_rtt - rtt)) / 4;
  flow.smoothed_rtt = is_first_sample ? rtt : (7 * flow.smoothed_rtt + rtt) / 8;
  if (event.sequence < flow.expected_sequence) return;
  flow.timeout_interval = flow.smoothed_rtt + std::max(kMinTimeoutMargin, 4 * flow.rtt_variation);
  flow.timeout_time = kLinkNever;

  if (event.sequence > std::max(flow.expected_sequence, flow.recovery_sequence)) {
    flow.congestion_window = flow.slow_start_threshold = std::max(flow.congestion_window / 2, kMinSlowStartThreshold);
    flow.recovery_sequence = flow.next_sequence;
  } else if (event.sequence >= flow.recovery_sequence) {
    flow.congestion_window += flow.congestion_window < flow.slow_start_threshold ? 1 : 1 / flow.congestion_window;
  }
  flow.expected_sequence = event.sequence + 1;
}

void RenoFlows::handle_timeout(Flow& flow) {
  flow.slow_start_threshold = std::max(flow.congestion_window / 2, kMinSlowStartThreshold);
  flow.congestion_window = 1;
  flow.expected_sequence = flow.recovery_sequence = flow.next_sequence;
  flow.timeout_interval = std::min(2 * flow.timeout_interval, kMaxTimeoutInterval);
  flow.timeout_time = kLinkNever;
}

void RenoFlows::send_window(LinkTime now, std::size_t flow_index, LinkDirection& downlink) {
  Flow& flow = flows_[flow_index];
  while (flow.next_sequence - flow.expected_sequence < static_cast<std::int64_t>(flow.congestion_window)) {
    const std::int64_t sequence = flow.next_sequence++;
    const Transit transit = downlink.transmit_packet(now, kIpPacketSize);
    if (transit.copy_count == 0) continue;
    delivered_size_ += kIpPacketSize;
    const LinkTime acknowledgment_time = transit.exit_time + rtt_ + random_.draw_between(0us, kMaxProcessingDelay);
    flow.last_acknowledgment_time = std::max(flow.last_acknowledgment_time, acknowledgment_time);
    events_.push({flow.last_acknowledgment_time, sequence, flow_index, now});
  }
  if (flow.timeout_time == kLinkNever) flow.timeout_time = now + flow.timeout_interval;
  if (flow.timeout_time < flow.timer_event_time) {
    flow.timer_event_time = flow.timeout_time;
    events_.push({flow.timeout_time, FlowEvent::kTimer, flow_index});
  }
}

DataRate RenoFlows::compute_mean_rate(LinkTime time) const {
  const auto duration = std::chrono::floor<Duration>(std::min(time, end_time_) - start_time_);
  return duration > 0us ? delivered_size_ / duration / static_cast<double>(flows_.size()) : DataRate{};
}

}  // namespace braidcast
