#pragma once

#include "protocol/control_messages.h"

namespace braidcast {

// The exchange of heartbeats with one publisher over one route: when to send, and which replies to believe.
class HeartbeatSession {
 public:
  explicit HeartbeatSession(std::uint64_t session_id, bool is_relayed = false)
      : session_id_(session_id), is_relayed_(is_relayed) {}

  // Fills in the session's fields of a heartbeat that is sent now, and schedules its repetition.
  void stamp_heartbeat(TimePoint now, Heartbeat& heartbeat);
  // Returns false for a reply to another session, and for a repeated, overtaken or stale one.
  bool accept_reply(TimePoint now, const HeartbeatReply& reply, bool keeps_fast_interval = false);
  // Forgets the publisher's state, for a session that will send nothing for some time.
  void suspend_session() {
    reply_ = {};
    first_unanswered_time_ = kNever;
  }

  [[nodiscard]] std::uint64_t get_session_id() const { return session_id_; }
  [[nodiscard]] TimePoint get_next_send_time() const { return next_send_time_; }
  // The latest, without its optional fields.
  [[nodiscard]] const HeartbeatReply& get_reply() const { return reply_; }
  // For how long heartbeats have gone unanswered.
  [[nodiscard]] Duration get_silence(TimePoint now) const;
  // Whether it is one of many seeders that the publisher does not depend on, and so sends at kSlowHeartbeatInterval.
  [[nodiscard]] bool is_slow() const { return is_slow_; }
  // False once a heartbeat and two repetitions have gone unanswered.
  [[nodiscard]] bool is_responsive(TimePoint now) const;
  [[nodiscard]] Duration get_retry_timeout() const;

 private:
  [[nodiscard]] TimePoint compute_retry_time(TimePoint now) const;
  [[nodiscard]] TimePoint compute_periodic_time(const HeartbeatReply& reply) const;
  // The first time after `time` that has this session's phase within kSlowHeartbeatInterval.
  [[nodiscard]] TimePoint find_next_slot(TimePoint time) const;

  std::uint64_t session_id_;
  bool is_relayed_;
  DataRate upload_cap_;
  std::uint32_t sequence_ = 0;
  TimePoint next_send_time_ = kDistantPast;
  TimePoint first_unanswered_time_ = kNever;
  TimePoint first_late_time_ = kNever;  // Since when all replies have been older than kMaxReplyAge.
  HeartbeatReply reply_;
  TimePoint reply_time_ = kDistantPast;
  Duration rtt_{};
  Duration latest_rtt_{};
  Duration min_rtt_ = kMaxReplyAge;
  float loss_ = 0;
  bool has_registered_ = false;
  bool is_slow_ = false;
};

}  // namespace braidcast
