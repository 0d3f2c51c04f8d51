#include "publisher/uplink_monitor.h"

#include <fmt/core.h>

namespace braidcast {
namespace {

constexpr Duration kQueryDuration = 250ms;      // Spans a part at most rates.
constexpr Duration kProbeLeadDuration = 100ms;  // Fills the link's queue, or empties its token bucket.
constexpr Duration kAnswerTimeout = 600ms;
constexpr Duration kMaxAnswerDelay = 650ms;  // Later answers have waited in a deep queue.
// Seeders that are heard for this long without getting a reply are behind a queue, and not cut off.
constexpr Duration kDeepQueueDelay = 1s;
// A queue of over kMaxReplyAge ends all registrations, but the answers still arrive after up to this long.
constexpr Duration kMaxQueueDelay = 10s;
constexpr Duration kPaddingInterval = 2ms;
// Enough to tell their paths from the own link, and few enough that each gets a sample.
constexpr std::size_t kPaddedSeederCount = 6;
constexpr std::size_t kMaxQueriedSeederCount = 16;  // Their answers take processor time.
constexpr double kMinDeliveryRatio = 0.75;          // Random loss rarely explains less.
// Of a probe's rate to the delivered one: for a link that was full before and most likely still is, to rule out random
// loss, and for a link whose rate is unknown.
constexpr double kPeriodicProbeGain = 2;
constexpr double kConfirmingProbeGain = 3;
constexpr double kSearchProbeGain = 8;
constexpr double kMaxRandomLoss = 0.6;
constexpr double kMinRateGrowth = 1.3;
constexpr double kDrainGain = 0.25;         // Of the send rate to the link's, while a deep queue drains.
constexpr double kMaxProbeRatePerFeed = 3;  // In stream rates.
// Probes cost repairs, so their interval grows to this share of the time for which the link has kept its rate.
constexpr int kProbeIntervalDivisor = 8;
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 30s;
constexpr Duration kStalledProbeInterval = 4s;
constexpr Duration kIntactProbeInterval = 5s;
constexpr Duration kMinCongestionDuration = 1300ms;  // The first late segment is lost by then.
constexpr Duration kInsufficiencyLifetime = 3s;      // Until the result of the next probe.

}  // namespace

UplinkMonitor::UplinkMonitor(const MessageKey& control_key, DataRate upload_cap, DeliveryMeter& meter, Server& server,
                             SeederRegistry& registry)
    : control_key_(control_key), upload_cap_(upload_cap), meter_(meter), server_(server), registry_(registry) {
  MessageBuffer buffer;
  const ByteView padding =
      encode_message(UplinkProbe{.padding_size = kPacketSize - UplinkProbe::kMinSize}, control_key, buffer);
  padding_.assign(padding.begin(), padding.end());
}

void UplinkMonitor::set_active(TimePoint now, bool is_active) {
  is_active_ = is_active;
  measurement_.reset();
  meter_.end_measurement();
  padding_time_ = kNever;
  next_probe_time_ = kDistantPast;
  drain_end_time_.reset();
  set_link_rate(now, std::nullopt);
}

void UplinkMonitor::update_estimate(TimePoint now, DataRate stream_rate, bool has_late_feeds, bool is_stalled) {
  stream_rate_ = stream_rate;
  if (drain_end_time_) {
    if (now < *drain_end_time_ && (registry_.get_live_count() == 0 || has_queued_packets(now - kAnswerTimeout))) return;
    drain_end_time_.reset();
    set_send_rate(now, link_rate_);
    if (!link_rate_) begin_measurement(now, delivered_rate_ * kConfirmingProbeGain);
  }
  // The limit may be all that still stalls it.
  if (is_stalled && link_rate_) next_probe_time_ = std::min(next_probe_time_, now + kStalledProbeInterval);
  if (!measurement_ && link_rate_ && now >= next_probe_time_) {
    delivered_rate_ = *link_rate_;
    begin_measurement(now, delivered_rate_ * kPeriodicProbeGain);
  } else if (!measurement_ && has_late_feeds) {
    begin_measurement(now, std::nullopt);
  }
  if (measurement_) advance_measurement(now, *measurement_);
}

void UplinkMonitor::receive_message(TimePoint now, const Endpoint& source, const UplinkProbe& message) {
  if (message.kind == UplinkProbe::Kind::kAnswer) meter_.receive_answer(source, message);
  if (message.kind == UplinkProbe::Kind::kNotice && !is_active_ && !measurement_ && now >= next_probe_time_ &&
      registry_.get_registrations().contains(source)) {
    begin_measurement(now, DataRate{});
  }
}

void UplinkMonitor::send_padding(TimePoint now) {
  if (now < padding_time_) return;
  padding_time_ = now + kPaddingInterval;
  const std::vector<Endpoint>& seeders = measurement_.value().seeders;
  while (server_.has_spare_rate(now))
    server_.send_message(now, seeders[padding_count_++ % std::min(seeders.size(), kPaddedSeederCount)], padding_);
}

void UplinkMonitor::begin_measurement(TimePoint now, std::optional<DataRate> probe_rate) {
  std::vector<Endpoint> seeders;
  for (const bool is_fed : {true, false}) {
    for (const auto& [source, registration] : registry_.get_registrations()) {
      if (can_be_fed(registration) && registration.is_fed == is_fed &&
          seeders.size() < (is_fed && is_active_ ? kMaxQueriedSeederCount : kPaddedSeederCount)) {
        seeders.push_back(source);
      }
    }
  }
  if (seeders.empty()) return;
  if (probe_rate) {
    probe_rate = std::min(std::max(*probe_rate, stream_rate_ * kPeriodicProbeGain), compute_max_probe_rate());
    set_send_rate(now, probe_rate);
    padding_time_ = now;
  }
  const TimePoint start_time = now + (probe_rate ? kProbeLeadDuration : 0ms);
  meter_.begin_measurement(seeders, start_time, start_time + kQueryDuration);
  measurement_ = Measurement{probe_rate, std::move(seeders), start_time + kQueryDuration};
  send_queries(now, *measurement_);
}

void UplinkMonitor::send_queries(TimePoint now, const Measurement& measurement) {
  MessageBuffer buffer;
  for (const Endpoint& seeder : measurement.seeders) {
    if (const auto query = meter_.make_query(now, seeder))
      server_.send_message(now, seeder, encode_message(*query, control_key_, buffer));
  }
}

// Heartbeat replies wait in the same queue as media and queries, and each heartbeat has the cookie of the latest one.
bool UplinkMonitor::has_queued_packets(TimePoint send_time) const {
  const auto lacks_reply = [&](const auto& entry) {
    return entry.second.is_voter() && entry.second.heartbeat.cookie.issue_time < send_time;
  };
  return 2 * std::ranges::count_if(registry_.get_registrations(), lacks_reply) > registry_.get_voter_count();
}

void UplinkMonitor::advance_measurement(TimePoint now, Measurement& measurement) {
  if (now >= measurement.end_time && std::exchange(padding_time_, kNever) != kNever) set_send_rate(now, link_rate_);
  const bool are_queries_queued = has_queued_packets(measurement.end_time + kQueryDuration);
  // More media would only lengthen the queue.
  if (is_active_ && are_queries_queued && now > measurement.end_time + kDeepQueueDelay &&
      !std::exchange(measurement.has_deep_queue, true))
    set_send_rate(now, stream_rate_ * kDrainGain);
  const bool can_answers_arrive =
      now < measurement.end_time + kAnswerTimeout || are_queries_queued ||
      (measurement.has_deep_queue && registry_.get_live_count() == 0 && now < measurement.end_time + kMaxQueueDelay);
  if (!measurement.awaits_answers || (!meter_.has_final_answers() && can_answers_arrive)) {
    measurement.awaits_answers = now >= measurement.end_time;
    return send_queries(now, measurement);
  }
  const std::optional<DataRate> probe_rate = measurement.probe_rate;
  const Duration answer_delay = now - measurement.end_time;
  const std::optional<DeliverySample> sample = meter_.compute_sample();
  if (measurement.has_deep_queue) set_send_rate(now, link_rate_);
  measurement_.reset();
  meter_.end_measurement();
  if (is_active_ && sample && answer_delay > kMaxAnswerDelay && sample->rate >= stream_rate_) {
    const bool is_full = (probe_rate ? sample->high_ratio : sample->ratio) < kMinDeliveryRatio;
    if (is_full) record_congestion(now);
    // Beyond kMaxReplyAge, registrations expire before a probe could confirm the rate.
    if (is_full && (probe_rate || answer_delay > kMaxReplyAge)) set_link_rate(now, sample->rate);
    if (is_full || (!probe_rate && link_rate_ && now - congestion_time_ < kMaxProbeInterval))
      return drain_queue(now, sample->rate, answer_delay);
  }
  if (probe_rate) {
    if (sample) apply_probe(now, *probe_rate, *sample);
    return;
  }
  // A link that was full a moment ago may drop all queries. A probe near its rate is also more exact.
  const bool was_full = now - congestion_time_ < kInsufficiencyLifetime;
  if (!(sample ? sample->ratio < kMinDeliveryRatio : was_full && !link_rate_) ||
      (!link_rate_ && now < next_probe_time_))
    return;
  if (sample) delivered_rate_ = sample->rate;
  begin_measurement(now, delivered_rate_ * (was_full ? kConfirmingProbeGain : kSearchProbeGain));
}

void UplinkMonitor::apply_probe(TimePoint now, DataRate probe_rate, const DeliverySample& sample) {
  const bool is_full = sample.high_ratio < kMinDeliveryRatio;
  const bool is_insufficient = is_full && sample.rate < stream_rate_;
  const bool has_grown =
      sample.rate > std::exchange(delivered_rate_, sample.rate) * kMinRateGrowth && sample.ratio > 1 - kMaxRandomLoss;
  insufficiency_end_time_ = is_insufficient ? now + kInsufficiencyLifetime : kDistantPast;
  const bool can_increase = probe_rate * kMinRateGrowth < compute_max_probe_rate();
  // No number of feeds helps on an insufficient link, and fewer would delay the recovery.
  if (!is_active_ || is_insufficient || (!can_increase && (!is_full || has_grown))) {
    next_probe_time_ = now + (is_insufficient ? kMinProbeInterval : kIntactProbeInterval);
    return set_link_rate(now, std::nullopt);
  }
  if (is_full) record_congestion(now);
  // Fewer feeds cost small or distant seeders more than a short congestion does, and a standby may feed all.
  const bool is_deferred =
      (!registry_.can_pool_copy_quickly() || registry_.count_standby_reports(0) < registry_.get_live_count()) &&
      now - congestion_start_time_ < kMinCongestionDuration;
  if ((is_full && (link_rate_ || !is_deferred)) || (link_rate_ && sample.rate > *link_rate_))
    set_link_rate(now, sample.rate);
  next_probe_time_ = now + (link_rate_ ? std::clamp((now - limit_start_time_) / kProbeIntervalDivisor,
                                                    kMinProbeInterval, kMaxProbeInterval)
                                       : kMinProbeInterval);
  if (!is_full || has_grown)
    begin_measurement(now, is_full ? sample.rate * kConfirmingProbeGain : probe_rate * kSearchProbeGain);
}

void UplinkMonitor::record_congestion(TimePoint now) {
  if (now - std::exchange(congestion_time_, now) > kIntactProbeInterval) congestion_start_time_ = now;
}

// Pacing to the link's rate would keep its queue full. The link stays busy while that drains.
void UplinkMonitor::drain_queue(TimePoint now, DataRate link_rate, Duration answer_delay) {
  delivered_rate_ = link_rate;
  set_send_rate(now, link_rate * kDrainGain);
  drain_end_time_ = now + answer_delay;
  next_probe_time_ = now + answer_delay + kMinProbeInterval;
}

void UplinkMonitor::set_link_rate(TimePoint now, std::optional<DataRate> rate) {
  if (rate && (!link_rate_ || *rate * kMinRateGrowth < stable_rate_ || *rate > stable_rate_ * kMinRateGrowth)) {
    stable_rate_ = *rate;
    limit_start_time_ = now;
  }
  link_rate_ = rate;
  registry_.set_uplink_rate(rate.value_or(upload_cap_));
  set_send_rate(now, rate);
  if (!rate || now - std::exchange(limit_time_, now) < 2 * kMaxProbeInterval) return;
  meter_.emit_event(LogEvent{LogEvent::Level::kWarning,
                             fmt::format("the uplink delivers about {:.1f} Mbit/s of the upload cap of {} Mbit/s; this "
                                         "publisher feeds only as many seeders as that carries",
                                         rate->to_mbps(), upload_cap_.to_mbps())});
}

void UplinkMonitor::set_send_rate(TimePoint now, std::optional<DataRate> rate) {
  if (rate) server_.restart_capacity_estimate(now);
  server_.set_upload_budget(now, {upload_cap_, std::clamp(rate.value_or(upload_cap_), kMinUploadRate, upload_cap_)});
}

DataRate UplinkMonitor::compute_max_probe_rate() const {
  return std::min(upload_cap_, stream_rate_ * kMaxProbeRatePerFeed * registry_.get_live_count());
}

}  // namespace braidcast
