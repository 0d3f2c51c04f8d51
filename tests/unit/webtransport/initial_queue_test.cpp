#include "webtransport/initial_queue.h"

#include <gmock/gmock.h>

#include <bit>

namespace braidcast {
namespace {

constexpr TrafficClass kRegular = TrafficClass::kUnauthenticated;
constexpr TimePoint kStartTime{1000s};

QuicConnectionId make_id(std::uint64_t index) { return std::bit_cast<QuicConnectionId>(index); }

// It arrives `index` microseconds after kStartTime.
void add_connection(InitialQueue& queue, std::uint64_t index, TrafficClass traffic_class) {
  queue.add_entry({.id = make_id(index), .traffic_class = traffic_class, .arrival_time = kStartTime + Duration(index)});
}

TEST(InitialQueueTest, ServesTheOldestRegularAndTheNewestExcessConnection) {
  InitialQueue queue;
  for (int index = 0; index < 4; ++index) add_connection(queue, index, index < 2 ? kRegular : TrafficClass::kExcess);
  EXPECT_EQ(queue.take_entry(kRegular).value().id, make_id(0));
  EXPECT_EQ(queue.take_entry(TrafficClass::kExcess).value().id, make_id(3));
}

TEST(InitialQueueTest, FloodOfOneAddressYieldsItsEntries) {
  InitialQueue queue;
  constexpr std::size_t kCount = InitialQueue::kMaxEntryCount;
  for (std::size_t index = 0; index < 3 * kCount; ++index)
    add_connection(queue, index, index == kCount ? kRegular : TrafficClass::kExcess);
  EXPECT_EQ(queue.get_entry_count(), kCount);
  EXPECT_EQ(queue.take_entry(kRegular).value().id, make_id(kCount));
}

TEST(InitialQueueTest, KeepsTheLatestDatagramsOfTheSameSourceNewestFirst) {
  InitialQueue queue;
  add_connection(queue, 0, kRegular);
  for (std::uint8_t index = 0; index < 6; ++index) EXPECT_TRUE(queue.add_datagram(make_id(0), {}, Bytes{index}));
  EXPECT_TRUE(queue.add_datagram(make_id(0), {.port = 1}, Bytes{9}));
  EXPECT_FALSE(queue.add_datagram(make_id(1), {}, Bytes{9}));
  EXPECT_THAT(queue.take_entry(kRegular).value().datagrams,
              testing::ElementsAre(Bytes{5}, Bytes{4}, Bytes{3}, Bytes{2}));
}

}  // namespace
}  // namespace braidcast
