#pragma once

#include <optional>

#include "protocol/messages.h"

namespace braidcast {

// A job that the sender has not finished, as far as the client knows.
struct PendingJob {
  SegmentNumber segment = 0;
  std::uint8_t part_index = 0;
  PacketMask packets = 0;
  TimePoint send_time{};  // When a request would have to leave for the sender to send at once.
  TimePoint deadline{};
  Duration train_interval{};                  // Between its packets; 0 for a burst.
  JobPriority priority = JobPriority::kLive;  // The creator of a background job also ends it.

  JobId id = 0;
  std::uint32_t request_sequence = 0;    // Of the first request that carries it.
  TimePoint repeat_time = kDistantPast;  // Of the first request that repeated it after `send_time`.
  // At the sender's cap when it was requested. If the cap falls, it times out and moves to a faster sender.
  Duration packet_interval{};
  bool is_acknowledged = false;
  bool may_arrive_late = false;   // It is a repair, and the home link has room for it at any time.
  bool awaits_next_part = false;  // It leaves together with the next job, which is for the next part.
  bool spans_pause = false;       // Of the client, so its timing and loss say nothing about the path.
  bool is_copied = false;         // It is overdue on a reliable connection, and another sender was asked too.
  bool is_split = false;          // It left in several bursts.
  // Another job at this sender has some of its packets, so an arrival may be credited to the wrong one of them.
  bool is_ambiguous = false;
  PacketMask received = 0;
  TimePoint first_arrival_time = kNever;
  TimePoint last_arrival_time = kDistantPast;
  TimePoint sent_report_time = kNever;  // When a Status said that it was sent.
  int burst_offset = 0;
  std::optional<Duration> queue_delay;
  DataRate last_burst_rate;  // At which the last burst of a split job arrived; 0 if unknown.
};

}  // namespace braidcast
