#include "webtransport/connection_ids.h"

#include <algorithm>
#include <utility>

#include "webtransport/transport_parameters.h"

namespace braidcast {

static_assert(kMaxActiveIdCount == 2, "PeerConnectionIds holds the current ID and one spare");

LocalConnectionIds::LocalConnectionIds(std::uint8_t first_byte, const Secret& reset_secret, QuicObserver& observer)
    : reset_secret_(reset_secret), observer_(observer), entries_{{0, generate_connection_id(first_byte)}} {
  observer_.handle_connection_id(get_oldest_id(), true);
}

void LocalConnectionIds::issue_spare_id(ReliableFrames& output) {
  const Entry entry{entries_.back().sequence + 1, generate_connection_id(get_oldest_id()[0])};
  entries_.push_back(entry);
  Bytes frame = encode_quic_frame({QuicFrameType::kNewConnectionId, entry.sequence, 0, entry.id.size()}, entry.id);
  std::ranges::copy(derive_reset_token(reset_secret_, entry.id), std::back_inserter(frame));
  output.add_frame(std::move(frame));
  observer_.handle_connection_id(entry.id, true);
}

QuicError LocalConnectionIds::retire_id(const RetireConnectionIdFrame& frame, const QuicConnectionId& packet_id,
                                        ReliableFrames& output) {
  if (frame.sequence > entries_.back().sequence) return QuicError::kProtocolViolation;
  const auto entry = std::ranges::find(entries_, frame.sequence, &Entry::sequence);
  if (entry == entries_.end()) return QuicError::kNone;
  if (entry->id == packet_id) return QuicError::kProtocolViolation;
  observer_.handle_connection_id(entry->id, false);
  issue_spare_id(output);
  std::erase_if(entries_, [&](const Entry& other) { return other.sequence == frame.sequence; });
  return QuicError::kNone;
}

QuicError PeerConnectionIds::add_id(const NewConnectionIdFrame& frame, ReliableFrames& output) {
  if (current_.id.empty()) return QuicError::kProtocolViolation;
  std::vector<Entry> entries{current_};
  if (spare_) entries.push_back(*spare_);
  bool is_held = false;
  for (const Entry& entry : entries) {
    const bool has_same_sequence = entry.sequence == frame.sequence;
    if (has_same_sequence != std::ranges::equal(entry.id, frame.id)) return QuicError::kProtocolViolation;
    is_held |= has_same_sequence;
  }
  if (!is_held && frame.sequence < min_sequence_) {
    retire_sequence(frame.sequence, output);
    return QuicError::kNone;
  }
  if (!is_held) entries.push_back({frame.sequence, {frame.id.begin(), frame.id.end()}});
  min_sequence_ = std::max(min_sequence_, frame.retire_prior_to);
  // The frame's own ID remains, because its sequence is at least retire_prior_to.
  std::erase_if(entries, [&](const Entry& entry) {
    if (entry.sequence < frame.retire_prior_to) retire_sequence(entry.sequence, output);
    return entry.sequence < frame.retire_prior_to;
  });
  if (entries.size() > kMaxActiveIdCount) return QuicError::kConnectionIdLimit;
  current_ = entries.front();
  spare_ = entries.size() > 1 ? std::optional(entries.back()) : std::nullopt;
  return QuicError::kNone;
}

void PeerConnectionIds::switch_to_spare_id(ReliableFrames& output) {
  if (!spare_) return;
  retire_sequence(current_.sequence, output);
  current_ = *std::exchange(spare_, std::nullopt);
}

void PeerConnectionIds::retire_sequence(std::uint64_t sequence, ReliableFrames& output) {
  min_sequence_ = std::max(min_sequence_, sequence + 1);
  output.add_frame(encode_quic_frame({QuicFrameType::kRetireConnectionId, sequence}));
}

}  // namespace braidcast
