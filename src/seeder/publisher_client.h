#pragma once

#include "common/random.h"
#include "protocol/catalog_messages.h"
#include "protocol/node.h"
#include "protocol/websocket_url.h"
#include "replicate/member_table.h"
#include "replicate/stream_position.h"
#include "seeder/heartbeat_session.h"
#include "seeder/report_buffer.h"
#include "seeder/stream_clock.h"

namespace braidcast {

struct PublisherClientConfig {
  MessageKey control_key{};
  Secret entropy{};
  std::vector<Endpoint> publishers;
  Endpoint advertised_endpoint;
  DataRate upload_cap;
  SiteId site = kDefaultSite;
  PoolTag pool_tag = 0;
  std::optional<WebSocketUrl> websocket_url;
};

// A seeder's side of the control protocol. It sends heartbeats to every configured publisher, and through random peers
// while the active publisher, which is the publisher of the highest epoch, does not answer. It relays for other seeders
// too.
class PublisherClient {
 public:
  // The references must outlive the client.
  PublisherClient(const PublisherClientConfig& config, const StreamPosition& position, MemberTable& members,
                  NodeOutput& output);

  // Call it after `position` has taken in the records of `reply`, which is authenticated. Returns whether `source`
  // is an active publisher that lacks seeders and has yet to register this one.
  bool receive_reply(TimePoint now, const Endpoint& source, const HeartbeatReply& reply);
  // The publisher and the `missed_timeline` of that reply, if it has one.
  std::optional<std::pair<Endpoint, SegmentNumber>> take_final_commit_request() {
    return std::exchange(final_commit_request_, std::nullopt);
  }
  void receive_refusal(TimePoint now, const HeartbeatRefusal& refusal);
  // For a Hello that `source` refused because of its protocol version.
  void receive_version_refusal(TimePoint now, const Endpoint& source, std::uint8_t version);
  // Returns a publisher that has just been reported as silent. Only a Hello shows whether its version is the cause.
  std::optional<Endpoint> take_silent_publisher();
  // Returns the IP bytes that have come from the source of `datagram` so far, if that is a publisher.
  std::optional<DataSize> count_datagram(const Datagram& datagram);
  // If `publisher` is the origin, tells the standbys that it is measuring its uplink.
  void report_uplink_measurement(TimePoint now, const Endpoint& publisher);
  void receive_relay(TimePoint now, const Endpoint& source, const Relay& relay);
  // Returns whether it repeated a heartbeat to an active publisher that is silent.
  bool process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

  // Tells the active publisher of a verified copy. Only segments of the highest epoch are acknowledged.
  void acknowledge_segment(TimePoint now, SegmentNumber segment);
  void handle_new_epoch(TimePoint now);
  // For an epoch that an EpochReport has raised, before handle_new_epoch.
  void mark_epoch_stopped() { stopped_epoch_ = position_.epoch; }
  // Asks the standbys for the record of a higher epoch, which a peer has named without a signature.
  void request_epoch_record(TimePoint now);
  void forward_corruption_report(TimePoint now, const ForwardedReport& report);
  // For the member record, by which viewers, peers and the publisher weight this seeder.
  void set_upload_cap(DataRate upload_cap) { state_.upload_cap = upload_cap; }
  void set_advertised_endpoint(const Endpoint& endpoint) { state_.advertised_endpoint = endpoint; }
  // Adds the listed publishers, and removes the others, with `keeps_responsive` only those that do not respond.
  void set_publishers(TimePoint now, const std::vector<Endpoint>& publishers, bool keeps_responsive = true);
  // The seeders through which it sends heartbeats while it knows no member of this stream.
  void set_contacts(TimePoint now, std::span<const Contact> contacts);
  // Each sends heartbeats at once.
  void report_state(TimePoint now);
  void report_draining(TimePoint now);
  void report_leaving(TimePoint now);

  // The active publisher's address, while it feeds this seeder or did so before an outage.
  [[nodiscard]] std::optional<Endpoint> get_origin(TimePoint now) const;
  // A publisher that is not active, holds published segments, and would feed this seeder.
  [[nodiscard]] std::optional<Endpoint> find_former_publisher(TimePoint now) const;
  // By the latest reply of an active publisher.
  [[nodiscard]] bool is_gateway() const { return is_gateway_; }
  [[nodiscard]] SiteId get_site() const { return state_.site; }
  [[nodiscard]] PoolTag get_pool_tag() const { return state_.pool_tag; }
  [[nodiscard]] std::vector<Endpoint> list_responsive_publishers(TimePoint now) const;
  // Whether heartbeats to `publisher` have gone unanswered for over kFastHeartbeatInterval.
  [[nodiscard]] bool is_publisher_silent(TimePoint now, const Endpoint& publisher) const;
  [[nodiscard]] bool has_session(std::uint64_t session_id) const;
  // Whether a configured publisher has this address, or answers from it.
  [[nodiscard]] bool is_publisher(const Endpoint& endpoint) const;
  [[nodiscard]] bool is_origin_responsive(TimePoint now) const;
  // The active publisher's latest reply, if it is responsive by either route.
  [[nodiscard]] const HeartbeatReply* get_active_publisher_reply(TimePoint now) const;
  // When the newest heartbeat that a publisher accepted was sent.
  [[nodiscard]] TimePoint get_registration_time() const { return registration_time_; }
  [[nodiscard]] const Endpoint& get_member_endpoint() const { return member_endpoint_; }
  [[nodiscard]] const StreamClockBound& get_clock() const { return clock_; }

