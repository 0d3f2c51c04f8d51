// Chooses the seeders that fetch from the publisher. The others fetch from their peers.
#pragma once

#include "publisher/registration.h"

namespace braidcast {

// How many seeders a publisher with `upload_cap` feeds. `stream_rate` counts IP bytes and is above 0.
int compute_feed_limit(DataRate upload_cap, DataRate stream_rate, DataRate mean_seeder_cap, bool has_backlog = false);

// How many seeders the publisher's CPU can feed. Each costs it about ten times the datagrams of an unfed one, so the
// limit halves while datagrams wait in the socket, and grows slowly otherwise.
class CpuFeedLimiter {
 public:
  // For each heartbeat, which has waited for `queue_delay`.
  void add_queue_delay(TimePoint now, Duration queue_delay, int fed_count);
  [[nodiscard]] int compute_limit(TimePoint now) const;

 private:
  TimePoint backlog_start_time_ = kNever;
  TimePoint reduction_time_ = kDistantPast;
  int reduced_limit_ = 0;
};

// Whether seeders with `upload_cap` can pass the stream on to each other at little cost to their viewers.
[[nodiscard]] bool can_copy_stream(DataRate upload_cap, DataRate stream_rate);

[[nodiscard]] bool can_be_fed(const Registration& registration);
// Whether it can be fed, and its feed is not suspended.
[[nodiscard]] bool is_feed_candidate(const Registration& registration);

// The seeders through which the stream enters a site. One failure then leaves two.
inline constexpr int kGatewayCount = 3;

struct FeedPolicy {
  int feed_limit = 0;
  bool compares_links = true;         // Otherwise only caps count.
  bool uses_gateways = false;         // At most kGatewayCount seeders of each site are fed.
  bool is_limit_provisional = false;  // Seeders that return after a silence may exceed it.
  StreamNumber stream = kDefaultStream;
};

// A feed starts only on fresh evidence of life: with a seeder's heartbeat, or for a voter. The other registrations
// outlast their seeders by up to 1.75 s, so after the loss of a site one dead seeder would replace another.
class FeedSelector {
 public:
  // Sets `is_fed` on up to `feed_limit` registrations. It prefers high caps and good links, and replaces at most one
  // fed seeder per call and site, for a much better one.
  void select_feeds(Registrations& registrations, const FeedPolicy& policy);
  // For a seeder that has just sent a heartbeat. It may take a vacant feed while under `feed_limit` seeders are fed.
  void update_feed(Registration& registration, int feed_limit);
  // Returns whether that seeder should become a voter, so that select_feeds can replace a much worse one with it.
  bool nominate_seeder(const Registration& registration);

  // Whether the seeder may fetch from other sites.
  [[nodiscard]] bool is_gateway(const Registration& registration) const {
    return !policy_.uses_gateways || registration.is_fed || registration.is_unfed_gateway;
  }
  [[nodiscard]] int get_fed_count() const { return fed_count_; }

 private:
  // The seeders that compete for the same feeds: those of one site, or without gateways all.
  struct Group {
    int fed_count = 0;
    int feed_limit = kGatewayCount;           // With gateways.
    std::optional<double> replacement_score;  // What a seeder must exceed to be nominated.
  };

  [[nodiscard]] SiteId get_group_key(const Registration& registration) const {
    return policy_.uses_gateways ? registration.get_site() : kDefaultSite;
  }

  FeedPolicy policy_;
  std::map<SiteId, Group> groups_;
  int fed_count_ = 0;
};

}  // namespace braidcast
