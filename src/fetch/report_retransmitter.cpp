#include "fetch/report_retransmitter.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxReportCount = 16;  // Those for dead processes are never sent.
constexpr int kMaxResendCount = 3;           // A closing request gets no answer.

bool uses_connection(const Path* path, const ClientConnection& connection) {
  return path != nullptr && path->has_connection() &&
         path->get_connection().value().get_offer().connection_id == connection.get_offer().connection_id;
}

}  // namespace

void ReportRetransmitter::record_report(const Path& path) {
  std::erase_if(reports_, [&](const PendingReport& report) { return uses_connection(&path, report.connection); });
  if (reports_.size() == kMaxReportCount) reports_.erase(reports_.begin());
  reports_.push_back({path.get_connection().value()});
}

void ReportRetransmitter::record_status(const Path& path) {
  std::erase_if(reports_, [&](const PendingReport& report) {
    return uses_connection(&path, report.connection) &&
           path.get_status().request_sequence + 1 >= report.connection.get_next_sequence();
  });
}

bool ReportRetransmitter::has_report(const Path& path) const {
  return std::ranges::any_of(reports_,
                             [&](const PendingReport& report) { return uses_connection(&path, report.connection); });
}

void ReportRetransmitter::resend_reports(TimePoint now, const ConnectionOffer& offer, const Path* path,
                                         NodeOutput& output) {
  if (offer.load.is_cpu_limited) return;
  for (auto& [connection, resend_count] : reports_) {
    const ConnectionOffer& old_offer = connection.get_offer();
    if (old_offer.endpoint != offer.endpoint || old_offer.process_id != offer.process_id ||
        uses_connection(path, connection)) {
      continue;
    }
    Request request{.is_closing = true};
    connection.send_request(now, request, output);
    ++resend_count;
  }
  std::erase_if(reports_, [](const PendingReport& report) { return report.resend_count == kMaxResendCount; });
}

}  // namespace braidcast
