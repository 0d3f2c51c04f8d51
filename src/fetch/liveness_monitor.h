#pragma once

#include <algorithm>

#include "fetch/pending_job.h"

namespace braidcast {

// An unanswered poll is repeated at an interval that grows with the silence. The defaults are a seeder's.
struct PollIntervals {
  Duration keep_alive = 1300ms;
  Duration min_retry = 60ms;
  Duration max_retry = 300ms;
  double silence_fraction = 0.25;
};

// Whether one sender answers, and when to poll it.
class LivenessMonitor {
 public:
  LivenessMonitor(TimePoint now, const PollIntervals& intervals) : intervals_(intervals), last_receive_time_(now) {}

  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  [[nodiscard]] TimePoint get_acknowledged_request_time() const { return acknowledged_request_time_; }
  [[nodiscard]] TimePoint get_last_send_time() const { return last_send_time_; }
  // From when the sender owes an answer, or kNever.
  [[nodiscard]] TimePoint get_unanswered_time() const { return unanswered_time_; }
  [[nodiscard]] bool is_suspected() const { return is_suspected_; }
  // Whether a copy has overtaken one of its jobs since it was last heard.
  [[nodiscard]] bool is_stalled() const { return overtaking_time_ > last_receive_time_; }
  [[nodiscard]] bool has_lost_request() const { return lost_request_sequence_ > 0; }
  [[nodiscard]] bool is_in_lost_request(const PendingJob& job) const;
  [[nodiscard]] TimePoint compute_poll_time(Duration rtt, bool is_open, bool is_lagging) const;

  void record_send(TimePoint now, bool needs_answer);
  // Ends a suspicion, and the effect of record_lost_request.
  void record_receipt(TimePoint now);
  void record_acknowledgment(TimePoint request_time) { acknowledged_request_time_ = request_time; }
  // Records that the request for `job` may not have arrived.
  void record_lost_request(const PendingJob& job);
  // Counts packets that were due while nothing arrived from the sender, and returns how many there are in a row.
  int add_silent_packets(int packet_count) { return silent_packet_count_ += packet_count; }
  void mark_suspected() { is_suspected_ = true; }
  // The sender owes an answer from `now` on, whatever it owed before.
  void restart_timer(TimePoint now) { unanswered_time_ = now == kNever ? now : now + answer_delay_; }
  // A reliable connection may hold a poll or its answer for this long, so the answer is owed only afterwards.
  void set_answer_delay(Duration delay) { answer_delay_ = delay; }
  void record_overtaken_job(TimePoint now) { overtaking_time_ = now; }
  // Asks for a Status now, or repeats the Hello.
  void schedule_poll() { needs_poll_ = true; }
  // The sender should send a Status by itself. It is polled at `time` unless it has been heard.
  void await_status(TimePoint time) { status_due_time_ = std::min(status_due_time_, time); }

 private:
  PollIntervals intervals_;
  TimePoint last_receive_time_;
  TimePoint last_send_time_ = kDistantPast;
  TimePoint unanswered_time_ = kNever;
  TimePoint acknowledged_request_time_ = kDistantPast;
  TimePoint overtaking_time_ = kDistantPast;
  TimePoint status_due_time_ = kNever;
  Duration answer_delay_{};
  int silent_packet_count_ = 0;
  std::uint32_t lost_request_sequence_ = 0;
  bool is_suspected_ = false;
  bool needs_poll_ = false;
};

}  // namespace braidcast
