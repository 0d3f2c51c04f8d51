#include "publisher/epoch_controller.h"

#include <algorithm>
#include <utility>

#include "publisher/registration.h"

namespace braidcast {
namespace {

// A configured standby leaves this much time to a primary that starts together with it.
constexpr Duration kStandbyStartDelay = 2s;
// Reports that a publisher is active outlast its death by less than this.
constexpr Duration kStandbyConfirmationDelay = 1s;
// After a pause of the process, its input holds media that another publisher may have published meanwhile. That is
// dated when it is read, so it must be read and discarded before an epoch begins, even on a busy machine.
constexpr Duration kPauseThreshold = 250ms;
constexpr Duration kInputDrainDuration = 500ms;
// Separates the epochs of publishers that start in the same microsecond. With kEpochStride it stays below
// kLearningDelay, so that epochs do not run ahead of the clock.
constexpr SegmentNumber kMaxEpochJitter = 100'000;
// The numbers left to a predecessor that is cut off and still active: two days of segments.
constexpr SegmentNumber kEpochStride = 180'000;

}  // namespace

EpochController::EpochController(const Signer& signer, bool is_standby, std::uint64_t random_seed)
    : signer_(signer), verifier_(signer.get_public_key()), is_configured_standby_(is_standby), random_(random_seed) {}

bool EpochController::observe_heartbeat(const Heartbeat& heartbeat) {
  if (const auto& record = heartbeat.epoch_record;
      record && record->epoch > highest_epoch_ && verify_record(*record, verifier_)) {
    highest_epoch_ = record->epoch;
    newest_commit_segment_ = std::max(newest_commit_segment_, record->previous_epoch_last_segment);
  }
  if (const auto& commit = heartbeat.newest_commit;
      commit && commit->descriptor.segment > newest_commit_segment_ && verify_record(*commit, verifier_)) {
    highest_epoch_ = std::max(highest_epoch_, commit->descriptor.epoch);
    newest_commit_segment_ = commit->descriptor.segment;
  }
  if (!epoch_record_ || epoch_record_->epoch == highest_epoch_) return false;
  epoch_record_.reset();
  is_on_standby_ = true;
  return true;
}

std::optional<EpochRecord> EpochController::update_state(TimePoint now, StreamTime stream_time,
                                                         const PoolObservation& observation) {
  if (now - std::exchange(update_time_, now) > kPauseThreshold) resume_time_ = now;
  if (observation.live_count < kMinHolderCount) {
    contact_start_time_ = sole_input_start_time_ = kNever;
    return std::nullopt;
  }
  contact_start_time_ = std::min(contact_start_time_, now);
  const Duration contact_duration = now - contact_start_time_;
  const bool is_other_active =
      2 * (observation.idle_report_count + observation.ingesting_report_count) >= observation.live_count;
  const bool is_other_ingesting = 2 * observation.ingesting_report_count >= observation.live_count;
  sole_input_start_time_ =
      observation.has_input && !is_other_ingesting ? std::min(sole_input_start_time_, now) : kNever;
  is_on_standby_ |= is_configured_standby_ || (is_other_active && contact_duration >= kStandbyConfirmationDelay);

  if (contact_duration < kLearningDelay) return std::nullopt;
  if (highest_epoch_ != 0 && now - resume_time_ < kInputDrainDuration) return std::nullopt;
  // The uninformed may yet report another publisher. Without a known epoch there has been none.
  const int active_report_count = observation.idle_report_count + observation.ingesting_report_count;
  if (!is_other_active && highest_epoch_ != 0 &&
      2 * (observation.informed_count - active_report_count) <= observation.live_count) {
    return std::nullopt;
  }
  if (is_configured_standby_ &&
      (!observation.has_input || (highest_epoch_ == 0 && contact_duration < kStandbyStartDelay))) {
    return std::nullopt;
  }
  // When a common feed resumes, the news that the active publisher has input too takes two heartbeats to arrive.
  if (is_other_active && now - sole_input_start_time_ < 2 * observation.max_heartbeat_interval + kLearningDelay) {
    return std::nullopt;
  }
  begin_epoch(stream_time);
  return epoch_record_;
}

void EpochController::begin_epoch(StreamTime stream_time) {
  const auto unix_time_us =
      static_cast<SegmentNumber>(std::max<std::int64_t>(stream_time.time_since_epoch().count(), 0));
  highest_epoch_ = std::max(unix_time_us, std::max(highest_epoch_, newest_commit_segment_) + kEpochStride) +
                   random_.draw_index(kMaxEpochJitter);
  EpochRecord record{highest_epoch_, newest_commit_segment_};
  sign_record(record, signer_);
  epoch_record_ = record;
  contact_start_time_ = sole_input_start_time_ = kNever;
  is_on_standby_ = false;
}

}  // namespace braidcast
