#include "serve/revocation_catch_up.h"

namespace braidcast {
namespace {

constexpr Duration kSilentQueryInterval = 200ms;
constexpr Duration kUnreadQueryInterval = 500ms;
// The wait for silent servers once a publisher and a member have answered: more than the longest round trip.
constexpr Duration kShortAnswerTimeout = 400ms;
// The wait while only one kind has answered. The other kind may have the only persistent disks.
constexpr Duration kLongAnswerTimeout = 1500ms;
// A summary proves nothing, so the wait for a transfer lasts only while signed revocations arrive. The occasional new
// one must not suffice for that.
constexpr Duration kTransferTimeout = 5s;
constexpr Duration kExtensionPerRevocation = 500ms;
// At a low cap, comparing long histories outlasts kTransferTimeout. Sums are unsigned, so only one comparison per peer
// extends the wait, and only three in total.
constexpr Duration kExtensionPerRange = 200ms;
constexpr std::size_t kMaxComparedRangeCount = 3 * HashRange::kChildCount;

}  // namespace

void RevocationCatchUp::restart_catch_up() {
  const bool was_current = is_current_;
  *this = {};
  is_current_ = was_current;
}

std::vector<Endpoint> RevocationCatchUp::update_peers(TimePoint now, std::span<const MemberRecord> members,
                                                      std::span<const Endpoint> publishers) {
  if (!is_running_) return {};
  std::vector<Endpoint> due_peers;
  const auto update_peer = [&](const Endpoint& endpoint, bool is_publisher) {
    Peer& peer = peers_[endpoint];
    peer.is_publisher = is_publisher;
    const Duration interval = peer.state == PeerState::kSilent ? kSilentQueryInterval : kUnreadQueryInterval;
    if (peer.state == PeerState::kRead || now - peer.query_time < interval) return;
    peer.query_time = now;
    due_peers.push_back(endpoint);
  };
  for (const Endpoint& publisher : publishers) update_peer(publisher, true);
  for (const MemberRecord& member : members) update_peer(member.endpoint, false);
  finish_if_complete(now);
  return due_peers;
}

void RevocationCatchUp::record_answer(TimePoint now, const Endpoint& peer, bool needs_transfer) {
  if (!is_running_) return;
  is_current_ = false;
  Peer& entry = peers_[peer];
  TimePoint& answer_time = entry.is_publisher ? publisher_answer_time_ : member_answer_time_;
  answer_time = std::min(answer_time, now);
  entry.state = needs_transfer ? PeerState::kUnread : PeerState::kRead;
  if (needs_transfer && !std::exchange(entry.has_extended_deadline, true)) transfer_deadline_ = now + kTransferTimeout;
  finish_if_complete(now);
}

void RevocationCatchUp::record_own_endpoint(const Endpoint& endpoint) {
  if (const auto entry = peers_.find(endpoint); entry != peers_.end()) entry->second.state = PeerState::kRead;
}

void RevocationCatchUp::record_fetched_revocation(TimePoint now) { extend_deadline(now, kExtensionPerRevocation); }

void RevocationCatchUp::record_compared_range(TimePoint now, const Endpoint& peer) {
  if (is_running_ && ++peers_[peer].compared_range_count <= HashRange::kChildCount &&
      ++compared_range_count_ <= kMaxComparedRangeCount) {
    extend_deadline(now, kExtensionPerRange);
  }
}

void RevocationCatchUp::extend_deadline(TimePoint now, Duration extension) {
  transfer_deadline_ = std::min(transfer_deadline_ + extension, now + kTransferTimeout);
}

void RevocationCatchUp::finish_if_complete(TimePoint now) {
  const auto has_peer = [this](PeerState state) {
    return std::ranges::any_of(peers_, [&](const auto& entry) { return entry.second.state == state; });
  };
  const auto [first_time, second_time] = std::minmax(member_answer_time_, publisher_answer_time_);
  const bool has_answers = second_time == kNever
                               ? first_time <= now - kLongAnswerTimeout
                               : second_time <= now - kShortAnswerTimeout || !has_peer(PeerState::kSilent);
  if (!has_answers || (now < transfer_deadline_ && has_peer(PeerState::kUnread))) return;
  is_current_ = true;
  is_running_ = false;
  peers_.clear();
}

}  // namespace braidcast
