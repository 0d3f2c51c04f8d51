#include "viewer/epoch_reporter.h"

namespace braidcast {
namespace {

constexpr Duration kSendInterval = 1s;
// The other side of a split network must not be fenced for a late commit, or before a successor's first one.
constexpr Duration kConfirmationDelay = 1s;
// The first EpochReport decides. A viewer that kept running has a newer commit than a recording, and probes every
// second.
constexpr Duration kRecordedCommitDelay = 1200ms;

}  // namespace

void EpochReporter::report_epoch_to_senders(TimePoint now) {
  if (now < next_send_time_) return;
  for (const auto& path : fetcher_.get_paths()) {
    const SegmentNumber epoch = path->get_status().clock.epoch;
    if (epoch == 0 || epoch >= fetcher_.get_state().subscription.newest_epoch || now < compute_due_time(std::nullopt))
      continue;
    next_send_time_ = now + kSendInterval;
    send_epoch_report(path->get_endpoint(), path->get_process_id());
  }
}

void EpochReporter::add_welcome(TimePoint now, const Endpoint& seeder, const Welcome& welcome) {
  const std::optional<Commit>& commit = welcome.newest_commit;
  const SegmentNumber epoch = std::max(welcome.clock.epoch, commit ? commit->descriptor.epoch : 0);
  // After a restart of all servers, only the viewers can tell the next publisher where the stream has stopped.
  if (epoch < fetcher_.get_state().subscription.newest_epoch && now >= compute_due_time(commit)) {
    send_epoch_report(seeder, welcome.process_id);
  } else if (!commit && !welcome.has_open_stream) {
    request_final_commit(now, seeder);
  }
  if (epoch != 0) recorded_commit_.reset();
  if (!recorded_commit_) return;
  recorded_commit_due_time_ = std::min(recorded_commit_due_time_, now + kRecordedCommitDelay);
  seeders_without_epoch_.emplace_back(seeder, welcome.process_id);
}

void EpochReporter::request_final_commit(TimePoint now, const Endpoint& seeder) {
  const std::span<const Commit> commits = fetcher_.get_recent_commits();
  if (commits.empty() || commits.back().flags.is_end_of_stream || now < compute_due_time(std::nullopt) ||
      now < next_request_time_)
    return;
  next_request_time_ = now + kSendInterval;
  // No process has the ID 0, so no seeder adopts the epoch.
  send_epoch_report(seeder, 0);
}

void EpochReporter::send_recorded_commit(TimePoint now) {
  if (fetcher_.get_state().subscription.newest_epoch != 0) recorded_commit_.reset();
  if (!recorded_commit_ || now < recorded_commit_due_time_) return;
  for (const auto& [seeder, process_id] : std::exchange(seeders_without_epoch_, {}))
    fetcher_.send_epoch_report(seeder, {.recipient = process_id, .commit = recorded_commit_});
}

TimePoint EpochReporter::compute_due_time(const std::optional<Commit>& other) const {
  const std::span<const Commit> commits = fetcher_.get_recent_commits();
  // Commits of the lower epoch postpone get_commit_due_time, although the viewer does not fetch their segments.
  if (commits.empty() || commits.back().descriptor.epoch < fetcher_.get_state().subscription.newest_epoch)
    return fetcher_.get_epoch_time() + kConfirmationDelay;
  // The other side has published the very media that the viewer is waiting for.
  const bool is_overtaken = other && other->descriptor.timeline == commits.back().descriptor.timeline &&
                            other->descriptor.position >= commits.back().get_end_position();
  return fetcher_.get_commit_due_time() + (is_overtaken ? 0s : kConfirmationDelay / 2);
}

void EpochReporter::send_epoch_report(const Endpoint& seeder, ProcessId process_id) const {
  EpochReport epoch_report{.recipient = process_id};
  if (!fetcher_.get_recent_commits().empty()) epoch_report.commit = fetcher_.get_recent_commits().back();
  if (!epoch_report.commit || epoch_report.commit->descriptor.epoch < fetcher_.get_state().subscription.newest_epoch)
    epoch_report.ingest_record = fetcher_.get_newest_ingest_record();
  fetcher_.send_epoch_report(seeder, epoch_report);
}

}  // namespace braidcast
