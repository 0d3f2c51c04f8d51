#include "publisher/input_report_monitor.h"

#include <utility>

namespace braidcast {
namespace {

// Longer than a report of input outlasts a split, and than the seeders take to report a standby that has taken over.
constexpr Duration kSampleInterval = 3s;

}  // namespace

void InputReportMonitor::update_reports(TimePoint now, const Registrations& registrations, bool has_input_report) {
  if (!has_input_report) {
    // The pool has then confirmed the silence, and may shrink.
    if (has_silence_lasted(now, kSampleInterval)) earlier_voters_ = recent_voters_ = {};
    silence_start_time_ = has_earlier_voters(registrations) ? std::min(silence_start_time_, now) : kNever;
    return;
  }
  silence_start_time_ = kNever;
  std::vector<Endpoint> voters;
  for (const auto& [source, registration] : registrations) {
    if (registration.is_voter()) voters.push_back(registration.member_endpoint);
  }
  std::ranges::sort(voters);
  if (now - sample_time_ >= kSampleInterval) {
    sample_time_ = now;
    earlier_voters_ = std::exchange(recent_voters_, voters);
  }
  // The first seeders that register need not be typical of the pool.
  for (std::vector<Endpoint>* sample : {&earlier_voters_, &recent_voters_}) {
    if (voters.size() > sample->size()) *sample = voters;
  }
}

bool InputReportMonitor::has_earlier_voters(const Registrations& registrations) const {
  if (earlier_voters_.empty()) return true;
  const auto is_earlier_voter = [&](const auto& entry) {
    return entry.second.is_live && std::ranges::binary_search(earlier_voters_, entry.second.member_endpoint);
  };
  return 2 * std::ranges::count_if(registrations, is_earlier_voter) > std::ssize(earlier_voters_);
}

}  // namespace braidcast
