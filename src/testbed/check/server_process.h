// Upper bounds on what each publisher and seeder process could have sent, whatever its protocol.
#pragma once

#include "testbed/check/run_timeline.h"

namespace braidcast {

struct ServerProcess {
  // A period in which the process runs and is reachable, also after SIGTERM.
  struct Period {
    TimeInterval interval;
    DataRate link_rate;
    double delivery_ratio = 1;
    RecordTime rtt{};
    bool is_isolated = false;
  };

  std::vector<Period> periods;
  std::optional<DataRate> upload_cap;  // A publisher has none, and its periods have only an interval.

  [[nodiscard]] bool is_publisher() const { return !upload_cap; }
  [[nodiscard]] bool is_reachable(TimeInterval interval) const;
  // Whether it is reachable, and not isolated from the publisher, at any time in `interval`.
  [[nodiscard]] bool is_connected(TimeInterval interval) const;
  // The highest rate at which its link delivers in `interval`.
  [[nodiscard]] DataRate compute_peak_rate(TimeInterval interval) const;
  // What a seeder can deliver in `interval`. Its cap permits a whole second's bytes in any part of a second.
  [[nodiscard]] DataSize compute_capacity(TimeInterval interval) const;
};

// Empty if the records of a seeder are missing, because no bound then holds.
std::vector<ServerProcess> list_server_processes(const RunTimeline& timeline);

inline double to_megabits(DataSize size) { return (size / 1s).to_mbps(); }

}  // namespace braidcast
