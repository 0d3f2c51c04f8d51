// Decides which named streams a seeder can carry. See journal/stream-admission.md.
#pragma once

#include <optional>
#include <span>

#include "common/units.h"
#include "protocol/catalog_messages.h"

namespace braidcast {

struct StreamLoad {
  StreamNumber stream = kDefaultStream;
  DataRate rate;           // Of its packets.
  DataRate admitted_rate;  // The highest at which it was new, or for which the seeder has had room since.
  double copy_ratio = 0;   // The share of the seeders that fetch it from other seeders.
  bool is_new = true;      // To this seeder.
  bool is_new_to_pool = true;
  std::uint64_t admission_number = 0;

  // By more than a variable bitrate explains.
  [[nodiscard]] bool exceeds_admitted_rate() const { return rate > admitted_rate * 1.5; }
};

struct StreamBudget {
  std::optional<DataSize> memory_size;  // Of this process.
  DataRate mean_upload_cap;             // Of the pool.
};

struct StreamRefusal {
  StreamNumber stream = kDefaultStream;
  LeaseResult reason = LeaseResult::kNoMemory;
};

// Returns the stream to stop if `loads` exceed `budget`: one that exceeds its admitted rate, or else the latest new
// one. It is never the default stream, nor one that has kept its rate.
std::optional<StreamRefusal> select_refused_stream(std::span<const StreamLoad> loads, const StreamBudget& budget);

}  // namespace braidcast
