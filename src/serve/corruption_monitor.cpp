#include "serve/corruption_monitor.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kWindow = 5s;
// One or two reports may come from viewers whose own routers corrupt packets.
constexpr int kMinReportCount = 3;
// Reports are weighted by connection time, so a client gains nothing by reconnecting.
constexpr int kMaxViewerCountPerReport = 3;
// A server that viewers avoid gets no further reports. It is as long as a viewer avoids a seeder on its own evidence.
constexpr Duration kCorruptionFlagDuration = 600s;

}  // namespace

void CorruptionMonitor::add_report(TimePoint now, std::uint64_t reporter_id, Duration connection_age,
                                   int viewer_count) {
  if (now - window_start_time_ > kWindow) {
    window_start_time_ = now;
    reporter_ids_.clear();
    report_count_ = 0;
    reported_duration_ = {};
  }
  if (!reporter_ids_.insert(reporter_id).second && !has_single_client_) return;
  ++report_count_;
  reported_duration_ += std::min(connection_age, kWindow);
  if (report_count_ >= kMinReportCount && reported_duration_ * kMaxViewerCountPerReport >= kWindow * viewer_count) {
    is_flag_of_single_client_ = reporter_ids_.size() == 1 && (is_flag_of_single_client_ || !is_corrupting(now));
    corruption_flag_end_time_ = now + kCorruptionFlagDuration;
  }
}

void CorruptionMonitor::set_single_client(bool has_single_client) {
  if (!std::exchange(has_single_client_, has_single_client) || has_single_client) return;
  if (std::exchange(is_flag_of_single_client_, false)) corruption_flag_end_time_ = kDistantPast;
  if (reporter_ids_.size() == 1) window_start_time_ = kDistantPast;
}

}  // namespace braidcast
