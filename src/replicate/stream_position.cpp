#include "replicate/stream_position.h"

#include <algorithm>

namespace braidcast {
namespace {

// Bounds the signature checks that anybody can cause.
constexpr Duration kMinReminderInterval = 10ms;

}  // namespace

void StreamPosition::observe_epoch_record(const EpochRecord& record) {
  if (record.epoch >= epoch) epoch_record = record;
  observe_epoch(record.epoch, record.previous_epoch_last_segment);
}

void StreamPosition::observe_descriptor(const SegmentDescriptor& descriptor) {
  observe_epoch(descriptor.epoch, descriptor.previous_epoch_last_segment);
  if (descriptor.epoch == epoch) next_segment = std::max(next_segment, descriptor.segment + 1);
}

void StreamPosition::observe_commit(const Commit& commit) {
  observe_descriptor(commit.descriptor);
  if (commit.descriptor.segment > get_newest_commit_segment()) newest_commit = commit;
}

bool StreamPosition::accept_reminder(TimePoint now, const Reminder& reminder, const Verifier& verifier) {
  const SegmentDescriptor& descriptor = reminder.commit.descriptor;
  if (now < next_reminder_time || descriptor.epoch <= epoch || !newest_commit) return false;
  // The sides of a split network share a timeline. One must not fence the other while both publish.
  if (descriptor.timeline == newest_commit->descriptor.timeline &&
      reminder.commit.get_end_position() > newest_commit->descriptor.position)
    return false;
  next_reminder_time = now + kMinReminderInterval;
  if (!verify_record(reminder.commit, verifier)) return false;
  observe_commit(reminder.commit);
  return true;
}

SegmentNumber StreamPosition::get_newest_published_segment() const {
  return std::max(get_newest_commit_segment(), previous_epoch_last_segment);
}

SegmentNumber StreamPosition::get_newest_commit_segment() const {
  return newest_commit ? newest_commit->descriptor.segment : 0;
}

bool StreamPosition::has_stream_ended() const {
  return newest_commit && newest_commit->flags.is_end_of_stream && newest_commit->descriptor.epoch == epoch;
}

void StreamPosition::observe_epoch(SegmentNumber observed_epoch, SegmentNumber previous_segment) {
  if (observed_epoch <= epoch) return;
  epoch = next_segment = observed_epoch;
  previous_epoch_last_segment = previous_segment;
}

}  // namespace braidcast
