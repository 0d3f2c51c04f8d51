#include "publisher/epoch_controller.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "protocol/continuity.h"

namespace braidcast {
namespace {

using enum EpochState;

// A configured standby leaves this much time to a primary that starts together with it.
constexpr Duration kStandbyStartDelay = 2s;
// A primary that has begun its epoch counts as idle until it has read input and the seeders have reported that.
constexpr Duration kPrimaryInputDelay = 1s;
// A waiting viewer has passed its newest commit to restarted seeders within this time.
constexpr Duration kEpochReportDelay = 3s;
// Reports that a publisher is active outlast its death by less than this.
constexpr Duration kStandbyConfirmationDelay = 1s;
// Every reachable seeder sends a heartbeat within this time, and so reports the newest segment that it knows. A seeder
// that has just started or returned has by then heard from any other publisher.
constexpr Duration kLearningDelay = kFastHeartbeatInterval + 50ms;
// A silent publisher that returns with less of the live delay left cannot deliver its open segment.
constexpr Duration kMinDeliveryDuration = 1s;
// A takeover loads the successor and the pool, whose delays must not cause the next one.
constexpr Duration kMinEarlyTakeoverInterval = 5s;
// A standby of the running broadcast has taken over by then. The next broadcast's live input can wait this long.
constexpr Duration kOtherBroadcastDelay = 1500ms;
constexpr Duration kMinTakeoverRetryDelay = 30s;
constexpr Duration kMaxTakeoverRetryDelay = 240s;
// Separates the epochs of publishers that start in the same microsecond. With kEpochStride it stays below
// kLearningDelay, so that epochs do not run ahead of the clock.
constexpr SegmentNumber kMaxEpochJitter = 100'000;
// The numbers left to a predecessor that is cut off and still active: two days of the default segments, and four hours
// of the shortest. The Unix time in microseconds leaves far more, unless the wall clock has gone back.
constexpr SegmentNumber kEpochStride = 180'000;
// The Unix time of the year 2112. A seeder's word cannot raise the numbers beyond what JSON readers keep exact.
constexpr SegmentNumber kMaxEarlierSegment = SegmentNumber{1} << 52;
// How far the saved discontinuity count leads that of the stream. The minimum leaves time for the write.
constexpr std::uint32_t kMinDiscontinuityMargin = 2;
constexpr std::uint32_t kMaxDiscontinuityMargin = 12;
// Each costs two fsync calls. A stale checkpoint is harmless, because viewers drop the offsets that they have played.
constexpr Duration kCheckpointInterval = 500ms;
// Exceeds a reboot. A file that is published again later has a new audience, which needs its start.
constexpr Duration kMaxResumeDelay = 10min;

}  // namespace

const char* describe_epoch_state(EpochState state) {
  switch (state) {
    case kLackingSeeders:
      return "fewer than three seeders are live";
    case kLearning:
      return "the seeders have yet to report the state of the stream";
    case kAwaitingViewers:
      return "viewers may yet report where the stream has stopped";
    case kAwaitingPrimary:
      return "the primary may yet start";
    case kAwaitingInput:
      return "its input has nothing to add";
    case kAwaitingUplink:
      return "its own uplink has been too slow";
    case kFollowing:
      return "another publisher is active";
    case kAwaitingBroadcastEnd:
      return "a broadcast with another --broadcast-id is running";
    case kAwaitingReturn:
      return "the silent publisher may yet return";
    case kFirstPublisher:
      return "the seeders know no earlier publisher";
    case kNamedSuccessor:
      return "the active publisher has passed the stream on";
    case kReplacedSilentPublisher:
      return "most seeders report no active publisher";
    case kReplacedIdlePublisher:
      return "the active publisher has no input";
    case kReplacedStalledPublisher:
      return "the active publisher is stalled";
    case kPassedStoppedEpoch:
      return "a higher epoch has stopped";
    case kJoinedConcurrentStart:
      return "another publisher has begun the stream at the same time";
  }
  return "";
}

EpochController::EpochController(const EpochConfig& config, const Signer& signer, const SeederRegistry& registry,
                                 std::shared_ptr<const std::vector<PublicKey>> signing_keys)
    : config_(config),
      signer_(signer),
      registry_(registry),
      verifier_(signer.get_public_key(), nullptr, signer.get_stream(), std::move(signing_keys)),
      random_(config.random_seed) {}

bool EpochController::observe_heartbeat(TimePoint now, const Heartbeat& heartbeat) {
  if (const auto& record = heartbeat.epoch_record;
      record && record->epoch > highest_epoch_ && verify_record(*record, verifier_)) {
    raise_epoch(record->epoch);
    named_segment_ = std::max(named_segment_, record->previous_epoch_last_segment);
  }
  if (const auto& record = heartbeat.ingest_record;
      record && record->descriptor.epoch > highest_epoch_ && verify_record(*record, verifier_)) {
    raise_epoch(record->descriptor.epoch);
    named_segment_ = std::max(named_segment_, record->descriptor.previous_epoch_last_segment);
  }
  if (const auto& commit = heartbeat.newest_commit;
      commit && (!newest_commit_ || commit->descriptor.segment > newest_commit_->descriptor.segment) &&
      verify_record(*commit, verifier_)) {
    raise_epoch(commit->descriptor.epoch);
    // A viewer that has missed an end passes an earlier commit to restarted seeders.
    const bool is_stale =
        commit->descriptor.segment < config_.saved_end_segment && heartbeat.activity != PublisherActivity::kIngesting;
    if (!is_stale) set_newest_commit(*commit);
  }
  if (const auto& record = heartbeat.ingest_record;
      record && newest_commit_ && record->descriptor.epoch == newest_commit_->descriptor.epoch &&
      record->descriptor.segment > announced_segment_.segment && verify_record(*record, verifier_)) {
    announced_segment_ = record->descriptor;
  }
  if (heartbeat.earlier_segment < kMaxEarlierSegment)
    earlier_segment_ = std::max(earlier_segment_, heartbeat.earlier_segment);
  save_checkpoint(heartbeat);
  // The seeders that have only just learned of that epoch may be the first to report it.
  is_higher_epoch_stopped_ |= heartbeat.is_epoch_stopped && heartbeat.epoch == highest_epoch_;
  if (!epoch_record_ || epoch_record_->epoch == highest_epoch_) return false;
  epoch_record_.reset();
  state_ = kFollowing;
  step_down_time_ = now;
  is_higher_epoch_stopped_ = heartbeat.is_epoch_stopped;
  is_on_standby_ = true;
  return true;
}

std::optional<EpochRecord> EpochController::update_state(TimePoint now, StreamTime stream_time, const InputState& input,
                                                         bool has_sufficient_uplink) {
  BRAIDCAST_ASSERT(!epoch_record_);
  const bool has_new_input = std::exchange(last_arrival_time_, input.last_arrival_time) != input.last_arrival_time;
  if (registry_.get_live_count() < kMinHolderCount) {
    contact_start_time_ = sole_input_start_time_ = kNever;
    input_reports_.record_lost_contact();
    is_start_delayed_ = false;
    state_ = kLackingSeeders;
    return std::nullopt;
  }
  contact_start_time_ = std::min(contact_start_time_, now);
  // The last frame before an outage is released seconds later, at the active publisher too.
  if (has_new_input && (input.has_ended || input.is_flowing(now)))
    sole_input_start_time_ = std::min(sole_input_start_time_, now);
  const bool has_input_report = is_reported(PublisherActivity::kIngesting);
  if (has_input_report) sole_input_start_time_ = kNever;
  if (input.follows_other_broadcast && newest_commit_)
    input_reports_.set_assumed_input_time(estimate_other_input_time(now, stream_time, input));
  input_reports_.update_reports(now, registry_.get_registrations(), has_input_report);
  const bool is_other_confirmed =
      is_reported(PublisherActivity::kIdle) && now - contact_start_time_ >= kStandbyConfirmationDelay;
  const bool has_stream_ended =
      newest_commit_ && newest_commit_->flags.is_end_of_stream && newest_commit_->descriptor.epoch == highest_epoch_;
  is_on_standby_ |= config_.is_standby || is_other_confirmed;
  has_seen_stream_ |= is_other_confirmed && !has_stream_ended;
  if (is_reported(PublisherActivity::kIdle)) other_active_time_ = now;
  if (awaits_primary(now, input)) {
    primary_wait_start_time_ = contact_start_time_;
    primary_wait_time_ = now;
  } else if (input.can_continue_stream) {
    primary_wait_time_ = kDistantPast;  // The stream's deadlines apply.
  }
  is_start_delayed_ = !is_on_standby_ && (is_start_delayed_ || awaits_epoch_report(now, input));
  state_ = select_state(now, input, has_sufficient_uplink);
  if (is_active(state_)) {
    const bool continues_own_commit = state_ == kPassedStoppedEpoch && input.own_predecessor != 0;
    begin_epoch(stream_time, continues_own_commit ? input.own_predecessor : get_newest_commit_segment());
  }
  return epoch_record_;
}

void EpochController::restart_epoch() {
  epoch_record_.reset();
  state_ = kJoinedConcurrentStart;
}

// A new process has seen no report of input, so the newest commit tells a short fault from a broadcast that has
// stopped. An outage of the pool makes that commit older than the input. A file loses nothing by allowing for one, and
// a commit that the seeders cannot date shows that they have restarted.
TimePoint EpochController::estimate_other_input_time(TimePoint now, StreamTime stream_time,
                                                     const InputState& input) const {
  const Commit& commit = newest_commit_.value();
  const std::optional<Duration> clock_offset = estimate_commit_clock_offset();
  const StreamTime commit_clock_time = clock_offset ? StreamTime{now.time_since_epoch() + *clock_offset} : stream_time;
  const Duration age = commit_clock_time - commit.descriptor.ingest_time - commit.ingest_duration;
  if (abs(age) > kRetentionDuration) return kDistantPast;
  if (input.can_pause || !clock_offset) return contact_start_time_;
  return std::min(contact_start_time_, now - age + commit.descriptor.target_duration + kLearningDelay);
}

// After a restart of all servers, only the viewers know how much of a file they have. It loses nothing by the wait.
bool EpochController::awaits_epoch_report(TimePoint now, const InputState& input) const {
  return highest_epoch_ == 0 && config_.saved_epoch != 0 && input.can_pause &&
         now - contact_start_time_ < kEpochReportDelay;
}

// A standby begins no stream before the primary has had its chance, whatever the pool has served earlier. It does not
// wait to continue a running one: it has seen a publisher at work, or it can still deliver the next byte in time.
bool EpochController::awaits_primary(TimePoint now, const InputState& input) const {
  if (!config_.is_standby || has_seen_stream_ || input.can_continue_stream) return false;
  const bool is_primary_starting = registry_.count_standby_reports(kStartingPrimaryId) > 0;
  return now - contact_start_time_ <
         kStandbyStartDelay + (is_primary_starting ? kEpochReportDelay + kLearningDelay : 0s);
}

bool EpochController::has_awaited_primary(TimePoint now) const { return now - primary_wait_time_ < kPrimaryInputDelay; }

EpochState EpochController::select_state(TimePoint now, const InputState& input, bool has_sufficient_uplink) const {
  // Without another publisher, a slow link is better than none, and it may have recovered.
  const bool is_other_present = is_reported(PublisherActivity::kStalled);
  if (!has_sufficient_uplink && is_other_present) return kAwaitingUplink;
  if (is_higher_epoch_stopped_ && now - step_down_time_ < kLearningDelay && input.is_flowing(now) &&
      retry_delay_ == 0s && !input.is_in_missed_stream)
    return kPassedStoppedEpoch;
  if (state_ == kJoinedConcurrentStart) return state_;
  if (now - contact_start_time_ < kLearningDelay) return kLearning;
  if (input.is_in_missed_stream) return kAwaitingInput;
  if (input.follows_other_broadcast && newest_commit_ && !newest_commit_->flags.is_end_of_stream &&
      !input_reports_.has_silence_lasted(now, kOtherBroadcastDelay))
    return kAwaitingBroadcastEnd;

  const auto is_named = [&](StandbyId flags) {
    return registry_.count_standby_reports(config_.standby_id | flags) >= kMinHolderCount;
  };
  if (is_named(0) || (is_named(kInexactFeedFlag) && !input.has_recent_loss(now)) ||
      (is_named(kEndOfInputFlag) && input.has_further_media))
    return kNamedSuccessor;
  // It could only mark the end, which a failure of the active publisher must not cause.
  if (input.is_short) return kAwaitingInput;
  if (is_reported(PublisherActivity::kIdle))
    return should_replace_idle_publisher(now, input) ? kReplacedIdlePublisher : kFollowing;

  const bool has_input = input.is_flowing(now) || input.has_ended;
  if (is_other_present && now - step_down_time_ < retry_delay_) return kAwaitingUplink;
  if ((config_.is_standby || is_other_present) && !has_input) return kAwaitingInput;
  if (awaits_epoch_report(now, input)) return kAwaitingViewers;
  if (awaits_primary(now, input)) return kAwaitingPrimary;
  if (highest_epoch_ == 0) return kFirstPublisher;
  // Its feed may have been cut off together with the active publisher, which then still has the stream.
  if ((config_.is_standby || input.has_same_feed) && input.is_interrupted(now)) return kAwaitingInput;

  // Without input, it would only delay the return of a publisher whose stream is unfinished.
  const Duration silence = now - other_active_time_;
  const bool is_stream_unfinished = newest_commit_ && !newest_commit_->flags.is_end_of_stream;
  if (is_on_standby_ && (!has_input || input.first_arrival_time == kNever) && is_stream_unfinished &&
      silence < config_.live_delay - kMinDeliveryDuration)
    return kAwaitingReturn;
  // A short stall of the active publisher is worth a takeover only if that loses no media and does not recur. A
  // restarted publisher lacks the open segment, so it must not precede the standby.
  const bool is_takeover_costly =
      !input.has_same_feed || input.is_behind_stream || now - step_down_time_ < kMinEarlyTakeoverInterval;
  if (silence < kLearningDelay * (input.is_new(now) ? 2 : is_takeover_costly ? 1 : 0)) return kAwaitingReturn;
  // Seeders that have just started or returned may yet report one.
  const int informed_count = registry_.count_voters_live_since(now - kLearningDelay);
  if (2 * (informed_count - registry_.count_activity_reports(PublisherActivity::kIdle)) <= registry_.get_voter_count())
    return kLearning;
  return is_other_present ? kReplacedStalledPublisher : kReplacedSilentPublisher;
}

bool EpochController::should_replace_idle_publisher(TimePoint now, const InputState& input) const {
  if (has_awaited_primary(now) || sole_input_start_time_ == kNever) return false;
  // Neither a restarted publisher nor a later copy must displace a standby whose new epoch is still reported as idle.
  const TimePoint start_time = input.has_ended || input.is_new(now) || input.is_behind_stream
                                   ? sole_input_start_time_
                                   : std::min(sole_input_start_time_, input.resume_time);
  // When a common feed resumes, it may reach the active publisher later, and the news of that takes a heartbeat.
  return (input.has_ended ? now : input.last_arrival_time) - start_time >= kFastHeartbeatInterval + kMaxFeedOffset;
}

void EpochController::record_outcome(bool is_stalled, bool has_kept_up) {
  retry_delay_ =
      is_stalled && !has_kept_up ? std::clamp(2 * retry_delay_, kMinTakeoverRetryDelay, kMaxTakeoverRetryDelay) : 0s;
}

SegmentNumber EpochController::get_newest_commit_segment() const {
  return std::max(named_segment_, newest_commit_ ? newest_commit_->descriptor.segment : 0);
}

// A seeder dates a commit too early by its delay to that publisher, and its heartbeat is late by its delay to this one.
std::optional<Duration> EpochController::estimate_commit_clock_offset() const {
  std::vector<Duration> offsets;
  for (const auto& [source, registration] : registry_.get_registrations()) {
    const std::optional<Commit>& commit = registration.heartbeat.newest_commit;
    const std::optional<Duration>& age = registration.heartbeat.newest_commit_age;
    if (registration.is_live && commit && age && newest_commit_ &&
        commit->descriptor.epoch == newest_commit_->descriptor.epoch) {
      offsets.push_back(commit->descriptor.ingest_time.time_since_epoch() + *age -
                        registration.heartbeat_time.time_since_epoch());
    }
  }
  if (2 * std::ssize(offsets) <= registry_.get_live_count()) return std::nullopt;
  std::ranges::sort(offsets);
  return offsets[offsets.size() / 2];
}

bool EpochController::is_segment_held(TimePoint now, const SegmentDescriptor& descriptor) const {
  const auto is_holder = [&](const auto& entry) {
    const Registration& registration = entry.second;
    // Acknowledgements cover only the highest epoch.
    return now - registration.heartbeat_time < 2 * kFastHeartbeatInterval &&
           (registration.heartbeat.epoch > descriptor.epoch ||
            registration.heartbeat.acknowledgements.has_segment(descriptor.segment));
  };
  return std::ranges::count_if(registry_.get_registrations(), is_holder) >= kMinHolderCount;
}

bool EpochController::is_reported(PublisherActivity activity) const {
  return 2 * registry_.count_activity_reports(activity) >= registry_.get_voter_count();
}

void EpochController::raise_epoch(SegmentNumber epoch) {
  if (epoch > highest_epoch_) is_higher_epoch_stopped_ = false;
  highest_epoch_ = std::max(highest_epoch_, epoch);
  save_number(epoch);
}

void EpochController::restore_checkpoint(TimePoint now, StreamTime stream_time, bool is_file) {
  if (!config_.checkpoint || registry_.get_live_count() < kMinHolderCount) return;
  // A recorder that has restarted too lacks the last live delay, which a file can publish again.
  const bool can_rewind = is_file && !config_.checkpoint->flags.is_end_of_stream;
  if (can_rewind && highest_epoch_ == 0 && config_.saved_epoch != 0 &&
      now - contact_start_time_ < kEpochReportDelay - 2 * kLearningDelay)
    return;
  const Commit commit = std::exchange(config_.checkpoint, std::nullopt).value();
  if (can_rewind && newest_commit_ && newest_commit_->run == commit.run &&
      commit.descriptor.position - newest_commit_->get_end_position() <= config_.live_delay)
    return;
  const bool is_abandoned =
      !commit.flags.is_end_of_stream && stream_time - commit.descriptor.ingest_time > kMaxResumeDelay;
  if (is_abandoned && (config_.broadcast_id == 0 || is_other_broadcast(config_.broadcast_id, commit))) return;
  if (!is_reported(PublisherActivity::kIdle) && commit.descriptor.epoch >= highest_epoch_ &&
      commit.descriptor.segment > get_newest_commit_segment())
    set_newest_commit(commit);
}

// Before a seeder has a commit, a restart must still publish its media.
void EpochController::save_checkpoint(const Heartbeat& heartbeat) {
  if (!config_.save_checkpoint || !newest_commit_) return;
  const SegmentDescriptor& newest = newest_commit_->descriptor;
  const bool is_due = newest_commit_->flags.is_end_of_stream || newest.epoch != saved_checkpoint_.epoch ||
                      newest.ingest_time - saved_checkpoint_.ingest_time >= kCheckpointInterval;
  if (!is_due || newest.segment <= saved_checkpoint_.segment || newest.segment != heartbeat.newest_commit_segment)
    return;
  saved_checkpoint_ = newest;
  config_.save_checkpoint(*newest_commit_);
}

void EpochController::set_newest_commit(const Commit& commit) {
  newest_commit_ = commit;
  const std::uint32_t count = compute_max_discontinuity_count(commit.group, commit.get_end_position());
  if (count + kMinDiscontinuityMargin >= saved_discontinuity_count_ && config_.save_discontinuity_count)
    config_.save_discontinuity_count(saved_discontinuity_count_ = count + kMaxDiscontinuityMargin);
}

void EpochController::record_commit(const Commit& commit) {
  set_newest_commit(commit);
  if (commit.descriptor.segment > saved_number_ + kEpochStride / 2) save_number(commit.descriptor.segment);
}

void EpochController::save_number(SegmentNumber number) {
  if (number > saved_number_ && config_.save_epoch) config_.save_epoch(saved_number_ = number);
}

void EpochController::begin_epoch(StreamTime stream_time, SegmentNumber previous_segment) {
  const auto unix_time_us =
      static_cast<SegmentNumber>(std::max<std::int64_t>(stream_time.time_since_epoch().count(), 0));
  const SegmentNumber known_number =
      std::max({highest_epoch_, saved_number_, earlier_segment_, get_newest_commit_segment()});
  raise_epoch(std::max(unix_time_us, known_number + kEpochStride) + random_.draw_index(kMaxEpochJitter));
  EpochRecord record{highest_epoch_, previous_segment};
  sign_record(record, signer_);
  epoch_record_ = record;
  contact_start_time_ = sole_input_start_time_ = kNever;
  input_reports_ = {};
  is_on_standby_ = is_start_delayed_ = false;
  has_seen_stream_ = true;
}

}  // namespace braidcast
