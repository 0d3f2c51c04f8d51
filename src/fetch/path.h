#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "fetch/client_connection.h"
#include "fetch/path_estimates.h"
#include "fetch/request_budget.h"
#include "fetch/sender_grant.h"
#include "fetch/sender_reputation.h"
#include "fetch/tfrc.h"

namespace braidcast {

// Identifies a path among those of the last few seconds. Never 0.
using PathId = std::uint8_t;

// What the fetcher tells all of its senders.
struct ClientState {
  DataRate pacing_rate;
  bool needs_announcements = false;
  bool is_playing = false;
  bool has_exact_timing = false;  // Requests carry a RequestTiming, and their copies are sent one per call.
  ClientReport report;
  SegmentNumber known_segment = 0;
};

// An unanswered poll is repeated at an interval that grows with the silence. The defaults are a seeder's.
struct PollIntervals {
  Duration keep_alive = 1300ms;
  Duration min_retry = 60ms;
  Duration max_retry = 300ms;
  double silence_fraction = 0.25;
};

// One sender: its connection, its pending jobs, its measurements and the limits on what it may be asked.
class Path {
 public:
  Path(TimePoint now, PathId id, const Endpoint& endpoint, bool is_origin, const RequestBudget& budget,
       const PollIntervals& poll_intervals = {});

  [[nodiscard]] PathId get_id() const { return id_; }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] bool is_origin() const { return is_origin_; }
  [[nodiscard]] const RequestBudget& get_budget() const { return budget_; }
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
  [[nodiscard]] Duration get_silence(TimePoint now) const { return now - last_receive_time_; }
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  // Whether the sender has no spare capacity at present, and how long this client's jobs wait in its queue.
  [[nodiscard]] bool is_saturated() const { return status_.load.is_saturated; }
  [[nodiscard]] Duration get_backlog() const { return status_.backlog; }
  // Whether the sender is saturated, or has committed so much of its capacity that it soon may be.
  [[nodiscard]] bool is_full() const;
  // Whether that is so, or this client's jobs wait in its queue.
  [[nodiscard]] bool is_near_capacity() const { return is_full() || get_backlog() > kMinBacklog; }
  [[nodiscard]] TimePoint get_last_send_time() const { return last_send_time_; }
  // Since when the sender has owed an answer, or kNever.
  [[nodiscard]] TimePoint get_unanswered_time() const { return unanswered_time_; }
  [[nodiscard]] bool is_suspected() const { return is_suspected_; }
  [[nodiscard]] bool is_retiring() const { return is_retiring_; }
  [[nodiscard]] Duration get_rtt() const { return estimates_.get_rtt(); }
  [[nodiscard]] double get_loss() const { return estimates_.get_long_term_loss().get_loss(); }
  [[nodiscard]] const PathEstimates& get_estimates() const { return estimates_; }
  PathEstimates& get_estimates() { return estimates_; }
  [[nodiscard]] const SenderGrant& get_grant() const { return grant_; }
  SenderGrant& get_grant() { return grant_; }
  [[nodiscard]] const SenderReputation& get_reputation() const { return reputation_; }
  SenderReputation& get_reputation() { return reputation_; }
  [[nodiscard]] const TfrcFlow& get_flow() const { return flow_; }
  TfrcFlow& get_flow() { return flow_; }
  [[nodiscard]] const std::vector<PendingJob>& get_jobs() const { return jobs_; }
  std::vector<PendingJob>& get_jobs() { return jobs_; }

  // As far as the sender's link carries it.
  [[nodiscard]] DataRate get_upload_cap() const { return upload_cap_ * status_.load.capacity_fraction; }
  // The time that one packet takes at the upload cap.
  [[nodiscard]] Duration get_packet_interval() const {
    return upload_cap_ > DataRate{} ? kMaxIpPacketSize / get_upload_cap() : Duration{};
  }
  // Whether the desired rate differs so much from what a full sender was told that it should not wait for the next job.
  [[nodiscard]] bool has_urgent_rate_change() const;
  [[nodiscard]] DataRate get_allowed_rate() const { return allowed_rate_; }
  void set_allowed_rate(DataRate rate) { allowed_rate_ = rate; }
  // The steady rate that both rate control and the sender's burst limit admit.
  [[nodiscard]] DataRate get_usable_rate() const;
  // What could replace another sender's share. The burst limit of a full sender is not capacity that it has.
  [[nodiscard]] DataRate get_assured_rate() const {
    return is_near_capacity() ? grant_.get_committed_rate() : get_usable_rate();
  }

