#include "testbed/check/request_meter.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "testbed/check/wire_observer.h"

namespace braidcast {
namespace {

constexpr Duration kCapWindow = 1s;
// Longer than the life of an idle connection, so that no job ID is forgotten while it can still be repeated.
constexpr Duration kDemandLifetime = 5s;

}  // namespace

// Returns whether `id` is new.
bool RequestMeter::SeederDemand::insert_job_id(std::uint16_t id) {
  const int distance = static_cast<std::int16_t>(id - highest_job_id);
  if (seen_job_ids.none() || distance > 0) {
    seen_job_ids <<= static_cast<std::size_t>(std::max(distance, 0));
    seen_job_ids.set(0);
    highest_job_id = id;
    return true;
  }
  if (-distance >= kJobHistoryLength) return true;
  const bool is_new = !seen_job_ids.test(-distance);
  seen_job_ids.set(-distance);
  return is_new;
}

void RequestMeter::record_message(TrueTime time, const Endpoint& destination, ByteView message) {
  const std::optional<ObservedRequest> request = observe_request(message);
  if (!request || (request->jobs.empty() && request->canceled_job_ids.empty())) return;

  auto demand = std::ranges::find(demands_, destination, &SeederDemand::seeder);
  if (demand == demands_.end()) {
    for (SeederDemand& other : demands_) check_closed_windows(time, other);
    std::erase_if(demands_, [time](const SeederDemand& other) {
      return other.jobs.empty() && time - other.last_request_time > kDemandLifetime;
    });
    demand = demands_.insert(demands_.end(), {.seeder = destination});
  }
  if (std::exchange(demand->connection_id, request->connection_id) != request->connection_id) {
    demand->seen_job_ids.reset();
  }
  demand->last_request_time = time;
  check_closed_windows(time, *demand);

  for (const std::uint16_t id : request->canceled_job_ids) {
    std::erase_if(demand->jobs, [&](const CountedJob& job) { return job.id == id && job.due_time > time; });
  }
  const DataRate cap = collector_.get_advertised_caps()[destination];
  for (const ObservedJob& job : request->jobs) {
    if (!demand->insert_job_id(job.id) || job.packet_count == 0) continue;
    const TrueTime due_time = time + job.send_delay;
    demand->jobs.insert(std::ranges::upper_bound(demand->jobs, due_time, {}, &CountedJob::due_time),
                        {due_time, job.id, static_cast<std::uint16_t>(job.packet_count), cap});
  }
}

void RequestMeter::check_remaining_jobs() {
  for (SeederDemand& demand : demands_) check_closed_windows(TrueTime::max(), demand);
}

// The fullest window starts at a job's due time. It is closed once it has ended, because no later request reaches it.
void RequestMeter::check_closed_windows(TrueTime time, SeederDemand& demand) {
  auto first = demand.jobs.begin();
  if (first == demand.jobs.end() || first->due_time + kCapWindow > time) return;
  // A seeder that has advertised nothing allows nothing.
  const DataRate latest_cap = collector_.get_advertised_caps()[demand.seeder];
  const DataSize packet_size = DataSize{kPacketSize} + demand.seeder.get_header_size();
  int packet_count = 0;
  for (auto last = first; first != demand.jobs.end() && first->due_time + kCapWindow <= time; ++first) {
    for (; last != demand.jobs.end() && last->due_time < first->due_time + kCapWindow; ++last) {
      packet_count += last->packet_count;
    }
    const DataRate cap = std::max(first->cap, latest_cap);
    if (packet_size * packet_count > cap * kCapWindow && first->due_time >= demand.next_violation_time) {
      demand.next_violation_time = first->due_time + kCapWindow;
      collector_.get_records().violations.add_violation(
          Promise::kUploadCap, to_record_time(first->due_time),
          fmt::format("viewer {} asked {} for {:.3f} Mbit in 1 s; its advertised cap is {:.3f} Mbit/s", viewer_index_,
                      format_endpoint(demand.seeder), (packet_size * packet_count / kCapWindow).to_mbps(),
                      cap.to_mbps()));
    }
    packet_count -= first->packet_count;
  }
  demand.jobs.erase(demand.jobs.begin(), first);
}

}  // namespace braidcast
