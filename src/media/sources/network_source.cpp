#include "media/sources/network_source.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/continuity.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxFeedCount = 8;
constexpr Duration kIdleFeedTimeout = 3s;
constexpr Duration kProblemLifetime = 10s;

}  // namespace

SourceData NetworkSource::read_data(Duration timeout) {
  const TimePoint start_time = context_.read_clock();
  TimePoint wake_time = std::min(start_time + timeout, get_switch_time());
  for (const Feed& feed : feeds_) wake_time = std::min(wake_time, feed.get_next_timeout());
  const std::optional<SenderMessage> message = receive_message(wake_time - start_time);
  // The time after the wait would be wrong if the process was paused since the socket was found empty.
  now_ = std::max(now_, message ? message->arrival_time : start_time);

  for (Feed& feed : feeds_) feed.process_timeouts(now_);
  if (message) route_message(*message);
  SourceData data{.horizon = now_};
  const auto take_runs = [&] {
    if (!has_current_feed_) return;
    feeds_.front().take_runs(filter_, data.runs);
    data.held_media_time = feeds_.front().get_held_media_time();
    data.discarded_size += feeds_.front().take_discarded_size();
  };
  take_runs();
  if (now_ >= get_switch_time()) {
    switch_feed();
    take_runs();
  }
  filter_.process_timeouts(now_, data.runs);
  data.horizon = std::min(data.horizon, filter_.get_hold_time());
  if (message && filter_.is_omitting()) {
    report_problem(Problem::kRepetition, "omitting input that equals published media: it may be a late copy");
  }
  trim_standby_feeds();
  if (!data.runs.empty() && transport_ != feeds_.front().get_transport())
    data.runs.front().transport = transport_ = feeds_.front().get_transport();
  // The first packets of a restarted RTP sender keep their arrival times too.
  for (const Feed& feed : feeds_) {
    if (&feed == &feeds_.front() || !feed.has_packets()) data.horizon = std::min(data.horizon, feed.get_horizon());
  }
  return data;
}

std::string NetworkSource::get_problem() const {
  return context_.read_clock() - problem_time_ < kProblemLifetime ? problem_ : "";
}

void NetworkSource::report_problem(Problem kind, std::string message) {
  problem_ = std::move(message);
  problem_time_ = context_.read_clock();
  if (problem_warning_limiters_[kind].admit_warning(problem_time_)) context_.log_warning(problem_);
}

void NetworkSource::route_message(const SenderMessage& message) {
  if (message.continuity == Continuity::kBroken) {
    for (Feed& feed : feeds_) feed.record_overflow(now_);
    report_problem(
        Problem::kOverflow,
        "input was lost in a full receive buffer: the publisher was paused, or net.core.rmem_max is too low");
  }
  const std::optional<RtpPacket> rtp_packet = parse_rtp_packet(message.bytes);
  auto feed = std::ranges::find_if(feeds_, [&](Feed& entry) { return entry.claim_message(message, rtp_packet); });
  if (rtp_packet && feed != feeds_.end() && !feed->has_received(*rtp_packet)) {
    const auto restarted_feed = std::find_if(std::next(feed), feeds_.end(), [&](const Feed& entry) {
      return entry.extends_new_sequence(message, *rtp_packet);
    });
    if (restarted_feed != feeds_.end()) feed = restarted_feed;
  }
  if (feed == feeds_.end()) {
    if (is_rtcp_packet(message.bytes)) return;
    if (feeds_.size() == kMaxFeedCount) {
      feeds_.erase(std::ranges::min_element(get_first_standby(), feeds_.end(), {}, &Feed::get_last_media_time));
    }
    feed = feeds_.emplace(feeds_.end(), message, rtp_packet);
  }
  // A copy that is ahead looks like another stream until this feed reaches its first packet.
  const auto copy = std::find_if(std::next(feed), feeds_.end(),
                                 [&](const Feed& entry) { return rtp_packet && entry.has_received(*rtp_packet); });
  if (copy != feeds_.end()) {
    feed->merge_feed(*copy);
    feeds_.erase(copy);
  }
  feed->receive_message(message, rtp_packet);
  if (const std::optional<std::string> format = feed->identify_unsupported_format()) {
    report_problem(Problem::kFormat,
                   fmt::format("input from {} is {}; expected MPEG-TS with 188-byte packets (ffmpeg: -f mpegts, or -f "
                               "rtp_mpegts for RTP)",
                               message.sender, *format));
  }
}

void NetworkSource::switch_feed() {
  const auto successor = find_successor();
  successor->take_over(has_current_feed_ ? &feeds_.front() : nullptr, filter_);
  for (Feed& feed : feeds_) feed.reset_lag();
  feeds_.splice(feeds_.begin(), feeds_, successor);
  has_current_feed_ = true;
  if (switch_log_limiter_.admit_warning(now_)) context_.log_info("receiving input from " + successor->get_name());
}

void NetworkSource::trim_standby_feeds() {
  // A queue has to keep the last frame of a still picture, but not endless filler.
  const TimePoint min_time = std::max(get_last_media_time(), now_ - kMaxCopyLag) - PacketHistory::kMaxLead;
  for (auto feed = get_first_standby(); feed != feeds_.end();) {
    feed->discard_runs_before(min_time, filter_.get_history());
    if (has_current_feed_ && now_ == get_last_media_time() && feed->has_overlap(feeds_.front()) &&
        feeds_.front().has_overlap(*feed) && standby_warning_limiter_.admit_warning(now_)) {
      context_.log_warning(
          fmt::format("ignoring input from {} while {} sends", feed->get_name(), feeds_.front().get_name()));
    }
    feed = now_ - feed->get_last_message_time() > kIdleFeedTimeout ? feeds_.erase(feed) : std::next(feed);
  }
}

TimePoint NetworkSource::get_last_media_time() const {
  return has_current_feed_ ? feeds_.front().get_last_media_time() : kDistantPast;
}

TimePoint NetworkSource::get_switch_time() {
  const auto successor = find_successor();
  if (successor == feeds_.end()) return kNever;
  return get_last_media_time() + kSenderTimeout + feeds_.front().get_max_wait(get_last_media_time());
}

// When two encoders stop together, the one that stops a moment later is no successor.
std::list<Feed>::iterator NetworkSource::find_successor() {
  const TimePoint silence_time = get_last_media_time();
  return std::find_if(get_first_standby(), feeds_.end(), [&](const Feed& feed) {
    if (!has_current_feed_) return feed.has_packets();
    const bool has_overlap = feed.has_overlap(feeds_.front());
    return feed.get_last_media_time() > silence_time + (has_overlap ? kSenderTimeout / 2 : Duration{});
  });
}

}  // namespace braidcast
