#include "runtime/revocation_submitter.h"

namespace braidcast {
namespace {

using Kind = RevocationMessage::Kind;

constexpr std::size_t kWindowSize = 128;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kRetryInterval = 400ms;
// The wait for the other servers. Gossip reaches them anyway, and one of them may be down.
constexpr Duration kLingerDuration = 1s;

}  // namespace

RevocationSubmitter::RevocationSubmitter(const RevocationSubmitterConfig& config, NodeOutput& output)
    : output_(output),
      key_(derive_revocation_key(config.key.issuer_secret)),
      first_index_(derive_random_seed(generate_secret(), "submission")) {
  for (std::span token_ids = config.token_ids; !token_ids.empty();) {
    const std::size_t count = std::min<std::size_t>(token_ids.size(), Revocation::kMaxTokenCount);
    revocations_.push_back(sign_revocation(config.key, token_ids.first(count)));
    token_ids = token_ids.subspan(count);
  }
  for (const Endpoint& server : config.servers) servers_[server] = {};
}

int RevocationSubmitter::count_finished_servers() const {
  return static_cast<int>(std::ranges::count_if(servers_, [this](const auto& entry) {
    const Progress& progress = entry.second;
    return progress.sent_count == revocations_.size() && progress.unanswered_send_times.empty() &&
           progress.unsaved_indexes.empty();
  }));
}

void RevocationSubmitter::receive_datagram(TimePoint now, const Datagram& datagram) {
  const auto server = servers_.find(datagram.source);
  const auto message = authenticate_control_message<RevocationMessage>(datagram.payload, key_);
  if (server == servers_.end() || !message || (message->kind != Kind::kAccepted && message->kind != Kind::kSaved))
    return;
  Progress& progress = server->second;
  const std::uint64_t index = message->index - first_index_;
  if (progress.unanswered_send_times.erase(index) == 0) return;
  has_answer_ = true;
  if (message->kind == Kind::kAccepted) progress.unsaved_indexes.push_back(index);
  fill_window(now, server->first, progress, message->kind == Kind::kSaved);
}

void RevocationSubmitter::process_timeouts(TimePoint now) {
  const int finished_count = count_finished_servers();
  if (finished_count > 0) end_time_ = std::min(end_time_, now + kLingerDuration);
  if (finished_count == std::ssize(servers_) || now >= end_time_) return begin_shutdown(now);
  send_time_ = now + kPollInterval;
  for (auto& [server, progress] : servers_) {
    for (auto& [index, send_time] : progress.unanswered_send_times) {
      if (now - send_time < kRetryInterval) continue;
      send_time = now;
      submit_revocation(server, index);
    }
    fill_window(now, server, progress, true);
  }
}

void RevocationSubmitter::begin_shutdown(TimePoint /*now*/) {
  send_time_ = kNever;
  output_.emit_event(FinishedEvent{});
}

void RevocationSubmitter::fill_window(TimePoint now, const Endpoint& server, Progress& progress,
                                      bool includes_unsaved) {
  while (progress.unanswered_send_times.size() < kWindowSize) {
    std::size_t index = 0;
    if (progress.sent_count < revocations_.size()) {
      index = progress.sent_count++;
    } else if (includes_unsaved && !progress.unsaved_indexes.empty()) {
      index = progress.unsaved_indexes.back();
      progress.unsaved_indexes.pop_back();
    } else {
      return;
    }
    progress.unanswered_send_times[index] = now;
    submit_revocation(server, index);
  }
}

void RevocationSubmitter::submit_revocation(const Endpoint& server, std::size_t index) {
  MessageBuffer buffer;
  const RevocationMessage message{Kind::kSubmission, {}, first_index_ + index, revocations_[index]};
  output_.send_message(server, encode_message(message, key_, buffer));
}

}  // namespace braidcast
