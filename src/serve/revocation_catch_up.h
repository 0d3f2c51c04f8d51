#pragma once

#include <map>

#include "protocol/token_messages.h"

namespace braidcast {

// Decides when a seeder has the pool's revocations, after its start and after a time without contact: when it has asked
// every server that it knows, and has read those that have other revocations. No single answer decides that.
class RevocationCatchUp {
 public:
  // A seeder that reaches no server keeps its state, because it has nobody to learn from.
  [[nodiscard]] bool is_current() const { return is_current_; }
  void restart_catch_up();

  // Returns the servers to query now. Call it at least every 100 ms.
  std::vector<Endpoint> update_peers(TimePoint now, std::span<const MemberRecord> members,
                                     std::span<const Endpoint> publishers);
  // `needs_transfer` is whether `peer` may have revocations that this seeder lacks.
  void record_answer(TimePoint now, const Endpoint& peer, bool needs_transfer);
  void record_own_endpoint(const Endpoint& endpoint);
  void record_fetched_revocation(TimePoint now);
  void record_compared_range(TimePoint now, const Endpoint& peer);

 private:
  enum class PeerState : std::uint8_t { kSilent, kUnread, kRead };
  struct Peer {
    PeerState state = PeerState::kSilent;
    bool is_publisher = false;
    bool has_extended_deadline = false;
    std::size_t compared_range_count = 0;
    TimePoint query_time = kDistantPast;
  };

  void extend_deadline(TimePoint now, Duration extension);
  void finish_if_complete(TimePoint now);

  bool is_current_ = false;
  bool is_running_ = true;
  std::map<Endpoint, Peer> peers_;
  std::size_t compared_range_count_ = 0;
  TimePoint member_answer_time_ = kNever;  // The first.
  TimePoint publisher_answer_time_ = kNever;
  TimePoint transfer_deadline_ = kDistantPast;  // For the peers in kUnread.
};

}  // namespace braidcast
