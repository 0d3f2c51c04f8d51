#pragma once

#include <functional>
#include <vector>

#include "protocol/keys.h"
#include "protocol/node.h"
#include "seeder/catalog_exchange.h"
#include "seeder/replica_set.h"
#include "seeder/saved_numbers.h"
#include "seeder/viewer_counter.h"
#include "serve/revocation_exchange.h"
#include "serve/server.h"
#include "serve/uplink_prober.h"

namespace braidcast {

struct SeederConfig {
  SeederKey key;
  Secret entropy{};                  // Fresh for each process.
  std::vector<Endpoint> publishers;  // Of the default stream. Without any, the seeder carries only named streams.
  Endpoint advertised_endpoint;      // With an unspecified address, the publisher uses the source address that it sees.
  DataRate upload_cap;
  Duration unix_time_offset{};  // Unix time minus the node's time.
  SignatureCache* signature_cache = nullptr;
  RevocationStorage* revocation_storage = nullptr;
  FinalCommitStorage final_commit_storage;  // Of all streams. Its commits need not be verified.
  FinalCommitStorage epoch_commit_storage;  // See SavedNumbers.
  SiteId site = kDefaultSite;
  PoolTag pool_tag = 0;         // For a driver that knows the host names. With 0, it derives from the endpoints.
  std::vector<Endpoint> peers;  // From which it learns of the named streams. It may be among them.
  std::optional<DataSize> memory_size;        // What the process may use. Unlimited if unset.
  std::optional<WebSocketUrl> websocket_url;  // At which its driver accepts viewers.
  SessionSink* session_sink = nullptr;
  DataSize process_size;  // Of `memory_size`, what its driver needs in any case.
};

// The base describes the host by one stream: one that it has yet to catch up with, or else one that it serves.
struct SeederStatistics : ReplicaStatistics {
  bool is_draining = false;
  std::uint32_t key_fingerprint = 0;
  std::size_t revoked_token_count = 0;
  ServerStatistics server;
  std::vector<ReplicaStatistics> streams;
  std::vector<std::string> refused_streams;  // Those that it cannot carry.
};

// Hosts one Replica for each stream, and has what they share: the server with its upload cap and CPU estimate, the
// measurement of the uplink, the catalog of named streams, revocations and viewer limits.
class Seeder : public Node {
 public:
  Seeder(const SeederConfig& config, NodeOutput& output);

  [[nodiscard]] SeederStatistics get_statistics() const;
  [[nodiscard]] Server& get_server() { return server_; }
  // For a driver that serves the same content from more threads. Call it before any input.
  void add_content_sink(ContentSink& sink) { sinks_.push_back(&sink); }
  // For the same driver: `sum_statistics` covers all threads.
  void set_statistics_source(std::function<ServerStatistics()> sum_statistics) {
    sum_statistics_ = std::move(sum_statistics);
  }
  // For a driver that learns of changed addresses.
  void set_advertised_endpoint(const Endpoint& endpoint);
  void set_publishers(TimePoint now, const std::vector<Endpoint>& publishers);
  void set_peers(const std::vector<Endpoint>& peers) { config_.peers = peers; }
  // As Server::set_upload_cap.
  void set_upload_cap(TimePoint now, DataRate upload_cap);
  // For a report that the server of another thread has received.
  void forward_corruption_report(TimePoint now, StreamNumber stream, const ForwardedReport& report);

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  // Keeps serving while its clients move to other seeders.
  void begin_shutdown(TimePoint now) override;

 private:
  // Sends through the server, so that the upload cap covers everything.
  class CappedOutput : public NodeOutput {
   public:
    explicit CappedOutput(Seeder& seeder) : seeder_(seeder) {}
    void send_burst(const Burst& burst) override {
      seeder_.server_.send_message(seeder_.now_, burst.destination, burst.message);
    }
    void emit_event(Event event) override { seeder_.output_.emit_event(std::move(event)); }

   private:
    Seeder& seeder_;
  };

