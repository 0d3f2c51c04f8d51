#include "publisher/feed_selection.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <functional>
#include <vector>

#include "common/assert.h"
#include "common/random.h"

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
constexpr double kMaxStreamPreference = 16;

// Each named stream prefers other gateways. Otherwise the same three seeders would copy all streams for their site.
double compute_stream_preference(const FeedPolicy& policy, const Endpoint& seeder) {
  if (!policy.uses_gateways || policy.stream == kDefaultStream) return 1;
  std::uint64_t hash = std::uint64_t{policy.stream} << 16 | seeder.port;
  for (const std::uint8_t byte : seeder.address) hash = Random(hash).draw_bits() + byte;
  return std::pow(kMaxStreamPreference, Random(hash).draw_fraction());
}

double compute_feed_score(const FeedPolicy& policy, const Registration* registration) {
  const Heartbeat& heartbeat = registration->heartbeat;
  if (heartbeat.is_draining) return 0;  // Its peers no longer fetch from it.
  const double score =
      heartbeat.upload_cap.to_mbps() * compute_stream_preference(policy, registration->member_endpoint);
  if (!policy.compares_links) return score;
  return score / (to_seconds(heartbeat.rtt + kRttScale) * (1 + kLossWeight * heartbeat.loss));
}

struct GroupMembers {
  std::vector<Registration*> fed;
  std::vector<Registration*> candidates;  // The voters that could be fed.
  std::vector<Registration*> live;
  int feedable_count = 0;
  int feed_limit = 0;
};

// Deals the feeds out in turn, so that a slow uplink still reaches every site.
void divide_feeds(std::map<SiteId, GroupMembers>& groups, int feed_limit) {
  for (int round = 0; round < kGatewayCount; ++round) {
    for (auto& [site, group] : groups) {
      if (group.feedable_count > round && feed_limit-- > 0) ++group.feed_limit;
    }
  }
}

void update_group_feeds(GroupMembers& group, const auto& compute_score) {
  std::vector<Registration*>& fed = group.fed;
  std::vector<Registration*>& candidates = group.candidates;
  // The limit follows a measured rate, so a slight excess is tolerated.
  const int tolerated_count = group.feed_limit + group.feed_limit / 8;
  const auto remove_worst = [&] {
    const auto worst = std::ranges::min_element(fed, {}, compute_score);
    (*worst)->is_fed = false;
    fed.erase(worst);
  };
  while (std::ssize(fed) > tolerated_count) remove_worst();
  if (std::ssize(fed) >= std::max(group.feed_limit, 1) && !candidates.empty() &&
      compute_score(std::ranges::max(candidates, {}, compute_score)) >
          kReplacementScoreRatio * compute_score(std::ranges::min(fed, {}, compute_score))) {
    remove_worst();
  }

  const auto added_count = std::clamp<std::ptrdiff_t>(group.feed_limit - std::ssize(fed), 0, std::ssize(candidates));
  std::ranges::partial_sort(candidates, candidates.begin() + added_count, std::greater{}, compute_score);
  for (Registration* registration : std::span(candidates).first(added_count)) {
    registration->is_fed = true;
    fed.push_back(registration);
  }
}

// Makes up for the feeds that the site cannot get. The present gateways stay.
void select_unfed_gateways(GroupMembers& group) {
  std::vector<Registration*>& seeders = group.live;
  std::erase_if(seeders, [](const Registration* registration) { return registration->is_fed; });
  const auto count = std::min<std::ptrdiff_t>(kGatewayCount - group.feed_limit, std::ssize(seeders));
  std::ranges::partial_sort(seeders, seeders.begin() + count, std::greater{}, [](const Registration* each) {
    return std::tuple(!each->heartbeat.is_draining, each->is_unfed_gateway, each->heartbeat.upload_cap);
  });
  for (std::ptrdiff_t index = 0; index < std::ssize(seeders); ++index) seeders[index]->is_unfed_gateway = index < count;
}

}  // namespace

int compute_feed_limit(DataRate upload_cap, DataRate stream_rate, DataRate mean_seeder_cap, bool has_backlog) {
  const double copy_count = std::min(upload_cap / stream_rate, 1e6);
  const int max_count = std::max(1, static_cast<int>(copy_count * kMaxShare));
  if (!can_copy_stream(mean_seeder_cap, stream_rate)) return max_count;
  return std::min(max_count, std::max(kQuorumFeedCount,
                                      static_cast<int>(copy_count * (has_backlog ? kBacklogShare : kTargetShare))));
}

