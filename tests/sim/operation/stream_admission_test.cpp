// Which streams a pool carries when its memory is short, across restarts, pauses and outages.
#include "sim/support/named_pool_fixture.h"

namespace braidcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::Optional;

constexpr DataSize kMemorySize{10'000'000};

class StreamAdmissionTest : public NamedPoolFixture {
 protected:
  static SeederConfig make_config() { return {.memory_size = kMemorySize}; }
  // The window of the stream then takes `share` of kMemorySize.
  void set_share(int index, double share) {
    set_segment_size(kPublisherPort + index, static_cast<std::size_t>(share * kMemorySize.bytes / 30.5));
  }
  void publish_share(int index, double share) {
    publish_stream(index);
    set_share(index, share);
  }
  // Three streams are admitted at 45%, and then take 57%.
  void fill_pool() {
    start_pool(make_config());
    for (int index = 0; index < 3; ++index) publish_share(index, 0.15);
    advance_time(14s);
    for (int index = 0; index < 2; ++index) set_share(index, 0.21);
    advance_time(6s);
  }
  void expect_no_refusal(int stream_count) const {
    for (int port = 1; port <= kSeederCount; ++port) EXPECT_THAT(get_observations(port).log, Not(HasSubstr("refused")));
    for (int index = 0; index < stream_count; ++index) EXPECT_EQ(get_publisher(index).exit_error, std::nullopt);
  }
  // Returns the highest sum of the windows of the seeder at `port`.
  DataSize measure_peak_size(int port, Duration duration) {
    DataSize peak_size;
    for (; duration > 0s; duration -= 5ms) {
      advance_time(5ms);
      DataSize size;
      for (const char* name : {"", "league/0", "league/1", "league/2"}) {
        if (const ServerContent* content = seeders_[port]->get_server().find_content(compute_stream_number(name)))
          size += content->window.compute_size();
      }
      peak_size = std::max(peak_size, size);
    }
    return peak_size;
  }
};

TEST_F(StreamAdmissionTest, RestartsEndNoAdmittedStream) {
  fill_pool();
  for (const Duration interval : {3s, 0s}) {
    for (int port = 1; port <= kSeederCount; ++port) {
      restart_seeder(port, make_config());
      advance_time(interval);
    }
    advance_time(12s);
    expect_no_refusal(3);
  }
}

TEST_F(StreamAdmissionTest, PauseOfTheEncoderKeepsTheAdmissionAndTheReservation) {
  fill_pool();
  set_share(2, 0);
  advance_time(40s);
  restart_seeder(3, make_config());
  advance_time(3s);
  set_share(2, 0.15);
  advance_time(12s);
  expect_no_refusal(3);

  set_share(0, 0);
  set_share(1, 0);
  advance_time(40s);
  publish_share(3, 0.25);
  advance_time(10s);
  EXPECT_THAT(get_publisher(3).exit_error, Optional(HasSubstr("lacks the memory")));
}

TEST_F(StreamAdmissionTest, RestartedSeederKnowsTheAdmittedRateOfAFaultyStream) {
  start_pool(make_config());
  publish_share(0, 0.1);
  advance_time(14s);
  set_share(0, 0.4);
  advance_time(6s);
  restart_seeder(1, make_config());
  advance_time(12s);
  EXPECT_TRUE(get_statistics(1).streams.at(0).exceeds_admitted_rate);
}

TEST_F(StreamAdmissionTest, OversizedStreamEndsNoOtherNewStream) {
  start_pool(make_config());
  publish_share(0, 0);
  advance_time(1s);
  for (int index = 1; index < 4; ++index) publish_share(index, 0.1);
  advance_time(3s);
  set_share(0, 0.7);
  advance_time(10s);
  EXPECT_THAT(get_publisher(0).exit_error, Optional(HasSubstr("lacks the memory")));
  for (int index = 1; index < 4; ++index) EXPECT_EQ(get_publisher(index).exit_error, std::nullopt);
}

TEST_F(StreamAdmissionTest, StreamThatRisesInSmallStepsStopsAtTheLimit) {
  start_pool(make_config());
  publish_share(0, 0.05);
  publish_share(1, 0.05);
  advance_time(13s);
  set_share(0, 0.64);
  advance_time(40s);
  expect_no_refusal(2);
  set_share(0, 0.92);
  EXPECT_LT(measure_peak_size(3, 30s) / kMemorySize, 0.77);
  EXPECT_THAT(get_publisher(0).exit_error, Optional(HasSubstr("lacks the memory")));
  EXPECT_EQ(get_publisher(1).exit_error, std::nullopt);
}

TEST_F(StreamAdmissionTest, SmallSeederFetchesOnlyWhatFitsAndResumesAStreamWhoseRateFalls) {
  start_pool();
  publish_share(0, 0.1);
  publish_share(1, 0.9);
  advance_time(35s);
  restart_seeder(6, make_config());
  EXPECT_LT(measure_peak_size(6, 25s) / kMemorySize, 0.12);
  EXPECT_THAT(get_statistics(6).refused_streams, ElementsAre("league/1"));
  set_share(1, 0.1);
  advance_time(35s);
  EXPECT_THAT(get_statistics(6).refused_streams, IsEmpty());
}

TEST_F(StreamAdmissionTest, DefaultStreamStaysWithinTheMemoryAndDisplacesNoSoundStream) {
  start_pool({.publishers = {make_endpoint(kPublisherPort)}});
  restart_seeder(6, {.publishers = {make_endpoint(kPublisherPort)}, .memory_size = kMemorySize});
  start_publisher(kPublisherPort, 'd');
  set_share(0, 0.1);
  publish_share(1, 0.1);
  advance_time(13s);
  set_share(0, 1.2);
  EXPECT_LT(measure_peak_size(6, 40s) / kMemorySize, 0.77);
  EXPECT_THAT(get_observations(6).log, HasSubstr("the default stream: refused"));
  EXPECT_THAT(get_observations(6).log, Not(HasSubstr("league/1: refused")));
  set_share(0, 0.1);
  advance_time(42s);
  EXPECT_THAT(get_statistics(6).refused_streams, IsEmpty());
  EXPECT_TRUE(get_statistics(6).is_accepting);
}

TEST_F(StreamAdmissionTest, RefusalOfOneSeederEndsNoPublisherInAnOutage) {
  for (const bool reaches_small_seeder : {false, true}) {
    start_pool();
    restart_seeder(3, {.memory_size = DataSize{100'000}});
    publish_stream(0, {3});
    advance_time(6s);
    ASSERT_THAT(get_statistics(3).refused_streams, ElementsAre("league/0"));
    set_isolated(kPublisherPort, true);
    if (reaches_small_seeder) unblock_link(kPublisherPort, 3);
    advance_time(6s);
    set_isolated(kPublisherPort, false);
    advance_time(3s);
    const int published_count = get_publisher(0).published_count;
    advance_time(3s);
    EXPECT_EQ(get_publisher(0).published_count, published_count + 3);
  }
}

}  // namespace
}  // namespace braidcast
