#include "viewer/session_limit.h"

#include <algorithm>

#include "fetch/schedule/repair_policy.h"
#include "viewer/rate_shares.h"

namespace braidcast {
namespace {

constexpr int kSpareCount = 2;
// After the loss of its site, a viewer with one sender and a lossy link lacks rate, and needs handshakes at once.
constexpr int kRemoteSpareCount = 3;
// Once a stall outlasts a takeover, some spare must be a seeder that is not cut off together with the senders.
constexpr int kStalledSpareCount = 6;
constexpr Duration kHandshakeTimeout = 1s;

bool is_connecting(TimePoint now, const Candidate& candidate) {
  return !candidate.has_open_session(now) && candidate.unanswered_probe_count > 0 &&
         now - candidate.unanswered_time < kHandshakeTimeout;
}

bool has_usable_offer(TimePoint now, const Candidate& candidate, Shortage shortage) {
  return candidate.has_open_session(now) && candidate.offer.available_rate >= kTokenRate &&
         candidate.is_eligible(now, shortage);
}

// A failure makes the rounds of the whole audience urgent at once, and their handshakes would take the CPU time that
// drains its backlog. So a viewer that plays and has the stream's rate opens sessions only at the routine interval.
bool can_open_session(TimePoint now, const ViewerFetcher& fetcher, Shortage shortage, bool is_urgent) {
  const FetchState& state = fetcher.get_state();
  return !state.subscription.has_played || shortage == Shortage::kRate || fetcher.is_publication_stalled(now) ||
         (!is_urgent && !has_cpu_backlog(state));
}

}  // namespace

SessionLimit::SessionLimit(TimePoint now, std::span<const Candidate> candidates, const ViewerFetcher& fetcher,
                           Shortage shortage, bool is_routine, bool is_urgent)
    : now_(now),
      fetcher_(fetcher),
      is_routine_(is_routine),
      is_starved_(fetcher.is_playing() && shortage == Shortage::kRate),
      can_open_session_(can_open_session(now, fetcher, shortage, is_urgent)) {
  // A few bootstrap seeders must not keep a session with the whole audience.
  const bool has_few_bootstrap_seeders =
      2 * std::ranges::count_if(candidates, &Candidate::is_bootstrap) < std::ssize(candidates);
  int sender_count = 0;
  int useful_count = 0;
  int local_count = 0;
  std::vector<const Candidate*> spares;
  for (const Candidate& candidate : candidates) {
    if (candidate.answer_time != kDistantPast || is_connecting(now, candidate))
      probed_sites_.push_back(candidate.record.site);
    const Path* path = fetcher.find_path(candidate.get_endpoint());
    const bool is_spare = path == nullptr && has_usable_offer(now, candidate, shortage) &&
                          !(candidate.is_bootstrap && has_few_bootstrap_seeders);
    if (is_spare) spares.push_back(&candidate);
    const bool is_sender = path != nullptr && !path->is_retiring();
    sender_count += is_sender;
    if (is_sender ? path->is_suspected() : !is_spare && !is_connecting(now, candidate)) continue;
    ++useful_count;
    local_count += !candidate.is_remote || candidate.record.site == kDefaultSite;
  }
  const int spare_count = fetcher.is_publication_stalled(now) ? kStalledSpareCount : kSpareCount;
  sender_count = std::max<int>(sender_count, kMinSenderCount);
  // After a failure, the whole audience's spares would compete with its senders for the seeders' CPU time.
  const bool defers_spares = fetcher.get_state().subscription.has_played && !is_routine && spare_count == kSpareCount;
  missing_count_ = sender_count + (defers_spares ? 0 : spare_count) - useful_count;
  missing_local_count_ = sender_count - local_count;

  // The local spares are for a sender's failure, and the remote ones for that of the whole site.
  std::ranges::sort(spares, {}, [](const Candidate* each) { return std::pair(each->is_remote, each->tie_break); });
  const int max_local_spare_count = spare_count - std::ranges::any_of(spares, &Candidate::is_remote);
  int remote_spare_count = 0;
  for (const Candidate* spare : spares) {
    if (spare->is_remote ? remote_spare_count == kRemoteSpareCount : std::ssize(spares_) == max_local_spare_count)
      continue;
    remote_spare_count += spare->is_remote;
    spares_.push_back(spare->get_endpoint());
  }
  if (is_routine && !is_urgent && fetcher.get_state().subscription.has_played)
    missing_remote_count_ = kRemoteSpareCount - remote_spare_count;
}

bool SessionLimit::allows_probe(const Candidate& candidate) const {
  if (!can_open_session_ && !has_session(candidate)) return false;
  if (is_starved_ || missing_count_ > 0) return true;
  if (has_session(candidate)) return !is_routine_ || std::ranges::count(spares_, candidate.get_endpoint()) > 0;
  if (missing_remote_count_ > 0 && candidate.is_remote) return true;
  // A bootstrap seeder has the default site until it answers.
  const bool may_be_local = !candidate.is_remote || candidate.record.site == kDefaultSite;
  return (missing_local_count_ > 0 && may_be_local) || std::ranges::count(probed_sites_, candidate.record.site) == 0;
}

void SessionLimit::record_probe(const Candidate& candidate) {
  if (has_session(candidate)) return;
  --missing_count_;
  missing_remote_count_ -= candidate.is_remote;
  missing_local_count_ -= !candidate.is_remote || candidate.record.site == kDefaultSite;
  probed_sites_.push_back(candidate.record.site);
}

bool SessionLimit::has_session(const Candidate& candidate) const {
  return candidate.has_open_session(now_) || is_connecting(now_, candidate) ||
         fetcher_.find_path(candidate.get_endpoint()) != nullptr;
}

}  // namespace braidcast
