#include "fetch/pacing_rate.h"

#include <algorithm>

#include "fetch/sender_rates.h"

namespace braidcast {
namespace {

// Multiples of the stream's rate. An unmeasured link may be the narrowest to which `recovery` applies. After an
// overload the rate may be lower, because the mean of a few segments may overstate the stream's.
constexpr double kMeasuredLinkFactor = 2;
constexpr double kUrgentFactor = 4;
constexpr double kUnmeasuredLinkFactor = 1.25;
constexpr double kOverloadedLinkFactor = 1.15;

constexpr int kReservedRoundCount = 4;
constexpr Duration kMinRemainingTime = 200ms;  // Keeps the last repairs of a segment from setting the rate.

// A window is long against jitter, and has enough packets for random loss to average out.
constexpr Duration kMinWindowDuration = 400ms;
constexpr Duration kMaxWindowDuration = 2s;
constexpr int kMinWindowPacketCount = 40;
constexpr Duration kReadingInterval = 40ms;

// Multiples of the proven rate, which is the highest of noisy windows and so slightly above the link's.
constexpr double kUsualGain = 0.9;
constexpr double kProbingGain = 1.1;
constexpr double kOverloadDecay = 0.99;  // Per reading.
constexpr Duration kOverloadMemory = 3s;

constexpr double kLastingDelayRise = 0.02;  // Per second. The viewer's own queue builds up and drains much faster.
// The rate falls so that the viewer's own queue drains in this time, before CoDel or the detector reacts to it.
constexpr Duration kDrainDuration = 400ms;
constexpr double kMaxDrainShare = 0.15;

constexpr double kMaxCompensatedLoss = 0.1;  // More is an overflow, which a higher rate would not make up for.
constexpr double kStatusShare = 0.02;        // Of the link, which the rate controller's limit has already deducted.

}  // namespace

void PacingRate::add_arrivals(TimePoint now, std::int64_t received_count) {
  const Duration elapsed = readings_.empty() ? kReadingInterval : now - readings_.back().time;
  if (elapsed < kReadingInterval) return;
  const RateController& controller = state_.rate_controller;
  lasting_delay_ = std::min(controller.get_queue_delay(), lasting_delay_ + scale_duration(elapsed, kLastingDelayRise));
  own_delay_ = controller.get_queue_delay() - lasting_delay_;

  readings_.push_back({now, received_count});
  const auto spans_window = [&](const Reading& reading) {
    return now - reading.time >= kMinWindowDuration && received_count - reading.received_count >= kMinWindowPacketCount;
  };
  while (readings_.size() > 1 && (spans_window(readings_[1]) || now - readings_[1].time > kMaxWindowDuration))
    readings_.erase(readings_.begin());
  const Reading& first = readings_.front();
  if (!spans_window(first)) return;
  if (own_delay_ > kSaturationQueueDelay || controller.has_lossy_interval()) {
    // The link is busy, and a token bucket is empty, so the windows from now on show its rate.
    proven_rate_ = proven_rate_ * kOverloadDecay;
    overload_time_ = now;
  }
  proven_rate_ =
      std::max(proven_rate_, kMaxIpPacketSize * (received_count - first.received_count) / (now - first.time));
}

double PacingRate::estimate_delivery_ratio() const {
  return 1 - std::min(state_.rate_controller.get_link_loss(), kMaxCompensatedLoss);
}

DataRate PacingRate::compute_needed_rate(TimePoint send_time) const {
  DataRate rate;
  int packet_count = 0;
  for (const Download& download : state_.downloads) {
    if (download.is_abandoned || download.deadline < send_time + state_.rtt) continue;
    const bool is_new = download.planned_count == 0 && download.has_end();
    packet_count += is_new ? download.get_packet_count() : download.get_missing_count();
    const Duration remaining_time = state_.get_remaining_time(download, send_time, kReservedRoundCount);
    rate = std::max(rate, kMaxIpPacketSize * packet_count / std::max(remaining_time, kMinRemainingTime));
  }
  return rate;
}

DataRate PacingRate::compute_rate(TimePoint send_time) const {
  const RateController& controller = state_.rate_controller;
  const DataRate stream_rate = state_.profile.get_rate();
  const DataRate needed_rate = compute_needed_rate(send_time);
  DataRate rate = std::clamp(needed_rate, stream_rate * kMeasuredLinkFactor, stream_rate * kUrgentFactor);
  if (!controller.has_exact_capacity()) {
    const bool was_overloaded = send_time - overload_time_ < kOverloadMemory;
    const DataRate max_rate = proven_rate_ * (was_overloaded ? 1 : kProbingGain);
    rate = std::max(std::min(rate, std::clamp(needed_rate, proven_rate_ * kUsualGain, max_rate)),
                    stream_rate * (was_overloaded ? kOverloadedLinkFactor : kUnmeasuredLinkFactor));
  }
  rate = std::min(rate, compute_max_sender_rate(state_)) / estimate_delivery_ratio();
  const double drain_share = std::min(to_seconds(own_delay_) / to_seconds(kDrainDuration), kMaxDrainShare);
  return std::min(rate, controller.get_pacing_limit() * (1 + kStatusShare)) * (1 - drain_share);
}

}  // namespace braidcast
