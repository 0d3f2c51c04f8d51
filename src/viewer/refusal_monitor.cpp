#include "viewer/refusal_monitor.h"

#include <fmt/core.h>

namespace braidcast {
namespace {

// A refusal is final if no seeder serves the viewer for this long.
constexpr Duration kRefusalTimeout = 1500ms;

}  // namespace

const char* describe_refusal(Refusal::Reason reason) {
  switch (reason) {
    case Refusal::Reason::kExpiredToken:
      return "the token has expired";
    case Refusal::Reason::kWrongRole:
      return "that address is a publisher, and viewers connect to seeders";
    case Refusal::Reason::kUnsupportedVersion:
      return "it uses another protocol version";
    case Refusal::Reason::kRevokedToken:
      return "the token was revoked";
    case Refusal::Reason::kViewerLimit:
      return "the token has more viewers than its limit, and the latest ones continue";
    default:
      return "wrong token: it was not issued with the key of that seeder's publisher, but with another key";
  }
}

void RefusalMonitor::add_refusal(TimePoint now, const Endpoint& source, Refusal::Reason reason) {
  refusal_time_ = std::min(refusal_time_, now);
  message_ = fmt::format("seeder {} refused this viewer: {}", format_endpoint(source), describe_refusal(reason));
  // In a large pool, only one of its senders may learn that a viewer exceeds the limit.
  is_final_ |= has_viewer_limit_ && reason == Refusal::Reason::kViewerLimit;
}

std::optional<std::string> RefusalMonitor::find_final_refusal(TimePoint now, TimePoint contact_time) {
  if (contact_time > refusal_time_) refusal_time_ = kNever;
  if (now - refusal_time_ > kRefusalTimeout || is_final_) return message_;
  return std::nullopt;
}

}  // namespace braidcast
