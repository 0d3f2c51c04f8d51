#include "publisher/delivery_meter.h"

#include <gtest/gtest.h>

#include "support/control_output.h"

namespace braidcast {
namespace {

constexpr int kPacketCount = 100;  // To each seeder.
constexpr Duration kDuration = 250ms;

struct Delivery {
  double share = 1;  // Negative for a seeder whose count has restarted.
  Duration duration = kDuration;
  bool has_valid_id = true;
};

std::optional<DeliverySample> measure_deliveries(const std::vector<Delivery>& deliveries) {
  ControlOutput output;
  DeliveryMeter meter(Secret{}, output);
  std::vector<Endpoint> seeders(deliveries.size());
  for (std::uint32_t index = 0; index < seeders.size(); ++index) seeders[index] = Endpoint::from_ipv4(index + 1, 7000);
  meter.begin_measurement(seeders, TimePoint{}, TimePoint{kDuration});
  const DataSize initial_size{1'000'000};
  for (const Endpoint& seeder : seeders) {
    meter.receive_answer(seeder,
                         {.id = meter.make_query(TimePoint{}, seeder).value().id, .received_size = initial_size});
    for (int count = 0; count < kPacketCount; ++count)
      meter.send_message(seeder, Bytes(1000 - seeder.get_header_size().bytes));
  }
  for (std::size_t index = 0; index < seeders.size(); ++index) {
    const Delivery& delivery = deliveries[index];
    const std::uint64_t id = meter.make_query(TimePoint{kDuration}, seeders[index]).value().id;
    meter.receive_answer(
        seeders[index], {.id = delivery.has_valid_id ? id : id + 1,
                         .arrival_time = TimePoint{delivery.duration},
                         .received_size = initial_size + DataSize{std::llround(1000 * kPacketCount * delivery.share)}});
  }
  return meter.compute_sample();
}

TEST(DeliveryMeterTest, LossAndAGrowingQueueBothLowerTheRate) {
  EXPECT_NEAR(measure_deliveries({{}}).value().rate.to_mbps(), 3.2, 0.01);
  EXPECT_NEAR(measure_deliveries({{.share = 0.5}}).value().rate.to_mbps(), 1.6, 0.01);
  EXPECT_NEAR(measure_deliveries({{.duration = 2 * kDuration}}).value().rate.to_mbps(), 1.6, 0.01);
}

TEST(DeliveryMeterTest, IgnoresRestartedSeedersAndAnswersWithAnotherId) {
  EXPECT_FALSE(measure_deliveries({{.share = -5}, {.has_valid_id = false}}).has_value());
}

TEST(DeliveryMeterTest, OneLiarNeitherFakesNorHidesAFullLink) {
  EXPECT_EQ(measure_deliveries({{.share = 0.1}, {}, {}}).value().high_ratio, 1);
  EXPECT_EQ(measure_deliveries({{.share = 9}, {.share = 0.5}, {.share = 0.5}, {.share = 0.5}}).value().high_ratio, 0.5);
}

}  // namespace
}  // namespace braidcast
