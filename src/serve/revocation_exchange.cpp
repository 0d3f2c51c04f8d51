#include "serve/revocation_exchange.h"

#include <set>

#include "serve/authenticator.h"

namespace braidcast {
namespace {

using Kind = RevocationMessage::Kind;

// A change goes at once to this many peers. The periodic query reaches the seeders that those miss.
constexpr std::size_t kFanOut = 6;
constexpr std::size_t kMaxPushCount = 16;  // Per call of send_due_messages.
constexpr Duration kQueryInterval = 500ms;
// Without an answer for this long, it queries on every call, so that dead members do not look like an isolation.
constexpr Duration kSilenceThreshold = 800ms;
// It then also queries the publishers and the last peer that answered, which may be its only paths to the pool.
constexpr Duration kFallbackInterval = 1s;
constexpr Duration kIsolationTimeout = 4s;
// A cookie is valid in the period of its creation and in the next.
constexpr Duration kCookiePeriod = 5s;
// A peer that answers slowly or falsely occupies only one of them.
constexpr std::size_t kMaxTransferCount = 3;
constexpr double kRequestShare = 0.02;  // Of the upload cap, for each transfer.
// A server that has this many revocations fewer than another is reading a history, which it does not push.
constexpr std::uint64_t kMaxCountDeficit = 128;
constexpr std::size_t kMaxContactCount = 8;
constexpr Duration kBudgetDuration = 400ms;
constexpr DataSize kMinBudgetDepth{1500};
constexpr std::size_t kMaxConfirmationCount = 20'000;

}  // namespace

RevocationExchange::RevocationExchange(const SeederKey& key, DataRate upload_cap, RevocationStorage* storage,
                                       const Secret& entropy, SendFunction send_datagram)
    : keys_(key),
      cookie_key_(derive_mac_key(entropy, "revocation cookie")),
      server_id_(derive_random_seed(entropy, "revocation server ID")),
      upload_cap_(upload_cap),
      storage_(storage),
      log_(key.publisher_public_key, storage),
      random_(derive_random_seed(entropy, "gossip")),
      send_datagram_(std::move(send_datagram)) {}

bool RevocationExchange::receive_datagram(TimePoint now, const Datagram& datagram) {
  auto message = authenticate_control_message<RevocationMessage>(datagram.payload, keys_.server_key);
  if (!message) {
    message = authenticate_control_message<RevocationMessage>(datagram.payload, keys_.submission_key);
    if (!message || message->kind != Kind::kSubmission || message->submitter) return false;
  }
  detect_isolation(now);
  const Endpoint& peer = datagram.source;
  const Kind kind = message->kind;
  if (kind == Kind::kQuery)
    send_message(now, peer, {.kind = Kind::kSummary, .echoed_cookie = message->cookie}, summary_budget_);
  if (kind == Kind::kSubmission) receive_submission(now, peer, *message);
  const bool has_new_revocation = kind == Kind::kEntry && add_revocation(*message, kMaxReplicatedRevocationCount);

  if (message->echoed_cookie != create_cookie(now, peer) &&
      message->echoed_cookie != create_cookie(now - kCookiePeriod, peer)) {
    return true;
  }
  if (message->server_id == server_id_) {
    catch_up_.record_own_endpoint(peer);
    return true;
  }
  record_contact(now, peer);
  if (kind == Kind::kSummary || kind == Kind::kFinalSummary) {
    receive_summary(now, peer, *message);
  } else if (auto answer = kind == Kind::kRequest ? answer_range_request(log_, message->range) : std::nullopt) {
    answer->echoed_cookie = message->cookie;
    send_message(now, peer, std::move(*answer), transfer_budget_);
  } else if (const auto submitter = std::exchange(message->submitter, {}); submitter && kind == Kind::kSaved) {
    send_message(now, *submitter, *message, summary_budget_);
  } else if (const auto entry = transfers_.find(peer);
             entry != transfers_.end() && kind >= Kind::kChildSums && kind <= Kind::kEntry &&
             entry->second.receive_answer(now, *message, has_new_revocation)) {
    if (has_new_revocation) catch_up_.record_fetched_revocation(now);
    if (is_shared_top_level_range(log_, *message)) catch_up_.record_compared_range(now, peer);
    if (advance_transfer(now, peer, entry->second)) transfers_.erase(entry);
  }
  return true;
}

void RevocationExchange::send_due_messages(TimePoint now, std::span<const MemberRecord> members,
                                           std::span<const Endpoint> publishers) {
  detect_isolation(now);
  for (; !confirmations_.empty() && confirmations_.front().sync_number <= storage_->get_finished_sync() &&
         has_budget(now, confirmation_budget_);
       confirmations_.pop_front()) {
    send_message(now, confirmations_.front().destination, confirmations_.front().message, confirmation_budget_);
  }
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    entry->second.queue_retries(now);
    entry = advance_transfer(now, entry->first, entry->second) ? transfers_.erase(entry) : std::next(entry);
  }
  advance_catch_up(now, members, publishers);
  send_gossip(now, members, publishers);
  unpushed_revocations_.clear();
}

