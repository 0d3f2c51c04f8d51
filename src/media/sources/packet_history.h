#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "media/ts/filler_gate.h"

namespace braidcast {

// Counts the transport packets that a network input has passed on.
using PacketIndex = std::int64_t;

// Covers the PID and the payload, because a relay may rewrite counters and PCRs.
inline std::size_t hash_packet(TsPacket packet) { return hash_bytes(packet.get_payload()) + packet.get_pid(); }

// The digests of the packets that a network input has recently passed on. A marker is a packet with a timestamp, which
// recurs only in a loop.
class PacketHistory {
 public:
  // Another sender is compared with the history up to this far ahead.
  static constexpr Duration kMaxLead = 2s;

  struct Entry {
    std::size_t digest = 0;
    TimePoint time{};
    bool is_marker = false;
    bool is_near_sender_start = false;  // At which the timestamps also began.
  };

  // Where a late copy would reach the history again.
  struct OutageEnd {
    std::uint64_t timestamp = 0;
    TimePoint time{};
  };

  // `sender_start_time` is that of the first media of the sender of `run`.
  void append_run(const PacketRun& run, TimePoint sender_start_time);

  // Returns the markers with `digest` of which a packet that arrives at `time` can be a copy.
  [[nodiscard]] std::vector<PacketIndex> find_markers(std::size_t digest, TimePoint time) const;
  // Returns the lag of the sender of `run`, if the history has its media exactly once and covers every possible lag
  // without an interruption. Requires that `run` is kMaxLead old.
  [[nodiscard]] std::optional<Duration> measure_lag(const PacketRun& run) const;
  // If `packet` has a timestamp that the history has missed, and may be from a late copy, returns that outage's end.
  [[nodiscard]] std::optional<OutageEnd> find_outage_end(TsPacket packet, TimePoint time) const;
  // Null if it has expired.
  [[nodiscard]] const Entry* find_entry(PacketIndex index) const;
  [[nodiscard]] PacketIndex get_end_index() const { return first_index_ + std::ssize(entries_); }
  // Where a copy continues. Filler that went on after the media is not part of the shared stream.
  [[nodiscard]] PacketIndex get_resume_index() const;
  [[nodiscard]] TimePoint get_media_time() const { return media_time_; }
  // Whether a marker has recently recurred.
  [[nodiscard]] bool has_loop() const { return !entries_.empty() && recurrence_time_ >= entries_.front().time; }

 private:
  // Also the time before the first packet.
  struct Outage {
    std::uint64_t first_timestamp = 0;
    std::uint64_t last_timestamp = 0;
    TimePoint end_time{};
  };

  void record_timestamp(TimePoint time, std::uint64_t timestamp);
  void remove_first_entry();

  std::deque<Entry> entries_;
  PacketIndex first_index_ = 0;
  std::unordered_map<std::size_t, std::vector<PacketIndex>> marker_indexes_;  // By digest, in ascending order.
  std::deque<Outage> outages_;
  std::optional<std::uint64_t> last_timestamp_;
  TimePoint last_timestamp_time_{};
  bool has_new_sender_ = false;           // Since that timestamp.
  TimePoint rewind_time_ = kDistantPast;  // Or that of the first timestamp.
  MediaDetector media_detector_;
  PacketIndex media_end_index_ = 0;
  TimePoint media_time_ = kDistantPast;
  TimePoint resumption_time_ = kNever;  // Of the media after its latest interruption.
  TimePoint recurrence_time_ = kDistantPast;
};

}  // namespace braidcast
