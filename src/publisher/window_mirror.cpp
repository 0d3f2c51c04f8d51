#include "publisher/window_mirror.h"

#include <algorithm>
#include <set>

#include "publisher/feed_selection.h"
#include "replicate/backfill_sources.h"

namespace braidcast {
namespace {

// It adds senders until their caps can send a whole window in well under a second.
constexpr std::size_t kMinSenderCount = 8;
constexpr std::size_t kMaxSenderCount = 64;
constexpr DataRate kTargetTotalCap = DataRate::from_mbps(400);
// After a failure of most of the pool, any seeder may have the only copies. This tries 40 of them in 3 s.
constexpr Duration kRotationInterval = 100ms;
constexpr Duration kOriginTimeout = 1s;

// The active publisher, if most live seeders name the same one. It has the capacity that a full pool lacks.
std::optional<Endpoint> find_origin(const Registrations& registrations) {
  return find_majority_report(registrations, [](const Heartbeat& heartbeat) { return heartbeat.origin; });
}

bool is_usable(const Registration& registration) {
  return can_be_fed(registration) && !registration.heartbeat.is_pool_large;
}

}  // namespace

WindowMirror::WindowMirror(const SeederKey& key, const Secret& entropy, Server& server, StreamTracker& tracker,
                           std::shared_ptr<const std::vector<PublicKey>> signing_keys)
    : server_(server),
      tracker_(tracker),
      fetcher_({.credential = derive_credential(key, {.role = Claims::Role::kSeeder}),
                .verifier = Verifier(key.publisher_public_key, nullptr, key.stream, std::move(signing_keys)),
                .entropy = entropy},
               *this, *this) {}

void WindowMirror::update_plan(TimePoint now, const Registrations& registrations, SegmentNumber newest_segment,
                               const SegmentWindow& own_window) {
  now_ = now;
  store_.evict_segments(now);
  const Registrations no_registrations;
  update_senders(now, newest_segment == 0 ? no_registrations : registrations);
  std::set<SegmentNumber, std::greater<>> numbers;
  sender_tags_.clear();
  for (const auto& path : fetcher_.get_paths()) {
    sender_tags_[path->get_endpoint()] =
        path->is_origin() ? 0 : registrations.at(path->get_endpoint()).heartbeat.pool_tag;
    const std::optional<Holdings>& holdings = path->get_status().holdings;
    if (!holdings) continue;
    for (const SegmentNumber number : holdings->published.list_segments()) {
      if (number <= newest_segment && !store_.is_settled(number) && own_window.find_commit(number) == nullptr) {
        numbers.insert(number);
      }
    }
  }
  std::vector<BackfillSegment> segments;
  segments.reserve(numbers.size());
  for (const SegmentNumber number : numbers) {
    // The seeders' own copies precede these, so a sole holder still sends each part once.
    const JobPriority priority =
        is_under_replicated(now, registrations, number) ? JobPriority::kFallbackCopy : JobPriority::kSpareCopy;
    segments.push_back({number, get_window().get_part_mask(number), priority, priority});
  }
  fetcher_.set_backfill_segments(now, std::move(segments));
}

// A live seeder counts as a holder unless it is draining, silent, or known to lack the segment.
bool WindowMirror::is_under_replicated(TimePoint now, const Registrations& registrations, SegmentNumber segment) const {
  const auto is_origin_source = [&](const auto& path) {
    return path->is_origin() && path->announces_segment(segment) && !is_silent(now, *path);
  };
  if (std::ranges::any_of(fetcher_.get_paths(), is_origin_source)) return false;
  int holder_count = 0;
  bool has_heard_pool = false;
  for (const auto& [endpoint, registration] : registrations) {
    has_heard_pool |= now - registration.session_start_time >= kFastHeartbeatInterval;
    if (!registration.is_live || registration.heartbeat.is_draining) continue;
    const Path* path = fetcher_.find_path(endpoint);
    if (path != nullptr && path->get_status().holdings &&
        (!path->announces_segment(segment) || is_silent(now, *path))) {
      continue;
    }
    if (++holder_count == kMinHolderCount) return false;
  }
  return has_heard_pool;
}

void WindowMirror::receive_datagram(TimePoint now, const Datagram& datagram) {
  now_ = now;
  fetcher_.receive_datagram(now, datagram);
}

bool WindowMirror::accept_pool_tag(TimePoint /*now*/, const Endpoint& source, const Welcome& welcome) {
  const auto entry = sender_tags_.find(source);
  return entry != sender_tags_.end() && is_same_pool(entry->second, welcome.pool_tag);
}

void WindowMirror::process_timeouts(TimePoint now) {
  now_ = now;
  fetcher_.process_timeouts(now);
}

void WindowMirror::handle_commit(TimePoint now, const Commit& commit) {
  tracker_.add_commit(commit);
  store_.add_commit(now, commit, fetcher_.get_clock_offset(now, commit.descriptor.epoch));
}

void WindowMirror::update_senders(TimePoint now, const Registrations& registrations) {
  const std::optional<Endpoint> origin = find_origin(registrations);
  std::vector<Endpoint> removals;
  for (const auto& path : fetcher_.get_paths()) {
    const auto entry = registrations.find(path->get_endpoint());
    // A publisher that has just lost its seeders may have the only copies.
    const bool is_kept = path->is_origin() ? !registrations.empty() &&
                                                 origin.value_or(path->get_endpoint()) == path->get_endpoint() &&
                                                 now - path->get_unanswered_time() < kOriginTimeout
                                           : entry != registrations.end() && is_usable(entry->second);
    if (!is_kept) removals.push_back(path->get_endpoint());
  }
  for (const Endpoint& endpoint : removals) fetcher_.remove_sender(now, endpoint);
  if (origin) add_sender(now, *origin, true);

  // The oldest sender without a job makes room for the next seeder.
  const Paths& paths = fetcher_.get_paths();
  const auto idle_path =
      std::ranges::find_if(paths, [](const auto& path) { return !path->is_origin() && path->get_jobs().empty(); });
  if (idle_path != paths.end() && has_enough_senders(registrations) && registrations.size() > paths.size() &&
      now - rotation_time_ >= kRotationInterval) {
    fetcher_.remove_sender(now, Endpoint{(*idle_path)->get_endpoint()});
    rotation_time_ = now;
  }

  auto entry = registrations.upper_bound(last_added_endpoint_);
  for (std::size_t step = 0; step < registrations.size() && !has_enough_senders(registrations); ++step, ++entry) {
    if (entry == registrations.end()) entry = registrations.begin();
    if (is_usable(entry->second) && fetcher_.find_path(entry->first) == nullptr)
      add_sender(now, last_added_endpoint_ = entry->first, false);
  }
}

bool WindowMirror::has_enough_senders(const Registrations& registrations) const {
  DataRate total_cap;
  for (const auto& path : fetcher_.get_paths()) {
    const auto entry = registrations.find(path->get_endpoint());
    total_cap += entry == registrations.end() ? path->get_upload_cap() : entry->second.heartbeat.upload_cap;
  }
  return fetcher_.get_paths().size() >= (total_cap < kTargetTotalCap ? kMaxSenderCount : kMinSenderCount);
}

void WindowMirror::add_sender(TimePoint now, const Endpoint& endpoint, bool is_origin) {
  fetcher_.add_sender(now, endpoint, DataRate{}, is_origin);
  // It may have the only copy, and a corrupt packet costs one repair.
  fetcher_.find_path(endpoint)->get_reputation().mark_last_resort();
}

}  // namespace braidcast
