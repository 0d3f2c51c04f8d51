#include "seeder/report_buffer.h"

#include <algorithm>

#include "protocol/control_messages.h"

namespace braidcast {
namespace {

constexpr Duration kReportLifetime = 2 * kSlowHeartbeatInterval;

}  // namespace

bool ReportBuffer::add_report(TimePoint now, const ForwardedReport& report) {
  const auto get_tag = [](const Entry& entry) { return entry.report.reporter_tag; };
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.expiry_time <= now || get_tag(entry) == report.reporter_tag; });
  entries_.insert(std::ranges::lower_bound(entries_, report.reporter_tag, {}, get_tag),
                  {report, now + kReportLifetime});
  // A report counts only if two seeders forward it, so all seeders keep the same ones of too many.
  if (entries_.size() > kMaxForwardedReportCount) entries_.pop_back();
  if (now - heartbeat_time_ < kReportLifetime) return false;
  heartbeat_time_ = now;
  return true;
}

ForwardedReports ReportBuffer::list_reports(TimePoint now) const {
  ForwardedReports reports;
  for (const Entry& entry : entries_) {
    if (now < entry.expiry_time) reports.push_back(entry.report);
  }
  return reports;
}

}  // namespace braidcast