void RevocationExchange::advance_catch_up(TimePoint now, std::span<const MemberRecord> members,
                                          std::span<const Endpoint> publishers) {
  for (const Endpoint& peer : catch_up_.update_peers(now, members, publishers))
    send_message(now, peer, {Kind::kQuery}, query_budget_);
}

void RevocationExchange::record_contact(TimePoint now, const Endpoint& peer) {
  contact_time_ = now;
  contact_peer_ = peer;
  std::erase_if(recent_contacts_, [&](const Contact& contact) { return contact.peer == peer; });
  if (recent_contacts_.size() == kMaxContactCount) recent_contacts_.erase(recent_contacts_.begin());
  recent_contacts_.push_back({peer, now});
}

// A pause of the process counts too. The answers that waited in its socket are old, so their cookies become invalid.
void RevocationExchange::detect_isolation(TimePoint now) {
  if (contact_time_ > now - kIsolationTimeout) return;
  contact_time_ = kNever;
  ++isolation_count_;
  transfers_.clear();
  catch_up_.restart_catch_up();
}

void RevocationExchange::receive_summary(TimePoint now, const Endpoint& peer, const RevocationMessage& message) {
  const bool is_different = message.summary != log_.get_summary();
  if (is_different && message.kind == Kind::kSummary)
    send_message(now, peer, {.kind = Kind::kFinalSummary, .echoed_cookie = message.cookie}, summary_budget_);
  const bool needs_transfer = is_different && message.summary.count > 0;
  catch_up_.record_answer(now, peer, needs_transfer);
  if (!needs_transfer || transfers_.size() == kMaxTransferCount) return;
  const auto [entry, is_new] = transfers_.try_emplace(peer, now, log_, upload_cap_ * kRequestShare, message.cookie);
  if (is_new) advance_transfer(now, peer, entry->second);
}

// The submitter may reach only this server, so a peer gets the submission too, and answers through this server.
void RevocationExchange::receive_submission(TimePoint now, const Endpoint& source, RevocationMessage message) {
  if (log_.is_withdrawn(message.revocation.certificate.issuer_id)) return;
  // A list that has grown is cut into other revocations, which must not fill the log.
  if (!log_.has_token_ids(message.revocation) && !add_revocation(message, kMaxRevocationCount)) return;
  if (storage_ != nullptr && confirmations_.size() < kMaxConfirmationCount) {
    confirmations_.push_back({storage_->request_sync(),
                              source,
                              {.kind = Kind::kSaved,
                               .echoed_cookie = message.cookie,
                               .submission_id = message.submission_id,
                               .submitter = message.submitter}});
  }
  if (std::exchange(message.submitter, source)) return;
  send_message(now, source, {.kind = Kind::kAccepted, .submission_id = message.submission_id}, summary_budget_);
  std::erase_if(recent_contacts_, [&](const Contact& contact) { return contact.time <= now - kIsolationTimeout; });
  if (!recent_contacts_.empty()) relay_peer_ = recent_contacts_[random_.draw_index(recent_contacts_.size())].peer;
  if (relay_peer_) send_message(now, *relay_peer_, std::move(message), submission_budget_);
}

