#pragma once

#include "fetch/former_senders.h"
#include "fetch/job_table.h"
#include "fetch/packet_receiver.h"
#include "fetch/report_retransmitter.h"

namespace braidcast {

struct FetcherConfig {
  Credential credential;
  Verifier verifier;
  Secret entropy{};
  FetchPolicy policy;
};

// Parts, manifests, commits and edges are verified. No method may modify the fetcher.
class FetchObserver {
 public:
  virtual ~FetchObserver() = default;
  virtual void handle_part(TimePoint now, const PartPointer& part) = 0;
  // Called for commits of added segments, and for any commit newer than all before it.
  virtual void handle_commit(TimePoint now, const Commit& commit) = 0;
  virtual void handle_manifest(TimePoint /*now*/, const Manifest& /*manifest*/) {}
  // Called for a segment that a seeder names as its newest to a viewer. It may never be published.
  virtual void handle_edge(TimePoint /*now*/, const SegmentDescriptor& /*descriptor*/) {}
  // The fetcher ignores a Welcome unless this holds, because its address may have passed to another pool.
  virtual bool accept_pool_tag(TimePoint /*now*/, const Endpoint& /*source*/, const Welcome& /*welcome*/) {
    return true;
  }
  virtual void handle_welcome(TimePoint /*now*/, const ConnectionOffer& /*offer*/, const Welcome& /*welcome*/) {}
  virtual void handle_refusal(TimePoint /*now*/, const Endpoint& /*source*/, const Refusal& /*refusal*/) {}
};

// The connections, downloads and commits of a client. Its owner chooses the senders and the segments, and a subclass
// for each role chooses the jobs.
class Fetcher {
 public:
  virtual ~Fetcher() = default;
  Fetcher(const Fetcher&) = delete;
  Fetcher& operator=(const Fetcher&) = delete;

  // Performs the handshake, with retries, and keeps the connection alive. For a present sender, sets the rate.
  void add_sender(TimePoint now, const Endpoint& endpoint, DataRate desired_rate, bool is_origin = false);
  // Skips the handshake.
  void add_sender(TimePoint now, const ConnectionOffer& offer, DataRate desired_rate);
  // Reassigns the sender's jobs. An exiting viewer passes its unsent counts as `exit_report`.
  void remove_sender(TimePoint now, const Endpoint& endpoint, const std::optional<ClientReport>& exit_report = {});
  [[nodiscard]] const Paths& get_paths() const { return state_.paths; }
  Paths& get_paths() { return state_.paths; }
  [[nodiscard]] const Path* find_path(const Endpoint& endpoint) const {
    return braidcast::find_path(state_.paths, endpoint);
  }
  Path* find_path(const Endpoint& endpoint) { return braidcast::find_path(state_.paths, endpoint); }
  // Whether the process of `offer` is a sender at another address.
  [[nodiscard]] bool is_alias_of_sender(const ConnectionOffer& offer) const;
  // Contacts a present sender now, instead of at its next keep-alive or retry.
  void poll_sender(TimePoint now, const Endpoint& endpoint);
  // The reply goes to FetchObserver::handle_welcome.
  void send_probe(TimePoint now, const Endpoint& endpoint, int member_count, std::uint16_t probe_cycle_size = 0) const;
  void send_epoch_report(const Endpoint& endpoint, const EpochReport& epoch_report) const {
    handshaker_.send_epoch_report(endpoint, epoch_report);
  }

  // Moves the connections to another token. `credential` is for the same stream.
  void renew_token(TimePoint now, const Credential& credential);

  // Fetches the parts and the commit of `segment`, which need not exist yet. Earlier deadlines are served first. For a
  // present segment, updates the deadline.
  virtual void add_segment(TimePoint now, SegmentNumber segment, TimePoint deadline);
  virtual void remove_segment(TimePoint now, SegmentNumber segment);
  [[nodiscard]] bool has_segment(SegmentNumber segment) const { return find_segment(segment) != nullptr; }
  [[nodiscard]] const Download* find_segment(SegmentNumber segment) const;

  // Stream time minus the node's time, never less than the true value, from the senders' readings for `epoch`.
  [[nodiscard]] std::optional<Duration> get_clock_offset(TimePoint now, SegmentNumber epoch) const {
    return state_.subscription.clock.get_offset(now, epoch);
  }
  // The same by the latest Welcome with a commit of `epoch`. It rests on one seeder's word, and needs no sender.
  [[nodiscard]] std::optional<Duration> get_welcome_clock_offset(SegmentNumber epoch) const {
    return epoch == state_.subscription.welcome_epoch ? state_.subscription.welcome_clock_offset : std::nullopt;
  }
  [[nodiscard]] const ClockEstimator& get_clock() const { return state_.subscription.clock; }
  [[nodiscard]] std::span<const Commit> get_recent_commits() const { return state_.subscription.recent_commits; }
  [[nodiscard]] const FetchState& get_state() const { return state_; }
  [[nodiscard]] const PacketCounts& get_packet_counts() const { return packet_receiver_.get_counts(); }
  [[nodiscard]] virtual bool is_playing() const { return false; }

