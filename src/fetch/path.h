#pragma once

#include <experimental/propagate_const>
#include <memory>
#include <utility>
#include <vector>

#include "fetch/estimate/path_bottleneck_detector.h"
#include "fetch/estimate/tfrc.h"
#include "fetch/liveness_monitor.h"
#include "fetch/pending_job_list.h"
#include "fetch/request_budget.h"
#include "fetch/sender_grant.h"
#include "fetch/sender_reputation.h"

namespace braidcast {

// Identifies a path among those of the last few seconds. Never 0.
using PathId = std::uint8_t;

// A busy sender's queue varies by this much without growing.
inline constexpr Duration kTolerableBacklog = 100ms;

// What the fetcher tells all of its senders.
struct ClientState {
  DataRate pacing_rate;
  bool needs_announcements = false;
  bool is_playing = false;
  bool has_exact_timing = false;  // Requests carry a RequestTiming, and their copies are sent one per call.
  ClientReport report;
  SegmentNumber known_segment = 0;
};

// One sender: its connection, its pending jobs, its measurements and the limits on what it may be asked.
class Path {
 public:
  Path(TimePoint now, PathId id, const Endpoint& endpoint, bool is_origin, const RequestBudget& budget,
       const PollIntervals& poll_intervals = {});

  [[nodiscard]] PathId get_id() const { return id_; }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] bool is_reliable() const { return endpoint_.is_reliable(); }
  [[nodiscard]] bool is_origin() const { return is_origin_; }
  [[nodiscard]] const RequestBudget& get_budget() const { return budget_; }
  void set_budget(const RequestBudget& budget) { budget_ = rate_budget_ = budget; }
  // Of the latest connection, or 0.
  [[nodiscard]] ProcessId get_process_id() const { return process_id_; }
  [[nodiscard]] TimePoint get_creation_time() const { return creation_time_; }
  [[nodiscard]] bool has_connection() const { return connection_.has_value(); }
  [[nodiscard]] const std::optional<ClientConnection>& get_connection() const { return connection_; }
  [[nodiscard]] bool is_open() const { return connection_ && connection_->is_open(); }
  // The newest Status, with the newest holdings and edge.
  [[nodiscard]] const Status& get_status() const { return status_; }
  // As published, with all parts.
  [[nodiscard]] bool announces_segment(SegmentNumber segment) const {
    return status_.holdings && status_.holdings->published.has_segment(segment);
  }
  [[nodiscard]] std::uint64_t get_announced_parts(SegmentNumber segment) const;
  // Whether it may be asked: the origin also for what it has yet to ingest.
  [[nodiscard]] bool holds_part(SegmentNumber segment, int part_index) const;
  // Whether the sender lacks the newest published segment, as when it follows a superseded publisher.
  [[nodiscard]] bool is_lagging() const { return is_lagging_; }
  void set_lagging(bool is_lagging) { is_lagging_ = is_lagging; }
  [[nodiscard]] Duration get_silence(TimePoint now) const { return now - get_last_receive_time(); }
  [[nodiscard]] TimePoint get_last_receive_time() const { return liveness_.get_last_receive_time(); }
  // Whether the sender has no spare capacity at present, and how long this client's jobs wait in its queue.
  [[nodiscard]] bool is_saturated() const { return status_.load.is_saturated; }
  [[nodiscard]] Duration get_backlog() const { return status_.backlog; }
  // Whether the sender is saturated, or has committed so much of its capacity that it soon may be.
  [[nodiscard]] bool is_full() const;
  // Whether that is so, or this client's jobs wait in its queue.
  [[nodiscard]] bool is_near_capacity() const { return is_full() || get_backlog() > kMinBacklog; }
  [[nodiscard]] TimePoint get_last_send_time() const { return liveness_.get_last_send_time(); }
  [[nodiscard]] TimePoint get_unanswered_time() const { return liveness_.get_unanswered_time(); }
  [[nodiscard]] bool is_suspected() const { return liveness_.is_suspected(); }
  [[nodiscard]] bool is_retiring() const { return is_retiring_; }
  [[nodiscard]] Duration get_rtt() const { return estimates_.get_rtt(); }
  [[nodiscard]] double get_loss() const { return estimates_.get_long_term_loss().get_loss(); }
  [[nodiscard]] const LivenessMonitor& get_liveness() const { return liveness_; }
  LivenessMonitor& get_liveness() { return liveness_; }
  [[nodiscard]] const PathEstimates& get_estimates() const { return estimates_; }
  PathEstimates& get_estimates() { return estimates_; }
  [[nodiscard]] const SenderGrant& get_grant() const { return grant_; }
  SenderGrant& get_grant() { return grant_; }
  [[nodiscard]] const SenderReputation& get_reputation() const { return reputation_; }
  SenderReputation& get_reputation() { return reputation_; }
  [[nodiscard]] const PathBottleneckDetector& get_bottleneck_detector() const { return bottleneck_detector_; }
  PathBottleneckDetector& get_bottleneck_detector() { return bottleneck_detector_; }
  [[nodiscard]] const TfrcFlow& get_flow() const { return flow_; }
  TfrcFlow& get_flow() { return flow_; }
  [[nodiscard]] const std::vector<PendingJob>& get_jobs() const { return jobs_.get_jobs(); }
  std::vector<PendingJob>& get_jobs() { return jobs_.get_jobs(); }

