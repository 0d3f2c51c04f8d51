#include "publisher/file_follower.h"

#include <gtest/gtest-spi.h>

#include "protocol/media_digest.h"

namespace braidcast {
namespace {

constexpr std::size_t kSegmentSize = 2 << 20;
constexpr int kSegmentCount = 80;
constexpr int kTimestampResetIndex = 70;  // Beyond 128 MiB.
constexpr int kPublishedIndex = 75;

MediaTimestamp compute_end_timestamp(int index) { return 90'000 * (index % kTimestampResetIndex + 1); }

// The stream has kPublishedIndex at a position of 3 s. Returns the index at which the search of the file ends.
int search_large_file(Duration input_origin) {
  InputBuffer buffer(8s);
  CommitLocator locator(buffer, MacKey{});
  FileFollower follower(buffer, locator);
  locator.add_commit({.descriptor = {.segment = 4, .epoch = 1, .timeline = 1, .position = 3s},
                      .media_size = kSegmentSize,
                      .duration = 1s,
                      .digest = compute_segment_digest(MacKey{}, Bytes(kSegmentSize, kPublishedIndex)),
                      .end_timestamp = compute_end_timestamp(kPublishedIndex),
                      .history = {.input_origin = input_origin}});
  for (int index = 0; index < kSegmentCount;) {
    buffer.append_media({}, Bytes(kSegmentSize, static_cast<std::uint8_t>(index)));
    buffer.finish_segment({}, {.is_end_of_stream = index + 1 == kSegmentCount}, 1s, compute_end_timestamp(index));
    ++index;
    follower.update_search(TimePoint{});
    buffer.remove_old_segments();
    if (follower.get_read_request({}).needs_restart) {
      index = 0;
      buffer.clear_segments();
      locator.clear_locations();
      follower.record_restart();
    }
    if (!follower.is_seeking()) return index;
  }
  return kSegmentCount;
}

TEST(FileFollowerTest, SignedOriginLocatesTheStreamBehindALateDiscontinuityOfALargeFile) {
  EXPECT_EQ(search_large_file(3s - kPublishedIndex * 1s), kPublishedIndex + 1);
}

// Expected failure: a live feed that began with the stream does not know the origin, and the search ends at 128 MiB.
TEST(FileFollowerTest, KnownIssueLargeFileIsNotFoundIfALiveFeedJoinedItBehindALateDiscontinuity) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(search_large_file(0s), kPublishedIndex + 1), "search_large_file");
}

}  // namespace
}  // namespace braidcast
