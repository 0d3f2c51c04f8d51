#include "seeder/heartbeat_session.h"

#include <algorithm>

namespace braidcast {
namespace {

// Covers the scheduling delay of a loaded publisher.
constexpr Duration kRetryMargin = 30ms;
// At the fast interval, repetitions follow the round trip for this long, and then that interval.
constexpr Duration kQuickRetryDuration = 500ms;
// Segments wait for the fed seeders when an outage ends, so those keep probing for up to a window. Their probes are
// about this far apart in all, which is less than the publisher needs to send one segment.
constexpr Duration kOutageProbeSpacing = 2700us;
// They precede media, so they take at most this share of a small cap. The size is that of a heartbeat and a poll.
constexpr double kOutageProbeShare = 0.05;
constexpr DataSize kOutageProbeSize{300};
// Directory pages are at least this many queueing delays apart. A pool that asks for more than the publisher can answer
// then keeps its queue at this fraction of kSlowHeartbeatInterval, or less.
constexpr int kPageSpacingFactor = 25;
constexpr double kRttGain = 0.125;
constexpr float kLossGain = 0.02F;

}  // namespace

void HeartbeatSession::stamp_heartbeat(TimePoint now, Heartbeat& heartbeat) {
  heartbeat.session_id = session_id_;
  heartbeat.sequence = ++sequence_;
  heartbeat.send_time = now;
  heartbeat.cookie = reply_.cookie;
  heartbeat.rtt = rtt_;
  heartbeat.loss = loss_;
  upload_cap_ = heartbeat.upload_cap;
  first_unanswered_time_ = std::min(first_unanswered_time_, now);
  next_send_time_ = compute_retry_time(now);
}

bool HeartbeatSession::accept_reply(TimePoint now, const HeartbeatReply& reply, bool keeps_fast_interval) {
  const Duration rtt = now - reply.send_time;
  if (reply.session_id != session_id_ || reply.sequence <= reply_.sequence || reply.sequence > sequence_ || rtt < 0s) {
    return false;
  }
  // A publisher that is too busy to register this seeder cannot assign its interval.
  if (!has_registered_ && rtt > kQuickRetryDuration) is_slow_ = true;
  first_late_time_ = rtt > kMaxReplyAge ? std::min(first_late_time_, now) : kNever;
  // A publisher that was only paused has emptied its queue by then. One that has not cannot tell this seeder to stop.
  if (now - first_late_time_ >= kQuickRetryDuration) {
    is_slow_ = true;
    reply_.is_fed = false;
  }
  if (rtt > kMaxReplyAge) return false;
  if (reply.is_registered) {
    has_registered_ = true;
    is_slow_ = reply.heartbeat_interval > kFastHeartbeatInterval && !keeps_fast_interval;
  }
  latest_rtt_ = rtt;
  min_rtt_ = std::min(min_rtt_, rtt);
  const bool is_first_reply = reply_.sequence == 0;
  rtt_ = is_first_reply ? rtt : rtt_ + scale_duration(rtt - rtt_, kRttGain);
  if (!is_first_reply) loss_ += kLossGain * (static_cast<float>(reply.sequence != reply_.sequence + 1) - loss_);

  // A newer heartbeat may carry an acknowledgement, so its repetition stays scheduled. If the reply to an older one
  // released a heartbeat too, every repetition would keep circulating through the publisher's queue.
  const bool is_latest = reply.sequence == sequence_;
  first_unanswered_time_ = is_latest ? kNever : now;
  if (is_latest) {
    next_send_time_ = compute_periodic_time(reply);
  } else if (is_slow_) {
    next_send_time_ = compute_retry_time(now);
  }
  const bool has_fresh_cookie = is_first_reply || reply_.is_registered || now - reply_time_ > kQuickRetryDuration;
  if (!reply.is_registered && has_fresh_cookie) next_send_time_ = now;

  const HeartbeatReply previous_reply = std::exchange(reply_, reply);
  // A reply that only renews the cookie does not end the feed.
  if (!reply.is_registered)
    std::tie(reply_.is_fed, reply_.fed_count) = std::pair{previous_reply.is_fed, previous_reply.fed_count};
  reply_.directory_update.reset();
  reply_time_ = now;
  return true;
}

Duration HeartbeatSession::get_silence(TimePoint now) const {
  return std::max(now - first_unanswered_time_, Duration{});
}

bool HeartbeatSession::is_responsive(TimePoint now) const {
  return reply_.sequence != 0 && get_silence(now) < 3 * get_retry_timeout();
}

Duration HeartbeatSession::get_retry_timeout() const {
  // One sample a second moves the average too slowly to follow the publisher's queue.
  const Duration rtt = is_slow_ ? std::max(rtt_, latest_rtt_) : rtt_;
  return rtt + rtt / 4 + kRetryMargin;
}

TimePoint HeartbeatSession::compute_retry_time(TimePoint now) const {
  const Duration silence = get_silence(now);
  if (is_slow_) {
    // Doubles with each repetition, so that thousands of seeders do not multiply the load of a late publisher.
    const Duration delay = silence + get_retry_timeout();
    return delay < kSlowHeartbeatInterval && reply_.sequence != 0 ? now + delay : find_next_slot(now);
  }
  if (reply_.sequence != 0 && silence < kQuickRetryDuration) {
    return now + std::min(get_retry_timeout(), kFastHeartbeatInterval);
  }
  // A publisher that returns delays its commits until the seeders that it does not know yet have had time to register.
  const bool is_awaited = reply_.sequence == 0 ? silence >= kLongOutageDuration : reply_.is_fed;
  if (!is_awaited || is_relayed_ || silence >= kRetentionDuration) return now + kFastHeartbeatInterval;
  const Duration min_interval = reply_.is_fed ? kOutageProbeSize / (upload_cap_ * kOutageProbeShare) : 0s;
  return now + std::clamp(std::max(kOutageProbeSpacing * reply_.fed_count, min_interval), kOutageProbeInterval,
                          kFastHeartbeatInterval);
}

TimePoint HeartbeatSession::compute_periodic_time(const HeartbeatReply& reply) const {
  const TimePoint time = is_slow_ ? find_next_slot(reply.send_time) : reply.send_time + kFastHeartbeatInterval;
  if (reply.directory_interval == 0s) return time;
  const Duration min_spacing = is_slow_ ? kPageSpacingFactor * (latest_rtt_ - min_rtt_) : 0s;
  return std::min(time, reply.send_time + std::max(reply.directory_interval, min_spacing));
}

// The random phase spreads the pool's heartbeats again after an event that made all seeders send at once.
TimePoint HeartbeatSession::find_next_slot(TimePoint time) const {
  const Duration phase{session_id_ % kSlowHeartbeatInterval.count()};
  const Duration elapsed = (time.time_since_epoch() - phase) % kSlowHeartbeatInterval;
  return time - elapsed + (elapsed < 0s ? 0s : kSlowHeartbeatInterval);
}

}  // namespace braidcast
