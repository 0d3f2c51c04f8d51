#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/assert.h"
#include "common/indexed_heap.h"
#include "seeder/replica.h"

namespace braidcast {

// A seeder's replicas, by stream and by timeout.
class ReplicaSet {
 public:
  Replica& add_replica(std::unique_ptr<Replica> replica) {
    BRAIDCAST_ASSERT(!indexes_.contains(replica->get_stream()) && replicas_.size() <= kMaxStreamCount);
    indexes_[replica->get_stream()] = static_cast<std::uint32_t>(replicas_.size());
    update_timeout(*replica);
    return *replicas_.emplace_back(std::move(replica));
  }
  // Keeps the order of the others.
  void remove_replica(StreamNumber stream) {
    std::vector<std::unique_ptr<Replica>> replicas = std::move(replicas_);
    *this = {};
    for (auto& replica : replicas) {
      if (replica->get_stream() != stream) add_replica(std::move(replica));
    }
  }
  // Must follow each input of `replica`.
  void update_timeout(const Replica& replica) {
    timeouts_.set_time(indexes_.at(replica.get_stream()), replica.get_next_timeout());
  }

  [[nodiscard]] Replica* find_replica(StreamNumber stream) const {
    const auto entry = indexes_.find(stream);
    return entry == indexes_.end() ? nullptr : replicas_[entry->second].get();
  }
  [[nodiscard]] Replica* find_due_replica(TimePoint now) const {
    return get_next_timeout() > now ? nullptr : replicas_[timeouts_.get_first_index()].get();
  }
  // Those of the first replica that can restore its holders.
  [[nodiscard]] std::vector<MemberRecord> list_restoration_peers() const {
    for (const auto& replica : replicas_) {
      if (auto peers = replica->list_restoration_peers(); std::ssize(peers) >= kMinHolderCount - 1) return peers;
    }
    return {};
  }
  [[nodiscard]] TimePoint get_next_timeout() const { return timeouts_.get_first_time(); }
  [[nodiscard]] std::span<const std::unique_ptr<Replica>> get_replicas() const { return replicas_; }

 private:
  std::vector<std::unique_ptr<Replica>> replicas_;
  absl::flat_hash_map<StreamNumber, std::uint32_t> indexes_;
  IndexedHeap timeouts_;
};

}  // namespace braidcast
