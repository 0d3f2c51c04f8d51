#pragma once

#include <absl/container/flat_hash_map.h>

#include "publisher/feed_selection.h"
#include "publisher/member_directory.h"
#include "publisher/registration.h"

namespace braidcast {

struct RegistryConfig {
  Secret entropy{};
  DataRate upload_cap;
  Duration clock_offset{};  // Stream time minus the node's time.
};

// Tracks which seeders are live, what they have acknowledged and which of them the publisher feeds.
class SeederRegistry {
 public:
  // `signer` must outlive the registry.
  SeederRegistry(const RegistryConfig& config, const Signer& signer);

  // Records an authenticated `heartbeat` from `source`, unless it is a replay or lacks a fresh cookie. Returns a reply
  // with the registration and membership fields.
  HeartbeatReply accept_heartbeat(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat, bool is_relayed);
  // Call it last: the changes that `heartbeat` asks for take the rest of the datagram.
  void add_directory_update(const Heartbeat& heartbeat, bool is_relayed, HeartbeatReply& reply) const;
  // Whether `heartbeat` has waited for so long that its sender would discard the reply, as after a pause.
  [[nodiscard]] bool is_stale(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat) const;
  void record_queue_delay(TimePoint now, Duration delay) { cpu_limiter_.add_queue_delay(now, delay, get_fed_count()); }
  // Raises the quorum until the seeders that reach only the active publisher, through relays, have had time to
  // register.
  void await_relayed_seeders(TimePoint now);
  // Expires silent seeders and selects the fed ones. `stream_rate` counts IP bytes.
  void update_registrations(TimePoint now, DataRate stream_rate, bool has_backlog = false);
  // What the link carries, at most the upload cap. It limits the fed seeders.
  void set_uplink_rate(DataRate rate);
  [[nodiscard]] bool is_uplink_limited() const {
    return uplink_rate_ < config_.upload_cap && feed_limit_ < direct_count_;
  }

  // For the ProgressMonitor; these are in seeder_progress.cpp.
  // Marks the seeders that are late with a segment that still awaits its quorum.
  void mark_lagging_seeders(TimePoint now, const ReplicatedSegment& segment);
  // Call it once for each published segment, when its acknowledgements are due.
  void assess_seeders(TimePoint now, const ReplicatedSegment& segment);
  // For a `segment` that does not reach three seeders.
  void replace_feeds(TimePoint now, SegmentNumber epoch, SegmentNumber segment, bool has_recent_commit);
  void reset_progress();
  [[nodiscard]] int count_holders(SegmentNumber epoch, SegmentNumber segment) const;
  // Whether a third of the fed seeders lack `segment`, without having just started.
  [[nodiscard]] bool has_late_feeds(TimePoint now, SegmentNumber epoch, SegmentNumber segment) const;
  // False while failures or restarts of seeders explain that a segment has under three holders.
  [[nodiscard]] bool has_responsive_seeders(TimePoint now) const;

  // Whether it hears no seeder or has too few, and had enough within the last kRetentionDuration.
  [[nodiscard]] bool is_awaiting_seeders(TimePoint now) const;
  [[nodiscard]] bool can_pool_copy_quickly() const { return can_pool_copy_ && !is_pool_distant_; }
  [[nodiscard]] int get_live_count() const { return live_count_; }
  [[nodiscard]] int get_lagging_count() const { return lagging_count_; }
  [[nodiscard]] int get_fed_count() const { return feeds_.get_fed_count(); }
  // The acknowledgements that publish a segment.
  [[nodiscard]] int get_quorum() const;
  // Whether enough seeders hold `segment`, and in enough sites.
  [[nodiscard]] bool has_quorum(TimePoint now, SegmentNumber epoch, SegmentNumber segment) const;
  [[nodiscard]] const Registrations& get_registrations() const { return registrations_; }
  // The longest interval that a reply now asks for.
  [[nodiscard]] Duration get_max_heartbeat_interval() const;

  // See Registration::is_voter. Includes those that must yet replace failed ones.
  [[nodiscard]] int get_voter_count() const;
  // The voters that report at least `activity`, and the live seeders that report `standby_id`. Both take constant time.
  [[nodiscard]] int count_activity_reports(PublisherActivity activity) const;
  [[nodiscard]] int count_standby_reports(StandbyId standby_id) const;
  [[nodiscard]] int count_voters_live_since(TimePoint time) const;
  // Counts the live seeders whose latest heartbeat satisfies `predicate`.
  template <typename Predicate>
  [[nodiscard]] int count_live_seeders(Predicate predicate) const {
    int seeder_count = 0;
    for (const auto& [source, entry] : registrations_) seeder_count += entry.is_live && predicate(entry.heartbeat);
    return seeder_count;
  }

 private:
  [[nodiscard]] bool is_acceptable(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat,
                                   bool is_relayed) const;
  void check_contact(TimePoint now);
  void record_unregistered_seeder(TimePoint now, const Endpoint& source);
  [[nodiscard]] bool is_regaining_contact() const { return count_before_contact_ > 0; }
  // Returns the entry of the process that sent the acceptable `heartbeat`, which is moved to `source` if that is the
  // better route.
  Registrations::iterator update_route(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat,
                                       bool is_relayed);
  Registrations::iterator remove_registration(Registrations::iterator entry);
  void set_live(Registration& registration, bool is_live);
  void set_required_timely_count(Registration& registration, int count);
  void count_vote(const Registration& registration, int step);
  void update_record(TimePoint now, Registration& registration);
  void remove_record(Registration& registration);
  [[nodiscard]] Duration compute_directory_page_interval() const;

  RegistryConfig config_;
  const Signer& signer_;
  MacKey cookie_key_;
  MemberDirectory directory_;
  Registrations registrations_;
  absl::flat_hash_map<ProcessId, Endpoint> process_sources_;  // The key of each registration.
  absl::flat_hash_map<Endpoint, TimePoint> expired_seeders_;  // The expiry times, by member endpoint.
  int live_count_ = 0;
  int direct_count_ = 0;  // The live seeders without a relay, at the last scan.
  int lagging_count_ = 0;
  int voter_count_ = 0;
  absl::flat_hash_map<PublisherActivity, int> activity_counts_;  // Of the voters.
  absl::flat_hash_map<StandbyId, int> standby_counts_;           // Of the live seeders.
  TimePoint next_scan_time_ = kDistantPast;
  FeedSelector feeds_;
  CpuFeedLimiter cpu_limiter_;
  int feed_limit_ = 0;
  DataRate uplink_rate_ = config_.upload_cap;
  bool can_pool_copy_ = false;
  bool is_pool_distant_ = false;
  TimePoint last_heartbeat_time_ = kDistantPast;
  TimePoint sufficiency_time_ = kDistantPast;  // Of the last heartbeat that found kMinHolderCount seeders live.
  TimePoint contact_start_time_{};             // The end of the last silence from every seeder.
  // The seeders known then. Until they have had time to return, the first few must not form a quorum by themselves.
  int count_before_contact_ = 0;
  TimePoint discovery_end_time_ = kDistantPast;  // Set while the size of the pool is unknown.
  std::vector<Endpoint> unregistered_sources_;   // Were sent a cookie in that period, which lasts until they register.
};

}  // namespace braidcast
