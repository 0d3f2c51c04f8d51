#pragma once

#include <queue>
#include <vector>

#include "testbed/link/link_direction.h"

namespace braidcast {

// Bulk TCP Reno downloads (RFC 5681) through one downlink, packet by packet. Each packet is acknowledged, no
// acknowledgment is lost, and a loss is detected at the next acknowledgment, as with selective acknowledgments.
class RenoFlows {
 public:
  static constexpr DataSize kIpPacketSize{1500};

  // The flows start at random times in the round trip after `start_time`, and send nothing from `end_time` on.
  RenoFlows(int flow_count, LinkTime start_time, LinkTime end_time, Duration rtt, std::uint64_t seed);
  void shift_acknowledgments(const DepartureShift& shift);
  void set_rtt(Duration rtt) { rtt_ = rtt; }

  // Passes to `downlink` the packets that reach it before `time`.
  void advance_to(LinkTime time, LinkDirection& downlink);
  // The mean rate that one flow has delivered, from the start until `time`.
  [[nodiscard]] DataRate compute_mean_rate(LinkTime time) const;

 private:
  struct Flow {
    double congestion_window = 10;  // RFC 6928.
    double slow_start_threshold = 1e9;
    std::int64_t next_sequence = 0;
    std::int64_t expected_sequence = 0;  // All before it are acknowledged or declared lost.
    std::int64_t recovery_sequence = 0;  // A loss before it belongs to the last window reduction.
    LinkTime smoothed_rtt{};
    LinkTime rtt_variation{};
    LinkTime timeout_interval = 1s;
    LinkTime timeout_time = kLinkNever;
    LinkTime timer_event_time = kLinkNever;  // Of the queued timer event, which may be earlier than `timeout_time`.
    LinkTime last_acknowledgment_time = -kLinkNever;
  };
  struct FlowEvent {
    static constexpr std::int64_t kTimer = -1;
    static constexpr std::int64_t kStart = -2;

    LinkTime time{};
    std::int64_t sequence = 0;  // Of the acknowledged packet, kTimer or kStart.
    std::size_t flow_index = 0;
    LinkTime send_time{};

    auto operator<=>(const FlowEvent&) const = default;
  };

  static void handle_acknowledgment(const FlowEvent& event, Flow& flow);
  static void handle_timeout(Flow& flow);
  void send_window(LinkTime now, std::size_t flow_index, LinkDirection& downlink);

  LinkTime start_time_;
  LinkTime end_time_;
  LinkTime rtt_;
  Random random_;
  DataSize delivered_size_;
  std::vector<Flow> flows_;
  std::priority_queue<FlowEvent, std::vector<FlowEvent>, std::greater<>> events_;
};

}  // namespace braidcast
