// When a lost packet is requested again, and with how much redundancy.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

inline constexpr int kSufficientRoundCount = 6;  // With this many rounds left, copies are rarely needed.
inline constexpr int kScarceRoundCount = 3;      // With no more than these, every repair needs them.

// At the senders or on the viewer's own host. Such a backlog leaves all viewers few rounds. Copies and separate repairs
// would then keep it from draining.
bool has_cpu_backlog(const FetchState& state);
inline constexpr int kMaxCopyCount = 9;
inline constexpr Duration kTimerMargin = 35ms;

// Those of the lost `packets` that `path` should be asked for. A sender that lost one is likelier to lose it again.
[[nodiscard]] PacketMask filter_repairs(const FetchState& state, const PartDownload& part, PacketMask packets,
                                        const Path& path);

// How many senders should be asked for a missing packet now. `loss` is the probability that one copy fails,
// `round_count` the rounds left including this one, and `was_repaired` whether a repair of it has already failed.
// Each round leaves a fraction `loss` of the packets, so copies cost little in late rounds and are saved for them.
[[nodiscard]] int compute_repair_copy_count(double loss, int round_count, bool was_repaired);

// How many times a request is sent if its packets have `round_count` rounds left.
[[nodiscard]] int compute_request_copy_count(const FetchState& state, int round_count);
// The same for a range, which no other sender is asked for.
[[nodiscard]] int compute_range_request_copy_count(const FetchState& state, int round_count, bool is_link_scarce);

// Whether a lost packet makes the loss of the next one likelier.
[[nodiscard]] bool has_loss_runs(const FetchState& state);

// The messages that request the copies of a repair.
struct RequestSpread {
  int sender_count = 1;  // The first ones of the allocation.
  int message_count = 1;

  [[nodiscard]] int get_request_copy_count(int sender_index) const {
    return (message_count + sender_count - 1 - sender_index % sender_count) / sender_count;
  }
};

// Spreads `copy_count` copies of a repair over up to `sender_count` senders, in as many messages as the budget affords.
[[nodiscard]] RequestSpread spread_requests(const FetchState& state, int round_count, int copy_count, int sender_count);

// The packets of one segment that are to be requested again.
struct RepairBatch {
  absl::InlinedVector<PacketMask, 16> packets;  // By part index.
  int packet_count = 0;
  int round_count = 0;
  int max_copy_count = 1;
  int min_repeated_copy_count = 1;  // Of the packets whose repair has failed before.
  bool lacks_copies = false;        // It is too large for the copies of a last round, so the final request repeats it.
  // Until then the packets wait to join another burst. From then on they are worth messages of their own.
  TimePoint due_time = kNever;
};

// The batch is empty if so much is missing that it is requested like a first transmission. Its `due_time` is then that
// of the last round.
[[nodiscard]] RepairBatch plan_repairs(TimePoint now, const FetchState& state, const Download& download);

}  // namespace braidcast