  // As far as the sender's link carries it.
  [[nodiscard]] DataRate get_upload_cap() const { return upload_cap_ * status_.load.capacity_fraction; }
  // The time that one packet takes at the upload cap.
  [[nodiscard]] Duration get_packet_interval() const {
    return upload_cap_ > DataRate{} ? kMaxIpPacketSize / get_upload_cap() : Duration{};
  }
  // Whether the desired rate differs so much from what a full sender was told that it should not wait for the next job.
  [[nodiscard]] bool has_urgent_rate_change() const;
  [[nodiscard]] DataRate get_allowed_rate() const { return allowed_rate_; }
  // A reliable connection has its own congestion control.
  void set_allowed_rate(DataRate rate) { allowed_rate_ = endpoint_.is_reliable() ? kUnlimitedRate : rate; }
  // The steady rate that both rate control and the sender's burst limit admit.
  [[nodiscard]] DataRate get_usable_rate() const;
  // What could replace another sender's share. The burst limit of a full sender is not capacity that it has.
  [[nodiscard]] DataRate get_assured_rate() const {
    return is_near_capacity() ? grant_.get_committed_rate() : get_usable_rate();
  }

  // How many packets a job at `send_time` may request.
  [[nodiscard]] int get_available_count(TimePoint send_time) const;
  [[nodiscard]] bool is_within_upload_cap(const PendingJob& job) const;
  // Queues a job for the next request, which is then sent at least `request_copy_count` times.
  void add_job(const PendingJob& job, int request_copy_count);
  // For a job whose packets do not exist. They still count against the upload cap.
  void refund_job(const PendingJob& job);
  // The packets of all refunded jobs.
  [[nodiscard]] std::int64_t get_refunded_count() const { return refunded_count_; }
  // Tells the sender to discard a job that the caller removes from get_jobs().
  void cancel_job(const PendingJob& job);
  void record_silent_job(const PendingJob& job) { jobs_.record_silent_job(job); }
  // Removes the jobs for which `predicate` holds, and tells the sender at once.
  template <typename Predicate>
  void cancel_jobs(const Predicate& predicate) {
    std::vector<PendingJob>& jobs = get_jobs();
    for (std::size_t index = jobs.size(); index-- > 0;) {
      if (!predicate(jobs[index])) continue;
      if (jobs[index].received != jobs[index].packets && jobs[index].sent_report_time == kNever) {
        cancel_job(jobs[index]);
        schedule_request();
      }
      jobs.erase(jobs.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }

  // For a switch of streams. The path sends Hellos, because only a Welcome has the next stream's certificate.
  void suspend_connection();
  void discard_connection() { connection_ = suspended_connection_ = std::nullopt; }
  // Whether it has neither a connection nor a suspended one, as after a restart of the sender.
  [[nodiscard]] bool has_lost_connection() const { return !get_latest_connection(); }
  // The connection that the sender holds, even if it is suspended.
  [[nodiscard]] const std::optional<ClientConnection>& get_latest_connection() const {
    return connection_ ? connection_ : suspended_connection_;
  }
  void renew_token(const Credential& credential);
  // Resumes a suspended connection instead, if the sender still has it.
  void open_connection(TimePoint now, const ConnectionOffer& offer, const Credential& credential);
  // Returns the packet's job, or null if none is waiting for it.
  PendingJob* record_packet(TimePoint now, const PacketHeader& header);
  // Returns whether `payload` is an authentic, new Status, which get_status() then returns.
  bool receive_status(TimePoint now, ByteView payload);
  void receive_challenge(TimePoint now, ByteView payload);
  void receive_reset(ByteView payload);
  // How long the newest Status has waited in queues, if it arrives at `now`.
  [[nodiscard]] Duration compute_status_delay(TimePoint now) const;
  // When the first packet of `job` enters the home link's queue, at the earliest.
  [[nodiscard]] TimePoint predict_entry_time(const PendingJob& job) const {
    return job.send_time + estimates_.get_base_rtt();
  }
  // The round trip that the newest Status shows, if it arrives at `now`.
  [[nodiscard]] std::optional<Duration> find_rtt_sample(TimePoint now) const;
  // When the request that the newest Status answers was sent.
  [[nodiscard]] std::optional<TimePoint> find_answered_request_time() const;

  // Records that the client has not run for some time, and that what it reads next has waited in its socket.
  void record_pause(TimePoint now);
  void mark_retiring() { is_retiring_ = true; }

  // When send_message has something to send: new jobs, a handshake, a poll or a keep-alive.
  [[nodiscard]] TimePoint get_next_send_time() const;
  void send_message(TimePoint now, const ClientState& state, const Handshaker& handshaker, NodeOutput& output);

  [[nodiscard]] bool has_announcements() const { return has_announcements_; }
  // How many times send_message sends the next request, unless it has exact timing.
  [[nodiscard]] int get_request_copy_count() const { return is_reliable() ? 1 : std::max(request_copy_count_, 1); }
  void schedule_request() { request_copy_count_ = std::max(request_copy_count_, 1); }

 private:
  [[nodiscard]] DataRate get_request_limit() const;
  [[nodiscard]] TimePoint get_poll_time() const {
    return liveness_.compute_poll_time(get_rtt(), is_open(), is_lagging());
  }

  Endpoint endpoint_;
  PathId id_;
  bool is_origin_;
  bool is_retiring_ = false;
  bool is_lagging_ = false;
  bool has_failed_opening_ = false;
  bool has_announcements_ = false;
  int request_copy_count_ = 0;
  std::int64_t refunded_count_ = 0;
  LivenessMonitor liveness_;
  PendingJobList jobs_;
  ProcessId process_id_ = 0;
  TimePoint creation_time_;
  TimePoint resume_time_ = kDistantPast;
  DataRate upload_cap_;
  DataRate allowed_rate_;
  SenderGrant grant_;
  SenderReputation reputation_;
  PathEstimates estimates_;
  PathBottleneckDetector bottleneck_detector_;
  TfrcFlow flow_;
  RequestBudget budget_;       // All requested packets, which must be within the upload cap.
  RequestBudget rate_budget_;  // Those that may be sent, which must be within the request limit.
  Status status_;
  std::optional<ClientConnection> connection_;
  std::optional<ClientConnection> suspended_connection_;
};

using Paths = std::vector<std::experimental::propagate_const<std::unique_ptr<Path>>>;

// `PathVector` is Paths or const Paths. Returns null if `endpoint` is absent.
template <typename PathVector>
auto find_path(PathVector& paths, const Endpoint& endpoint) {
  const auto path = std::ranges::find(paths, endpoint, &Path::get_endpoint);
  return path == paths.end() ? nullptr : path->get();
}

}  // namespace braidcast
