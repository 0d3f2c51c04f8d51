#include <gmock/gmock.h>

#include "common/random.h"
#include "protocol/wire.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

// `numbers` are descending.
void expect_round_trip(const std::vector<SegmentNumber>& numbers) {
  SegmentSet segments;
  for (const SegmentNumber number : numbers) segments.append_segment(number);
  ByteArray<SegmentSet::kMaxEncodedSize> buffer;
  WireWriter writer(buffer);
  writer.write_segment_set(segments, 0);
  WireReader reader(writer.get_written());
  const SegmentSet decoded = reader.read_segment_set(0);
  EXPECT_TRUE(reader.is_complete());
  EXPECT_EQ(decoded.list_segments(), numbers);
  EXPECT_EQ(decoded.count_segments(), numbers.size());
  for (const SegmentNumber number : numbers) {
    EXPECT_TRUE(decoded.has_segment(number));
    EXPECT_EQ(decoded.has_segment(number + 1), std::ranges::count(numbers, number + 1) == 1);
  }
}

TEST(SegmentSetTest, HoldsAThousandNumbersWithAnyGaps) {
  Random random(1);
  for (const double share : {0.01, 0.1, 0.5, 1.0}) {
    std::vector<SegmentNumber> numbers;
    for (SegmentNumber offset = 1000; offset > 0; --offset) {
      if (random.draw_bernoulli(share)) numbers.push_back(sample::kEpoch + offset);
    }
    expect_round_trip(numbers);
  }
}

TEST(SegmentSetTest, HoldsAWindowInWhichEachSegmentBeginsAnEpoch) {
  std::vector<SegmentNumber> numbers;
  for (SegmentNumber index = 45; index > 0; --index) numbers.push_back(sample::kEpoch + index * 1'000'000);
  expect_round_trip(numbers);
}

TEST(SegmentSetTest, RejectsOverlappingBlocksAndNumbersBelowZero) {
  for (const Bytes& bytes : {Bytes{2, 100, 1, 5, 1}, Bytes{1, 2, 5}, Bytes{1, 100, 2}, Bytes{2, 100, 1, 70, 1}}) {
    WireReader reader(bytes);
    reader.read_segment_set(0);
    EXPECT_FALSE(reader.is_valid());
  }
}

}  // namespace
}  // namespace braidcast
