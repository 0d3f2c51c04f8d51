#include "seeder/stream_budget.h"

#include <utility>

namespace braidcast {
namespace {

// Of the memory and of the upload caps. The difference is for bitrates that vary.
constexpr double kAdmissionShare = 0.5;
constexpr double kMaxShare = 0.75;

// `compute_share` gives the fraction of one resource that a stream takes at a rate.
const StreamLoad* select_stream(std::span<const StreamLoad> loads, const auto& compute_share,
                                bool StreamLoad::*is_new) {
  double total_share = 0;
  for (const StreamLoad& load : loads) total_share += compute_share(load, load.rate);
  const auto compute_rank = [&](const StreamLoad& load) {
    return std::pair(compute_share(load, load.is_new ? DataRate{} : load.rate - load.admitted_rate),
                     load.admission_number);
  };
  const StreamLoad* selected = nullptr;
  for (const StreamLoad& load : loads) {
    const bool is_excess =
        load.*is_new ? total_share > kAdmissionShare : total_share > kMaxShare && load.exceeds_admitted_rate();
    if (!is_excess || load.stream == kDefaultStream || compute_share(load, load.rate) == 0) continue;
    if (selected == nullptr || compute_rank(load) > compute_rank(*selected)) selected = &load;
  }
  return selected;
}

}  // namespace

std::optional<StreamRefusal> select_refused_stream(std::span<const StreamLoad> loads, const StreamBudget& budget) {
  const auto compute_memory_share = [&](const StreamLoad& /*load*/, DataRate rate) {
    return budget.memory_size ? rate / (*budget.memory_size / kRetentionDuration) : 0;
  };
  const auto compute_cap_share = [&](const StreamLoad& load, DataRate rate) {
    return rate * load.copy_ratio / budget.mean_upload_cap;
  };
  if (const StreamLoad* load = select_stream(loads, compute_memory_share, &StreamLoad::is_new))
    return StreamRefusal{load->stream, LeaseResult::kNoMemory};
  if (const StreamLoad* load = select_stream(loads, compute_cap_share, &StreamLoad::is_new_to_pool))
    return StreamRefusal{load->stream, LeaseResult::kNoBandwidth};
  return std::nullopt;
}

}  // namespace braidcast
