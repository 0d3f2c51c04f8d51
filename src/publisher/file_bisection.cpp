#include "publisher/file_bisection.h"

namespace braidcast {
namespace {

constexpr InputOffset kTransportPacketSize = 188;
// The final probe ends its first segment this long before the commit's end. It also covers earlier commits, because a
// timeout may have cut the last one.
constexpr Duration kMinLead = 3s;
constexpr Duration kMaxLead = 6s;
// A probe measures the bitrate over this long, from which the next one is placed.
constexpr Duration kMinRateDuration = 1s;
// These probes halve the range instead, which bounds their number at any bitrates.
constexpr int kMidpointInterval = 4;

}  // namespace

FileBisection::FileBisection(const Commit& commit, InputOffset file_size) : commit_(commit), high_offset_(file_size) {
  // Most files begin their timestamps near 0.
  place_probe(0, Duration{1ms} * commit.end_timestamp / 90 - kMaxLead, commit.media_size, commit.duration);
  is_final_probe_ = false;  // A short commit may overstate the bitrate.
}

void FileBisection::place_probe(InputOffset offset, Duration distance, std::uint64_t size, Duration duration) {
  const double byte_rate = static_cast<double>(size) / to_seconds(std::max(duration, kCutTolerance));
  const auto low = static_cast<double>(low_offset_);
  const auto high = static_cast<double>(high_offset_);
  const double margin = std::max<double>(byte_rate * to_seconds(kMinLead) / 2, kTransportPacketSize);
  double estimate = low;
  is_final_probe_ = high - low <= 2 * margin;
  if (!is_final_probe_) {
    estimate =
        ++probe_count_ % kMidpointInterval == 0
            ? (low + high) / 2
            : std::clamp(static_cast<double>(offset) + byte_rate * to_seconds(distance), low + margin, high - margin);
  }
  probe_offset_ = static_cast<InputOffset>(estimate) / kTransportPacketSize * kTransportPacketSize;
}

bool FileBisection::evaluate_probe(const InputBuffer& buffer) {
  const InputSegment* first = buffer.find_timestamped_segment();
  const Duration read_duration = buffer.get_finished_position();
  if (!is_final_probe_) {
    if (!buffer.has_ended() && read_duration < (first == nullptr ? kMaxLead : kMinRateDuration)) return false;
    const Duration lead = first != nullptr ? -compute_timestamp_step(commit_, first->end_timestamp, 0s).value() : 0s;
    is_final_probe_ = lead >= kMinLead && lead <= kMaxLead;
    (lead > kMaxLead ? low_offset_ : high_offset_) = probe_offset_;
    if (!is_final_probe_) {
      place_probe(probe_offset_, lead - (kMinLead + kMaxLead) / 2, buffer.get_finished_offset() - probe_offset_,
                  read_duration);
      return true;
    }
  }
  const auto has_passed_commit = [&](const InputSegment& segment) {
    return compute_timestamp_step(commit_, segment.end_timestamp, 0s) >= 0s;
  };
  has_finished_ = buffer.has_ended() || (read_duration > 2 * kMaxLead && buffer.get_end_offset() > high_offset_) ||
                  std::ranges::any_of(buffer.get_segments(), has_passed_commit);
  return has_finished_;
}

}  // namespace braidcast
