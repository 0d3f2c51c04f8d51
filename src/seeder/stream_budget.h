// Decides which streams a seeder can carry. See journal/stream-admission.md.
#pragma once

#include <optional>
#include <span>

#include "common/units.h"
#include "protocol/catalog_messages.h"

namespace braidcast {

// Whether `rate` is higher than a variable bitrate explains. An `admitted_rate` of 0 is unknown.
constexpr bool exceeds_admitted_rate(DataRate rate, DataRate admitted_rate) {
  return admitted_rate > DataRate{} && rate > admitted_rate * 1.5;
}

struct StreamLoad {
  StreamNumber stream = kDefaultStream;
  DataRate rate;              // What it takes, or has reserved during a pause.
  DataRate admitted_rate;     // 0 if it is new, or if no peer has reported the rate yet.
  double copy_ratio = 0;      // The share of the seeders that fetch it from other seeders.
  bool is_new = true;         // To the pool.
  bool is_returning = false;  // It had no reservation a moment ago, so other streams may have taken its share.
  std::uint64_t admission_number = 0;
  StreamTime start_time{};  // Of a new stream's media.
  bool is_refused = false;  // The seeder has stopped it, and would resume it if it fits.
  DataSize size;            // Of its window on this seeder.
};

struct StreamBudget {
  std::optional<DataSize> memory_size;  // Of this process.
  DataSize process_size;                // What it needs of that in any case.
  DataRate mean_upload_cap;             // Of the pool.

  // The limit for the sum of the windows.
  [[nodiscard]] std::optional<DataSize> compute_max_window_size() const;
};

struct StreamRefusal {
  StreamNumber stream = kDefaultStream;
  LeaseResult reason = LeaseResult::kNoMemory;
};

// Returns a stream that does not fit `budget`: one that exceeds its admitted rate, or one that finds no room beside
// those that precede it. The default stream is returned only once the windows have reached their limit.
std::optional<StreamRefusal> select_refused_stream(std::span<const StreamLoad> loads, const StreamBudget& budget);

}  // namespace braidcast
