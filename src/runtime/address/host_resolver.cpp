#include "runtime/address/host_resolver.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/crypto.h"

namespace braidcast {
namespace {

// In check intervals. It bounds the queries of an audience that has lost the whole pool.
constexpr int kMaxBackoffCheckCount = 10;

}  // namespace

HostResolver::HostResolver(EventLoop& loop, HostResolverConfig config)
    : config_(std::move(config)),
      random_(derive_random_seed(generate_secret(), "resolver")),
      timer_(loop, [this] { process_timeout(); }) {
  set_addresses(config_.addresses);
}

void HostResolver::set_addresses(const std::vector<std::string>& addresses) {
  config_.addresses = addresses;
  results_ = Results(addresses.size());
  pending_results_ = {};
  timer_.set_deadline(kNever);
  if (std::ranges::any_of(config_.addresses, has_host_name)) timer_.set_deadline(read_clock() + config_.check_interval);
}

void HostResolver::process_timeout() {
  if (!pending_results_.valid()) {
    const bool is_isolated = config_.is_isolated();
    if (!is_isolated) backoff_check_count_ = 1;
    elapsed_check_count_ = std::min(elapsed_check_count_ + 1, kMaxBackoffCheckCount);
    if (is_isolated ? elapsed_check_count_ >= backoff_check_count_
                    : config_.is_periodic && elapsed_check_count_ == kMaxBackoffCheckCount) {
      start_resolution();
    }
  } else if (has_result(pending_results_)) {
    finish_resolution();
  }
  const double interval_ratio = pending_results_.valid() ? 0.05 : random_.draw_between(0.5, 1.5);
  timer_.set_deadline(read_clock() + scale_duration(config_.check_interval, interval_ratio));
}

void HostResolver::start_resolution() {
  elapsed_check_count_ = 0;
  backoff_check_count_ = std::min(2 * backoff_check_count_, kMaxBackoffCheckCount);
  pending_results_ = start_detached_task(
      [addresses = config_.addresses, resolve_address = config_.resolve_address, results = results_]() mutable {
        for (std::size_t index = 0; index < addresses.size(); ++index) {
          try {
            results[index] = resolve_address(addresses[index]);
          } catch (const UserError&) {
            continue;  // The role itself reports whom it cannot reach.
          }
        }
        return results;
      });
}

void HostResolver::finish_resolution() {
  results_ = pending_results_.get();
  std::vector<Endpoint> endpoints;
  for (const std::vector<Endpoint>& result : results_) endpoints.insert(endpoints.end(), result.begin(), result.end());
  if (!endpoints.empty()) config_.handle_endpoints(endpoints);
}

}  // namespace braidcast
