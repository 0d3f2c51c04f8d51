#pragma once

#include <bitset>

#include "testbed/check/record_collector.h"

namespace braidcast {

// Checks what one viewer asks each seeder to send in any 1 s against that seeder's advertised cap. A job counts once
// per job ID, at the time of its first request plus its send delay, unless it is canceled before that time.
class RequestMeter {
 public:
  RequestMeter(RecordCollector& collector, int viewer_index) : collector_(collector), viewer_index_(viewer_index) {}

  void record_message(TrueTime time, const Endpoint& destination, ByteView message);
  // Checks the jobs whose windows are still open.
  void check_remaining_jobs();

 private:
  static constexpr int kJobHistoryLength = 256;

  struct CountedJob {
    TrueTime due_time{};
    std::uint16_t id = 0;
    std::uint16_t packet_count = 0;
    DataRate cap;  // As advertised at its request. The seeder may restart with a lower one.
  };
  struct SeederDemand {
    Endpoint seeder;
    std::uint16_t highest_job_id = 0;
    std::uint64_t connection_id = 0;
    std::bitset<kJobHistoryLength> seen_job_ids;  // Bit i: `highest_job_id` - i.
    TrueTime last_request_time{};
    TrueTime next_violation_time = TrueTime::min();
    std::vector<CountedJob> jobs;  // By due time.

    bool insert_job_id(std::uint16_t id);
  };

  void check_closed_windows(TrueTime time, SeederDemand& demand);

  RecordCollector& collector_;
  int viewer_index_;
  std::vector<SeederDemand> demands_;
};

}  // namespace braidcast
