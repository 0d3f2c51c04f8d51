// Joins the senders of one port so that no media is passed on twice.
//
// Equal bytes do not prove equal media: a late copy, the next iteration of a loop and a restart with the same clip all
// look alike. A sender therefore continues silently only with a lock. Any other sender is taken for the latest copy
// that it can be: what it may repeat is omitted, and the next run has a SenderChange, which becomes a reported break.
#pragma once

#include "media/sources/packet_history.h"

namespace braidcast {

// What is proven about a waiting sender.
struct SenderLock {
  std::optional<Duration> lag;            // See PacketHistory::measure_lag. It outlasts the start of a loop.
  std::optional<PacketIndex> next_index;  // Of its first queued packet, if it has been the current sender.
};

// Performs no I/O and reads no clock.
class RepeatFilter {
 public:
  // The next runs are from another sender, which has had media since `start_time`.
  void change_sender(TimePoint start_time, const SenderLock& lock);
  // Both append the runs that pass to `output`.
  void filter_run(PacketRun run, std::vector<PacketRun>& output);
  void process_timeouts(TimePoint now, std::vector<PacketRun>& output);

  // The ingest time of the first run that awaits a decision, or kNever.
  [[nodiscard]] TimePoint get_hold_time() const;
  // The index of the current sender's next packet, if its latest one is the last of the history.
  [[nodiscard]] std::optional<PacketIndex> get_next_index() const {
    return continuity_ || !held_runs_.empty() ? std::nullopt : std::optional(history_.get_end_index());
  }
  [[nodiscard]] bool is_omitting() const { return state_ == State::kOmitting; }
  [[nodiscard]] const PacketHistory& get_history() const { return history_; }

 private:
  enum class State : std::uint8_t {
    kLocked,     // Everything passes.
    kSearching,  // The sender's first packets wait until it is known whether they repeat media.
    kOmitting,
    kPassing,  // Packets wait only while they match the history.
  };

  // A range of the history that equals the sender's latest packets.
  struct Match {
    PacketIndex next_index = 0;
    int marker_count = 0;
    bool is_locked = false;
  };

  // Returns whether `packet` and all held packets are omitted.
  bool read_packet(TimePoint time, TsPacket packet);
  void update_matches(TimePoint time, TsPacket packet);
  void begin_omission();
  // `match` has reached resume_index_, and is no longer in matches_.
  void complete_match(TimePoint time, const Match& match);
  void release_runs(std::vector<PacketRun>& output);

  PacketHistory history_;
  State state_ = State::kLocked;
  TimePoint sender_start_time_{};
  std::optional<Duration> locked_lag_;
  // Where and when the previous senders ended.
  PacketIndex resume_index_ = 0;
  TimePoint previous_end_time_{};

  std::vector<Match> matches_;
  std::vector<PacketRun> held_runs_;
  int held_marker_count_ = 0;
  int new_marker_count_ = 0;               // Those from min_new_time_ on.
  TimePoint min_new_time_ = kDistantPast;  // Earlier packets are old media even without a match.
  std::optional<std::uint64_t>
      awaited_timestamp_;         // The end of the outage that the sender was in since its last match.
  bool has_passed_runs_ = false;  // Of this sender.
  // Only the estimate depends on these.
  bool is_replay_ = false;           // The sender has probably restarted its clip, or reconnected to a loop.
  std::optional<Duration> min_lag_;  // Of the complete matches, except those that are too far ahead.
  // For the next run that passes.
  std::optional<Continuity> continuity_;
  std::optional<SenderChange> change_;
};

}  // namespace braidcast
