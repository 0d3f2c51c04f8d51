// The rate controllers that `--policy` selects. Each turns the evidence of the LinkModel into one rate per path.
#pragma once

#include <memory>

#include "fetch/path.h"
#include "fetch/policy.h"

namespace braidcast {

// What the LinkModel has found out about the congestion of the home link.
struct CongestionEvidence {
  enum class Queue : std::uint8_t { kLong, kShort, kPolicer };

  bool is_contended = false;  // Other flows fill the link.
  bool is_congested = false;  // A queue stands or overflows, whichever flow causes that.
  Queue queue = Queue::kLong;
};

class RateController {
 public:
  // Which other results of the LinkModel the client applies.
  struct Features {
    bool has_link_limits = true;  // The capacity and the burst size limit the sum of all paths.
  };

  virtual ~RateController() = default;

  [[nodiscard]] virtual Features get_features() const = 0;
  // Updates the flow of `path`. `congestive_fraction` is the probability that a loss is due to congestion.
  virtual void add_burst(Path& path, const BurstSample& sample, const CongestionEvidence& evidence,
                         double congestive_fraction) = 0;
  // Called at the end of each measurement interval of the LinkModel.
  virtual void finish_interval(const CongestionEvidence& /*evidence*/) {}
  // Called after each `duration` without a burst.
  virtual void add_idle_period(TimePoint now, Duration duration, Paths& paths) = 0;
  [[nodiscard]] virtual DataRate compute_path_rate(const Path& path, const Paths& paths,
                                                   const CongestionEvidence& evidence) const = 0;
};

std::unique_ptr<RateController> create_rate_controller(FetchPolicy::RateControl algorithm, std::uint64_t random_seed);

}  // namespace braidcast
