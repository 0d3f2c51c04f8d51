#include "viewer/epoch_reminder.h"

#include "protocol/control_messages.h"

namespace braidcast {
namespace {

constexpr Duration kSendInterval = 1s;

}  // namespace

void EpochReminder::add_edge(TimePoint now, const SegmentDescriptor& edge) {
  if (!is_reminder_due(now)) return;
  const Commit& commit = fetcher_.get_recent_commits().back();
  // The two sides of a split network share a timeline, and an edge does not show that one has failed.
  if (edge.epoch >= commit.descriptor.epoch || edge.timeline == commit.descriptor.timeline) return;
  next_send_time_ = now + kSendInterval;
  MessageBuffer buffer;
  const ByteView message = encode_message(Reminder{commit}, buffer);
  for (const auto& path : fetcher_.get_paths()) {
    if (path->get_status().clock.epoch == edge.epoch) output_.send_message(path->get_endpoint(), message);
  }
}

void EpochReminder::add_welcome(TimePoint now, const Endpoint& seeder, const Commit& other) {
  if (!is_reminder_due(now)) return;
  const Commit& commit = fetcher_.get_recent_commits().back();
  if (other.descriptor.epoch >= commit.descriptor.epoch || other.descriptor.timeline != commit.descriptor.timeline ||
      other.descriptor.position < commit.get_end_position())
    return;
  MessageBuffer buffer;
  output_.send_message(seeder, encode_message(Reminder{commit}, buffer));
}

bool EpochReminder::is_reminder_due(TimePoint now) const {
  return !fetcher_.get_recent_commits().empty() && now >= std::max(next_send_time_, fetcher_.get_commit_due_time());
}

}  // namespace braidcast
