#include "viewer/site_monitor.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr Duration kPartMargin = 150ms;  // Beyond the time of two parts. It covers a lost request.
constexpr int kProbeCopyCount = 3;       // The worst link loses one probe in five.
constexpr int kMinSilentSenderCount = 2;

}  // namespace

TimePoint SiteMonitor::check_sites(TimePoint now, ViewerFetcher& fetcher) {
  if (std::ranges::none_of(senders_.get_pool().get_candidates(), &Candidate::is_remote)) return kNever;
  TimePoint next_time = probe_other_site(now, fetcher);
  for (const Path* path : senders_.list_active_paths()) {
    const std::optional<SiteId> site = path->get_unanswered_time() == kNever ? std::nullopt : find_site(*path);
    if (!site) continue;
    const TimePoint loss_time = compute_loss_time(*site);
    if (now >= loss_time) {
      remove_site(now, *site);
      break;
    }
    next_time = std::min(next_time, loss_time);
  }
  return next_time;
}

TimePoint SiteMonitor::probe_other_site(TimePoint now, ViewerFetcher& fetcher) {
  const TimePoint packet_time = fetcher.get_last_packet_time();
  const Paths& paths = fetcher.get_paths();
  if (packet_time == probed_packet_time_ || paths.empty()) return kNever;
  const StreamProfile& profile = fetcher.get_state().subscription.profile;
  const TimePoint probe_time =
      packet_time + 2 * (kMaxIpPacketSize * kPacketsPerPart / profile.get_rate()) + kPartMargin;
  if (now < probe_time) return probe_time;
  probed_packet_time_ = packet_time;
  if (std::ranges::any_of(paths, &Path::is_saturated)) return kNever;
  fetcher.poll_all_senders(now);
  probe_time_ = now;
  const std::optional<SiteId> site = find_site(*paths.front());
  if (std::ranges::any_of(paths, [&](const auto& path) { return find_site(*path) != site; })) return kNever;
  // The latest answer is that of a browser's spare session.
  const Candidate* probed_candidate = nullptr;
  for (const Candidate& candidate : senders_.get_pool().get_candidates()) {
    if (candidate.record.site != site &&
        candidate.answer_time > (probed_candidate != nullptr ? probed_candidate->answer_time : kDistantPast))
      probed_candidate = &candidate;
  }
  for (int index = 0; probed_candidate != nullptr && index < kProbeCopyCount; ++index)
    fetcher.send_probe(now, probed_candidate->get_endpoint(), 0);
  return kNever;
}

TimePoint SiteMonitor::compute_loss_time(SiteId site) const {
  TimePoint poll_time = kDistantPast;
  TimePoint loss_time = kDistantPast;
  TimePoint other_answer_time = kDistantPast;  // When the latest message left that another site has answered.
  int sender_count = 0;
  for (const auto& path : senders_.get_state().paths) {
    const std::optional<SiteId> path_site = find_site(*path);
    if (path_site == site) {
      // A replacement in the same site must not restart the timeout. A switch of streams keeps the grant.
      if (!path->is_open() && !path->get_grant().was_granted()) continue;
      if (path->get_unanswered_time() == kNever || path->is_saturated() || senders_.get_state().is_answer_queued(*path))
        return kNever;
      ++sender_count;
      // A suspended path has owed an answer since the switch, and repeated its Hello together with the probe.
      const TimePoint path_poll_time =
          std::max(path->get_unanswered_time(), path->is_open() ? kDistantPast : probe_time_);
      poll_time = std::max(poll_time, path_poll_time);
      loss_time = std::max(loss_time, path_poll_time + path->get_rtt() + kPollTimeout);
    } else if (path_site) {
      other_answer_time = std::max(other_answer_time, path->get_liveness().get_acknowledged_request_time());
    }
  }
  for (const Candidate& candidate : senders_.get_pool().get_candidates()) {
    if (candidate.record.site == site && candidate.answer_time >= poll_time) return kNever;
    if (candidate.record.site != site) other_answer_time = std::max(other_answer_time, candidate.answer_time);
  }
  // A much later answer shows only that the home link has returned.
  const bool was_link_up =
      other_answer_time >= poll_time - kTimerMargin && other_answer_time <= poll_time + kPollTimeout + kTimerMargin;
  // Two TCP connections may well wait for retransmissions at once.
  const int min_count = senders_.get_state().has_reliable_senders ? kMinSenderCount : kMinSilentSenderCount;
  return sender_count >= min_count && was_link_up ? loss_time : kNever;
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
