#pragma once

#include <map>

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
  struct SiteSilence {
    TimePoint poll_time = kDistantPast;          // When the last of the site's senders was polled.
    TimePoint timeout = kDistantPast;            // Of their answers.
    TimePoint other_answer_time = kDistantPast;  // When the latest message left that another site has answered.
  };

  // Calls compare_sites once per interruption of the media. Returns when to call it again.
  TimePoint check_interruption(TimePoint now, ViewerFetcher& fetcher);
  // Polls the senders, and probes one seeder of another site than that of most senders.
  void compare_sites(TimePoint now, ViewerFetcher& fetcher);
  // Empty unless all senders of `site` owe an answer, and nothing else explains that.
  [[nodiscard]] std::optional<SiteSilence> measure_silence(SiteId site) const;
  void remove_site(TimePoint now, SiteId site);
  [[nodiscard]] std::optional<SiteId> find_site(const Path& path) const;

  SenderSet& senders_;
  // By silent site: the `poll_time` together with which a message left that another site has answered.
  std::map<SiteId, TimePoint> confirmed_poll_times_;
  TimePoint comparison_time_ = kDistantPast;
  TimePoint probed_packet_time_ = kDistantPast;  // Of the last packet before the latest probe.
};

}  // namespace braidcast
