#pragma once

#include <map>

#include "common/random.h"
#include "common/token_bucket.h"
#include "protocol/node.h"
#include "serve/revocation_log.h"

namespace braidcast {

// Spreads revocations among seeders and publishers by gossip. Peers compare summaries, and one whose log is not longer
// reads the other's from the newest entry until the summaries agree. See journal/tokens.md.
class RevocationExchange {
 public:
  RevocationExchange(const SeederKey& key, DataRate upload_cap, RevocationStorage* storage, std::uint64_t random_seed,
                     NodeOutput& output);

  // Returns whether `datagram` is an authentic RevocationMessage.
  bool receive_datagram(TimePoint now, const Datagram& datagram);
  // Call it about every 100 ms. A node without `members` and `publishers` only answers.
  void send_due_messages(TimePoint now, std::span<const MemberRecord> members, std::span<const Endpoint> publishers);

  [[nodiscard]] RevocationLog& get_log() { return log_; }

 private:
  // The reading of one peer's log.
  struct Transfer {
    std::uint32_t unrequested_count = 0;
    TimePoint reply_time;
    std::map<std::uint64_t, TimePoint> request_times;  // Of the unanswered requests, by index.
  };

  void compare_summary(TimePoint now, const Endpoint& peer, const RevocationSummary& summary);
  void receive_entry(TimePoint now, const Endpoint& peer, const RevocationMessage& message);
  void request_entries(TimePoint now, const Endpoint& peer, Transfer& transfer, int count);
  // Sends a kRequest or a kEntry, unless that would exceed `transfer_budget_`. The requester retries.
  void send_transfer_message(TimePoint now, const Endpoint& peer, RevocationMessage message);
  DataSize send_message(const Endpoint& peer, RevocationMessage message);

  MacKey key_;
  RevocationLog log_;
  Random random_;
  NodeOutput& output_;
  TokenBucket transfer_budget_;
  DataRate transfer_rate_;
  std::map<Endpoint, Transfer> transfers_;
  TimePoint announcement_time_ = kDistantPast;
  std::optional<RevocationSummary> announced_summary_;
};

}  // namespace braidcast
