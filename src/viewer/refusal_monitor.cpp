#include "viewer/refusal_monitor.h"

#include <fmt/core.h>

#include <algorithm>

namespace braidcast {
namespace {

// Refusals are final only if no seeder serves the viewer for this long.
constexpr Duration kRefusalTimeout = 1500ms;
// A browser needs many seconds to reach most addresses of a long list.
constexpr std::size_t kMaxBootstrapQuorum = 3;

// Only a seeder of the token's own pool gives these reasons.
bool recognizes_token(Refusal::Reason reason) {
  using enum Refusal::Reason;
  return reason == kExpiredToken || reason == kRevokedToken || reason == kViewerLimit || reason == kStreamNotInToken;
}

}  // namespace

std::string describe_refusal(const Refusal& refusal) {
  switch (refusal.reason) {
    case Refusal::Reason::kExpiredToken:
      return "the token has expired";
    case Refusal::Reason::kWrongRole:
      return "that address is a publisher, and viewers connect to seeders";
    case Refusal::Reason::kUnsupportedVersion:
      return describe_version_mismatch(refusal.version);
    case Refusal::Reason::kUnknownStream:
      return "it carries no stream of that name now";
    case Refusal::Reason::kStreamNotInToken:
      return "the token does not cover that stream";
    case Refusal::Reason::kRevokedToken:
      return "the token was revoked";
    case Refusal::Reason::kViewerLimit:
      return "the token has more viewers than its limit, and the latest ones continue";
    default:
      return "wrong token: it was not issued with the key of that seeder's publisher, but with another key";
  }
}

std::string RefusalMonitor::format_refusal(const Endpoint& source, const Refusal& refusal) const {
  return fmt::format("seeder {} refused this viewer: {}", format_address_(source), describe_refusal(refusal));
}

void RefusalMonitor::add_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal) {
  refusal_time_ = std::min(refusal_time_, now);
  std::erase_if(refusals_, [&](const auto& item) { return item.first == source; });
  // The stream may not have started yet, so the viewer waits for it.
  if (refusal.reason != Refusal::Reason::kUnknownStream) refusals_.emplace_back(source, refusal);
  if (is_final_) return;
  message_ = format_refusal(source, refusal);
  reason_ = refusal.reason;
  // In a large pool, only one of its senders may learn that a viewer exceeds the limit.
  is_final_ = has_viewer_limit_ && refusal.reason == Refusal::Reason::kViewerLimit;
}

void RefusalMonitor::clear_refusals() {
  if (is_final_) return;
  refusal_time_ = kNever;
  refusals_.clear();
  message_.clear();
}

std::optional<std::string> RefusalMonitor::find_final_refusal(TimePoint now, TimePoint contact_time,
                                                              std::size_t candidate_count) {
  if (is_final_) return message_;
  if (contact_time > refusal_time_) clear_refusals();
  if (now - refusal_time_ <= kRefusalTimeout) return std::nullopt;
  const bool was_accepted = contact_time != kDistantPast;
  // One seeder's wall clock may be wrong.
  std::size_t missing_count = was_accepted && candidate_count > 1 ? 2 : 1;
  for (const auto& [source, refusal] : refusals_) {
    if (!recognizes_token(refusal.reason) || --missing_count > 0) continue;
    reason_ = refusal.reason;
    return format_refusal(source, refusal);
  }
  const std::size_t quorum =
      was_accepted ? candidate_count / 2 + 1 : std::min(bootstrap_count_ / 2 + 1, kMaxBootstrapQuorum);
  return refusals_.size() >= quorum ? std::optional(message_) : std::nullopt;
}

}  // namespace braidcast
