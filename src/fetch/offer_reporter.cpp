#include "fetch/offer_reporter.h"

#include <algorithm>

namespace braidcast {
namespace {

// Each report costs a line of the log, so the intervals grow to those at which a seeder writes a connection's reports.
constexpr Duration kMinReportInterval = 2s;
constexpr int kIntervalGrowthFactor = 3;
constexpr Duration kMaxIncidentReportInterval = 10s;
constexpr Duration kMaxReportInterval = 2min;
// How long a report waits for an offer without a rate, which is of no other use to the viewer.
constexpr Duration kEmptyOfferTimeout = 3s;
constexpr std::size_t kFinalReportCopyCount = 3;

}  // namespace

bool OfferReporter::add_offer(TimePoint now, const ConnectionOffer& offer, const Credential& credential) {
  if (!offer.logs_sessions) return false;
  first_offer_time_ = std::min(first_offer_time_, now);
  if (now >= compute_report_time() + (offer.available_rate > DataRate{} ? kEmptyOfferTimeout : 0s)) {
    send_report(now, {offer, credential}, meter_.take_report(now));
    return true;
  }
  keep_connection({offer, credential});
  return false;
}

void OfferReporter::observe_datagram(const Datagram& datagram, const Paths& paths) {
  if (!has_message_type(datagram.payload, MessageType::kReset)) return;
  const Path* path = find_path(paths, datagram.source);
  if (path != nullptr && takes_reports(*path) && path->get_connection().value().decode_reset(datagram.payload))
    keep_connection(path->get_connection().value());
}

void OfferReporter::keep_connection(ClientConnection connection) {
  if (connections_.size() == kFinalReportCopyCount) connections_.erase(connections_.begin());
  connections_.push_back(connection);
}

TimePoint OfferReporter::compute_report_time() const {
  const TimePoint last_time = std::max(meter_.get_report_time(), first_offer_time_);
  return last_time + std::clamp((last_time - first_offer_time_) * kIntervalGrowthFactor, kMinReportInterval,
                                meter_.has_unreported_skip() ? kMaxIncidentReportInterval : kMaxReportInterval);
}

void OfferReporter::finish_session(TimePoint now, const Paths& paths) {
  const bool has_recipient = meter_.select_final_recipient(paths);
  for (const ClientConnection& connection : std::exchange(connections_, {})) {
    if (!has_recipient && (connection.is_open() || connection.get_offer().is_valid(now)))
      send_report(now, connection, meter_.make_final_report(now));
  }
  first_offer_time_ = kNever;
}

void OfferReporter::send_report(TimePoint now, ClientConnection connection, const QualityReport& report) {
  Request request{.is_closing = true, .report = {.quality = report}};
  connection.send_request(now, request, output_);
}

}  // namespace braidcast
