#include "runtime/revocation/revocation_submitter.h"

namespace braidcast {
namespace {

using Kind = RevocationMessage::Kind;

constexpr std::size_t kWindowSize = 128;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kRetryInterval = 400ms;
// Repetitions of a long list would otherwise queue confirmations faster than a server sends them.
constexpr Duration kRetryDelayPerRevocation = 200us;

}  // namespace

RevocationSubmitter::RevocationSubmitter(const RevocationSubmitterConfig& config, NodeOutput& output)
    : output_(output),
      key_(derive_revocation_key(config.key.issuer_secret)),
      first_submission_id_(derive_random_seed(generate_secret(), "submission")) {
  Progress progress;
  for (std::span token_ids = config.token_ids; !token_ids.empty();) {
    const std::size_t count = std::min<std::size_t>(token_ids.size(), Revocation::kMaxTokenCount);
    progress.queue.emplace_back(kDistantPast, submissions_.size());
    submissions_.push_back({sign_revocation(config.key, token_ids.first(count))});
    token_ids = token_ids.subspan(count);
  }
  for (const Endpoint& server : config.servers) servers_[server] = progress;
}

std::size_t RevocationSubmitter::get_copy_count() const {
  std::size_t copy_count = kMinRevocationCopyCount;
  for (const Submission& submission : submissions_) copy_count = std::min(copy_count, submission.server_ids.size());
  return copy_count;
}

void RevocationSubmitter::receive_datagram(TimePoint now, const Datagram& datagram) {
  const auto server = servers_.find(datagram.source);
  const auto message = authenticate_control_message<RevocationMessage>(datagram.payload, key_);
  if (server == servers_.end() || !message || (message->kind != Kind::kAccepted && message->kind != Kind::kSaved))
    return;
  const std::uint64_t index = message->submission_id - first_submission_id_;
  if (index >= submissions_.size()) return;
  has_answer_ = true;
  if (message->kind == Kind::kSaved) submissions_[index].server_ids.insert(message->server_id);
  Progress& progress = server->second;
  if (progress.unanswered_send_times.erase(index) != 0)
    progress.queue.emplace_back(now + kRetryInterval + kRetryDelayPerRevocation * std::ssize(progress.queue), index);
  fill_window(now, server->first, progress);
}

void RevocationSubmitter::process_timeouts(TimePoint now) {
  if (get_copy_count() == kMinRevocationCopyCount) return begin_shutdown(now);
  send_time_ = now + kPollInterval;
  for (auto& [server, progress] : servers_) {
    std::erase_if(progress.unanswered_send_times, [now, &queue = progress.queue](const auto& entry) {
      if (now - entry.second < kRetryInterval) return false;
      queue.emplace_front(now, entry.first);
      return true;
    });
    fill_window(now, server, progress);
  }
}

void RevocationSubmitter::begin_shutdown(TimePoint /*now*/) {
  send_time_ = kNever;
  output_.emit_event(FinishedEvent{});
}

void RevocationSubmitter::fill_window(TimePoint now, const Endpoint& server, Progress& progress) {
  for (; progress.unanswered_send_times.size() < kWindowSize && !progress.queue.empty() &&
         progress.queue.front().first <= now;
       progress.queue.pop_front()) {
    const std::size_t index = progress.queue.front().second;
    if (submissions_[index].server_ids.size() >= kMinRevocationCopyCount) continue;
    progress.unanswered_send_times[index] = now;
    MessageBuffer buffer;
    const RevocationMessage message{.kind = Kind::kSubmission,
                                    .submission_id = static_cast<std::uint32_t>(first_submission_id_ + index),
                                    .revocation = submissions_[index].revocation};
    output_.send_message(server, encode_message(message, key_, buffer));
  }
}

}  // namespace braidcast
