// The connection IDs of both sides: RFC 9000, Section 5.1.
#pragma once

#include <absl/container/inlined_vector.h>

#include "webtransport/quic_observer.h"
#include "webtransport/reliable_frames.h"

namespace braidcast {

// Those that a server issues. The peer gets one spare for a migration.
class LocalConnectionIds {
 public:
  // `reset_secret` must outlive it.
  LocalConnectionIds(std::uint8_t first_byte, const Secret& reset_secret, QuicObserver& observer);

  void issue_spare_id(ReliableFrames& output);
  // `packet_id` is the destination of the packet that carries `frame`.
  QuicError retire_id(const RetireConnectionIdFrame& frame, const QuicConnectionId& packet_id, ReliableFrames& output);
  [[nodiscard]] const QuicConnectionId& get_oldest_id() const { return entries_.front().id; }

 private:
  struct Entry {
    std::uint64_t sequence = 0;
    QuicConnectionId id;
  };

  const Secret& reset_secret_;
  QuicObserver& observer_;
  std::vector<Entry> entries_;  // By ascending sequence.
};

// Those to which a server sends.
class PeerConnectionIds {
 public:
  explicit PeerConnectionIds(ByteView first_id) : current_{0, {first_id.begin(), first_id.end()}} {}

  QuicError add_id(const NewConnectionIdFrame& frame, ReliableFrames& output);
  // Retires the current ID, if there is a spare.
  void switch_to_spare_id(ReliableFrames& output);

  [[nodiscard]] ByteView get_current_id() const { return current_.id; }
  // Without a spare, returns the current ID.
  [[nodiscard]] ByteView get_spare_id() const { return spare_ ? spare_->id : current_.id; }

 private:
  struct Entry {
    std::uint64_t sequence = 0;
    absl::InlinedVector<std::uint8_t, 20> id;
  };

  void retire_sequence(std::uint64_t sequence, ReliableFrames& output);

  Entry current_;
  std::optional<Entry> spare_;
  std::uint64_t min_sequence_ = 0;  // A lower one that is not held has been retired, or is retired when it arrives.
};

}  // namespace braidcast
