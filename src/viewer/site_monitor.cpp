#include "viewer/site_monitor.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr Duration kPartMargin = 150ms;  // Beyond the time of two parts. It covers a lost request.
constexpr int kProbeCopyCount = 3;       // The worst link loses one probe in five.
constexpr int kMinSilentSenderCount = 2;
constexpr int kConclusiveSenderCount = 3;  // The worst link loses all polls of fewer once in a thousand times.

}  // namespace

TimePoint SiteMonitor::check_sites(TimePoint now, ViewerFetcher& fetcher) {
  if (std::ranges::none_of(senders_.get_pool().get_candidates(), &Candidate::is_remote)) return kNever;
  TimePoint next_time = check_interruption(now, fetcher);
  for (const Path* path : senders_.list_active_paths()) {
    const std::optional<SiteId> site = path->get_unanswered_time() == kNever ? std::nullopt : find_site(*path);
    const std::optional<SiteSilence> silence = site ? measure_silence(*site) : std::nullopt;
    if (!silence) continue;
    // A much later answer may show only that the home link has returned. A nearer site's later answers replace the one
    // that counts before the timeout, so that one is recorded.
    const bool is_answer_late = silence->other_answer_time > silence->timeout - path->get_rtt() + kTimerMargin;
    TimePoint& confirmed_poll_time = confirmed_poll_times_.try_emplace(*site, kNever).first->second;
    if (!is_answer_late && silence->other_answer_time >= silence->poll_time - kTimerMargin)
      confirmed_poll_time = silence->poll_time;
    if (now < silence->timeout) {
      next_time = std::min(next_time, silence->timeout);
    } else if (confirmed_poll_time == silence->poll_time) {
      remove_site(now, *site);
      break;
    } else if (is_answer_late) {
      compare_sites(now, fetcher);
      return now + path->get_rtt() + kPollTimeout;
    }
  }
  return next_time;
}

TimePoint SiteMonitor::check_interruption(TimePoint now, ViewerFetcher& fetcher) {
  const TimePoint packet_time = fetcher.get_last_packet_time();
  const Paths& paths = fetcher.get_paths();
  if (packet_time == probed_packet_time_ || paths.empty()) return kNever;
  const StreamProfile& profile = fetcher.get_state().subscription.profile;
  const TimePoint probe_time =
      packet_time + 2 * (kMaxIpPacketSize * kPacketsPerPart / profile.get_rate()) + kPartMargin;
  if (now < probe_time) return probe_time;
  probed_packet_time_ = packet_time;
  if (std::ranges::none_of(paths, &Path::is_saturated)) compare_sites(now, fetcher);
  return kNever;
}

void SiteMonitor::compare_sites(TimePoint now, ViewerFetcher& fetcher) {
  const Paths& paths = fetcher.get_paths();
  fetcher.poll_all_senders(now);
  comparison_time_ = now;
  // A sender in another site is no substitute for the probe, because its one poll may be lost.
  const auto count_neighbors = [&](const auto& path) {
    return std::ranges::count_if(paths, [&](const auto& other) { return find_site(*other) == find_site(*path); });
  };
  const auto& main_path = *std::ranges::max_element(paths, {}, count_neighbors);
  if (2 * count_neighbors(main_path) <= std::ssize(paths)) return;
  const std::optional<SiteId> site = find_site(*main_path);
  // The latest answer is that of a browser's spare session.
  const Candidate* probed_candidate = nullptr;
  for (const Candidate& candidate : senders_.get_pool().get_candidates()) {
    if (candidate.record.site != site &&
        candidate.answer_time > (probed_candidate != nullptr ? probed_candidate->answer_time : kDistantPast))
      probed_candidate = &candidate;
  }
  for (int index = 0; probed_candidate != nullptr && index < kProbeCopyCount; ++index)
    fetcher.send_probe(now, probed_candidate->get_endpoint(), 0);
}

std::optional<SiteMonitor::SiteSilence> SiteMonitor::measure_silence(SiteId site) const {
  SiteSilence silence;
  int sender_count = 0;
  TimePoint unanswered_time = kDistantPast;
  for (const auto& path : senders_.get_state().paths) {
    const std::optional<SiteId> path_site = find_site(*path);
    if (path_site == site) {
      // A replacement in the same site must not restart the timeout. A switch of streams keeps the grant.
      if (!path->is_open() && !path->get_grant().was_granted()) continue;
      if (path->get_unanswered_time() == kNever || path->is_saturated() || senders_.get_state().is_answer_queued(*path))
        return std::nullopt;
      ++sender_count;
      unanswered_time = std::max(unanswered_time, path->get_unanswered_time());
      const TimePoint poll_time = std::max(path->get_unanswered_time(), comparison_time_);
      silence.timeout = std::max(silence.timeout, poll_time + path->get_rtt() + kPollTimeout);
    } else if (path_site) {
      silence.other_answer_time =
          std::max(silence.other_answer_time, path->get_liveness().get_acknowledged_request_time());
    }
  }
  silence.poll_time = std::max(unanswered_time, comparison_time_);
  for (const Candidate& candidate : senders_.get_pool().get_candidates()) {
    if (candidate.record.site == site && candidate.answer_time >= unanswered_time) return std::nullopt;
    if (candidate.record.site != site)
      silence.other_answer_time = std::max(silence.other_answer_time, candidate.answer_time);
  }
  // A backlog in one site may have reached the other after its latest Status.
  if (sender_count < kConclusiveSenderCount || std::ranges::any_of(senders_.get_state().paths, &Path::is_saturated))
    silence.timeout += kPollTimeout;
  // Two TCP connections may well wait for retransmissions at once.
  const int min_count = senders_.get_state().has_reliable_senders ? kMinSenderCount : kMinSilentSenderCount;
  return sender_count >= min_count ? std::optional(silence) : std::nullopt;
}

void SiteMonitor::remove_site(TimePoint now, SiteId site) {
  for (const Path* path : senders_.list_active_paths()) {
    if (find_site(*path) == site) senders_.remove_sender(now, *path);
  }
  for (Candidate& candidate : senders_.get_pool().get_candidates()) {
    if (candidate.record.site != site) continue;
    candidate.offer = {};
    candidate.probe_time = now;
    candidate.answer_time = std::min(candidate.answer_time, now - kWelcomeLifetime);
  }
}

std::optional<SiteId> SiteMonitor::find_site(const Path& path) const {
  const Candidate* candidate = senders_.get_pool().find_candidate(path.get_endpoint());
  return candidate != nullptr ? std::optional(candidate->record.site) : std::nullopt;
}

}  // namespace braidcast
