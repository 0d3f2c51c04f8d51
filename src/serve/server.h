#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "protocol/control_messages.h"
#include "protocol/node.h"
#include "protocol/session_rules.h"
#include "serve/authenticator.h"
#include "serve/capacity_estimator.h"
#include "serve/corruption_monitor.h"
#include "serve/cpu_estimator.h"
#include "serve/expired_connections.h"
#include "serve/hello_filter.h"
#include "serve/member_sampler.h"
#include "serve/report_quota.h"
#include "serve/send_scheduler.h"
#include "serve/session_recorder.h"
#include "serve/viewer_reporter.h"
#include "serve/yielding_connections.h"

namespace braidcast {

// Answers handshakes and requests within the upload cap. The publisher and the seeder each own one.
// Each connection is for one stream. All streams share the grants, the scheduler and the CPU estimate.
class Server final : public ContentSink {
 public:
  // Throws UserError if the upload cap is below kMinUploadRate.
  Server(const ServerConfig& config, NodeOutput& output);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  void set_host_state(TimePoint now, const HostState& state) override;
  void set_content(TimePoint now, std::shared_ptr<const ServerContent> content) override;
  // Closes the stream's connections.
  void remove_stream(TimePoint now, StreamNumber stream) override;
  [[nodiscard]] const HostState& get_host_state() const { return host_state_; }
  [[nodiscard]] const ServerContent* find_content(StreamNumber stream) const { return streams_.find_content(stream); }

  // For one of several servers that share an upload cap. It is the whole cap by default.
  void set_upload_budget(TimePoint now, const UploadBudget& budget);
  [[nodiscard]] ReplicationBacklog get_replication_backlog(TimePoint now) const {
    return scheduler_.get_replication_backlog(now);
  }
  // For a driver that measures its thread, at least every 100 ms. Grants and the advertised load then follow the CPU
  // where it is scarcer than the upload cap, and an overload sheds viewers.
  void record_thread_times(TimePoint now, const ThreadTimes& times);
  // The driver then calls set_upload_budget, which alone limits the send rate.
  void set_upload_cap(TimePoint now, DataRate upload_cap);
  [[nodiscard]] DataRate get_upload_cap() const { return upload_cap_; }
  // For a driver whose wall clock may be corrected. The expiry of open connections follows it too.
  void set_unix_time_offset(TimePoint now, Duration offset);
  [[nodiscard]] Duration get_unix_time_offset() const { return authenticator_.get_unix_time_offset(); }

  // Whether work waits for a thread that has not had a steady audience yet, as after a restart of the pool.
  [[nodiscard]] bool has_startup_backlog() const { return cpu_.has_recent_delay() && !cpu_.is_settled(); }
  [[nodiscard]] bool has_spare_cpu() const { return !has_startup_backlog() && !cpu_.has_recent_saturation(); }

  // The part of the thread's running time that TLS handshakes may take. It is 1 unless bursts wait for the thread.
  [[nodiscard]] double get_handshake_share(TimePoint now) const;

  // Restarts every connection's idle timeout, and sends each client a Status. For an owner that is itself cut off.
  void renew_connections(TimePoint now);

  // For a driver with a reliable transport. Null detaches it.
  void set_flow_control(FlowControl* flow_control) { scheduler_.set_flow_control(flow_control_ = flow_control); }
  void resume_connection(TimePoint now, ConnectionId id);
  // `sessions` are those at the endpoints of `transport`. Null detaches them.
  void set_session_registry(Transport transport, SessionRegistry* sessions) {
    session_registries_.at(static_cast<std::size_t>(transport)) = sessions;
  }

  // Optional: speeds up the calls of receive_datagram for `datagrams`.
  void prefetch_connections(std::span<const Datagram> datagrams) const;
  // Handles Hello and Request.
  void receive_datagram(TimePoint now, const Datagram& datagram);
  // Returns what the owner should tell the publisher, if `datagram` is a viewer's authentic CorruptionReport.
  std::optional<ForwardedReport> accept_corruption_report(TimePoint now, const Datagram& datagram);
  // Whether `datagram`, which holds `epoch_report`, is for this process and from a client that it would serve.
  [[nodiscard]] bool verify_epoch_report(TimePoint now, const Datagram& datagram,
                                         const EpochReport& epoch_report) const;
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return scheduler_.get_next_timeout(); }
  // Until this time, a driver may delay datagrams and timeouts by a few milliseconds, to handle them in batches.
  [[nodiscard]] TimePoint get_next_exact_timeout() const;

  // Sends one of the owner's own messages ahead of media, within the upload cap.
  void send_message(TimePoint now, const Endpoint& destination, ByteView message) {
    output_.send_owner_message(now, destination, message);
  }
  // For an owner that has measured the link itself, which explains the loss that clients report.
  void restart_capacity_estimate(TimePoint now) { estimator_.restart_estimate(now); }
  [[nodiscard]] bool has_spare_rate(TimePoint now) const { return output_.has_spare_rate(now); }

  [[nodiscard]] ProcessId get_process_id() const { return process_id_; }
  [[nodiscard]] PacedOutput& get_output() { return output_; }

  [[nodiscard]] ServerStatistics get_statistics() const;

