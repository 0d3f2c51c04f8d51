#include "media/ts/input_loss_detector.h"

#include <algorithm>
#include <utility>

#include "media/ts/timeline.h"

namespace braidcast {

void InputLossDetector::add_run(PacketRun run) {
  const Duration silence = run.ingest_time - std::exchange(last_ingest_time_, run.ingest_time);
  const bool is_continuous = run.continuity == Continuity::kContinuous;
  if (!is_continuous) {  // The source has explained the next jumps.
    resolve_suspicions(Continuity::kContinuous);
    length_checker_.record_discontinuity();
  }
  entries_.push_back({std::move(run), is_continuous && silence > kMaxConcealedInterval});
  visit_packets(entries_.back().run.packets, [&](TsPacket packet) {
    const bool has_counter_jump = advance_counter(packet);
    if (has_counter_jump) length_checker_.record_discontinuity();
    const bool lacks_packets = length_checker_.read_packet(packet);
    entries_.back().is_suspected |=
        lacks_packets && is_continuous && std::ranges::none_of(entries_, &Entry::is_suspected);
    if (has_counter_jump || lacks_packets) resolve_suspicions(Continuity::kAfterLoss);
    if (packet.get_pid() == kPatPid) resolve_suspicions(Continuity::kContinuous);
  });
}

std::vector<PacketRun> InputLossDetector::take_runs(TimePoint now) {
  std::vector<PacketRun> runs;
  for (; !entries_.empty(); entries_.pop_front()) {
    Entry& entry = entries_.front();
    if (entry.is_suspected && now < entry.run.ingest_time + kMaxHoldDuration) break;
    runs.push_back(std::move(entry.run));
  }
  return runs;
}

void InputLossDetector::resolve_suspicions(Continuity continuity) {
  for (Entry& entry : entries_) {
    if (std::exchange(entry.is_suspected, false)) entry.run.continuity = continuity;
  }
}

bool InputLossDetector::advance_counter(TsPacket packet) {
  if (packet.get_pid() == kNullPid || packet.get_payload().empty()) return false;
  const std::uint8_t value = packet.get_continuity_counter();
  const std::uint8_t previous_value = std::exchange(counters_.at(packet.get_pid()), value).value_or(value);
  return value != previous_value && ts_check_discontinuity(value, previous_value) &&
         !packet.has_discontinuity_indicator();
}

}  // namespace braidcast
