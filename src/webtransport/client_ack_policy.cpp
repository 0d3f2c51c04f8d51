#include "webtransport/client_ack_policy.h"

#include <algorithm>

namespace braidcast {
namespace {

struct AckRule {
  std::uint64_t packet_tolerance = 0;
  Duration max_delay{};
  std::int64_t immediate_count_after_gap = 0;
};

// Chromium acknowledges as TCP does below this packet number, and decimates its acknowledgements from then on.
constexpr std::int64_t kFirstDecimatedNumber = 100;
constexpr AckRule kChromiumInitialRule{2, 25ms, 4};
constexpr std::uint64_t kDecimatedTolerance = 10;
// Firefox's tolerance is 2, but it answers once for each batch of reads.
constexpr AckRule kFirefoxRule{5, 20ms, 1};

AckRule select_chromium_rule(std::int64_t packet_number, Duration min_rtt) {
  AckRule rule = kChromiumInitialRule;
  if (packet_number < kFirstDecimatedNumber) return rule;
  rule.packet_tolerance = kDecimatedTolerance;
  rule.max_delay = std::clamp<Duration>(min_rtt / 4, 1ms, rule.max_delay);
  return rule;
}

}  // namespace

void ClientAckPolicy::record_packet(TimePoint arrival_time, std::int64_t packet_number, bool is_ack_eliciting,
                                    Duration min_rtt) {
  const bool is_reordered = packet_number < largest_number_;
  if (packet_number > largest_number_ + 1) number_after_gap_ = packet_number;
  largest_number_ = std::max(largest_number_, packet_number);
  if (!is_ack_eliciting) return;
  AckRule rule = profile_ == ClientProfile::kChromium ? select_chromium_rule(packet_number, min_rtt) : kFirefoxRule;
  if (request_) rule = {request_->packet_tolerance, request_->max_delay, request_->ignores_order ? 0 : 1};
  const bool follows_gap = number_after_gap_ && packet_number < *number_after_gap_ + rule.immediate_count_after_gap;
  const bool is_immediate = ++unacknowledged_count_ >= rule.packet_tolerance ||
                            (rule.immediate_count_after_gap > 0 && (is_reordered || follows_gap));
  deadline_ = std::min(deadline_, is_immediate ? arrival_time : arrival_time + rule.max_delay);
}

void ClientAckPolicy::apply_request(const AckFrequencyRequest& request) {
  if (!request_ || request.sequence_number > request_->sequence_number) request_ = request;
}

void ClientAckPolicy::record_acknowledgement() {
  deadline_ = kNever;
  unacknowledged_count_ = 0;
}

bool ClientAckPolicy::should_bundle_acknowledgement(TimePoint now) const {
  if (deadline_ == kNever) return false;
  return profile_ == ClientProfile::kChromium || deadline_ <= now;
}

}  // namespace braidcast
