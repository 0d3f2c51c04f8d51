#pragma once

#include "runtime/address/host_resolver.h"
#include "runtime/host/node_host.h"
#include "viewer/viewer.h"

namespace braidcast {

// A viewer with its host, which resolves the bootstrap names again while no seeder answers.
class HostedViewer : public HostedNode<Viewer> {
 public:
  HostedViewer(EventLoop& loop, NodeHostConfig host_config, const ViewerConfig& config)
      : HostedNode(loop, std::move(host_config), config),
        resolver_(loop, {config.bootstrap_addresses, [this] { return get_node().is_isolated(read_clock()); },
                         [this](const auto& endpoints) { get_node().set_bootstrap_seeders(endpoints); }}) {}

  void wait_for_lookup() const { resolver_.wait_for_lookup(); }

 private:
  HostResolver resolver_;
};

}  // namespace braidcast
