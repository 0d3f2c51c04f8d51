#pragma once

#include "fetch/clock_estimator.h"
#include "fetch/edge_verifier.h"
#include "fetch/epoch_gate.h"
#include "fetch/former_senders.h"
#include "fetch/outage_detector.h"
#include "fetch/packet_receiver.h"
#include "fetch/schedule/request_scheduler.h"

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
  virtual void handle_welcome(TimePoint /*now*/, const Ticket& /*ticket*/, const Welcome& /*welcome*/) {}
  virtual void handle_refusal(TimePoint /*now*/, const Endpoint& /*source*/, Refusal::Reason /*reason*/) {}
};

// The receiver-driven download logic. Its owner chooses the senders and the segments.
class Fetcher {
 public:
  Fetcher(const FetcherConfig& config, NodeOutput& output, FetchObserver& observer);
  virtual ~Fetcher() = default;
  Fetcher(const Fetcher&) = delete;
  Fetcher& operator=(const Fetcher&) = delete;

  // Performs the handshake, with retries, and keeps the connection alive. For a present sender, sets the rate.
  void add_sender(TimePoint now, const Endpoint& endpoint, DataRate desired_rate, bool is_origin = false);
  // Skips the handshake.
  void add_sender(TimePoint now, const Ticket& ticket, DataRate desired_rate);
  // Reassigns the sender's jobs.
  void remove_sender(TimePoint now, const Endpoint& endpoint);
  [[nodiscard]] const Paths& get_paths() const { return state_.paths; }
  [[nodiscard]] Path* find_path(const Endpoint& endpoint) const;
  // Contacts a present sender now, instead of at its next keep-alive or retry.
  void poll_sender(TimePoint now, const Endpoint& endpoint);
  // The reply goes to FetchObserver::handle_welcome.
  void send_probe(TimePoint now, const Endpoint& endpoint, int member_count) const;

  // Fetches the parts and the commit of `segment`, which need not exist yet. Earlier deadlines are served first. For a
  // present segment, updates the times. Only viewers need `ingest_time`, to schedule an early fetch.
  void add_segment(TimePoint now, SegmentNumber segment, TimePoint deadline, TimePoint ingest_time = {});
  void remove_segment(TimePoint now, SegmentNumber segment);
  // Treats the part of an added `segment` at the index of `part` as complete. `part` may have another segment number.
  void supply_part(TimePoint now, SegmentNumber segment, const PartPointer& part);
  [[nodiscard]] bool has_segment(SegmentNumber segment) const { return find_segment(segment) != nullptr; }
  [[nodiscard]] const Download* find_segment(SegmentNumber segment) const;

  // Stream time minus the node's time, never less than the true value, from the senders' readings for `epoch`.
  [[nodiscard]] std::optional<Duration> get_clock_offset(TimePoint now, SegmentNumber epoch) const {
    return clock_.get_offset(now, epoch);
  }
  // Whether the sender's clock readings contradict those of most others.
  [[nodiscard]] bool has_false_clock(TimePoint now, const Path& path) const {
    return clock_.is_outlier(now, path.get_endpoint(), path.get_status().clock.epoch, path.get_rtt());
  }
  [[nodiscard]] std::span<const Commit> get_recent_commits() const { return recent_commits_; }
  // After this, the next commit is overdue.
  [[nodiscard]] TimePoint get_commit_due_time() const {
    return newest_commit_time_ + state_.profile.get_segment_duration() * 3 / 2;
  }
  [[nodiscard]] const FetchState& get_state() const { return state_; }
  [[nodiscard]] const PacketCounts& get_packet_counts() const { return packet_receiver_.get_counts(); }

  // Counts a segment for the next report to a sender.
  void report_segment(bool is_played);
  // Whether the viewer has played, or has been granted the whole stream. From then on an overload does not turn it
  // away.
  [[nodiscard]] bool is_playing() const { return is_playing_; }
  // Makes the viewer a new one, to seeders too.
  void start_session(TimePoint now) {
    is_playing_ = false;
    handshaker_.start_session(now);
  }

  // Handles media packets, Welcome, Refusal, Status, Challenge and Reset.
  void receive_datagram(TimePoint now, const Datagram& datagram);
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 protected:
  // Creates the jobs for the missing packets. Returns when to call it again if no job ends before.
  virtual TimePoint schedule_jobs(TimePoint now) { return request_scheduler_.schedule_jobs(now); }
  void schedule_timeout(TimePoint time) { next_timeout_ = std::min(next_timeout_, time); }
  [[nodiscard]] JobTable& get_job_table() { return jobs_; }
  [[nodiscard]] Downloads& get_downloads() { return state_.downloads; }

 private:
  void detect_pause(TimePoint now);
  void receive_packet(TimePoint now, Path& path, const Datagram& datagram);
  void receive_status(TimePoint now, Path& path);
  void receive_former_status(TimePoint now, const Datagram& datagram);
  // Returns false if the edge of `status` is a lie.
  bool receive_edge(TimePoint now, const Status& status);
  // Returns whether the client acts on the verified `descriptor`.
  bool adopt_epoch(TimePoint now, const SegmentDescriptor& descriptor);
  void receive_welcome(TimePoint now, const Datagram& datagram);
  void receive_commit(TimePoint now, const Commit& commit);
  void open_connection(TimePoint now, Path& path, const Ticket& ticket);
  // Whether a sender whose newest part is of `held_segment` is over a segment behind the others.
  [[nodiscard]] bool is_behind(TimePoint now, SegmentNumber held_segment, Duration rtt) const;
  void mark_announced_parts(TimePoint now, const Path& path, Download& download);
  void send_requests(TimePoint now);

  TimePoint next_timeout_ = kNever;
  FetchState state_;
  Verifier verifier_;
  NodeOutput& output_;
  FetchObserver& observer_;
  Credential credential_;
  Handshaker handshaker_;
  FormerSenders former_senders_;
  ClockEstimator clock_;
  EdgeVerifier edge_verifier_;
  EpochGate epoch_gate_{state_};
  PacketReceiver packet_receiver_{state_.downloads, state_.paths, verifier_};
  JobTable jobs_;
  OutageDetector outage_detector_;
  RequestScheduler request_scheduler_;
  // The newest commits, oldest first. They usually arrive before their segments are added.
  absl::InlinedVector<Commit, 3> recent_commits_;
  TimePoint newest_commit_time_{};
  PathId last_path_id_ = 0;
  TimePoint last_call_time_ = kNever;
  TimePoint uplink_idle_time_ = kDistantPast;
  TimePoint resume_time_ = kDistantPast;
  bool is_playing_ = false;
  ClientReport unsent_report_;
};

}  // namespace braidcast
