#pragma once

#include "viewer/corruption_flag_exchange.h"
#include "viewer/sender_set.h"

namespace braidcast {

// Removes or retires the senders that are dead, dishonest, draining, lagging or lossy.
class SenderEvictor {
 public:
  SenderEvictor(SenderSet& senders, Random& random, NodeOutput& output)
      : senders_(senders), random_(random), output_(output) {}

  void add_welcome(TimePoint now, const Endpoint& source, const Welcome& welcome) {
    corruption_flags_.add_corruption_flags(now, source, welcome.corruption_flags, welcome.process_id);
  }
  void evict_senders(TimePoint now, const SenderRanking& ranking);
  // Whether a lossy sender is about to be replaced.
  [[nodiscard]] bool has_pending_eviction() const { return eviction_time_ != kNever; }
  // Whether a new epoch may still be on its way to some senders.
  [[nodiscard]] bool is_epoch_spreading(TimePoint now) const;

 private:
  [[nodiscard]] bool is_known_to_lag(TimePoint now, const Path& path) const;
  [[nodiscard]] bool has_retired(const Path& path) const;
  void apply_corruption_flags(TimePoint now);
  [[nodiscard]] bool is_reported(TimePoint now, const Path& path) const;
  [[nodiscard]] bool is_dispensable_sender(TimePoint now, const Path& path) const;
  [[nodiscard]] bool is_replaceable_corrupting_sender(TimePoint now, const Path& path,
                                                      const SenderRanking& ranking) const;
  // Whether a candidate with no known fault can become a sender now.
  [[nodiscard]] bool has_replacement(TimePoint now, const SenderRanking& ranking) const;
  void evict_lossy_sender(TimePoint now, Path* path, const SenderRanking& ranking);

  SenderSet& senders_;
  Random& random_;
  NodeOutput& output_;
  CorruptionFlagExchange corruption_flags_;
  SegmentNumber epoch_ = 0;
  TimePoint epoch_time_ = kDistantPast;   // When `epoch_` changed.
  TimePoint higher_epoch_time_ = kNever;  // When a sender first reported a higher epoch.
  bool is_epoch_new_ = false;
  TimePoint eviction_time_ = kNever;
};

}  // namespace braidcast