  void receive_host_message(TimePoint now, const Datagram& datagram);
  void receive_access_query(TimePoint now, const Datagram& datagram);
  void receive_survey_query(TimePoint now, const Datagram& datagram);  // In seeder_survey.cpp.
  void advance_time(TimePoint now);
  // These two are in seeder_health.cpp.
  [[nodiscard]] ReplicaStatistics get_stream_statistics(const Replica& replica) const;
  [[nodiscard]] ReplicaStatistics describe_host(std::span<const ReplicaStatistics> streams) const;

  void update_referrals(TimePoint now);  // In seeder_referrals.cpp.

  // These are in seeder_streams.cpp.
  Replica& add_replica(const SeederKey& key, const std::vector<Endpoint>& publishers);
  // The part of the process's storage that belongs to the stream of `key`.
  FinalCommitStorage make_final_commit_storage(const SeederKey& key);
  void remove_replica(TimePoint now, StreamNumber stream);
  // Does nothing unless the catalog has changed.
  void apply_catalog(TimePoint now);
  void update_catalog(TimePoint now);
  void measure_streams(TimePoint now);
  // See Heartbeat::earlier_segment.
  [[nodiscard]] SegmentNumber find_earlier_segment(StreamNumber stream) const;
  // Starts and stops replicas until they are those of the catalog that fit.
  void admit_streams(TimePoint now);
  void start_replicas(TimePoint now);
  [[nodiscard]] std::vector<StreamLoad> list_loads(TimePoint now) const;
  StreamAdmission& get_admission(StreamNumber stream);

  void update_upload_rates();
  void update_neighbors(TimePoint now);
  // The servers beside the neighbors that may have revocations.
  [[nodiscard]] std::vector<Endpoint> list_revocation_sources(TimePoint now) const;
  // The oldest replica that a publisher answers, or null.
  [[nodiscard]] const Replica* find_registered_replica(TimePoint now) const;
  // Acts on what the last input of `replica` changed.
  void apply_changes(TimePoint now, Replica& replica);
  void publish_content(TimePoint now, Replica& replica);
  void publish_host_state(TimePoint now);
  void finish_drain(TimePoint now);

  NodeOutput& output_;
  CappedOutput capped_output_{*this};
  SeederConfig config_;
  MessageKey control_key_;
  Server server_;
  std::vector<ContentSink*> sinks_{&server_};
  std::function<ServerStatistics()> sum_statistics_ = [this] { return server_.get_statistics(); };
  UplinkProber prober_;
  RevocationExchange revocations_;
  ViewerCounter viewer_counter_{control_key_, capped_output_, config_.unix_time_offset};
  // A copy of the saved ones, for the servers of all threads.
  std::shared_ptr<const std::vector<Commit>> final_commits_ =
      std::make_shared<std::vector<Commit>>(config_.final_commit_storage.saved_commits);
  SavedNumbers saved_numbers_{config_.epoch_commit_storage};
  ReplicaSet replicas_;
  std::vector<std::pair<StreamNumber, SegmentNumber>> removed_replicas_;  // With their highest numbers, oldest first.
  CatalogExchange catalog_exchange_;
  StreamAdmission default_admission_;
  std::vector<StreamNumber> referred_streams_;  // The server has content for them, and the seeder no replica.
  DataSize unchecked_size_limit_;          // Of the media that it may receive before it must check its memory again.
  TimePoint contact_start_time_ = kNever;  // Since when it hears other servers.
  // From then until its first contact, it answers from its own catalog, because the whole pool may be in that state.
  std::optional<TimePoint> first_contact_timeout_;
  std::uint64_t applied_catalog_change_count_ = 0;
  std::uint64_t started_replica_count_ = 0;
  // The members of one stream, with which it exchanges all that belongs to the pool. They outlast that stream.
  std::shared_ptr<const std::vector<MemberRecord>> neighbors_ = std::make_shared<std::vector<MemberRecord>>();
  Endpoint own_endpoint_;  // Among them.

  DataRate replica_rate_;  // As in HostState.

  TimePoint now_ = kDistantPast;
  TimePoint next_update_time_ = kDistantPast;
  std::int64_t measurement_unix_s_ = 0;
  TimePoint drain_end_time_ = kNever;
  bool is_finished_ = false;
};

}  // namespace braidcast
