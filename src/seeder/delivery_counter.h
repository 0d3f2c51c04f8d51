#pragma once

#include <map>

#include "common/token_bucket.h"
#include "protocol/control_messages.h"
#include "protocol/node.h"

namespace braidcast {

// Counts what each publisher delivers to this seeder, and answers the queries by which they measure their uplinks.
class DeliveryCounter {
 public:
  // `output` must outlive the counter.
  DeliveryCounter(const MessageKey& control_key, DataRate upload_cap, std::span<const Endpoint> publishers,
                  NodeOutput& output);

  void set_publishers(std::span<const Endpoint> publishers);
  void count_datagram(const Datagram& datagram);
  // Requires an authentic `query`. One from the active publisher also causes a notice to the others.
  void answer_query(TimePoint now, const Datagram& datagram, const DeliveryCount& query, bool is_from_origin);

 private:
  MessageKey control_key_;
  DataRate upload_cap_;
  NodeOutput& output_;
  std::map<Endpoint, DataSize> received_sizes_;
  TokenBucket answer_budget_;
  TimePoint next_notice_time_ = kDistantPast;
};

}  // namespace braidcast
