// Admission control: divides a server's usable capacity into committed rates.
#pragma once

#include <algorithm>

#include "common/units.h"
#include "protocol/keys.h"

namespace braidcast {

struct Grant {
  DataRate committed_rate;
  DataRate burst_rate;
  TimePoint reduction_time = kDistantPast;  // When the server last lowered `committed_rate` to shed load.
};

struct GrantRequest {
  Claims::Role role = Claims::Role::kViewer;
  DataRate desired_rate;
  bool is_playing = false;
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
  // While false, no grant grows.
  void set_accepting(bool is_accepting) { is_accepting_ = is_accepting; }

  // The fraction of a core that the server's thread uses. Near 1, viewers' grants do not grow, whatever the capacity.
  void set_cpu_utilization(double utilization) { cpu_utilization_ = utilization; }

  // Moves `grant` toward the desired rate, or lowers it if the committed rates exceed the capacity.
  void update_grant(TimePoint now, const GrantRequest& request, Grant& grant);
  void release_grant(Claims::Role role, Grant& grant) { set_committed_rate(role, {}, grant); }

  // What a client could add to its committed rate now.
  [[nodiscard]] DataRate get_available_rate(Claims::Role role, bool is_playing) const;
  [[nodiscard]] DataRate get_committed_rate() const { return committed_rate_; }
  [[nodiscard]] DataRate get_capacity() const { return capacity_; }

 private:
  void set_committed_rate(Claims::Role role, DataRate rate, Grant& grant);
  [[nodiscard]] DataRate compute_burst_rate(Claims::Role role, DataRate committed_rate) const;

  bool accepts_viewers_;
  bool is_accepting_ = true;
  bool is_shedding_ = false;
  double cpu_utilization_ = 0;
  DataRate capacity_;
  DataRate total_capacity_;
  DataRate committed_rate_;
  DataRate seeder_committed_rate_;
};

}  // namespace braidcast
