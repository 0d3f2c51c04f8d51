#include "runtime/revocation/revocation_submitter.h"

#include "serve/authenticator.h"

namespace braidcast {
namespace {

using Kind = RevocationMessage::Kind;

constexpr std::size_t kWindowSize = 128;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kRetryInterval = 400ms;
// Repetitions of a long list would otherwise queue confirmations faster than a server sends them.
constexpr Duration kRetryDelayPerRevocation = 200us;
constexpr Duration kSilenceTimeout = 5 * kRetryInterval;

}  // namespace

RevocationSubmitter::RevocationSubmitter(const RevocationSubmitterConfig& config, NodeOutput& output)
    : output_(output),
      key_{config.key.submission_key},
      submission_id_key_(derive_mac_key(generate_secret(), "submission")) {
  Progress progress;
  for (std::span token_ids = config.token_ids; !token_ids.empty();) {
    const std::size_t count = std::min<std::size_t>(token_ids.size(), get_max_token_count(config.key));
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

bool RevocationSubmitter::has_independent_confirmations() const {
  return std::ranges::all_of(submissions_, [](const Submission& submission) { return submission.sources.size() > 1; });
}

bool RevocationSubmitter::Submission::needs_confirmation_from(const Endpoint& server) const {
  return server_ids.size() < kMinRevocationCopyCount || (sources.size() == 1 && !sources.contains(server));
}

bool RevocationSubmitter::is_finished(TimePoint now) const {
  const auto is_awaited = [&](const auto& entry) {
    const auto needs_confirmation = [&](const Submission& submission) {
      return submission.needs_confirmation_from(entry.first);
    };
    return entry.second.answer_time > now - kSilenceTimeout && std::ranges::any_of(submissions_, needs_confirmation);
  };
  return get_copy_count() == kMinRevocationCopyCount && std::ranges::none_of(servers_, is_awaited);
}

void RevocationSubmitter::receive_datagram(TimePoint now, const Datagram& datagram) {
  const auto server = servers_.find(datagram.source);
  const auto message = authenticate_control_message<RevocationMessage>(datagram.payload, key_);
  if (server == servers_.end() || !message || (message->kind != Kind::kAccepted && message->kind != Kind::kSaved))
    return;
  Progress& progress = server->second;
  const auto entry = progress.indexes_by_submission_id.find(message->submission_id);
  if (entry == progress.indexes_by_submission_id.end()) return;
  const std::size_t index = entry->second;
  has_answer_ = true;
  progress.answer_time = now;
  if (message->kind == Kind::kSaved) {
    submissions_[index].server_ids.insert(get_first_server_id(message->server_id));
    submissions_[index].sources.insert(datagram.source);
  } else {
    record_server_id(progress, get_first_server_id(message->server_id));  // Unlike a kSaved, it is never relayed.
  }
  if (progress.unanswered_send_times.erase(index) != 0)
    progress.queue.emplace_back(now + kRetryInterval + kRetryDelayPerRevocation * std::ssize(progress.queue), index);
  fill_window(now, server->first, progress);
}

void RevocationSubmitter::process_timeouts(TimePoint now) {
  if (is_finished(now)) return begin_shutdown(now);
  send_time_ = now + kPollInterval;
  for (auto& [server, progress] : servers_) {
    progress.answer_time = std::min(progress.answer_time, now);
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

void RevocationSubmitter::record_server_id(Progress& progress, std::uint64_t server_id) {
  progress.server_id = get_first_server_id(progress.server_id.value_or(server_id));
  if (server_id == progress.server_id) return;
  first_server_ids_[server_id] = *progress.server_id;
  for (Submission& submission : submissions_) {
    if (submission.server_ids.erase(server_id) != 0) submission.server_ids.insert(*progress.server_id);
  }
}

std::uint64_t RevocationSubmitter::get_first_server_id(std::uint64_t server_id) const {
  while (first_server_ids_.contains(server_id)) server_id = first_server_ids_.at(server_id);
  return server_id;
}

// A repeated submission gets the same ID.
std::uint32_t RevocationSubmitter::assign_submission_id(const Endpoint& server, std::size_t index,
                                                        Progress& progress) const {
  for (int collision_count = 0;; ++collision_count) {
    const auto id = static_cast<std::uint32_t>(compute_cookie(submission_id_key_, collision_count, server, index));
    if (progress.indexes_by_submission_id.try_emplace(id, index).first->second == index) return id;
  }
}

void RevocationSubmitter::fill_window(TimePoint now, const Endpoint& server, Progress& progress) {
  for (; progress.unanswered_send_times.size() < kWindowSize && !progress.queue.empty() &&
         progress.queue.front().first <= now;
       progress.queue.pop_front()) {
    const std::size_t index = progress.queue.front().second;
    if (!submissions_[index].needs_confirmation_from(server)) continue;
    progress.unanswered_send_times[index] = now;
    MessageBuffer buffer;
    const RevocationMessage message{.kind = Kind::kSubmission,
                                    .submission_id = assign_submission_id(server, index, progress),
                                    .revocation = submissions_[index].revocation};
    output_.send_message(server, encode_message(message, key_, buffer));
  }
}

}  // namespace braidcast
