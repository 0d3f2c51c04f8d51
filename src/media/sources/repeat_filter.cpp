#include "media/sources/repeat_filter.h"

#include <algorithm>
#include <utility>

#include "protocol/continuity.h"

namespace braidcast {
namespace {

// Two encoders may share an audio PES packet or the start of their first frame, but not this many in sequence.
constexpr int kDecisiveMarkerCount = 3;
// At a low frame rate, fewer markers decide after this time.
constexpr Duration kMaxHoldDuration = 1s;
// A copy has the packets that the history has lost, so it may stop matching for this long beyond any outage.
constexpr Duration kMaxMismatchDuration = 300ms;
constexpr Duration kMaxCopyLead = 1100ms;  // The documented second, and jitter.

}  // namespace

void RepeatFilter::change_sender(TimePoint start_time, const SenderLock& lock) {
  sender_start_time_ = start_time;
  resume_index_ = history_.get_resume_index();
  previous_end_time_ = history_.get_media_time();
  matches_.clear();
  held_runs_.clear();
  held_marker_count_ = new_marker_count_ = 0;
  has_passed_runs_ = is_replay_ = false;
  min_lag_.reset();
  awaited_timestamp_.reset();
  if (history_.get_end_index() == lock.next_index.value_or(0)) {
    state_ = State::kLocked;
    continuity_.reset();
    change_.reset();
    return;
  }
  state_ = State::kSearching;
  locked_lag_ = lock.lag;
  min_new_time_ = previous_end_time_ + std::max<Duration>(lock.lag.value_or(0s), 0s);
  // Senders that had media at the same time are not one that restarted or changed its address.
  continuity_ = start_time < previous_end_time_ ? Continuity::kBroken : Continuity::kNewSender;
  if (previous_end_time_ != kDistantPast) change_.emplace();
  // Without a match, a loop appears to continue only after whole iterations.
  if (history_.has_loop() && start_time > previous_end_time_ + kMaxCopyLag) change_ = {start_time - previous_end_time_};
  if (lock.next_index && *lock.next_index < resume_index_) matches_.push_back({*lock.next_index, 0, true});
}

void RepeatFilter::filter_run(PacketRun run, std::vector<PacketRun>& output) {
  process_timeouts(run.ingest_time, output);
  std::ptrdiff_t omitted_size = 0;
  for (std::ptrdiff_t offset = 0; offset < std::ssize(run.packets) && state_ != State::kLocked;) {
    const bool is_omitted = read_packet(run.ingest_time, TsPacket(&run.packets[offset]));
    offset += kTsPacketSize;
    if (is_omitted) omitted_size = offset;
  }
  if (omitted_size > 0) run = {run.ingest_time, {run.packets.begin() + omitted_size, run.packets.end()}};
  if (run.packets.empty()) return;
  held_runs_.push_back(std::move(run));
  if (matches_.empty() && (state_ != State::kSearching || new_marker_count_ >= kDecisiveMarkerCount))
    release_runs(output);
}

void RepeatFilter::process_timeouts(TimePoint now, std::vector<PacketRun>& output) {
  if (state_ == State::kOmitting && matches_.empty() && now >= min_new_time_) state_ = State::kSearching;
  if (now - kMaxHoldDuration < get_hold_time()) return;
  if (matches_.empty()) return release_runs(output);
  begin_omission();
}

TimePoint RepeatFilter::get_hold_time() const {
  if (held_runs_.empty()) return kNever;
  return std::max(held_runs_.front().ingest_time, state_ == State::kSearching ? min_new_time_ : kDistantPast);
}

bool RepeatFilter::read_packet(TimePoint time, TsPacket packet) {
  update_matches(time, packet);
  if (!matches_.empty()) {
    awaited_timestamp_.reset();
  } else if (state_ == State::kSearching && time >= previous_end_time_) {
    // A copy matches between two outages. At a low frame rate, every interval between frames counts as one.
    if (const auto end = history_.find_outage_end(packet, time);
        end && awaited_timestamp_.value_or(end->timestamp) == end->timestamp) {
      awaited_timestamp_ = end->timestamp;
      min_new_time_ = std::max(min_new_time_, end->time + kMaxHoldDuration);
    }
  }
  const auto is_decisive = [&](const Match& match) {
    return match.is_locked || match.marker_count >= kDecisiveMarkerCount ||
           (match.next_index == resume_index_ && match.marker_count == held_marker_count_);
  };
  if (state_ != State::kOmitting && std::ranges::any_of(matches_, is_decisive)) begin_omission();
  const bool is_omitted = state_ == State::kOmitting;
  if (const auto entry = std::ranges::find(matches_, resume_index_, &Match::next_index); entry != matches_.end()) {
    const Match match = *entry;
    matches_.erase(entry);
    if (is_omitted) complete_match(time, match);
  }
  return is_omitted;
}

void RepeatFilter::update_matches(TimePoint time, TsPacket packet) {
  const bool is_marker = packet.has_presentation_timestamp();
  if (!is_marker && matches_.empty()) return;
  const std::size_t digest = hash_packet(packet);
  if (is_marker) {
    if (state_ != State::kOmitting) ++held_marker_count_;
    if (state_ == State::kSearching && time >= min_new_time_) ++new_marker_count_;
    for (const PacketIndex index : history_.find_markers(digest, time)) {
      if (index < resume_index_ && std::ranges::count(matches_, index, &Match::next_index) == 0)
        matches_.push_back({index});
    }
  }
  std::erase_if(matches_, [&](const Match& match) {
    const PacketHistory::Entry* entry = history_.find_entry(match.next_index);
    if (entry != nullptr && entry->digest == digest) return false;
    const PacketHistory::Entry* previous = history_.find_entry(match.next_index - 1);
    const Duration outage = entry != nullptr && previous != nullptr ? entry->time - previous->time : 0s;
    if (state_ == State::kOmitting) min_new_time_ = std::max(min_new_time_, time + outage + kMaxMismatchDuration);
    return true;
  });
  for (Match& match : matches_) {
    ++match.next_index;
    if (is_marker) ++match.marker_count;
  }
}

void RepeatFilter::begin_omission() {
  state_ = State::kOmitting;
  held_runs_.clear();
  held_marker_count_ = new_marker_count_ = 0;
  continuity_ = Continuity::kBroken;
  if (!change_) change_.emplace();
  const bool is_restart = std::ranges::any_of(matches_, [&](const Match& match) {
    const PacketHistory::Entry* entry = history_.find_entry(match.next_index - 1);
    return entry != nullptr && entry->is_near_sender_start;
  });
  is_replay_ |= sender_start_time_ >= previous_end_time_ && (is_restart || history_.has_loop());
}

void RepeatFilter::complete_match(TimePoint time, const Match& match) {
  const Duration lag = time - previous_end_time_;
  const auto fits_lock = [&](Duration other_lag) {
    return locked_lag_ && abs(other_lag - *locked_lag_) <= kDatingTolerance;
  };
  const bool is_ambiguous = std::ranges::any_of(
      matches_, [&](const Match& other) { return fits_lock(time - history_.find_entry(other.next_index - 1)->time); });
  if (fits_lock(lag) && is_ambiguous) locked_lag_.reset();
  const bool is_proven = !has_passed_runs_ && (match.is_locked || fits_lock(lag));
  if (lag >= -kMaxCopyLead && (!min_lag_ || abs(lag) < abs(*min_lag_))) min_lag_ = lag;
  if (!is_proven && !matches_.empty()) return;

  matches_.clear();
  state_ = is_proven ? State::kLocked : State::kPassing;
  continuity_ = has_passed_runs_ ? Continuity::kBroken : Continuity::kContinuous;
  if (is_proven) return change_.reset();
  change_.value().omitted_duration = std::max<Duration>(is_replay_ ? lag : lag - min_lag_.value_or(lag), 0s);
}

void RepeatFilter::release_runs(std::vector<PacketRun>& output) {
  // Only its timestamps have suggested a copy, which would have matched by now.
  if (continuity_ == Continuity::kNewSender && !locked_lag_ && new_marker_count_ >= kDecisiveMarkerCount)
    min_new_time_ = previous_end_time_;
  for (PacketRun& run : std::exchange(held_runs_, {})) {
    if (state_ == State::kSearching && run.ingest_time < min_new_time_) continue;
    if (const std::optional<Continuity> continuity = std::exchange(continuity_, std::nullopt)) {
      run.continuity = std::max(run.continuity, *continuity);
      run.is_unverified = true;
      run.sender_change = std::exchange(change_, std::nullopt);
    }
    has_passed_runs_ = true;
    history_.append_run(run, sender_start_time_);
    output.push_back(std::move(run));
  }
  held_marker_count_ = new_marker_count_ = 0;
  if (state_ == State::kSearching) state_ = State::kPassing;
}

}  // namespace braidcast
