#include "webtransport/initial_queue.h"

#include <algorithm>

namespace braidcast {
namespace {

// A browser's ClientHello takes two, and a retransmission may repeat only one of them.
constexpr std::size_t kMaxDatagramCount = 4;

}  // namespace

void InitialQueue::add_entry(Entry entry) {
  if (indexes_.size() >= kMaxEntryCount) {
    if (excess_arrival_times_.is_empty()) return;
    remove_entry(excess_arrival_times_.get_first_index());
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(entries_.size());
    entries_.emplace_back();
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  indexes_.emplace(entry.id, index);
  order_.add_handshake(index, entry.traffic_class, entry.arrival_time, /*is_answered=*/false);
  arrival_times_.set_time(index, entry.arrival_time);
  if (entry.traffic_class == TrafficClass::kExcess) excess_arrival_times_.set_time(index, entry.arrival_time);
  entries_[index] = std::move(entry);
}

bool InitialQueue::add_datagram(const QuicConnectionId& id, const Endpoint& source, ByteView datagram) {
  const auto index = indexes_.find(id);
  if (index == indexes_.end()) return false;
  Entry& entry = entries_[index->second];
  if (source != entry.source) return true;
  entry.datagrams.resize(std::min(entry.datagrams.size(), kMaxDatagramCount - 1));
  entry.datagrams.emplace(entry.datagrams.begin(), datagram.begin(), datagram.end());
  return true;
}

std::optional<InitialQueue::Entry> InitialQueue::take_entry(TrafficClass traffic_class) {
  const std::optional<std::uint32_t> index = order_.find_first_index(traffic_class);
  return index ? std::optional(remove_entry(*index)) : std::nullopt;
}

void InitialQueue::remove_expired_entries(TimePoint now) {
  while (arrival_times_.get_first_time() < now - kMaxHelloAge) remove_entry(arrival_times_.get_first_index());
}

InitialQueue::Entry InitialQueue::remove_entry(std::uint32_t index) {
  indexes_.erase(entries_[index].id);
  order_.remove_handshake(index);
  arrival_times_.remove_index(index);
  excess_arrival_times_.remove_index(index);
  free_indexes_.push_back(index);
  return std::move(entries_[index]);
}

}  // namespace braidcast
