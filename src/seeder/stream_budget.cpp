#include "seeder/stream_budget.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace braidcast {
namespace {

// Of the memory and of the upload caps. The difference is for bitrates that vary.
constexpr double kAdmissionShare = 0.5;
constexpr double kMaxShare = 0.75;
// Of the limit for the windows, where the process leaves less than kMaxShare of the memory for them.
constexpr double kMaxAdmissionRatio = 0.85;

struct Resource {
  DataRate admission_limit;
  DataRate max_limit;
  bool is_memory = false;  // Otherwise the upload caps.

  [[nodiscard]] DataRate compute_usage(const StreamLoad& load, DataRate rate) const {
    return is_memory ? rate : rate * load.copy_ratio;
  }
};

auto compute_precedence(const StreamLoad& load) {
  return std::tuple(load.is_refused, load.stream != kDefaultStream, load.is_new, load.is_returning, load.start_time,
                    load.admission_number);
}

// Returns the first stream without room beside its predecessors. `loads` are in the order of precedence.
const StreamLoad* find_unfit_stream(std::span<const StreamLoad> loads, const Resource& resource, bool counts_excess) {
  DataRate total_usage;
  DataRate admitted_usage;
  for (const StreamLoad& load : loads) {
    const bool omits_excess = !counts_excess && exceeds_admitted_rate(load.rate, load.admitted_rate);
    const DataRate usage = resource.compute_usage(load, omits_excess ? load.admitted_rate : load.rate);
    const DataRate reservation = resource.compute_usage(load, std::min(load.rate, load.admitted_rate));
    total_usage += usage;
    admitted_usage += reservation;
    if (usage == DataRate{} || load.stream == kDefaultStream) continue;
    // Copies slow down when the pool shrinks, which is no reason to end an admitted stream. Memory has no such slack.
    const bool is_unfit = load.is_new ? total_usage > resource.admission_limit
                          : load.is_refused
                              ? total_usage > resource.max_limit
                              : resource.is_memory && reservation > DataRate{} && admitted_usage > resource.max_limit;
    if (is_unfit) return &load;
  }
  return nullptr;
}

// Of equal ones, the last.
const StreamLoad* find_largest_excess(std::span<const StreamLoad> loads, const Resource& resource,
                                      const auto& is_candidate) {
  const auto compute_excess = [&](const StreamLoad& load) {
    return resource.compute_usage(load, load.rate - load.admitted_rate);
  };
  const StreamLoad* selected = nullptr;
  for (const StreamLoad& load : loads) {
    if (is_candidate(load) && (selected == nullptr || compute_excess(load) >= compute_excess(*selected)))
      selected = &load;
  }
  return selected;
}

const StreamLoad* select_stream(std::span<const StreamLoad> loads, const Resource& resource) {
  // A stream that does not fit in any case must not displace others first.
  if (const StreamLoad* load = find_unfit_stream(loads, resource, /*counts_excess=*/false)) return load;
  DataRate total_usage;
  for (const StreamLoad& load : loads) {
    if (!load.is_refused) total_usage += resource.compute_usage(load, load.rate);
  }
  const StreamLoad* faulty_load = find_largest_excess(loads, resource, [&](const StreamLoad& load) {
    return !load.is_refused && load.stream != kDefaultStream && exceeds_admitted_rate(load.rate, load.admitted_rate) &&
           resource.compute_usage(load, load.rate) > DataRate{};
  });
  if (faulty_load != nullptr && total_usage > resource.max_limit) return faulty_load;
  return find_unfit_stream(loads, resource, /*counts_excess=*/true);
}

const StreamLoad* select_stream_by_memory(std::span<const StreamLoad> loads, DataSize memory_size, DataSize max_size) {
  const DataRate max_rate = max_size / kRetentionDuration;
  const Resource memory{std::min(memory_size / kRetentionDuration * kAdmissionShare, max_rate * kMaxAdmissionRatio),
                        max_rate, true};
  if (const StreamLoad* load = select_stream(loads, memory)) return load;
  DataSize total_size;
  for (const StreamLoad& load : loads) total_size += load.size;
  if (total_size <= max_size) return nullptr;
  return find_largest_excess(loads, memory, [](const StreamLoad& load) { return load.size > DataSize{}; });
}

}  // namespace

std::optional<DataSize> StreamBudget::compute_max_window_size() const {
  if (!memory_size) return std::nullopt;
  const DataSize max_size{static_cast<std::int64_t>(static_cast<double>(memory_size->bytes) * kMaxShare)};
  return std::clamp(*memory_size - process_size, DataSize{}, max_size);
}

std::optional<StreamRefusal> select_refused_stream(std::span<const StreamLoad> loads, const StreamBudget& budget) {
  std::vector<StreamLoad> ordered_loads(loads.begin(), loads.end());
  std::ranges::stable_sort(ordered_loads, {}, compute_precedence);
  if (const std::optional<DataSize> max_size = budget.compute_max_window_size()) {
    if (const StreamLoad* load = select_stream_by_memory(ordered_loads, budget.memory_size.value(), *max_size))
      return StreamRefusal{load->stream, LeaseResult::kNoMemory};
  }
  const Resource caps{budget.mean_upload_cap * kAdmissionShare, budget.mean_upload_cap * kMaxShare};
  if (const StreamLoad* load = select_stream(ordered_loads, caps))
    return StreamRefusal{load->stream, LeaseResult::kNoBandwidth};
  return std::nullopt;
}

}  // namespace braidcast