  // Handles media packets, Welcome, Refusal, Status, Challenge and Reset.
  void receive_datagram(TimePoint now, const Datagram& datagram);
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 protected:
  Fetcher(const FetcherConfig& config, NodeOutput& output, FetchObserver& observer,
          const PollIntervals& poll_intervals);

  // Selects the paths that may get new jobs.
  virtual void update_senders() = 0;
  virtual JobMonitor& get_job_monitor() = 0;
  // Ends the jobs that are over, and creates those for the missing packets.
  virtual void update_jobs(TimePoint now) = 0;
  virtual void send_requests(TimePoint now) = 0;
  // For the newest Status of `path`, after its commit.
  virtual void apply_status(TimePoint now, Path& path) = 0;
  // Returns false if the edge of `status` fails verification.
  virtual bool receive_edge(TimePoint /*now*/, const Status& /*status*/) { return true; }
  // Returns whether the client acts on the verified `descriptor`.
  virtual bool adopt_epoch(TimePoint /*now*/, const SegmentDescriptor& /*descriptor*/) { return true; }
  // Takes the offer of a seeder that is no sender and offers no rate.
  virtual void handle_empty_offer(TimePoint /*now*/, const ConnectionOffer& /*offer*/) {}
  // Whether a seeder of `epoch` will not get the segments that the client fetches.
  [[nodiscard]] virtual bool is_other_side(SegmentNumber /*epoch*/) const { return false; }

  // Discards the subscription, which must have no jobs, and moves the paths to the stream of `credential`.
  void replace_subscription(TimePoint now, const Credential& credential, const Verifier& verifier);
  void schedule_timeout(TimePoint time) { next_timeout_ = std::min(next_timeout_, time); }
  void send_message(TimePoint now, Path& path, const ClientState& state) {
    path.send_message(now, state, handshaker_, output_);
    if (state.report.played_count + state.report.skipped_count > 0) report_retransmitter_.record_report(path);
  }
  [[nodiscard]] bool has_unacknowledged_counts(const Path& path) const {
    return report_retransmitter_.has_report(path);
  }
  // Uses `offer` for one Status, of which only the edge and the commit count.
  void request_status(TimePoint now, const ConnectionOffer& offer) {
    former_senders_.request_status(now, {offer, credential_});
    schedule_timeout(now);
  }
  // Whether a sender whose newest part is of `held_segment` is over a segment behind the others.
  [[nodiscard]] bool is_behind(TimePoint now, SegmentNumber held_segment, Duration rtt) const;
  [[nodiscard]] TimePoint get_newest_commit_time() const { return state_.subscription.newest_commit_time; }
  [[nodiscard]] TimePoint get_last_packet_time() const { return packet_receiver_.get_last_packet_time(); }
  [[nodiscard]] const Verifier& get_verifier() const { return verifier_; }
  FetchState& get_mutable_state() { return state_; }
  JobTable& get_job_table() { return jobs_; }
  Handshaker& get_handshaker() { return handshaker_; }
  FetchObserver& get_observer() { return observer_; }

 private:
  void detect_pause(TimePoint now);
  void receive_packet(TimePoint now, Path& path, const Datagram& datagram);
  void receive_status(TimePoint now, Path& path);
  void receive_former_status(TimePoint now, const Datagram& datagram);
  void receive_welcome(TimePoint now, const Datagram& datagram);
  void receive_commit(TimePoint now, const Commit& commit);
  void open_connection(TimePoint now, Path& path, const ConnectionOffer& offer);

  TimePoint next_timeout_ = kNever;
  FetchState state_;
  Verifier verifier_;
  NodeOutput& output_;
  FetchObserver& observer_;
  Credential credential_;
  Handshaker handshaker_;
  FormerSenders former_senders_;
  ReportRetransmitter report_retransmitter_;
  PacketReceiver packet_receiver_{state_.subscription.downloads, state_.paths, verifier_};
  JobTable jobs_;
  PollIntervals poll_intervals_;
  PathId last_path_id_ = 0;
  TimePoint last_call_time_ = kNever;
  TimePoint resume_time_ = kDistantPast;
};

}  // namespace braidcast
