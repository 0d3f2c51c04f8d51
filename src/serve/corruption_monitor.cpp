#include "serve/corruption_monitor.h"

#include <algorithm>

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

void CorruptionMonitor::add_report(TimePoint now, Duration connection_age, int viewer_count) {
  if (now - window_start_time_ > kWindow) {
    window_start_time_ = now;
    report_count_ = 0;
    reported_duration_ = {};
  }
  ++report_count_;
  reported_duration_ += std::min(connection_age, kWindow);
  if (report_count_ >= kMinReportCount && reported_duration_ * kMaxViewerCountPerReport >= kWindow * viewer_count) {
    corruption_flag_end_time_ = now + kCorruptionFlagDuration;
  }
}

}  // namespace braidcast