bool RevocationExchange::add_revocation(const RevocationMessage& message, std::uint32_t max_count) {
  if (!log_.add_revocation(message.revocation, max_count)) return false;
  const bool was_requested = message.echoed_cookie != 0;
  if (was_requested && message.summary.count > log_.get_summary().count + kMaxCountDeficit) return true;
  // The smallest first, so that a single token overtakes a long list.
  const auto get_size = [](const Revocation& revocation) { return revocation.token_ids.size(); };
  unpushed_revocations_.insert(
      std::ranges::upper_bound(unpushed_revocations_, get_size(message.revocation), {}, get_size), message.revocation);
  if (unpushed_revocations_.size() > kMaxPushCount) unpushed_revocations_.pop_back();
  return true;
}

bool RevocationExchange::advance_transfer(TimePoint now, const Endpoint& peer, RevocationTransfer& transfer) {
  if (transfer.has_failed(now)) return true;
  while (auto request = transfer.dequeue_request(now)) send_message(now, peer, std::move(*request));
  if (transfer.is_complete()) catch_up_.record_answer(now, peer, /*needs_transfer=*/false);
  return transfer.is_complete();
}

void RevocationExchange::send_gossip(TimePoint now, std::span<const MemberRecord> members,
                                     std::span<const Endpoint> publishers) {
  const std::size_t peer_count = members.size() + publishers.size();
  if (peer_count == 0) return;
  const auto get_peer = [&](std::size_t index) {
    return index < members.size() ? members[index].endpoint : publishers[index - members.size()];
  };
  relay_peer_ = get_peer(random_.draw_index(peer_count));

  const bool is_silent = contact_time_ <= now - kSilenceThreshold;
  if (is_silent && now - fallback_time_ >= kFallbackInterval) {
    fallback_time_ = now;
    std::set<Endpoint> peers(publishers.begin(), publishers.end());
    peers.insert(contact_peer_);
    for (const Endpoint& peer : peers) send_message(now, peer, {Kind::kQuery}, query_budget_);
  }
  const bool has_changed = std::exchange(announced_summary_, log_.get_summary()) != log_.get_summary();
  if (!has_changed && now - query_time_ < kQueryInterval && !is_silent) return;
  query_time_ = now;
  std::set<std::size_t> indexes;
  while (indexes.size() < std::min(has_changed ? kFanOut : 1, peer_count))
    indexes.insert(random_.draw_index(peer_count));
  for (const Revocation& revocation : unpushed_revocations_) {
    for (const std::size_t index : indexes)
      send_message(now, get_peer(index), {.kind = Kind::kEntry, .revocation = revocation}, push_budget_);
  }
  for (const std::size_t index : indexes) send_message(now, get_peer(index), {Kind::kQuery}, query_budget_);
}

std::uint64_t RevocationExchange::create_cookie(TimePoint now, const Endpoint& peer) const {
  return compute_cookie(cookie_key_, (now - kDistantPast) / kCookiePeriod, peer, isolation_count_);
}

bool RevocationExchange::has_budget(TimePoint now, Budget& budget) const {
  const DataRate rate = upload_cap_ * budget.share;
  budget.bucket.set_rate(now, rate, std::max(kMinBudgetDepth, rate * kBudgetDuration));
  return budget.bucket.has_tokens(now, {0});
}

void RevocationExchange::send_message(TimePoint now, const Endpoint& peer, RevocationMessage message, Budget& budget) {
  if (has_budget(now, budget)) budget.bucket.consume_tokens(now, send_message(now, peer, std::move(message)));
}

DataSize RevocationExchange::send_message(TimePoint now, const Endpoint& peer, RevocationMessage message) {
  message.summary = log_.get_summary();
  message.cookie = create_cookie(now, peer);
  if (message.server_id == 0) message.server_id = server_id_;  // A relayed kSaved keeps its own.
  MessageBuffer buffer;
  const ByteView payload = encode_message(message, keys_.select_key(message), buffer);
  send_datagram_(now, peer, payload);
  return DataSize{std::ssize(payload)} + peer.get_header_size();
}

}  // namespace braidcast
