#include "seeder/viewer_counter.h"

#include "serve/viewer_reporter.h"

namespace braidcast {
namespace {

constexpr Duration kCountInterval = 500ms;
// Viewers are counted at an instant this long ago, for which the reports have arrived. A viewer that had stopped by
// then does not count, although its connections may still be open.
constexpr Duration kSampleAge = kViewerReportInterval + 1500ms;
// A report's times are taken as they are unless its clock differs by more than this, including its delay. All counters
// then order viewers alike, and a wrong wall clock still denies no viewer.
constexpr Duration kMaxClockError = 500ms;
// So a viewer's last request may seem later than its successor's start, by less than this.
constexpr Duration kMinOverlap = 1500ms;
constexpr Duration kSessionLifetime = 10s;
// After this many consecutive short intervals of activity, a viewer is not suspended, but plays from its buffer during
// periodic gaps.
constexpr int kPeriodicIntervalCount = 2;
constexpr Duration kMaxShortInterval = 10s;
// A denied viewer exits within seconds.
constexpr Duration kDenialLifetime = 60s;
// Beyond these, limits are not enforced for further viewers.
constexpr std::size_t kMaxSessionCount = 500'000;
constexpr std::size_t kMaxDenialCount = 100'000;

}  // namespace

bool ViewerCounter::Session::is_periodic() const { return short_interval_count >= kPeriodicIntervalCount; }

bool ViewerCounter::Session::is_active(StreamTime sample_time, bool counts_gaps) const {
  const StreamTime count_start_time = counts_gaps && is_periodic() ? periodic_start_time : activity_start_time;
  return count_start_time <= sample_time - kMinOverlap && request_time > sample_time;
}

void ViewerCounter::Session::add_activity(const ViewerActivity& activity) {
  start_time = std::min(start_time, activity.start_time);
  if (activity.activity_start_time > request_time + kMaxViewerRequestGap) {
    short_interval_count = request_time - activity_start_time <= kMaxShortInterval ? short_interval_count + 1 : 0;
    if (short_interval_count == kPeriodicIntervalCount) periodic_start_time = activity_start_time;
    activity_start_time = activity.activity_start_time;
  } else if (activity_start_time <= activity.request_time + kMaxViewerRequestGap) {
    activity_start_time = std::min(activity_start_time, activity.activity_start_time);
  }
  request_time = std::max(request_time, activity.request_time);
}

void ViewerCounter::receive_report(TimePoint now, const Endpoint& source, const ViewerReport& report) {
  const Duration clock_error = now.time_since_epoch() + unix_time_offset_ - report.send_time.time_since_epoch();
  const Duration correction = abs(clock_error) > kMaxClockError ? clock_error : Duration{};
  ViewerReport reply{.is_reply = true};
  for (const ViewerActivity& reported_entry : report.entries) {
    ViewerActivity entry = reported_entry;
    for (StreamTime* time : {&entry.start_time, &entry.request_time, &entry.activity_start_time}) *time += correction;
    const ViewerKey viewer{entry.token_id, entry.viewer_id};
    if (report.is_reply) {
      deny_viewer(now, viewer);
    } else if (denial_expiry_times_.contains(viewer)) {
      deny_viewer(now, viewer);
      reply.entries.push_back(reported_entry);
    } else if (session_count_ < kMaxSessionCount) {
      Token& token = tokens_[entry.token_id];
      token.viewer_limit = entry.viewer_limit;
      const auto [item, is_new] = token.sessions.try_emplace(
          entry.viewer_id, Session{entry.start_time, entry.activity_start_time, entry.request_time});
      item->second.add_activity(entry);
      session_count_ += is_new ? 1 : 0;
    }
  }
  MessageBuffer buffer;
  if (!reply.entries.empty()) output_.send_message(source, encode_message(reply, control_key_, buffer));
}

void ViewerCounter::count_viewers(TimePoint now) {
  const StreamTime time{now.time_since_epoch() + unix_time_offset_};
  if (now < count_time_) return;
  count_time_ = now + kCountInterval;
  session_count_ = 0;
  for (auto& [token_id, token] : tokens_) {
    absl::erase_if(token.sessions,
                   [&](const auto& item) { return abs(time - item.second.request_time) > kSessionLifetime; });
    if (token.sessions.size() > token.viewer_limit) count_token_viewers(now, time - kSampleAge, token_id, token);
    session_count_ += token.sessions.size();
  }
  absl::erase_if(tokens_, [](const auto& item) { return item.second.sessions.empty(); });
  has_changed_denials_ |=
      absl::erase_if(denial_expiry_times_, [&](const auto& item) { return item.second <= now; }) > 0;
  if (!std::exchange(has_changed_denials_, false)) return;
  auto viewers = std::make_shared<ViewerKeySet>();
  for (const auto& [viewer, expiry_time] : denial_expiry_times_) viewers->insert(viewer);
  excess_viewers_ = std::move(viewers);
}

void ViewerCounter::count_token_viewers(TimePoint now, StreamTime sample_time, std::uint64_t token_id, Token& token) {
  // A viewer that left before another's gap ended may have taken turns with it, so that gap does not count.
  StreamTime presence_time = StreamTime::max();
  for (const auto& [viewer_id, session] : token.sessions) {
    if (!session.is_periodic() && session.is_active(sample_time, false))
      presence_time = std::min(presence_time, session.request_time);
  }
  std::vector<std::pair<StreamTime, std::uint32_t>> viewers;  // Start times and IDs.
  for (const auto& [viewer_id, session] : token.sessions) {
    if (session.is_active(sample_time, session.activity_start_time + kMinOverlap < presence_time))
      viewers.emplace_back(session.start_time, viewer_id);
  }
  std::ranges::sort(viewers, std::greater{});
  for (std::size_t index = token.viewer_limit; index < viewers.size(); ++index) {
    deny_viewer(now, {token_id, viewers[index].second});
    token.sessions.erase(viewers[index].second);
  }
}

void ViewerCounter::deny_viewer(TimePoint now, const ViewerKey& viewer) {
  if (denial_expiry_times_.size() == kMaxDenialCount) return;
  has_changed_denials_ |= denial_expiry_times_.insert_or_assign(viewer, now + kDenialLifetime).second;
}

}  // namespace braidcast
