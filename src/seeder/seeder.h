#pragma once

#include <vector>

#include "protocol/keys.h"
#include "protocol/node.h"
#include "replicate/replicator.h"
#include "seeder/delivery_counter.h"
#include "seeder/publisher_client.h"
#include "seeder/viewer_counter.h"
#include "serve/revocation_exchange.h"
#include "serve/server.h"
#include "serve/uplink_prober.h"

namespace braidcast {

struct SeederConfig {
  SeederKey key;
  Secret entropy{};  // Fresh for each process.
  std::vector<Endpoint> publishers;
  Endpoint advertised_endpoint;  // With an unspecified address, the publisher uses the source address that it sees.
  DataRate upload_cap;
  Duration unix_time_offset{};  // Unix time minus the node's time.
  SignatureCache* signature_cache = nullptr;
  RevocationStorage* revocation_storage = nullptr;
};

struct SeederStatistics {
  bool is_registered = false;  // A publisher accepted a heartbeat within the last few seconds.
  bool is_fed = false;         // It fetches from the publisher.
  bool is_accepting = false;   // It has caught up.
  bool is_cut_off = false;     // It hears no active publisher, and no peer that has segments.
  bool is_draining = false;
  SegmentNumber epoch = 0;
  int stored_segment_count = 0;
  int member_count = 0;
  int peer_count = 0;  // The seeders that it fetches from.
  std::uint32_t key_fingerprint = 0;
  std::size_t revoked_token_count = 0;
  ServerStatistics server;
};

// Replicates the window from the publisher or from peers, and serves it.
class Seeder : public Node, private FetchObserver {
 public:
  Seeder(const SeederConfig& config, NodeOutput& output);

  [[nodiscard]] SeederStatistics get_statistics() const;
  // For a driver that serves the same content from more threads. The pointer changes whenever the content does.
  [[nodiscard]] const std::shared_ptr<const ServerContent>& get_content() const { return content_; }
  [[nodiscard]] Server& get_server() { return server_; }
  // For a driver that learns of changed addresses.
  [[nodiscard]] PublisherClient& get_publisher_client() { return publisher_client_; }
  void set_publishers(TimePoint now, const std::vector<Endpoint>& publishers) {
    publishers_ = publishers;
    delivery_counter_.set_publishers(publishers);
    publisher_client_.set_publishers(now, publishers);
  }
  // For a report that the server of another thread has received.
  void forward_corruption_report(TimePoint now, const ForwardedReport& report);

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
    void emit_event(Event event) override;

   private:
    Seeder& seeder_;
  };

  void handle_part(TimePoint now, const PartPointer& part) override;
  void handle_commit(TimePoint now, const Commit& commit) override;
  void handle_refusal(TimePoint now, const Endpoint& source, Refusal::Reason reason) override;
  void receive_control_message(TimePoint now, const Datagram& datagram);
  void receive_inventory(TimePoint now, const Inventory& inventory, std::size_t size);
  void receive_records(TimePoint now, const std::optional<EpochRecord>& record, const std::optional<Commit>& commit);
  void advance_time(TimePoint now);
  // Acts on what the last input changed.
  void apply_changes(TimePoint now);
  void update_denials(TimePoint now);
  void update_admission_state(TimePoint now);
  [[nodiscard]] bool is_cut_off(TimePoint now) const;
  void update_content(TimePoint now);
  [[nodiscard]] Endpoint get_own_endpoint() const;
  void finish_drain(TimePoint now);
  [[nodiscard]] TimePoint get_monitor_timeout() const;
  [[nodiscard]] std::optional<Duration> get_clock_offset(TimePoint now, SegmentNumber epoch) const;

  NodeOutput& output_;
  CappedOutput capped_output_{*this};
  Verifier verifier_;
  MacKey control_key_;
  Server server_;
  UplinkProber prober_;
  ReplicaFetcher fetcher_;
  StreamPosition position_;
  MemberTable members_;
  ReplicaStore store_;
  PublisherClient publisher_client_;
  ServedClock clock_;
  HolderMonitor monitor_;
  SourceSelector selector_;
  std::vector<Endpoint> publishers_;
  DeliveryCounter delivery_counter_;
  RevocationExchange revocations_;
  ViewerCounter viewer_counter_{control_key_, capped_output_};
  Denials denials_;
  Replicator replicator_{position_, store_, members_, monitor_, selector_, fetcher_};
  std::shared_ptr<const ServerContent> content_ = std::make_shared<ServerContent>();

  TimePoint now_ = kDistantPast;
  TimePoint next_update_time_ = kDistantPast;
  TimePoint clock_expiry_time_ = kDistantPast;  // Of the offset in `content_`.
  TimePoint resume_time_{};                     // When the process started, or last continued after a pause.
  TimePoint current_time_ = kDistantPast;       // When it last held the newest published segments.
  TimePoint contact_time_ = kDistantPast;       // When it would last have learned of a new segment.
  bool had_active_publisher_input_ = false;     // By its latest reply.
  TimePoint drain_end_time_ = kNever;
  SegmentNumber applied_epoch_ = 0;
  std::vector<SegmentNumber> completed_segments_;  // Not yet acknowledged.
  bool has_changes_ = false;
  bool are_sources_due_ = false;  // Parts and commits do not change the choice of senders.
  bool is_accepting_ = false;
  bool is_finished_ = false;
};

}  // namespace braidcast
