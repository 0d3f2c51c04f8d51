#pragma once

#include <memory>
#include <vector>

#include "replicate/replicator.h"
#include "seeder/audience_meter.h"
#include "seeder/final_commits.h"
#include "seeder/publisher_client.h"
#include "seeder/stream_admission.h"
#include "serve/server.h"
#include "serve/uplink_prober.h"

namespace braidcast {

// The resolution of sender replacement and eviction. Parts, acknowledgements and commits do not wait for it.
inline constexpr Duration kSeederUpdateInterval = 100ms;
// A gap this long between calls means that the process was paused, and that what it knows is old.
inline constexpr Duration kSeederPauseThreshold = 1s;

// A stream that has not ended and has had no new segment for this long is no longer live.
inline constexpr Duration kStreamStopTimeout = 10s;

struct ReplicaConfig {
  SeederKey key;  // That of the stream.
  Secret entropy{};
  std::vector<Endpoint> publishers;
  Endpoint advertised_endpoint;
  DataRate upload_cap;
  SignatureCache* signature_cache = nullptr;
  FinalCommitStorage final_commit_storage;
  SiteId site = kDefaultSite;
  PoolTag pool_tag = 0;
  std::optional<WebSocketUrl> websocket_url;
  PublicKey pool_public_key{};
  SegmentNumber earlier_segment = 0;  // See Heartbeat.
};

struct ReplicaStatistics {
  std::string stream_name;     // Empty for the default stream.
  bool is_registered = false;  // A publisher accepted a heartbeat within the last few seconds.
  bool is_fed = false;         // It fetches from the publisher.
  bool is_accepting = false;   // It has caught up.
  bool is_cut_off = false;     // It hears no active publisher, and no peer that has segments.
  SegmentNumber epoch = 0;
  int stored_segment_count = 0;
  int member_count = 0;
  int peer_count = 0;  // The seeders that it fetches from.
  StreamNumber stream = kDefaultStream;
  bool is_live = false;     // It has started and not ended. It may have stopped.
  Duration commit_age{};    // Since it learned of the newest segment.
  double viewer_count = 0;  // This seeder's share.
  ReportedCounts reported_counts;
  DataRate media_rate;
  bool exceeds_admitted_rate = false;
  bool has_caught_up = false;  // At some time since the replica's start, or the last pause of the process.

  [[nodiscard]] bool has_stopped() const { return is_live && commit_age >= kStreamStopTimeout; }
};

// A seeder's copy of one stream. It registers with the stream's publishers, replicates the window from them or from
// peers, and restores the holders of its segments.
class Replica : private FetchObserver {
 public:
  // `server` serves the replica's content, and `output` sends within its upload cap. The references must outlive the
  // replica.
  Replica(const ReplicaConfig& config, const Server& server, UplinkProber& prober, NodeOutput& output);

  // Returns false for a control message that is not an authentic one of this stream.
  bool receive_datagram(TimePoint now, const Datagram& datagram);
  // Call it, and apply the changes, until get_next_timeout is later than `now`.
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  // After an input that has changed the replica, call update_replication, update_admission_state and update_content.
  [[nodiscard]] bool has_changes() const { return has_changes_; }
  void mark_changed() { has_changes_ = true; }
  void update_replication(TimePoint now);
  // `has_revocations` is whether the seeder has caught up with the pool's revocations.
  void update_admission_state(TimePoint now, bool has_revocations);
  // Returns whether get_content has changed.
  bool update_content(TimePoint now);
  [[nodiscard]] const std::shared_ptr<const ServerContent>& get_content() const { return content_; }

  // For the start of the replica, and the end of a pause of the process.
  void restart_catch_up(TimePoint now);
  // For a named stream. `certificate` is its present one, or one of the two replaces the other.
  void set_certificate(const StreamCertificate& certificate, bool accepts_replaced_key);
  // Whether all that it holds verifies with `certificate`.
  [[nodiscard]] bool is_signed_by(const StreamCertificate& certificate) const;
  // For a replica that no publisher has told of any member. It verifies the records.
  void add_referred_members(TimePoint now, std::span<const MemberRecord> members);
  void begin_drain(TimePoint now);
  // The seeder can send `upload_rate`, and its replicas divide the budgets for control messages.
  void set_upload_rate(DataRate upload_rate, std::size_t replica_count);
  // Call it every second.
  StreamMeasurement measure_load(TimePoint now);
  void apply_admission(TimePoint now, const StreamAdmission& admission);
  // Call it every second. `server` covers all threads.
  void measure_audience(TimePoint now, const ServerStatistics& server);

