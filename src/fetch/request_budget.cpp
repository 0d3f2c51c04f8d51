#include "fetch/request_budget.h"

#include <algorithm>

#include "protocol/part.h"

namespace braidcast {

int RequestBudget::get_available_count(TimePoint send_time, DataRate limit) const {
  const std::int64_t send_bin = send_time.time_since_epoch().count() >> kBinWidthLog2;
  int window_count = 0;
  for (std::int64_t bin = send_bin - kWindowBinCount + 1; bin <= send_bin; ++bin) window_count += get_count(bin);
  int max_count = window_count;
  for (std::int64_t bin = send_bin + 1; bin < send_bin + kWindowBinCount && bin <= newest_bin_; ++bin) {
    window_count += get_count(bin) - get_count(bin - kWindowBinCount);
    max_count = std::max(max_count, window_count);
  }
  const double limit_count = std::min<double>(limit.bytes_per_second / kMaxIpPacketSize.bytes, UINT16_MAX);
  return std::max(static_cast<int>(limit_count) - max_count, 0);
}

void RequestBudget::add_packets(TimePoint send_time, int packet_count) {
  const std::int64_t send_bin = send_time.time_since_epoch().count() >> kBinWidthLog2;
  for (std::int64_t bin = std::max(newest_bin_, send_bin - kBinCount) + 1; bin <= send_bin; ++bin) {
    counts_[bin & (kBinCount - 1)] = 0;
  }
  newest_bin_ = std::max(newest_bin_, send_bin);
  counts_[send_bin & (kBinCount - 1)] += packet_count;
}

void RequestBudget::remove_packets(TimePoint send_time, int packet_count) {
  const std::int64_t send_bin = send_time.time_since_epoch().count() >> kBinWidthLog2;
  counts_[send_bin & (kBinCount - 1)] -= std::min(packet_count, get_count(send_bin));
}

}  // namespace braidcast
