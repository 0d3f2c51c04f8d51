#include "publisher/window_mirror.h"

#include <algorithm>
#include <set>

#include "publisher/feed_selection.h"

namespace braidcast {
namespace {

constexpr std::size_t kSenderCount = 8;
// After a failure of most of the pool, any seeder may have the only copies. This tries 40 of them in 3 s.
constexpr Duration kRotationInterval = 100ms;

}  // namespace

WindowMirror::WindowMirror(const SeederKey& key, const Secret& entropy, Server& server)
    : server_(server),
      fetcher_({.credential = derive_credential(key, {.role = Claims::Role::kSeeder}),
                .verifier = Verifier(key.publisher_public_key),
                .entropy = entropy},
               *this, *this) {}

void WindowMirror::update_plan(TimePoint now, const Registrations& registrations, SegmentNumber newest_segment,
                               const SegmentWindow& own_window) {
  now_ = now;
  store_.evict_segments(now);
  const Registrations no_registrations;
  update_senders(now, newest_segment == 0 ? no_registrations : registrations);
  std::set<SegmentNumber, std::greater<>> numbers;
  for (const auto& path : fetcher_.get_paths()) {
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
  for (const SegmentNumber number : numbers) segments.push_back({number, get_window().get_part_mask(number)});
  fetcher_.set_backfill_segments(now, std::move(segments));
}

void WindowMirror::receive_datagram(TimePoint now, const Datagram& datagram) {
  now_ = now;
  fetcher_.receive_datagram(now, datagram);
}

void WindowMirror::process_timeouts(TimePoint now) {
  now_ = now;
  fetcher_.process_timeouts(now);
}

void WindowMirror::handle_commit(TimePoint now, const Commit& commit) {
  store_.add_commit(now, commit, fetcher_.get_clock_offset(now, commit.descriptor.epoch));
}

void WindowMirror::update_senders(TimePoint now, const Registrations& registrations) {
  const auto is_usable = [&](const Endpoint& endpoint) {
    const auto entry = registrations.find(endpoint);
    return entry != registrations.end() && can_be_fed(entry->second);
  };
  // The oldest sender without a job makes room for the next seeder.
  bool rotates = fetcher_.get_paths().size() == kSenderCount && registrations.size() > kSenderCount &&
                 now - rotation_time_ >= kRotationInterval;
  std::vector<Endpoint> removals;
  for (const auto& path : fetcher_.get_paths()) {
    if (is_usable(path->get_endpoint()) && !(rotates && path->get_jobs().empty())) continue;
    removals.push_back(path->get_endpoint());
    rotates = false;
    rotation_time_ = now;
  }
  for (const Endpoint& endpoint : removals) fetcher_.remove_sender(now, endpoint);

  auto entry = registrations.upper_bound(last_added_endpoint_);
  for (std::size_t step = 0; step < registrations.size() && fetcher_.get_paths().size() < kSenderCount; ++step) {
    if (entry == registrations.end()) entry = registrations.begin();
    const Endpoint& endpoint = (entry++)->first;
    if (!is_usable(endpoint) || fetcher_.find_path(endpoint) != nullptr) continue;
    fetcher_.add_sender(now, last_added_endpoint_ = endpoint, DataRate{});
    // It may have the only copy, and a corrupt packet costs one repair.
    fetcher_.find_path(endpoint)->mark_last_resort();
  }
}

}  // namespace braidcast
