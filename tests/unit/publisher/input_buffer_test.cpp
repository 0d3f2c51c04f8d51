#include "publisher/input_buffer.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

// A viewer plays only one of two segments at a position.
TEST(InputBufferTest, SplitInTheLastFrameLeavesConsecutivePositions) {
  for (const Duration split_position : {500ms, 1000ms, 1040ms}) {
    InputBuffer buffer(10s);
    for (int index = 0; index < 3; ++index) {
      buffer.append_media(TimePoint{index * 1s}, Bytes(1000));
      if (index < 2) buffer.finish_segment(TimePoint{(index + 1) * 1s}, {.starts_with_keyframe = true}, 1s, 0);
    }
    buffer.split_segment(900, split_position);
    const std::deque<InputSegment>& segments = buffer.get_segments();
    ASSERT_EQ(segments.size(), 4);
    for (std::size_t index = 1; index < segments.size(); ++index) {
      EXPECT_GT(segments[index].position, segments[index - 1].position);
      EXPECT_EQ(segments[index].position, segments[index - 1].get_end_position());
    }
  }
}

}  // namespace
}  // namespace braidcast
