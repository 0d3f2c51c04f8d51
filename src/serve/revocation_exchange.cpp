#include "serve/revocation_exchange.h"

namespace braidcast {
namespace {

using Kind = RevocationMessage::Kind;

// A change is announced at once to this many peers. The periodic announcement reaches the seeders that those miss.
constexpr int kFanOut = 6;
constexpr Duration kAnnouncementInterval = 500ms;
// A peer that answers slowly or falsely occupies only one of them.
constexpr std::size_t kMaxTransferCount = 3;
// The window of requests doubles in each round trip, because most transfers need only the newest entry.
constexpr int kInitialWindowSize = 2;
constexpr std::size_t kMaxWindowSize = 64;
constexpr Duration kRetryInterval = 400ms;
constexpr Duration kTransferTimeout = 2s;
// Of the upload cap. These messages share a queue with heartbeats, and precede media.
constexpr double kTransferShare = 0.2;

}  // namespace

RevocationExchange::RevocationExchange(const SeederKey& key, DataRate upload_cap, RevocationStorage* storage,
                                       std::uint64_t random_seed, NodeOutput& output)
    : key_(derive_revocation_key(derive_issuer_secret(key))),
      log_(key.publisher_public_key, storage),
      random_(random_seed),
      output_(output),
      transfer_rate_(upload_cap * kTransferShare) {}

bool RevocationExchange::receive_datagram(TimePoint now, const Datagram& datagram) {
  const auto message = authenticate_control_message<RevocationMessage>(datagram.payload, key_);
  if (!message) return false;
  const Endpoint& peer = datagram.source;
  if (message->kind == Kind::kAnnouncement && message->summary != log_.get_summary()) {
    send_message(peer, {Kind::kSummary});
  }
  if (message->kind == Kind::kAnnouncement || message->kind == Kind::kSummary) {
    compare_summary(now, peer, message->summary);
  } else if (message->kind == Kind::kRequest && message->index < log_.get_summary().count) {
    send_transfer_message(now, peer, {Kind::kEntry, {}, message->index, log_.get_revocation(message->index)});
  } else if (message->kind == Kind::kEntry) {
    receive_entry(now, peer, *message);
  } else if (message->kind == Kind::kSubmission) {
    if (const auto index = log_.add_revocation(message->revocation)) {
      send_message(peer, {log_.is_saved(*index) ? Kind::kSaved : Kind::kAccepted, {}, message->index});
    }
  }
  return true;
}

void RevocationExchange::send_due_messages(TimePoint now, std::span<const MemberRecord> members,
                                           std::span<const Endpoint> publishers) {
  std::erase_if(transfers_, [&](const auto& entry) { return now - entry.second.reply_time > kTransferTimeout; });
  for (auto& [peer, transfer] : transfers_) {
    for (auto& [index, request_time] : transfer.request_times) {
      if (now - request_time < kRetryInterval) continue;
      request_time = now;
      send_transfer_message(now, peer, {Kind::kRequest, {}, index});
    }
  }

  const std::size_t peer_count = members.size() + publishers.size();
  const bool has_changed = announced_summary_ != log_.get_summary();
  if (peer_count == 0 || (!has_changed && now < announcement_time_)) return;
  announced_summary_ = log_.get_summary();
  announcement_time_ = now + kAnnouncementInterval;
  for (std::size_t count = std::min<std::size_t>(has_changed ? kFanOut : 1, peer_count); count > 0; --count) {
    const std::size_t index = random_.draw_index(peer_count);
    send_message(index < members.size() ? members[index].endpoint : publishers[index - members.size()],
                 {Kind::kAnnouncement});
  }
}

void RevocationExchange::compare_summary(TimePoint now, const Endpoint& peer, const RevocationSummary& summary) {
  const RevocationSummary& own_summary = log_.get_summary();
  if (summary == own_summary || summary.count < own_summary.count || summary.count > kMaxRevocationCount ||
      own_summary.count >= kMaxRevocationCount || transfers_.size() == kMaxTransferCount) {
    return;
  }
  const auto [entry, is_new] = transfers_.try_emplace(peer, Transfer{summary.count, now});
  if (is_new) request_entries(now, peer, entry->second, kInitialWindowSize);
}

void RevocationExchange::receive_entry(TimePoint now, const Endpoint& peer, const RevocationMessage& message) {
  const auto entry = transfers_.find(peer);
  if (entry == transfers_.end() || entry->second.request_times.erase(message.index) == 0) return;
  Transfer& transfer = entry->second;
  transfer.reply_time = now;
  const bool needs_more = log_.add_revocation(message.revocation) && message.summary != log_.get_summary();
  if (needs_more) request_entries(now, peer, transfer, 2);
  if (!needs_more || transfer.request_times.empty()) transfers_.erase(entry);
}

void RevocationExchange::request_entries(TimePoint now, const Endpoint& peer, Transfer& transfer, int count) {
  for (; count > 0 && transfer.unrequested_count > 0 && transfer.request_times.size() < kMaxWindowSize; --count) {
    transfer.request_times[--transfer.unrequested_count] = now;
    send_transfer_message(now, peer, {Kind::kRequest, {}, transfer.unrequested_count});
  }
}

void RevocationExchange::send_transfer_message(TimePoint now, const Endpoint& peer, RevocationMessage message) {
  transfer_budget_.set_rate(now, transfer_rate_, transfer_rate_ * kRetryInterval);
  if (transfer_budget_.has_tokens(now, {0}))
    transfer_budget_.consume_tokens(now, send_message(peer, std::move(message)));
}

DataSize RevocationExchange::send_message(const Endpoint& peer, RevocationMessage message) {
  message.summary = log_.get_summary();
  MessageBuffer buffer;
  const ByteView payload = encode_message(message, key_, buffer);
  output_.send_message(peer, payload);
  return {std::ssize(payload)};
}

}  // namespace braidcast
