#include "publisher/feed_selection.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace braidcast {
namespace {

// At this share of the cap, a part reaches all fed seeders in under half the time that the next one takes to fill, and
// the rest of the link absorbs large segments, repairs and seeders that catch up.
constexpr double kTargetShare = 0.4;
// A successor has two segments to send at once, which seeders copy among themselves faster than its link sends them.
constexpr double kBacklogShare = 0.08;
// The share that is used when the pool cannot copy the stream by itself, or the quorum depends on it.
constexpr double kMaxShare = 0.8;
// Below this multiple of the stream rate, one copy to a peer would take over a quarter of a seeder's cap.
constexpr double kSmallCapRatio = 4;
// The largest quorum and one spare.
constexpr int kQuorumFeedCount = 6;
// A replacement costs two handshakes, so measurement noise must not cause one.
constexpr double kReplacementScoreRatio = 2;
// Round trips well below this are equally good.
constexpr Duration kRttScale = 20ms;
// A part of 64 packets needs a second round trip at a few percent of loss.
constexpr double kLossWeight = 20;

double compute_feed_score(bool compares_links, const Registration* registration) {
  const Heartbeat& heartbeat = registration->heartbeat;
  if (heartbeat.is_draining) return 0;  // Its peers no longer fetch from it.
  if (!compares_links) return heartbeat.upload_cap.to_mbps();
  return heartbeat.upload_cap.to_mbps() / (to_seconds(heartbeat.rtt + kRttScale) * (1 + kLossWeight * heartbeat.loss));
}

}  // namespace

int compute_feed_limit(DataRate upload_cap, DataRate stream_rate, DataRate mean_seeder_cap, bool has_backlog) {
  const double copy_count = std::min(upload_cap / stream_rate, 1e6);
  const int max_count = std::max(1, static_cast<int>(copy_count * kMaxShare));
  if (!can_copy_stream(mean_seeder_cap, stream_rate)) return max_count;
  return std::min(max_count, std::max(kQuorumFeedCount,
                                      static_cast<int>(copy_count * (has_backlog ? kBacklogShare : kTargetShare))));
}

bool can_copy_stream(DataRate upload_cap, DataRate stream_rate) { return upload_cap >= stream_rate * kSmallCapRatio; }

bool can_be_fed(const Registration& registration) { return registration.is_live && !registration.is_relayed; }

bool is_feed_candidate(const Registration& registration) {
  return can_be_fed(registration) && registration.feed_resume_time == kDistantPast;
}

int select_fed_seeders(Registrations& registrations, int feed_limit, bool compares_links) {
  const auto compute_score = std::bind_front(compute_feed_score, compares_links);
  if (std::ranges::none_of(registrations, is_feed_candidate, &Registrations::value_type::second)) {
    for (auto& [source, registration] : registrations) registration.feed_resume_time = kDistantPast;
  }
  std::vector<Registration*> fed;
  std::vector<Registration*> candidates;
  for (auto& [source, registration] : registrations) {
    registration.is_fed &= is_feed_candidate(registration);
    if (is_feed_candidate(registration)) (registration.is_fed ? fed : candidates).push_back(&registration);
  }

  // The limit follows a measured rate, so a slight excess is tolerated.
  const int tolerated_count = feed_limit + feed_limit / 8;
  const auto remove_worst = [&] {
    const auto worst = std::ranges::min_element(fed, {}, compute_score);
    (*worst)->is_fed = false;
    fed.erase(worst);
  };
  while (std::ssize(fed) > tolerated_count) remove_worst();
  if (std::ssize(fed) >= feed_limit && !candidates.empty() &&
      compute_score(std::ranges::max(candidates, {}, compute_score)) >
          kReplacementScoreRatio * compute_score(std::ranges::min(fed, {}, compute_score))) {
    remove_worst();
  }

  const auto added_count = std::clamp<std::ptrdiff_t>(feed_limit - std::ssize(fed), 0, std::ssize(candidates));
  std::ranges::partial_sort(candidates, candidates.begin() + added_count, std::greater{}, compute_score);
  for (Registration* registration : std::span(candidates).first(added_count)) registration->is_fed = true;
  return static_cast<int>(std::ssize(fed) + added_count);
}

}  // namespace braidcast
