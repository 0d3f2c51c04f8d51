#include "media/sources/duplicate_filter.h"

#include <algorithm>
#include <utility>

#include "media/ts/packet_framer.h"
#include "media/ts/timeline.h"

namespace braidcast {
namespace {

// Consecutive duplicates are a second copy of the stream from this number on, until they pause for the timeout. The
// counters cannot show all of those, because 16 of them in a row leave no trace.
constexpr int kMinCopyLength = 4;
constexpr Duration kCopyTimeout = 100ms;

}  // namespace

void DuplicateFilter::add_datagram(PacketRun datagram) {
  const TimePoint now = datagram.ingest_time;
  const std::size_t digest = hash_bytes(datagram.packets);
  remove_old_arrivals(now);
  if (const auto original = indexes_.find(digest);
      original != indexes_.end() && datagram.continuity == Continuity::kContinuous) {
    if (continues_copy(now, digest)) return record_duplicate(now, duplicate_index_ + 1);
    StreamState next_state = state_;
    const Match match = next_state.read_datagram(datagram.packets);
    if (match == Match::kConflicts) return record_duplicate(now, original->second);
    std::swap(state_, next_state);
    if (held_count_ == 0) state_before_hold_ = std::move(next_state);
    if (held_count_ > 0 || match == Match::kContinues) ++held_count_;
  } else {
    const bool has_conflict = state_.read_datagram(datagram.packets) == Match::kConflicts;
    if (has_conflict && held_count_ > 0 && state_before_hold_.read_datagram(datagram.packets) != Match::kConflicts) {
      discard_held_datagrams(now);
    }
    held_count_ = 0;
  }
  arrivals_.push_back({now, digest, std::exchange(indexes_[digest], first_index_ + std::ssize(arrivals_))});
  queue_.push_back(std::move(datagram));
}

std::optional<PacketRun> DuplicateFilter::take_datagram(TimePoint now) {
  if (queue_.empty()) return std::nullopt;
  if (queue_.size() == held_count_) {
    if (now < get_next_arrival_time() + kMaxHoldDuration) return std::nullopt;
    held_count_ = 0;
  }
  PacketRun datagram = std::move(queue_.front());
  queue_.pop_front();
  return datagram;
}

bool DuplicateFilter::continues_copy(TimePoint now, std::size_t digest) const {
  const std::int64_t offset = duplicate_index_ + 1 - first_index_;
  return duplicate_run_length_ >= kMinCopyLength && now - duplicate_time_ <= kCopyTimeout && offset >= 0 &&
         offset < std::ssize(arrivals_) && arrivals_[offset].digest == digest;
}

void DuplicateFilter::record_duplicate(TimePoint now, std::int64_t index) {
  const bool is_consecutive = index == std::exchange(duplicate_index_, index) + 1;
  duplicate_run_length_ = is_consecutive ? std::min(duplicate_run_length_ + 1, kMinCopyLength) : 1;
  duplicate_time_ = now;
}

void DuplicateFilter::discard_held_datagrams(TimePoint now) {
  const auto first_held = arrivals_.end() - static_cast<std::ptrdiff_t>(std::min(held_count_, arrivals_.size()));
  const std::int64_t end_index = first_index_ + (first_held - arrivals_.begin());
  for (auto arrival = first_held; arrival != arrivals_.end(); ++arrival) {
    record_duplicate(now, arrival->original_index);
    if (arrival->original_index < end_index) indexes_[arrival->digest] = arrival->original_index;
    if (arrival->original_index < first_index_) indexes_.erase(arrival->digest);
  }
  arrivals_.erase(first_held, arrivals_.end());
  queue_.resize(queue_.size() - held_count_);
  state_ = state_before_hold_;
}

void DuplicateFilter::remove_old_arrivals(TimePoint now) {
  for (; !arrivals_.empty() && now - arrivals_.front().time > kDigestLifetime; arrivals_.pop_front(), ++first_index_) {
    const auto entry = indexes_.find(arrivals_.front().digest);
    if (entry->second == first_index_) indexes_.erase(entry);
  }
}

DuplicateFilter::Match DuplicateFilter::StreamState::read_datagram(ByteView datagram) {
  std::size_t offset = packet_offset_;
  Match match = Match::kUnknown;
  if (find_sync_candidate(datagram, offset) != offset) {
    offset = find_sync_candidate(datagram, 0);
    // Data of another format passes, so that the feed can name it.
    if (offset < std::min(datagram.size(), kTsPacketSize) && !pids_.empty()) match = Match::kConflicts;
  }
  for (; offset < datagram.size(); offset += kTsPacketSize) {
    match = std::max(match, read_packet(datagram.subspan(offset)));
  }
  packet_offset_ = offset - datagram.size();
  return match;
}

// `bytes` may end within the packet.
DuplicateFilter::Match DuplicateFilter::StreamState::read_packet(ByteView bytes) {
  if (bytes.size() < TS_HEADER_SIZE) {
    pids_.clear();
    return Match::kUnknown;
  }
  const TsPacket packet(bytes.data());
  if (packet.get_pid() == kNullPid) return Match::kUnknown;
  PidState& state = pids_[packet.get_pid()];
  Match match = Match::kUnknown;
  if (ts_has_payload(bytes.data())) {
    const std::uint8_t counter = packet.get_continuity_counter();
    const bool is_next = state.counter && !ts_check_discontinuity(counter, *state.counter);
    if (state.has_advanced) match = is_next ? Match::kContinues : Match::kConflicts;
    state.counter = counter;
    state.has_advanced = is_next;
  }
  if (const auto pcr = bytes.size() >= kTsPacketSize ? packet.get_pcr() : std::nullopt) {
    if (state.pcr && subtract_timestamps(*pcr, *state.pcr) <= 0s) match = Match::kConflicts;
    state.pcr = pcr;
  }
  return match;
}

}  // namespace braidcast
