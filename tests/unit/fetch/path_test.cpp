#include "fetch/path.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

constexpr Duration kOneWayDelay = 150ms;

class PathDelayTest : public testing::Test {
 protected:
  PathDelayTest() { path.open_connection({}, {}, {}); }

  void request_packet(int packet_index) { path.add_job({.segment = 1, .packets = PacketMask{1} << packet_index}, 1); }
  void receive_packet(TimePoint send_time, std::uint8_t packet_index) {
    path.record_packet(send_time + kOneWayDelay, {.segment = 1, .packet_index = packet_index});
  }
  void receive_status(TimePoint send_time, JobId job_id) {
    const Status status{.sequence = ++sequence,
                        .send_time_us = static_cast<std::uint32_t>(send_time.time_since_epoch().count()),
                        .burst_packet_count = 1,
                        .burst_job_count = 1,
                        .sent_jobs = {job_id}};
    MessageBuffer buffer;
    const MessageKey key = derive_connection_key(Credential{}, 0, 0);
    ASSERT_TRUE(path.receive_status(send_time + kOneWayDelay, encode_message(status, key, buffer)));
  }

  Path path{{}, 1, {}, false, {}};
  std::uint32_t sequence = 0;
};

TEST_F(PathDelayTest, CopiesThatAreSentOutOfOrderDoNotLowerTheBaseDelay) {
  request_packet(0);
  request_packet(0);
  request_packet(1);
  receive_packet(TimePoint{1000ms}, 0);  // That of job 1, which is credited to job 0.
  receive_status(TimePoint{1000ms}, 1);
  receive_packet(TimePoint{1030ms}, 0);
  receive_status(TimePoint{1030ms}, 0);
  receive_packet(TimePoint{1100ms}, 1);
  receive_status(TimePoint{1100ms}, 2);
  EXPECT_EQ(path.get_jobs().at(2).queue_delay, 0ms);
}

TEST(PathBudgetTest, RefundedJobsCountOnlyAgainstTheUploadCap) {
  Path path({}, 1, {}, false, {});
  path.open_connection(
      {}, {.upload_cap = kMaxIpPacketSize * 150 / Duration{1s}, .available_rate = kMaxIpPacketSize * 80 / Duration{1s}},
      {});
  path.set_allowed_rate(DataRate::from_mbps(100));
  const PendingJob job{.segment = 1, .packets = ~PacketMask{0}};
  path.add_job(job, 1);
  EXPECT_EQ(path.get_available_count({}), 80 - 64);
  path.refund_job(job);
  EXPECT_EQ(path.get_available_count({}), 80);
  path.add_job(job, 1);
  path.refund_job(job);
  EXPECT_EQ(path.get_available_count({}), 150 - 2 * 64);
}

TEST(BaseDelayTest, FallsFarOnlyAfterASecondSample) {
  PathEstimates estimates;
  TimePoint now{};
  const auto add_delay = [&](Duration delay) { return estimates.add_one_way_delay(now += 100ms, delay.count()); };
  for (int index = 0; index < 60; ++index) add_delay(150ms);
  add_delay(120ms);
  for (int index = 0; index < 20; ++index) EXPECT_EQ(add_delay(150ms), 0ms);
  add_delay(120ms);
  add_delay(120ms);
  EXPECT_GT(add_delay(150ms), 29ms);
}

}  // namespace
}  // namespace braidcast
