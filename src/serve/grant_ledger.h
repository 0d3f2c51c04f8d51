// Admission control: divides a server's usable capacity into committed rates.
#pragma once

#include <algorithm>
#include <optional>

#include "common/units.h"
#include "protocol/keys.h"

namespace braidcast {

// New viewers are admitted up to this. The rest of kMaxGrantedUtilization is for viewers whose sender has failed.
inline constexpr double kNewViewerUtilization = 0.90;
// The same for the CPU, of which a stall or a restart takes much for messages. Above it, their backlog may not drain.
inline constexpr double kNewViewerCpuUtilization = 0.85;

// A smaller partial grant is not worth a connection's requests.
inline constexpr DataRate kMinPartialRate = DataRate::from_kbps(50);

struct Grant {
  DataRate committed_rate;
  DataRate burst_rate;
  TimePoint reduction_time = kDistantPast;  // When the server last lowered `committed_rate` to shed load.

  // The messages per second, of both directions, that have the priority of the committed rate.
  [[nodiscard]] double compute_message_rate() const { return 10 + 25 * committed_rate.to_mbps(); }
};

struct GrantRequest {
  Claims::Role role = Claims::Role::kViewer;
  DataRate desired_rate;
  bool is_playing = false;
  DataRate displaced_rate;  // Just taken from other clients for this one.
  bool can_grow = true;     // False while the client's stream accepts no one.
};

// Limits viewers only, because replication has priority.
struct CpuLimit {
  std::optional<DataRate> capacity;
  bool admits_new_viewers = true;
  bool has_reserve = true;  // For playing viewers whose sender has failed.
  bool has_recent_saturation = false;
  bool is_settled = true;  // Otherwise `capacity` is too uncertain to refuse a playing viewer.
  // Shed viewers lower `capacity` while they return, so the reserve admits the last of them up to this rate.
  DataRate readmission_rate;
};

class GrantLedger {
 public:
  // If `accepts_viewers`, seeders together get only a share of the capacity.
  explicit GrantLedger(bool accepts_viewers) : accepts_viewers_(accepts_viewers) {}

  // `total_capacity` is that of all servers that share the upload cap. One of them serves all seeders.
  void set_capacity(DataRate capacity, DataRate total_capacity = {}) {
    capacity_ = capacity;
    total_capacity_ = std::max(capacity, total_capacity);
  }
  void set_cpu_limit(const CpuLimit& limit) { cpu_limit_ = limit; }
  // Whether the CPU is scarcer than the capacity in bytes, which a backlog's many small messages can cause too.
  [[nodiscard]] bool is_cpu_bound() const {
    return cpu_limit_.has_recent_saturation || get_viewer_capacity() < capacity_;
  }

  // Moves `grant` toward the desired rate, or lowers it if the committed rates exceed the capacity.
  void update_grant(TimePoint now, const GrantRequest& request, Grant& grant);
  void release_grant(Claims::Role role, Grant& grant) {
    set_committed_rate(role, {}, grant);
    grant.burst_rate = {};
  }

  // What a client could add to its committed rate now.
  [[nodiscard]] DataRate get_available_rate(Claims::Role role, bool is_playing) const;
  [[nodiscard]] DataRate get_committed_rate() const { return committed_rate_; }
  [[nodiscard]] DataRate get_capacity() const { return capacity_; }
  // Of the scarcer resource, from 0 to 1.
  [[nodiscard]] double get_utilization() const { return std::min(1.0, committed_rate_ / get_viewer_capacity()); }
  // Whether the committed rates leave too little to work off an overload.
  [[nodiscard]] bool has_excess() const;
  // The committed rate up to which new viewers are admitted.
  [[nodiscard]] DataRate get_admission_limit() const;

 private:
  [[nodiscard]] DataRate get_viewer_capacity() const;
  void set_committed_rate(Claims::Role role, DataRate rate, Grant& grant);
  [[nodiscard]] DataRate compute_burst_rate(Claims::Role role, DataRate committed_rate) const;

  bool accepts_viewers_;
  bool is_shedding_ = false;
  CpuLimit cpu_limit_;
  DataRate capacity_;
  DataRate total_capacity_;
  DataRate committed_rate_;
  DataRate seeder_committed_rate_;
};

}  // namespace braidcast
