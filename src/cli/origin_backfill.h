#pragma once

#include <memory>
#include <string>
#include <vector>

#include "media/cdn_origin.h"
#include "runtime/host/node_host.h"
#include "runtime/host/role_process.h"
#include "viewer/viewer.h"

namespace braidcast {

// Fetches the end of one stream again if the origin's final playlist lacks a segment, so that all origins serve the
// same one. A second viewer with a longer live delay does that, because the first has passed those deadlines.
class OriginBackfill {
 public:
  // Call it periodically. `senders` are those of `first_viewer`, which has begun with `config`.
  // `process` and `origin` must outlive this object.
  void update_viewer(RoleProcess& process, CdnOrigin& origin, const ViewerConfig& config, const Viewer& first_viewer,
                     const std::vector<Endpoint>& senders);

 private:
  std::unique_ptr<HostedNode<Viewer>> viewer_;
  bool is_finished_ = false;
};

}  // namespace braidcast
