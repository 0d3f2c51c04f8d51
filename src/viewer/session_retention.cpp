#include "viewer/session_retention.h"

#include <algorithm>

#include "fetch/pool_delay.h"
#include "viewer/candidate_pool.h"

namespace braidcast {
namespace {

// What a full pool needs for five handshakes with each viewer. It applies once more after a new process has answered.
constexpr Duration kRetentionTimeout = 4500ms;

}  // namespace

void SessionRetention::check_senders(TimePoint now, std::span<const Candidate> candidates,
                                     const ViewerFetcher& fetcher) {
  const Paths& paths = fetcher.get_paths();
  // A sender has reset its connection.
  if (now < end_time_ && !std::ranges::all_of(paths, &Path::has_connection)) record_restart(now);
  if (has_pool_restarted_ && now < end_time_) return;
  const bool has_answer =
      std::ranges::any_of(paths, [&](const auto& path) { return path->get_last_receive_time() > start_time_; });
  if (!has_answer) return;
  end_time_ = kDistantPast;
  if (!fetcher.get_state().subscription.has_played || !is_pool_stalled(now, paths, compute_pool_delay(paths))) return;
  start_time_ = now;
  end_time_ = now + kRetentionTimeout;
  has_pool_restarted_ = false;
  endpoints_.clear();
  // The most distant spare is the least likely to have failed together with the senders.
  const Candidate* spare = nullptr;
  for (const Candidate& candidate : candidates) {
    if (fetcher.find_path(candidate.get_endpoint()) != nullptr) {
      endpoints_.push_back(candidate.get_endpoint());
    } else if (candidate.offer.is_valid(now) && (spare == nullptr || candidate.offer.rtt > spare->offer.rtt)) {
      spare = &candidate;
    }
  }
  if (spare != nullptr) endpoints_.push_back(spare->get_endpoint());
  // Without one in another site, the viewer would wait for the timeout after the loss of its own.
  const auto remote_candidate = std::ranges::find_if(candidates, &Candidate::is_remote);
  if ((spare == nullptr || !spare->is_remote) && remote_candidate != candidates.end())
    endpoints_.push_back(remote_candidate->get_endpoint());
}

void SessionRetention::add_offer(const Candidate& candidate, const ConnectionOffer& offer) {
  const TimePoint now = offer.hello_time + offer.rtt;
  if (now >= end_time_ || offer.hello_time < start_time_ || has_pool_restarted_) return;
  if (candidate.process_id != 0 && candidate.process_id != offer.process_id) return record_restart(now);
  end_time_ = kDistantPast;
}

void SessionRetention::record_restart(TimePoint now) {
  if (!std::exchange(has_pool_restarted_, true)) end_time_ = now + kRetentionTimeout;
}

bool SessionRetention::allows_probe(TimePoint now, const Candidate& candidate) const {
  return now >= end_time_ || std::ranges::count(endpoints_, candidate.get_endpoint()) > 0;
}

}  // namespace braidcast
