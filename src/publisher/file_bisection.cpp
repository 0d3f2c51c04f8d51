#include "publisher/file_bisection.h"

namespace braidcast {
namespace {

constexpr InputOffset kTransportPacketSize = 188;
// The final probe ends its first segment this long before the commit's end. It also covers earlier commits, because a
// timeout may have cut the last one.
constexpr Duration kMinLead = 3s;
constexpr Duration kMaxLead = 6s;

}  // namespace

InputOffset FileBisection::get_probe_offset() const {
  return (low_offset_ + high_offset_) / 2 / kTransportPacketSize * kTransportPacketSize;
}

bool FileBisection::evaluate_probe(const InputBuffer& buffer) {
  const InputSegment* first = buffer.find_timestamped_segment();
  const Duration read_duration = buffer.get_finished_position();
  if (!is_final_probe_) {
    if (first == nullptr && !buffer.has_ended() && read_duration < kMaxLead) return false;
    const Duration lead = first != nullptr ? -compute_timestamp_step(commit_, first->end_timestamp, 0s).value() : 0s;
    const InputOffset offset = get_probe_offset();
    is_final_probe_ = offset == low_offset_ || (lead >= kMinLead && lead <= kMaxLead);
    if (!is_final_probe_) {
      (lead > kMaxLead ? low_offset_ : high_offset_) = offset;
      return true;
    }
  }
  const auto has_passed_commit = [&](const InputSegment& segment) {
    return compute_timestamp_step(commit_, segment.end_timestamp, 0s) >= 0s;
  };
  has_finished_ = buffer.has_ended() || read_duration > 2 * kMaxLead ||
                  std::ranges::any_of(buffer.get_segments(), has_passed_commit);
  return has_finished_;
}

}  // namespace braidcast
