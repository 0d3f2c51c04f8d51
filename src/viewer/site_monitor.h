#pragma once

#include "viewer/sender_set.h"

namespace braidcast {

// Detects the loss of a site. All senders then fall silent together, which within one site could also be an outage of
// the home link or a backlog of the pool, for which the viewer waits. An answer from another site excludes both.
// See journal/site-loss.md.
class SiteMonitor {
 public:
  explicit SiteMonitor(SenderSet& senders) : senders_(senders) {}

  // A switch restarts the senders' timeouts, so an earlier probe no longer pairs with their polls.
  void switch_stream() { probed_packet_time_ = kNever; }
  // Removes the senders of a lost site. Returns when to call it again.
  TimePoint check_sites(TimePoint now, ViewerFetcher& fetcher);

 private:
  // Once per interruption of the media, polls the senders and probes one seeder of another site.
  TimePoint probe_other_site(TimePoint now, ViewerFetcher& fetcher);
  // When `site` counts as lost unless it answers, or kNever.
  [[nodiscard]] TimePoint compute_loss_time(SiteId site) const;
  void remove_site(TimePoint now, SiteId site);
  [[nodiscard]] std::optional<SiteId> find_site(const Path& path) const;

  SenderSet& senders_;
  TimePoint probe_time_ = kDistantPast;
  TimePoint probed_packet_time_ = kDistantPast;  // Of the last packet before the latest probe.
};

}  // namespace braidcast
