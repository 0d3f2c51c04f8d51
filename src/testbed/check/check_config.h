#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/units.h"
#include "protocol/crypto.h"
#include "testbed/check/source_stream.h"
#include "testbed/link/link_trace.h"

namespace braidcast {

// The `max_` keys of a viewer group.
struct GroupLimits {
  std::optional<double> max_skip_ratio;
  std::optional<double> max_overhead_ratio;
  std::optional<double> max_startup_p99_ms;
  std::optional<double> max_sender_changes_per_viewer_s;
  std::optional<double> max_tcp_share_ratio;
};

// The `max_` keys of `[sites]`.
struct SiteLimits {
  std::optional<double> max_copies_per_site;
  std::optional<double> max_remote_traffic_ratio;
};

struct CheckedSites {
  std::vector<std::string> seeder_group_sites;
  std::vector<std::string> viewer_group_sites;  // An empty name is no site.
  SiteLimits limits;
};

struct CheckedGroup {
  std::string name;
  GroupLimits limits;
  bool expects_refusals = false;  // A viewer that never starts does not fail the run.
  bool exempts_startup = false;   // `max_skip_ratio` covers each viewer only from its first play.
};

// Of one stream. The fields that do not describe the stream are equal for all streams of a run.
struct CheckConfig {
  std::string stream_name;
  int stream_index = 0;
  Duration live_delay = 4s;
  DataRate media_rate;
  SourceStream source;  // It has no segments for `load`.
  std::vector<CheckedGroup> viewer_groups;
  std::vector<std::string> seeder_group_names;
  Secret content_secret{};
  StreamTime stream_clock_origin{};  // What the publisher's clock reads at true time 0.
  Duration clock_tolerance{};        // The largest error between the true clocks of two records; 0 on one machine.
  // False for `load`, which has records of viewers only and no true clock in common with the publisher.
  bool observes_servers = true;
  // By the index among all viewers.
  std::function<TracedLink(int)> get_traced_link = [](int /*viewer_index*/) { return TracedLink{}; };
  bool declares_feed_delays = false;  // Each publisher knows that of its feed.
  bool keeps_publisher_state = false;
  int unobserved_seeder_count = 0;  // Seeders whose records are missing. They may have been holders.
  std::optional<CheckedSites> sites;
};

}  // namespace braidcast
