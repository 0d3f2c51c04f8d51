// When a lost packet is requested again, and with how much redundancy.
#pragma once

#include "fetch/fetch_state.h"

namespace braidcast {

// How many senders should be asked for a missing packet now. `loss` is the probability that one copy fails,
// `round_count` the rounds left including this one, and `was_repaired` whether a repair of it has already failed.
// Each round leaves a fraction `loss` of the packets, so copies cost little in late rounds and are saved for them.
[[nodiscard]] int compute_repair_copy_count(double loss, int round_count, bool was_repaired);

// How many times a request is sent if its packets have `round_count` rounds left.
[[nodiscard]] int compute_request_copy_count(const FetchState& state, int round_count);

// The packets of one segment that are to be requested again.
struct RepairBatch {
  absl::InlinedVector<PacketMask, 16> packets;  // By part index.
  int packet_count = 0;
  int round_count = 0;
  int max_copy_count = 1;
  // Until then the packets wait to join another burst. From then on they are worth messages of their own.
  TimePoint due_time = kNever;
};

// The batch is empty if so much is missing that it is requested like a first transmission. Its `due_time` is then that
// of the last round.
[[nodiscard]] RepairBatch plan_repairs(TimePoint now, const FetchState& state, const Download& download);

}  // namespace braidcast
