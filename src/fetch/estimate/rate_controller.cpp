#include "fetch/estimate/rate_controller.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/assert.h"
#include "common/random.h"

namespace braidcast {
namespace {

void update_flow(Path& path, const BurstSample& sample, bool has_counted_loss) {
  path.get_flow().add_burst(sample.send_time, path.get_rtt(), std::popcount(sample.requested),
                            std::popcount(sample.received), has_counted_loss);
}

// RFC 5348 as written: every loss counts as congestion.
class TfrcController final : public RateController {
 public:
  [[nodiscard]] Features get_features() const override { return {.has_link_limits = false}; }
  void add_burst(Path& path, const BurstSample& sample, const CongestionEvidence& /*evidence*/,
                 double /*congestive_fraction*/) override {
    update_flow(path, sample, sample.received != sample.requested);
  }
  void add_idle_period(TimePoint /*now*/, Duration /*duration*/, Paths& /*paths*/) override {}
  [[nodiscard]] DataRate compute_path_rate(const Path& path, const Paths& /*paths*/,
                                           const CongestionEvidence& /*evidence*/) const override {
    return path.get_flow().get_allowed_rate(path.get_rtt());
  }
};

// Allows each path a multiple of the equation's rate, without slow start.
class ScaledEquationController : public RateController {
 public:
  // A viewer whose rate fits no segment receives nothing, and so would never learn that the congestion has ended.
  void add_idle_period(TimePoint now, Duration duration, Paths& paths) final {
    for (auto& path : paths) {
      TfrcFlow& flow = path->get_flow();
      if (!flow.has_loss()) continue;
      const int packet_count =
          1 + static_cast<int>(flow.get_equation_rate(path->get_rtt()) * duration / kMaxIpPacketSize);
      flow.add_burst(now, path->get_rtt(), std::min(packet_count, 1000), 0, false);
    }
  }

 protected:
  static DataRate compute_scaled_rate(const Path& path, const Paths& paths, double share_count) {
    if (path.get_flow().has_loss()) return path.get_flow().get_equation_rate(path.get_rtt()) * share_count;
    // A new path shares the link with the others, so it starts at their rate instead of in slow start.
    DataRate total_rate;
    int path_count = 0;
    for (const auto& other : paths) {
      if (!other->get_flow().has_loss()) continue;
      total_rate += other->get_flow().get_equation_rate(path.get_rtt());
      ++path_count;
    }
    return path_count == 0 ? kUnlimitedRate : total_rate * share_count / path_count;
  }
};

// The default. The equation sees only the loss that congestion explains, and applies only to a contended link.
class ExcessLossController final : public ScaledEquationController {
 public:
  explicit ExcessLossController(std::uint64_t random_seed) : random_(random_seed) {}

  [[nodiscard]] Features get_features() const override { return {}; }
  void add_burst(Path& path, const BurstSample& sample, const CongestionEvidence& evidence,
                 double congestive_fraction) override {
    BRAIDCAST_ASSERT(congestive_fraction >= 0 && congestive_fraction <= (evidence.is_contended ? 1 : 0));
    if (!evidence.is_contended) path.get_flow().clear_history();
    const int lost_count = std::popcount(sample.requested & ~sample.received);
    update_flow(path, sample,
                congestive_fraction > 0 && !random_.draw_bernoulli(std::pow(1 - congestive_fraction, lost_count)));
  }
  [[nodiscard]] DataRate compute_path_rate(const Path& path, const Paths& paths,
                                           const CongestionEvidence& evidence) const override {
    using enum CongestionEvidence::Queue;
    if (!evidence.is_contended) return kUnlimitedRate;
    if (evidence.queue == kPolicer) return compute_scaled_rate(path, paths, kPolicedShareCount);
    return compute_scaled_rate(path, paths, evidence.queue == kShort ? kShortQueueShareCount : kContendedShareCount);
  }

 private:
  // The equation is for a flow that always has data, and a viewer pauses between segments, so its mean share is lower.
  static constexpr double kContendedShareCount = 1.4;
  // In a short queue the viewer's trains lose less than TCP's bursts, for which the equation stands.
  static constexpr double kShortQueueShareCount = 0.7;
  static constexpr double kPolicedShareCount = 0.6;

  Random random_;
};

// Every loss counts, and the number of flows that a path stands for adapts to the queue.
class FlowCountController final : public ScaledEquationController {
 public:
  [[nodiscard]] Features get_features() const override { return {}; }
  void add_burst(Path& path, const BurstSample& sample, const CongestionEvidence& /*evidence*/,
                 double /*congestive_fraction*/) override {
    update_flow(path, sample, sample.received != sample.requested);
  }
  void finish_interval(const CongestionEvidence& evidence) override {
    flow_count_ = std::clamp(evidence.is_congested ? flow_count_ * 0.7 : flow_count_ + 1, 1.0, kMaxFlowCount);
  }
  [[nodiscard]] DataRate compute_path_rate(const Path& path, const Paths& paths,
                                           const CongestionEvidence& /*evidence*/) const override {
    return compute_scaled_rate(path, paths, flow_count_);
  }

 private:
  static constexpr double kMaxFlowCount = 20;

  double flow_count_ = 8;
};

}  // namespace

std::unique_ptr<RateController> create_rate_controller(FetchPolicy::RateControl algorithm, std::uint64_t random_seed) {
  using enum FetchPolicy::RateControl;
  if (algorithm == kTfrc) return std::make_unique<TfrcController>();
  if (algorithm == kFlowCount) return std::make_unique<FlowCountController>();
  return std::make_unique<ExcessLossController>(random_seed);
}

}  // namespace braidcast
