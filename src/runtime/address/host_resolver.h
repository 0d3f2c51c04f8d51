#pragma once

#include "common/random.h"
#include "runtime/address/socket_address.h"
#include "runtime/loop/detached_task.h"
#include "runtime/loop/event_loop.h"

namespace braidcast {

struct HostResolverConfig {
  std::vector<std::string> addresses;  // Valid HOST:PORT texts.
  // Whether the role reaches nobody. While it holds, resolutions repeat with a backoff.
  std::function<bool()> is_isolated;
  // Receives the endpoints of all `addresses`, if there are any. A name that fails keeps its previous result.
  std::function<void(const std::vector<Endpoint>&)> handle_endpoints;
  bool is_periodic = false;  // Also resolves at the longest backoff while the role is not isolated.
  Duration check_interval = 1s;
  // Runs on another thread, which may outlive the resolver. Throws UserError.
  std::function<std::vector<Endpoint>(const std::string&)> resolve_address = [](const std::string& address) {
    return resolve_endpoints("address", {address});
  };
};

// Resolves a role's host names again. getaddrinfo can block for many seconds and cannot be canceled, so it runs on a
// detached thread. Does nothing if all addresses are numeric.
class HostResolver {
 public:
  HostResolver(EventLoop& loop, HostResolverConfig config);

  // Abandons a running lookup of the previous addresses.
  void set_addresses(const std::vector<std::string>& addresses);
  void wait_for_lookup() const {
    if (pending_results_.valid()) pending_results_.wait();
  }

 private:
  using Results = std::vector<std::vector<Endpoint>>;  // For each address.

  void process_timeout();
  void start_resolution();
  void finish_resolution();

  HostResolverConfig config_;
  Random random_;
  Timer timer_;
  Results results_;
  std::future<Results> pending_results_;
  int elapsed_check_count_ = 0;  // Since the last resolution.
  int backoff_check_count_ = 1;
};

}  // namespace braidcast