  // How many packets a job at `send_time` may request.
  [[nodiscard]] int get_available_count(TimePoint send_time) const;
  // Queues a job for the next request, which is then sent at least `request_copy_count` times.
  void add_job(PendingJob job, int request_copy_count);
  // For a job whose packets do not exist. They still count against the upload cap.
  void refund_job(const PendingJob& job);
  // Returns the packets that were refunded since the last call.
  int take_refunded_count() { return std::exchange(refunded_count_, 0); }
  // Tells the sender to discard a job that the caller removes from get_jobs().
  void cancel_job(const PendingJob& job);
  // Removes the jobs for which `predicate` holds, and tells the sender at once.
  template <typename Predicate>
  void cancel_jobs(const Predicate& predicate) {
    for (std::size_t index = jobs_.size(); index-- > 0;) {
      if (!predicate(jobs_[index])) continue;
      if (jobs_[index].received != jobs_[index].packets && jobs_[index].sent_report_time == kNever) {
        cancel_job(jobs_[index]);
        schedule_request();
      }
      jobs_.erase(jobs_.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }

  void open_connection(TimePoint now, const Ticket& ticket, const Credential& credential);
  // Returns the packet's job, or null if none is waiting for it.
  PendingJob* record_packet(TimePoint now, const PacketHeader& header);
  // Returns whether `payload` is an authentic, new Status, which get_status() then returns.
  bool receive_status(TimePoint now, ByteView payload);
  void receive_challenge(TimePoint now, ByteView payload);
  void receive_reset(ByteView payload);
  // When the request that the newest Status answers was sent.
  [[nodiscard]] std::optional<TimePoint> find_answered_request_time() const;

  // Counts packets that were due while nothing arrived from the sender, and returns how many there are in a row.
  int add_silent_packets(int packet_count) { return silent_packet_count_ += packet_count; }
  // `overdue_count` is how many packets the sender had acknowledged and not sent.
  void mark_suspected(int overdue_count) {
    is_suspected_ = true;
    overdue_count_ += overdue_count;
  }
  // Records that the request for `job` may not have arrived. That lasts until the sender is heard.
  void record_lost_request(const PendingJob& job) {
    lost_request_sequence_ = std::max(lost_request_sequence_, job.request_sequence);
    needs_poll_ = needs_poll_ || unanswered_time_ == kNever;
  }
  [[nodiscard]] bool has_lost_request() const { return lost_request_sequence_ > 0; }
  [[nodiscard]] bool is_in_lost_request(const PendingJob& job) const {
    return !job.is_acknowledged && job.received == 0 && job.repeat_time <= job.send_time &&
           job.request_sequence <= lost_request_sequence_;
  }
  // After a silence of all senders, which says nothing about this one.
  void restart_polls(TimePoint now);
  // Returns the overdue packets of a sender that has answered since, and forgets them.
  int take_late_count() { return is_suspected_ ? 0 : std::exchange(overdue_count_, 0); }
  // Records that the client has not run for some time, and that what it reads next has waited in its socket.
  void record_pause(TimePoint now);
  void mark_retiring() { is_retiring_ = true; }

  // When send_message has something to send: new jobs, a handshake, a poll or a keep-alive.
  [[nodiscard]] TimePoint get_next_send_time() const;
  void send_message(TimePoint now, const ClientState& state, const Handshaker& handshaker, NodeOutput& output);

  [[nodiscard]] bool has_announcements() const { return has_announcements_; }
  // Asks for a Status now, or repeats the Hello.
  void schedule_poll() { needs_poll_ = true; }
  void schedule_request() { request_copy_count_ = std::max(request_copy_count_, 1); }

 private:
  static constexpr int kArrivalTimeCount = 4;

  void record_receipt(TimePoint now);
  void acknowledge_jobs(TimePoint now);
  void record_sent_jobs(TimePoint now);
  // Sets `job.last_burst_rate` and returns when that burst began to arrive, each if known. `earlier_count` packets of
  // the job left before it.
  std::optional<TimePoint> measure_last_burst(PendingJob& job, int earlier_count) const;
  [[nodiscard]] DataRate get_request_limit() const;
  [[nodiscard]] TimePoint get_poll_time() const;

  Endpoint endpoint_;
  PathId id_;
  bool is_origin_;
  bool is_suspected_ = false;
  bool is_retiring_ = false;
  bool is_lagging_ = false;
  bool has_failed_opening_ = false;
  bool has_announcements_ = false;
  bool needs_poll_ = false;
  int silent_packet_count_ = 0;
  std::uint32_t lost_request_sequence_ = 0;
  int overdue_count_ = 0;
  int refunded_count_ = 0;
  int request_copy_count_ = 0;
  TimePoint last_receive_time_;
  TimePoint unanswered_time_ = kNever;
  std::vector<PendingJob> jobs_;
  std::array<TimePoint, kArrivalTimeCount> arrival_times_{};  // Of the latest packets, newest first.

  TimePoint creation_time_;
  TimePoint last_send_time_ = kDistantPast;
  TimePoint acknowledged_request_time_ = kDistantPast;
  TimePoint resume_time_ = kDistantPast;
  JobId next_job_id_ = 0;
  absl::InlinedVector<JobId, 8> canceled_jobs_;
  std::uint32_t cancellation_sequence_ = 0;
  DataRate upload_cap_;
  DataRate allowed_rate_;
  SenderGrant grant_;
  SenderReputation reputation_;
  PathEstimates estimates_;
  TfrcFlow flow_;
  RequestBudget budget_;       // All requested packets, which must be within the upload cap.
  RequestBudget rate_budget_;  // Those that may be sent, which must be within the request limit.
  PollIntervals poll_intervals_;
  Status status_;
  std::optional<ClientConnection> connection_;
};

using Paths = std::vector<std::unique_ptr<Path>>;

}  // namespace braidcast