  [[nodiscard]] StreamNumber get_stream() const { return content_->stream; }
  [[nodiscard]] ReplicaStatistics get_statistics(TimePoint now) const;
  [[nodiscard]] StreamReport::State get_state(TimePoint now) const;
  [[nodiscard]] bool has_commit() const { return position_.newest_commit.has_value(); }
  [[nodiscard]] const std::optional<Commit>& get_newest_commit() const { return position_.newest_commit; }
  [[nodiscard]] DataSize compute_size() const { return store_.get_window().compute_size(); }
  [[nodiscard]] const std::shared_ptr<const std::vector<MemberRecord>>& get_members() const {
    return members_.get_members();
  }
  [[nodiscard]] std::vector<MemberRecord> list_restoration_peers() const { return monitor_.list_restoration_peers(); }
  [[nodiscard]] SegmentNumber get_highest_segment() const {
    return std::max(position_.next_segment, position_.earlier_segment);
  }
  [[nodiscard]] const SeederKey& get_key() const { return *key_; }
  [[nodiscard]] bool is_registered(TimePoint now) const;
  [[nodiscard]] Endpoint get_own_endpoint() const;
  [[nodiscard]] PublisherClient& get_publisher_client() { return publisher_client_; }

 private:
  // Adds the stream to events, and discards those that describe a viewer's senders.
  class StreamOutput : public NodeOutput {
   public:
    StreamOutput(NodeOutput& output, SeederKey key) : output_(output), key_(std::move(key)) {}
    void send_burst(const Burst& burst) override { output_.send_burst(burst); }
    void emit_event(Event event) override;

   private:
    NodeOutput& output_;
    SeederKey key_;
  };

  void handle_part(TimePoint now, const PartPointer& part) override;
  void handle_commit(TimePoint now, const Commit& commit) override;
  bool accept_pool_tag(TimePoint now, const Endpoint& source, const Welcome& welcome) override;
  void handle_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal) override;
  bool receive_control_message(TimePoint now, const Datagram& datagram);
  void send_final_commits(const Endpoint& publisher, SegmentNumber first_timeline);
  // A viewer that has missed the end of its stream reports an earlier commit.
  void apply_saved_end(const Commit& reported_commit);
  void receive_inventory(TimePoint now, const Inventory& inventory, std::size_t size);
  void receive_records(TimePoint now, const std::optional<EpochRecord>& record, const std::optional<Commit>& commit);
  void date_newest_commit(TimePoint now);
  [[nodiscard]] bool is_cut_off(TimePoint now) const;
  [[nodiscard]] TimePoint get_monitor_timeout() const;
  [[nodiscard]] std::optional<Duration> get_clock_offset(TimePoint now, SegmentNumber epoch) const;

  const Server& server_;
  UplinkProber& prober_;
  std::shared_ptr<const SeederKey> key_;
  StreamOutput output_;
  std::shared_ptr<std::vector<PublicKey>> signing_keys_;  // Of a named stream. All copies of `verifier_` use them.
  Verifier verifier_;
  MessageKey control_key_;
  ReplicaFetcher fetcher_;
  StreamPosition position_;
  MemberTable members_;
  ReplicaStore store_;
  PublisherClient publisher_client_;
  ServedClock clock_;
  HolderMonitor monitor_;
  SourceSelector selector_;
  FinalCommits final_commits_;
  Replicator replicator_{position_, store_, members_, monitor_, selector_, fetcher_};
  std::shared_ptr<const ServerContent> content_;

  AudienceMeter audience_;
  ReportedCounts reported_counts_;
  TimePoint commit_time_ = kNever;  // When the newest commit arrived, or was published if that was long before.
  DataRate rate_;
  DataRate admitted_rate_;
  bool has_reliable_rate_ = false;
  TimePoint load_start_time_ = kNever;  // When it first had media.
  int fed_count_ = 0;
  TimePoint fed_count_time_ = kDistantPast;
  TimePoint next_update_time_ = kDistantPast;
  TimePoint clock_expiry_time_ = kDistantPast;  // Of the offset in `content_`.
  TimePoint resume_time_{};                     // When the replica started, or last continued after a pause.
  TimePoint current_time_ = kDistantPast;       // When it last held the newest published segments.
  TimePoint contact_time_ = kDistantPast;       // When it would last have learned of a new segment.
  bool had_active_publisher_input_ = false;     // By its latest reply.
  SegmentNumber applied_epoch_ = 0;
  std::vector<SegmentNumber> completed_segments_;  // Not yet acknowledged.
  bool has_changes_ = false;
  bool are_sources_due_ = false;  // Parts and commits do not change the choice of senders.
  bool is_accepting_ = false;
  bool is_draining_ = false;
};

}  // namespace braidcast
