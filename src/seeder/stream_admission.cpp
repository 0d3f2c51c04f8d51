#include "seeder/stream_admission.h"

#include <algorithm>

namespace braidcast {
namespace {

// Several groups of pictures, so that the rate is known.
constexpr Duration kNewStreamDuration = 10s;
constexpr Duration kMinMeasurementDuration = 3s;
// A publisher that the pool refuses has exited by then, and its successor may have a lower bitrate.
constexpr Duration kRefusalDuration = 10s;
// Equal seeders refuse a stream within this time of each other.
constexpr Duration kDecisionSpread = 2s;
// A carrier that is silent, as during its restart, has not refused the stream.
constexpr Duration kCarrierLifetime = kRetentionDuration + 5s;
constexpr Duration kLiveReportLifetime = 6s;

}  // namespace

void StreamAdmission::add_measurement(TimePoint now, const StreamMeasurement& measurement, bool is_dormant,
                                      bool has_spare_capacity) {
  copy_ratio_ = measurement.copy_ratio;
  if (measurement.has_ended || is_dormant) lapse_time_ = now;
  if (measurement.rate == DataRate{}) {
    media_start_time_ = spare_start_time_ = kNever;
    // The next stream under its name is a new one.
    if (measurement.has_ended) {
      *this = {};
      has_expired_ = true;
    }
    // A pause of the encoder keeps the reservation.
    rate_ = is_dormant ? DataRate{} : std::min(rate_, admitted_rate_);
    return;
  }
  is_measured_ = true;
  has_expired_ = false;
  media_start_time_ = std::min(media_start_time_, now);
  if (admitted_rate_ == DataRate{} || has_reliable_rate(now)) rate_ = measurement.rate;
  if (admitted_rate_ == DataRate{} && measurement.newest_segment) observe_initial_rate(*measurement.newest_segment);
  const bool has_room = exceeds_admitted_rate(rate_, admitted_rate_) && has_spare_capacity;
  spare_start_time_ = has_room ? std::min(spare_start_time_, now) : kNever;
  if (spare_start_time_ < now - kRetentionDuration) admitted_rate_ = rate_;
}

// Media time counts, because a stream that the other seeders have refused makes no progress.
void StreamAdmission::observe_initial_rate(const SegmentDescriptor& segment) {
  if (!first_segment_ || first_segment_->timeline != segment.timeline) {
    first_segment_ = segment;
    // The pool has admitted an older one, even if no peer can tell at which rate.
    is_new_ |= segment.position < kNewStreamDuration;
  }
  peak_rate_ = std::max(peak_rate_, rate_);
  if (segment.position + segment.target_duration - first_segment_->position < kNewStreamDuration) return;
  admitted_rate_ = peak_rate_;
  is_new_ = false;
}

void StreamAdmission::add_report(TimePoint now, const Endpoint& peer, const StreamReport& report) {
  using enum StreamReport::State;
  std::erase_if(carriers_, [&](const Carrier& carrier) { return carrier.peer == peer; });
  if (report.state == kAbsent) return;
  if (report.state == kLive) reported_live_time_ = now;
  if (report.state != kIdle) reported_stop_time_ = report.state == kLive ? kNever : std::min(reported_stop_time_, now);
  if (is_refused() && report.rate > DataRate{} && now - refusal_time_ >= kDecisionSpread) {
    if (std::ssize(carriers_) == kMinHolderCount) carriers_.erase(carriers_.begin());
    carriers_.push_back({peer, now});
  }
  // A rise is admitted by each seeder for itself, so a seeder with a rate of its own keeps it.
  const bool has_own_rate = is_measured_ && admitted_rate_ > DataRate{};
  if (has_own_rate || has_expired_ || (report.admitted_rate == DataRate{} && !is_refused())) return;
  if (!is_measured_) rate_ = report.rate;
  admitted_rate_ = report.admitted_rate;
  is_new_ = is_new_ && admitted_rate_ == DataRate{};
}

void StreamAdmission::refuse_stream(TimePoint now, LeaseResult reason) {
  refusal_ = reason;
  refusal_time_ = now;
  is_measured_ = has_expired_ = false;
  first_segment_.reset();
  peak_rate_ = {};
  media_start_time_ = spare_start_time_ = kNever;
}

void StreamAdmission::resume_stream(TimePoint now) {
  if (count_carriers(now) == 0) rate_ = {};
  refusal_ = LeaseResult::kGranted;
  lapse_time_ = now;
  carriers_.clear();
}

std::optional<StreamLoad> StreamAdmission::get_load(TimePoint now) const {
  if (is_refused() && now - refusal_time_ < kRefusalDuration) return std::nullopt;
  StreamLoad load{.rate = rate_,
                  .admitted_rate = admitted_rate_,
                  .copy_ratio = copy_ratio_,
                  .is_new = is_new_,
                  .is_returning = !is_new_ && now - lapse_time_ < kRetentionDuration,
                  .is_refused = is_refused()};
  // Without a carrier, only a replica can show the present rate.
  if (is_refused() && count_carriers(now) == 0) load.rate = {};
  // Signed, so that all seeders rank new streams alike.
  if (is_new_ && first_segment_) load.start_time = first_segment_->ingest_time - first_segment_->position;
  return load;
}

bool StreamAdmission::has_reliable_rate(TimePoint now) const {
  return media_start_time_ <= now - kMinMeasurementDuration;
}

bool StreamAdmission::is_carried_by_pool(TimePoint now) const { return count_carriers(now) >= kMinHolderCount; }

bool StreamAdmission::is_live_on_peers(TimePoint now) const {
  return reported_stop_time_ == kNever && now - reported_live_time_ < kLiveReportLifetime;
}

int StreamAdmission::count_carriers(TimePoint now) const {
  return static_cast<int>(std::ranges::count_if(
      carriers_, [&](const Carrier& carrier) { return now - carrier.report_time < kCarrierLifetime; }));
}

}  // namespace braidcast