 private:
  void receive_request(TimePoint now, const Datagram& datagram);
  // Returns the new connection's index.
  std::optional<std::uint32_t> open_connection(TimePoint now, const Datagram& datagram, const Request& request);
  // Sets the connection's token, and enters it into the shedding order.
  void assign_claims(TimePoint now, const Claims& claims, std::uint32_t index);
  // Closes the connection and returns false if the server cannot serve the stream of `datagram` to that token.
  bool rebind_connection(TimePoint now, const Datagram& datagram, const ConnectionRebinding& rebinding,
                         std::uint32_t index);
  // Moves the connection to `source`, or sends a Challenge there and returns false.
  bool migrate_connection(TimePoint now, const Endpoint& source, const Request& request, Connection& connection);
  void apply_newest_request(TimePoint now, const Request& request, std::uint32_t index);
  void apply_loss_report(TimePoint now, const ClientReport& report, Connection& connection);
  void authenticate_session(TimePoint now, const Endpoint& peer, const SessionProof& proof);
  void close_connection(TimePoint now, std::uint32_t index);
  [[nodiscard]] ConnectionEnd find_connection_end(TimePoint now, const Connection& connection) const;
  void close_denied_connections(TimePoint now);
  void detect_stall(TimePoint now);
  void update_estimates(TimePoint now);
  void update_limits(TimePoint now);
  void update_grant_capacity();
  // The part of `rate`, a share of the upload cap, that the link carries.
  [[nodiscard]] DataRate get_usable_rate(DataRate rate) const;

  // These are in server_admission.cpp.
  void receive_hello(TimePoint now, const Datagram& datagram);
  void send_stream_list(TimePoint now, const Datagram& datagram, const Hello& hello, const MessageKey& key);
  // Returns null if the server lacks the stream that `datagram` names.
  [[nodiscard]] const SeederKey* find_stream_key(const Datagram& datagram) const;
  // For the stream that `datagram` names.
  [[nodiscard]] std::optional<Refusal::Reason> find_denial(const Datagram& datagram, const Claims& claims) const;
  // Answers the EpochReport of a viewer that has missed the end of its stream. In server_final_commit.cpp.
  void send_final_commit(TimePoint now, const Datagram& datagram);
  void refuse_hello(TimePoint now, const Datagram& datagram, const Hello& hello, Refusal::Reason reason);
  // Whether the grants of a stream's clients may grow.
  [[nodiscard]] bool is_accepting(const ServerContent& content) const {
    return content.is_accepting && !host_state_.is_draining;
  }
  [[nodiscard]] DataRate compute_offer(const Hello& hello, StreamNumber stream) const;
  void record_offer(TimePoint now, const Hello& hello, Duration hello_age);
  Duration assign_retry_delay(TimePoint now, bool is_playing, double retries_per_second);
  // The committed rate up to which the session's age lets `connection` shed the first connection of the order.
  [[nodiscard]] DataRate compute_seniority_rate(const Connection& connection, DataRate share_rate) const;
  // Whether the client may take the place of another token's connection.
  [[nodiscard]] bool can_displace(const Claims& claims) const;
  [[nodiscard]] bool can_open_connection(const Claims& claims) const;
  void update_grant(TimePoint now, const Request& request, std::uint32_t index);
  // Takes the grants of yielding connections that began after `min_start_time`, until `missing_rate` is available.
  void reclaim_grants(TimePoint now, const GrantRequest& request, DataRate missing_rate, TimePoint min_start_time);
  void release_grant(std::uint32_t index);
  void remove_from_shedding_order(std::uint32_t index);
  void reserve_transport_overhead(TimePoint now, const Connection& connection, DataRate committed_rate);
  void shed_new_sessions(TimePoint now);
  // Ends the first connection of the shedding order. Returns false if there is none.
  bool shed_connection(TimePoint now);
  void shed_connection(TimePoint now, std::uint32_t index);
  [[nodiscard]] ServerLoad get_load(TimePoint now) const;

  NodeOutput& event_output_;
  ProcessId process_id_;
  DataRate upload_cap_;
  UploadBudget upload_budget_;
  FlowControl* flow_control_ = nullptr;
  std::array<SessionRegistry*, 2> session_registries_{};  // By Transport.
  DataRate transport_overhead_;                           // Not available for grants.
  HostState host_state_;
  StreamTable streams_;
  ServerStatistics statistics_;
  Authenticator authenticator_;
  ViewerReporter viewer_reporter_;
  SessionRecorder session_recorder_;
  MemberSampler member_sampler_;
  CapacityEstimator estimator_;  // Of what the link loses below the host's `uplink_fraction`.
  OverheadEstimator overhead_estimator_;
  ReportQuota report_quota_;
  CorruptionMonitor corruption_monitor_;
  GrantLedger ledger_;
  PacedOutput output_;
  CpuEstimator cpu_;
  SheddingOrder shedding_order_;
  YieldingConnections yielding_connections_;
  HelloFilter hello_filter_;
  HelloFilter reset_filter_;                 // The same for the requests of unknown connections, and their Resets.
  TimePoint min_hello_time_ = kDistantPast;  // Earlier Hellos arrived during a stall.
  TimePoint call_time_ = kDistantPast;
  TimePoint opening_time_ = kDistantPast;  // Of the latest connection.
  TimePoint first_viewer_time_ = kNever;
  TimePoint version_warning_time_ = kDistantPast;
  TimePoint shedding_time_ = kDistantPast;
  std::array<EventBudget, 2> refusal_budgets_;  // By Hello::is_playing.
  TimePoint last_retry_time_ = kDistantPast;    // The latest that a refused viewer was given.
  std::vector<Connection> connections_;
  std::vector<std::uint32_t> free_indexes_;
  absl::flat_hash_map<ConnectionId, std::uint32_t> connection_indexes_;
  ExpiredConnections expired_connections_;
  SendScheduler scheduler_;
};

}  // namespace braidcast