 private:
  struct Route {
    HeartbeatSession session;
    std::optional<Endpoint> publisher;  // Absent for the route through peers.
    Endpoint reply_source;
    std::string_view refusal_cause;  // Empty unless the publisher refuses this seeder.
    bool needs_hello = false;
    TimePoint next_warning_time = kDistantPast;
    ProcessId process_id = 0;              // Of the publisher that answered last.
    TimePoint outage_time = kDistantPast;  // Of the latest heartbeat in a long silence.
    DataSize received_size;
    std::optional<Endpoint> member_endpoint;  // As which this publisher last registered the seeder.
  };

  void record_refusal(TimePoint now, Route& route, std::string_view cause);
  void start_activity_timeout(TimePoint now, const Route& route);
  void update_acknowledgements(TimePoint now);
  void date_newest_commit(TimePoint now);
  // The reply whose standby ID it passes to `route`, or null.
  [[nodiscard]] const HeartbeatReply* find_standby_reply(TimePoint now, const Route& route) const;
  void send_heartbeat(TimePoint now, Route& route);
  void send_through_peers(ByteView message, bool needs_new_peer);
  void send_relay(const Endpoint& peer, ByteView message);
  [[nodiscard]] bool needs_first_relay(TimePoint now) const;
  void update_activity(TimePoint now, PublisherActivity activity);
  void report_to_standbys(TimePoint now);
  void report_silence(TimePoint now, Route& route);
  void update_next_timeout(TimePoint now);
  [[nodiscard]] bool is_active_publisher(const Route& route) const;
  [[nodiscard]] bool is_forwarding_suspended(TimePoint now, const HeartbeatSession& active_publisher_session) const;
  // Whether another publisher has assigned the fast interval. It relies on this seeder's reports about `route`.
  [[nodiscard]] bool is_voter_elsewhere(TimePoint now, const Route& route) const;
  [[nodiscard]] bool is_pool_large() const;
  // Whether another direct route reaches the same publisher.
  [[nodiscard]] bool is_redundant(TimePoint now, const Route& route) const;
  [[nodiscard]] bool is_in_use(TimePoint now, const Route& route) const;
  // Prefers a direct route.
  [[nodiscard]] const Route* find_responsive_active_publisher(TimePoint now) const;
  // The direct route on which it forwards its peers' heartbeats, or null.
  [[nodiscard]] const Route* find_relay_target(TimePoint now) const;
  [[nodiscard]] const Route* find_directory_source(TimePoint now) const;

  MessageKey control_key_;
  const StreamPosition& position_;
  MemberTable& members_;
  NodeOutput& output_;
  Random random_;
  std::vector<Route> routes_;  // The route through peers is last.
  std::vector<Contact> contacts_;
  std::optional<WebSocketUrl> websocket_url_;
  Heartbeat state_;  // The fields that are the same on all routes.
  StreamClockBound clock_;
  SegmentNumber stopped_epoch_ = 0;    // From an EpochReport, until its publisher answers.
  SegmentNumber progress_number_ = 0;  // The epoch or the newest commit, and since when.
  TimePoint progress_time_{};
  SegmentNumber dated_segment_ = 0;  // The newest commit for which it had the clock.
  TimePoint dated_ingest_time_{};    // Of that segment, on the node's clock.
  std::vector<SegmentNumber> deferred_acknowledgements_;
  ReportBuffer corruption_reports_;
  Endpoint member_endpoint_;
  bool is_gateway_ = true;
  TimePoint activity_expiry_time_ = kNever;
  TimePoint registration_time_ = kDistantPast;
  std::optional<std::pair<Endpoint, SegmentNumber>> final_commit_request_;
  TimePoint epoch_request_time_ = kDistantPast;
  TimePoint measurement_report_time_ = kDistantPast;
  TimePoint relay_budget_time_ = kDistantPast;
  TimePoint relayed_reply_time_ = kDistantPast;
  TimePoint forwarding_time_ =
      kNever;  // Of the first heartbeat that it relayed since it last heard the active publisher.
  TimePoint contact_time_ =
      kDistantPast;  // When the active publisher last changed, or answered directly after a silence.
  TimePoint failover_time_ = kDistantPast;  // When the active publisher last changed or timed out.
  TimePoint next_timeout_ = kDistantPast;
};

}  // namespace braidcast
