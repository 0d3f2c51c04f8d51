#pragma once

#include "publisher/seeder_registry.h"

namespace braidcast {

// Passes the stream from an active publisher that is shutting down, or whose input has ended or has a gap, to a standby
// with input. The end of a pipe may be that of the stream or a crash of one encoder, and only a standby's input tells
// them apart. After a loss of single packets, it does so only if the standby has an intact copy of the same feed.
class Handover {
 public:
  struct PendingWork {
    bool has_open_segment = false;
    bool awaits_quorum = false;
  };

  explicit Handover(StandbyId random_id) : own_id_((random_id | 1) & ~(kInexactFeedFlag | kEndOfInputFlag)) {}

  void record_input_end(TimePoint now, MediaTimestamp end_timestamp);
  void record_input_gap(TimePoint now) { gap_time_ = std::min(gap_time_, now); }
  void record_input_loss(TimePoint now) { damage_time_ = std::min(damage_time_, now); }
  void record_standby() { has_seen_standby_ = true; }
  void end_epoch();
  void begin_shutdown() { is_shutting_down_ = true; }
  // For the active publisher.
  void update_state(TimePoint now, const SeederRegistry& registry, PendingWork work);

  [[nodiscard]] StandbyId get_own_id() const { return own_id_; }
  [[nodiscard]] StandbyId get_successor_id() const { return successor_id_; }
  // Whether it has named a successor without a condition, so that any standby may take over.
  [[nodiscard]] bool needs_any_successor() const {
    return successor_id_ != 0 && (successor_id_ & (kInexactFeedFlag | kEndOfInputFlag)) == 0;
  }
  [[nodiscard]] TimePoint get_input_end_time() const { return input_end_time_; }
  [[nodiscard]] MediaTimestamp get_end_timestamp() const { return end_timestamp_; }
  [[nodiscard]] bool has_input_ended() const { return input_end_time_ != kNever; }
  [[nodiscard]] bool is_shutting_down() const { return is_shutting_down_; }
  [[nodiscard]] bool is_leaving() const { return has_input_ended() || is_shutting_down_; }
  // A shutdown leaves the next segment to a successor, unless the input has ended and there is none.
  [[nodiscard]] bool may_open_segment() const { return (!is_shutting_down_ || may_end_stream_) && gap_time_ == kNever; }
  [[nodiscard]] bool holds_damaged_segment() const { return damage_time_ != kNever; }
  [[nodiscard]] bool may_end_stream() const { return may_end_stream_; }

 private:
  // If most live seeders report a standby, the one that is reported most. Each seeder names only one of several.
  [[nodiscard]] std::optional<StandbyId> select_standby(const SeederRegistry& registry) const;

  StandbyId own_id_;
  StandbyId successor_id_ = 0;
  TimePoint input_end_time_ = kNever;
  MediaTimestamp end_timestamp_ = 0;
  TimePoint offer_start_time_ = kNever;  // Since then, the input has ended and the seeders could report a standby.
  TimePoint gap_time_ = kNever;     // Set while the media after a gap is held back, because a standby may have none.
  TimePoint damage_time_ = kNever;  // The same, for a segment that lacks packets.
  bool is_shutting_down_ = false;
  bool has_seen_standby_ = false;
  bool may_end_stream_ = false;
};

}  // namespace braidcast
