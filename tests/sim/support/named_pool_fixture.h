// A pool of seeders with `--peers`, for tests of named streams.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "sim/support/node_network.h"

namespace braidcast {

// Stream `index` has the name league/`index`, and the label 'a' + `index`.
class NamedPoolFixture : public testing::Test, protected NodeNetwork {
 protected:
  static constexpr int kSeederCount = 6;  // On the ports from 1. The first two are the peers of all.
  static constexpr int kPublisherPort = 100;
  static constexpr int kViewerPort = 200;

  static std::string format_name(int index) { return fmt::format("league/{}", index); }
  static ViewerToken make_token(const std::string& name) {
    return select_stream(issue_viewer_token(kKey, 1, 0, {"league"}), name);
  }

  void start_pool(const SeederConfig& config = {}) {
    for (int port = 1; port <= kSeederCount; ++port) restart_seeder(port, config);
  }
  void restart_seeder(int port, SeederConfig config = {}) {
    config.peers = make_endpoints({1, 2});
    seeders_[port] = &start_seeder(port, config);
  }
  void publish_stream(int index, const std::vector<int>& seeder_ports = {1, 2}) {
    start_publisher(kPublisherPort + index, static_cast<char>('a' + index),
                    {.key = issue_stream_key(kKey, {.name = format_name(index), .id = 1}),
                     .seeders = make_endpoints(seeder_ports)});
  }
  void set_isolated(int port, bool is_isolated) {
    for (int other_port = 1; other_port <= kSeederCount; ++other_port)
      is_isolated ? block_link(port, other_port) : unblock_link(port, other_port);
  }
  [[nodiscard]] SeederStatistics get_statistics(int port) const { return seeders_.at(port)->get_statistics(); }
  [[nodiscard]] const Observations& get_publisher(int index) const { return get_observations(kPublisherPort + index); }

  std::map<int, Seeder*> seeders_;
};

}  // namespace braidcast
