// Measures how much of what a publisher sends reaches its seeders.
//
// Queries travel between the other datagrams, and each answer has the bytes that the seeder has received so far. Two
// answers therefore give the loss and the delay of exactly the bytes between them, behind any kind of queue or policer.
// A seeder that has failed gives no sample.
#pragma once

#include <map>

#include "common/random.h"
#include "protocol/control_messages.h"
#include "protocol/node.h"

namespace braidcast {

struct DeliverySample {
  DataRate rate;
  double ratio = 1;       // Of the delivered rate to the sent one.
  double high_ratio = 1;  // The same for single seeders: a quarter of them have at least this.
};

// All datagrams of the publisher pass through it.
class DeliveryMeter : public NodeOutput {
 public:
  // `output` must outlive the meter.
  DeliveryMeter(const Secret& entropy, NodeOutput& output)
      : random_(derive_random_seed(entropy, "delivery queries")), output_(output) {}

  void send_burst(const Burst& burst) override;
  void emit_event(Event event) override { output_.emit_event(std::move(event)); }

  // Discards the previous measurement. Queries before `start_time` and after `end_time` only replace lost ones.
  void begin_measurement(std::span<const Endpoint> seeders, TimePoint start_time, TimePoint end_time);
  void end_measurement() { recipients_.clear(); }
  // The next query to `seeder`, unless too little has been sent to it since the first.
  std::optional<UplinkProbe> make_query(TimePoint now, const Endpoint& seeder);
  // Requires an authentic `answer`.
  void receive_answer(const Endpoint& source, const UplinkProbe& answer);
  // Whether most of the seeders that can give a sample have answered a query from the end of the measurement.
  [[nodiscard]] bool has_final_answers() const;
  // Requires a call of make_query from `end_time` on.
  [[nodiscard]] std::optional<DeliverySample> compute_sample() const;

 private:
  struct Query {
    std::uint64_t id = 0;
    TimePoint send_time{};
    DataSize sent_size;
    std::optional<UplinkProbe> answer;
  };
  struct Recipient {
    DataSize sent_size;
    std::vector<Query> queries;
  };

  // Of the delivered rate to the sent one, if the answers tell.
  [[nodiscard]] std::optional<double> compute_ratio(const Recipient& recipient) const;

  Random random_;
  NodeOutput& output_;
  std::map<Endpoint, Recipient> recipients_;
  TimePoint start_time_{};
  TimePoint end_time_{};
  DataSize total_size_;  // To all destinations, between the next two times.
  TimePoint first_query_time_ = kNever;
  TimePoint final_query_time_ = kNever;  // Of the first queries from `end_time_` on.
};

}  // namespace braidcast
