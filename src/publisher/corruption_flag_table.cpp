#include "publisher/corruption_flag_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// Long enough for several viewers to meet a rare fault, and too short for most coincidences.
constexpr Duration kEvidenceLifetime = 10s;
constexpr std::size_t kMaxEvidenceCount = 256;
// Of one forwarder, so that its invented reports cannot displace the others'.
constexpr int kMaxUnconfirmedCount = 16;
// A corruption flag needs this share of the seeder's viewers, within these limits. Some viewers' routers corrupt
// packets.
constexpr double kReporterShare = 1.0 / 6;
constexpr int kMinReporterCount = 2;
constexpr int kMaxReporterCount = 8;
constexpr double kUsualSenderCount = 4;
// As long as a viewer avoids a seeder on its own evidence.
constexpr Duration kCorruptionFlagDuration = 600s;
// False reports can name at most one seeder in this many, and replace each of them at most at this interval.
constexpr std::size_t kSeederCountPerCorruptionFlag = 3;
constexpr Duration kMinReplacementAge = 30s;

}  // namespace

void CorruptionFlagTable::add_report(TimePoint now, const Endpoint& forwarder, const ForwardedReport& report,
                                     DataRate stream_rate) {
  std::erase_if(evidence_, [&](const Evidence& evidence) { return now - evidence.time > kEvidenceLifetime; });
  const auto evidence = std::ranges::find_if(evidence_, [&](const Evidence& each) {
    return each.report.reporter_tag == report.reporter_tag && each.report.seeder == report.seeder;
  });
  if (evidence == evidence_.end()) {
    evict_evidence(forwarder);
    evidence_.push_back({report, forwarder, now});
  } else if (!evidence->is_confirmed && evidence->first_forwarder != forwarder) {
    evidence->is_confirmed = true;
    const double utilization = std::max(evidence->report.utilization, report.utilization);
    if (is_conclusive(report.seeder, utilization, stream_rate)) add_corruption_flag(now, report.seeder);
  }
}

void CorruptionFlagTable::evict_evidence(const Endpoint& forwarder) {
  const auto is_own = [&](const Evidence& each) { return !each.is_confirmed && each.first_forwarder == forwarder; };
  if (std::ranges::count_if(evidence_, is_own) >= kMaxUnconfirmedCount) {
    evidence_.erase(std::ranges::find_if(evidence_, is_own));
  } else if (evidence_.size() == kMaxEvidenceCount) {
    evidence_.erase(std::ranges::min_element(evidence_, {}, &Evidence::is_confirmed));
  }
}

bool CorruptionFlagTable::is_conclusive(const Endpoint& seeder, double utilization, DataRate stream_rate) const {
  const auto reporter_count = std::ranges::count_if(
      evidence_, [&](const Evidence& evidence) { return evidence.is_confirmed && evidence.report.seeder == seeder; });
  if (reporter_count < kMinReporterCount) return false;
  if (reporter_count >= kMaxReporterCount) return true;
  // The seeder is taken to be as busy as the forwarders, because it could lie about its load. It gains nothing by
  // leaving the pool, and at most kMaxReporterCount by overstating its cap.
  return std::ranges::none_of(registrations_, [&](const auto& entry) {
    if (entry.second.member_endpoint != seeder) return false;
    const double viewer_count = entry.second.heartbeat.upload_cap * utilization / stream_rate * kUsualSenderCount;
    return std::floor(viewer_count * kReporterShare) > static_cast<double>(reporter_count);
  });
}

void CorruptionFlagTable::add_corruption_flag(TimePoint now, const Endpoint& seeder) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.end_time <= now; });
  if (const auto entry = std::ranges::find(entries_, seeder, &Entry::seeder); entry != entries_.end()) {
    entry->end_time = now + kCorruptionFlagDuration;
    return;
  }
  if (entries_.size() >=
      std::clamp<std::size_t>(registrations_.size() / kSeederCountPerCorruptionFlag, 1, kMaxCorruptionFlagCount)) {
    if (now - entries_.front().start_time < kMinReplacementAge) return;
    entries_.erase(entries_.begin());
  }
  entries_.push_back({seeder, now, now + kCorruptionFlagDuration});
  output_.emit_event(
      LogEvent{LogEvent::Level::kWarning,
               fmt::format("viewers report that the seeder at {} corrupts packets; they prefer other seeders for {} s",
                           format_endpoint(seeder), kCorruptionFlagDuration / 1s)});
}

CorruptionFlags CorruptionFlagTable::list_corruption_flags(TimePoint now) const {
  CorruptionFlags corruption_flags;
  for (const Entry& entry : entries_) {
    if (now < entry.end_time) corruption_flags.push_back(compute_seeder_tag(entry.seeder));
  }
  return corruption_flags;
}

}  // namespace braidcast
