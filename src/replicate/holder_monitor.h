// Finds out whether this seeder's segments have three live holders, and asks other seeders to fetch them if not.
//
// It exchanges Inventories with two peers that hold what it holds, which needs no publisher. When they fail or
// lose segments, it tries all members and former members, and asks a group of those that answer to fetch the
// under-replicated segments. The group's members then agree on who fetches what, and know whom to fetch the rest from.
#pragma once

#include "common/random.h"
#include "common/token_bucket.h"
#include "protocol/node.h"
#include "replicate/inventory_validator.h"
#include "replicate/member_table.h"
#include "replicate/probe_timer.h"
#include "serve/replica_store.h"

namespace braidcast {

// A peer's request to fetch segments that have under three live holders.
struct ReplicationRequest {
  Endpoint holder;
  SegmentSet segments;
  std::vector<MemberRecord> group;  // The seeders that are to fetch them.
};

enum class InventoryResult : std::uint8_t {
  kNone,
  kUnverifiedReplicationRequest,  // The sender has been challenged, and may be sent one Hello.
  kReplicationRequest,
};

class HolderMonitor {
 public:
  // The references must outlive the monitor.
  HolderMonitor(const MessageKey& control_key, DataRate upload_cap, const Secret& entropy, const ReplicaStore& store,
                MemberTable& members, NodeOutput& output);

  // `endpoint` is the address under which a publisher lists this seeder. Until then it believes its peers.
  void set_own_endpoint(const Endpoint& endpoint) {
    own_endpoint_ = endpoint;
    is_registered_ = true;
  }
  // The measured rate of its link, if that is below the configured cap.
  void set_upload_cap(DataRate upload_cap) { upload_cap_ = upload_cap; }
  [[nodiscard]] std::optional<Endpoint> get_own_endpoint() const { return own_endpoint_; }

  // `inventory` has a valid MAC, and had `size` bytes.
  InventoryResult receive_inventory(TimePoint now, const Inventory& inventory, std::size_t size);
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

  // The current replication requests to segments that this seeder lacks, those with the most segments first.
  [[nodiscard]] std::vector<const ReplicationRequest*> find_replication_requests(TimePoint now) const;
  // The seeders that answer, while any of its segments lacks holders.
  [[nodiscard]] std::vector<MemberRecord> list_restoration_peers() const;
  [[nodiscard]] bool has_contacts() const { return !contacts_.empty(); }
  // Whether some peers answer, and none of them holds `segment`.
  [[nodiscard]] bool is_missing_from_peers(TimePoint now, SegmentNumber segment) const;

 private:
  // A peer whose address is validated.
  struct Contact {
    MemberRecord record;
    SegmentSet segments;
    TimePoint report_time = kDistantPast;    // Of `segments` and `replication_request`.
    TimePoint exchange_time = kDistantPast;  // Of the last probe in either direction.
    ProbeTimer timer;
    Cookie cookie;
    ReplicationRequest replication_request;
    bool needs_records = false;
    bool is_monitored = false;  // It counts as one of the three holders of a segment.
  };

  // Updates the monitored peers, the under-replicated segments and the group. Returns whether the group has changed.
  bool assess_holders(TimePoint now);
  void update_next_timeout();
  void search_for_peers(TimePoint now, bool has_enough_peers);
  // Keeps no state. Returns false if no challenge fits the amplification limit.
  bool send_challenge(TimePoint now, const Inventory& probe, const MemberRecord& sender, std::size_t probe_size,
                      bool is_new);
  Inventory make_inventory(TimePoint now, const MemberRecord& recipient, Inventory::Kind kind);
  // Returns the size on the wire.
  DataSize send_inventory(Inventory inventory);
  [[nodiscard]] Contact* find_contact(const Endpoint& endpoint);
  [[nodiscard]] Duration get_probe_interval() const;
  [[nodiscard]] Duration get_probe_interval(const MemberRecord& peer) const;
  [[nodiscard]] Duration get_silence_timeout(const MemberRecord& peer) const;
  [[nodiscard]] bool is_responsive(TimePoint now, const Contact& contact) const;

  MessageKey control_key_;
  DataRate upload_cap_;
  TokenBucket challenge_budget_;
  const ReplicaStore& store_;
  MemberTable& members_;
  NodeOutput& output_;
  InventoryValidator validator_;
  Random random_;
  std::optional<Endpoint> own_endpoint_;
  bool is_registered_ = false;
  bool is_replication_request_truncated_ = false;
  std::vector<Contact> contacts_;  // Oldest first.
  SegmentSet under_replicated_segments_;
  std::vector<MemberRecord> group_;
  TimePoint deficit_time_ = kDistantPast;  // Since when segments are under-replicated although enough peers answer.
  std::size_t search_index_;
  int search_count_ = 1;
  TimePoint next_search_time_ = kDistantPast;
  TimePoint next_update_time_ = kDistantPast;
  TimePoint next_timeout_ = kDistantPast;
};

}  // namespace braidcast