void CpuFeedLimiter::add_queue_delay(TimePoint now, Duration queue_delay, int fed_count) {
  backlog_start_time_ = queue_delay > kFastHeartbeatInterval ? std::min(backlog_start_time_, now) : kNever;
  // The queue of a pause drains sooner.
  if (now - backlog_start_time_ < kFastHeartbeatInterval) return;
  reduced_limit_ = std::max(kQuorumFeedCount, std::min(compute_limit(now), fed_count) / 2);
  backlog_start_time_ = reduction_time_ = now;
}

int CpuFeedLimiter::compute_limit(TimePoint now) const {
  return reduced_limit_ == 0 ? INT_MAX : reduced_limit_ + static_cast<int>((now - reduction_time_) / 1s);
}

bool can_copy_stream(DataRate upload_cap, DataRate stream_rate) { return upload_cap >= stream_rate * kSmallCapRatio; }

bool can_be_fed(const Registration& registration) { return registration.is_live && !registration.is_relayed; }

bool is_feed_candidate(const Registration& registration) {
  return can_be_fed(registration) && registration.feed_resume_time == kDistantPast;
}

void FeedSelector::select_feeds(Registrations& registrations, const FeedPolicy& policy) {
  policy_ = policy;
  if (std::ranges::none_of(registrations, is_feed_candidate, &Registrations::value_type::second)) {
    for (auto& [source, registration] : registrations) registration.feed_resume_time = kDistantPast;
  }
  std::map<SiteId, GroupMembers> groups;
  for (auto& [source, registration] : registrations) {
    registration.is_fed &= is_feed_candidate(registration);
    registration.is_unfed_gateway &= policy.uses_gateways && registration.is_live && !registration.is_fed;
    if (!registration.is_live) continue;
    GroupMembers& group = groups[get_group_key(registration)];
    if (policy.uses_gateways) group.live.push_back(&registration);
    if (!is_feed_candidate(registration)) continue;
    ++group.feedable_count;
    if (registration.is_voter()) (registration.is_fed ? group.fed : group.candidates).push_back(&registration);
    BRAIDCAST_ASSERT(!registration.is_fed || registration.is_voter());
  }
  if (policy.uses_gateways) {
    divide_feeds(groups, policy.feed_limit);
  } else {
    groups[kDefaultSite].feed_limit = policy.feed_limit;
  }

  const auto compute_score = std::bind_front(compute_feed_score, policy);
  const bool has_spare_feeds = policy.is_limit_provisional || policy.feed_limit >= kGatewayCount * std::ssize(groups);
  groups_.clear();
  fed_count_ = 0;
  for (auto& [key, members] : groups) {
    update_group_feeds(members, compute_score);
    if (policy.uses_gateways) select_unfed_gateways(members);
    Group& group =
        groups_[key] = {static_cast<int>(members.fed.size()), has_spare_feeds ? kGatewayCount : members.feed_limit};
    fed_count_ += group.fed_count;
    if (!members.fed.empty())
      group.replacement_score =
          kReplacementScoreRatio * compute_score(std::ranges::min(members.fed, {}, compute_score));
  }
}

void FeedSelector::update_feed(Registration& registration, int feed_limit) {
  Group& group = groups_[get_group_key(registration)];
  const bool has_vacancy = fed_count_ < feed_limit && (!policy_.uses_gateways || group.fed_count < group.feed_limit);
  const bool is_fed = is_feed_candidate(registration) && (registration.is_fed || has_vacancy);
  const int step = static_cast<int>(is_fed) - static_cast<int>(std::exchange(registration.is_fed, is_fed));
  fed_count_ += step;
  group.fed_count += step;
}

bool FeedSelector::nominate_seeder(const Registration& registration) {
  std::optional<double>& min_score = groups_[get_group_key(registration)].replacement_score;
  if (!is_feed_candidate(registration) || !min_score || compute_feed_score(policy_, &registration) <= *min_score)
    return false;
  min_score.reset();
  return true;
}

}  // namespace braidcast
