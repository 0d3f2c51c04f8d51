#pragma once

#include <list>

#include "protocol/node.h"
#include "serve/revocation_catch_up.h"
#include "serve/revocation_transfer.h"

namespace braidcast {

// Spreads revocations among seeders and publishers. A new one is pushed from peer to peer, and periodic comparisons of
// summaries find what that has missed. See journal/tokens.md.
class RevocationExchange {
 public:
  // Sends within the owner's upload cap.
  using SendFunction = std::function<void(TimePoint now, const Endpoint& destination, ByteView message)>;

  // `storage` may be null. `entropy` is fresh for each process.
  RevocationExchange(const SeederKey& key, DataRate upload_cap, RevocationStorage* storage, const Secret& entropy,
                     SendFunction send_datagram);

  // Returns whether `datagram` is an authentic RevocationMessage.
  bool receive_datagram(TimePoint now, const Datagram& datagram);
  // Call it about every 100 ms. A node without `members` and `publishers` starts no comparison.
  void send_due_messages(TimePoint now, std::span<const MemberRecord> members, std::span<const Endpoint> publishers);
  // Asks new members without waiting for that call, since viewers wait for the catch-up.
  void advance_catch_up(TimePoint now, std::span<const MemberRecord> members, std::span<const Endpoint> publishers);
  void set_upload_cap(DataRate upload_cap) { upload_cap_ = upload_cap; }

  [[nodiscard]] const RevocationLog& get_log() const { return log_; }
  // Whether the log may decide which viewers are admitted.
  [[nodiscard]] bool is_current() const { return catch_up_.is_current(); }
  [[nodiscard]] bool is_isolated() const { return contact_time_ == kNever; }

 private:
  // A share of the upload cap. These messages share a queue with heartbeats, and precede media.
  struct Budget {
    double share = 0;
    TokenBucket bucket;
  };
  // A kSaved that waits for the disk.
  struct Confirmation {
    std::uint64_t sync_number = 0;
    Endpoint destination;
    RevocationMessage message;
  };

  struct Contact {
    Endpoint peer;
    TimePoint time;
  };

  void record_contact(TimePoint now, const Endpoint& peer);
  void detect_isolation(TimePoint now);
  void receive_summary(TimePoint now, const Endpoint& peer, const RevocationMessage& message);
  void receive_submission(TimePoint now, const Endpoint& source, RevocationMessage message);
  bool add_revocation(const RevocationMessage& message, std::uint32_t max_count);
  // Returns whether the transfer has ended.
  bool advance_transfer(TimePoint now, const Endpoint& peer, RevocationTransfer& transfer);
  void send_gossip(TimePoint now, std::span<const MemberRecord> members, std::span<const Endpoint> publishers);
  [[nodiscard]] std::uint64_t create_cookie(TimePoint now, const Endpoint& peer) const;
  bool has_budget(TimePoint now, Budget& budget) const;
  // Drops `message` if `budget` is exhausted. Every exchange is retried.
  void send_message(TimePoint now, const Endpoint& peer, RevocationMessage message, Budget& budget);
  DataSize send_message(TimePoint now, const Endpoint& peer, RevocationMessage message);

  RevocationKeys keys_;
  MacKey cookie_key_;
  std::uint64_t server_id_;
  DataRate upload_cap_;
  RevocationStorage* storage_;
  RevocationLog log_;
  Random random_;
  SendFunction send_datagram_;
  // Separate, so that a long list delays no other kind of message.
  Budget query_budget_{0.02};
  Budget summary_budget_{0.02};
  Budget push_budget_{0.03};
  Budget confirmation_budget_{0.02};
  Budget submission_budget_{0.1};
  Budget transfer_budget_{0.15};

  RevocationCatchUp catch_up_;
  std::uint64_t isolation_count_ = 0;
  TimePoint contact_time_ = kNever;  // Of the latest message with a valid cookie. kNever during an isolation.
  Endpoint contact_peer_;
  std::vector<Contact> recent_contacts_;  // The oldest first. One of them gets the second copy of a submission.
  TimePoint fallback_time_ = kDistantPast;
  std::map<Endpoint, RevocationTransfer> transfers_;
  std::vector<Revocation> unpushed_revocations_;
  std::list<Confirmation> confirmations_;
  std::optional<Endpoint> relay_peer_;  // Gets that copy while there is no recent contact.
  TimePoint query_time_ = kDistantPast;
  RevocationSummary announced_summary_;
};

}  // namespace braidcast
