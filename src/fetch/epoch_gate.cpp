#include "fetch/epoch_gate.h"

#include <algorithm>

namespace braidcast {
namespace {

// The seeders of an undivided pool all learn of a new epoch within this time.
constexpr Duration kEpochSpreadDuration = 200ms;
// The senders have answered a poll by then. Later ones replace those of the other side, and do not change the choice.
constexpr Duration kDecisionDuration = 800ms;
// Of two senders, one has its turn within this time. A takeover takes longer.
constexpr Duration kMaxTurnInterval = 550ms;

}  // namespace

bool EpochGate::admit_epoch(TimePoint now, const SegmentDescriptor& descriptor, const Commit* newest_commit,
                            Paths& paths) {
  const SegmentNumber epoch = descriptor.epoch;
  if (epoch <= state_.subscription.newest_epoch) return true;
  const bool is_first_record = higher_epoch_time_ == kNever;
  higher_epoch_time_ = std::min(higher_epoch_time_, now);
  // A higher epoch that has only media which is published already may have lost its feed or its seeders.
  // Once a split is evident, a late commit is no reason to move there, because the viewer could not return.
  const auto& commits = state_.subscription.recent_commits;
  const Commit* commit = remaining_senders_.any() && !commits.empty() ? &commits.back() : newest_commit;
  const bool is_outdated = commit != nullptr && descriptor.timeline == commit->descriptor.timeline &&
                           descriptor.position <= commit->descriptor.position &&
                           descriptor.previous_epoch_last_segment < commit->descriptor.segment;
  const bool is_admitted = state_.subscription.newest_epoch == 0 || (newest_commit == nullptr && !is_outdated) ||
                           !should_keep_epoch(now, descriptor, is_outdated);
  for (auto& path : paths) {
    if (state_.subscription.newest_epoch == 0 || !path->is_open()) continue;
    const bool is_behind = path->get_status().clock.epoch < epoch;
    // A seeder announces a new epoch to all of its viewers.
    if (is_behind && (is_first_record || is_admitted)) path->get_liveness().await_status(now + kEpochSpreadDuration);
    // It may have failed with its publisher's site, and nothing was due from it since.
    if (is_admitted) path->set_lagging(is_behind);
  }
  if (!is_admitted) return false;
  higher_epoch_time_ = kNever;
  remaining_senders_.reset();
  return true;
}

void EpochGate::classify_sender(TimePoint now, Path& path, Paths& paths) {
  const SegmentNumber epoch = path.get_status().clock.epoch;
  if (epoch == state_.subscription.newest_epoch && now - higher_epoch_time_ > kEpochSpreadDuration)
    remaining_senders_.set(path.get_id());
  if (is_other_side(epoch)) path.set_lagging(true);
  if (remaining_senders_.none()) return;
  // Their jobs wait for numbers that they will not get, so no further Status comes from them.
  for (auto& other : paths) {
    if (other->get_status().clock.epoch > state_.subscription.newest_epoch) other->set_lagging(true);
  }
}

bool EpochGate::is_other_side(SegmentNumber epoch) const {
  return epoch > state_.subscription.newest_epoch ? remaining_senders_.any()
                                                  : epoch != 0 && epoch < state_.subscription.newest_epoch;
}

bool EpochGate::should_keep_epoch(TimePoint now, const SegmentDescriptor& higher_record, bool is_outdated) const {
  int remaining_count = 0;
  int advanced_count = 0;
  bool is_old_side_heard = false;
  for (const auto& path : state_.paths) {
    const SegmentNumber epoch = path->get_status().clock.epoch;
    if (epoch > state_.subscription.newest_epoch && remaining_senders_[path->get_id()])
      return false;  // The split has healed.
    remaining_count += epoch == state_.subscription.newest_epoch && !path->is_suspected();
    // A replacement may be on the other side too, if its Welcome preceded the split.
    advanced_count += epoch > state_.subscription.newest_epoch && path->get_creation_time() < higher_epoch_time_;
    is_old_side_heard |= epoch == state_.subscription.newest_epoch && path->get_silence(now) < kMaxTurnInterval;
  }
  if (!is_old_side_heard && remaining_senders_.none()) return false;  // Its seeders have failed with their publisher.
  // A commit that the higher epoch does not know shows a split and not a failure, and a move would discard fetched
  // packets.
  if (advanced_count > 0 && state_.subscription.newest_segment > higher_record.previous_epoch_last_segment)
    --advanced_count;
  return remaining_count > (now - higher_epoch_time_ < kDecisionDuration && !is_outdated ? advanced_count : 0);
}

}  // namespace braidcast
