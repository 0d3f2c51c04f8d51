#include "server_fixture.h"

namespace braidcast {
namespace {

void add_segment(SegmentWindow& window, SegmentNumber number) {
  const Segment segment = make_segment(number, 100);
  window.add_part(segment.parts[0]);
  window.add_commit(segment.commit);
}

TEST(SegmentWindowTest, TracksPartsThatArriveInAnyOrder) {
  const Segment segment = make_segment(7);
  SegmentWindow window;
  EXPECT_EQ(window.get_edge().segment, 0);
  window.add_part(segment.parts[1]);
  EXPECT_EQ(window.find_part(7, 0), nullptr);
  EXPECT_EQ(window.find_part(7, 1), segment.parts[1].get());
  EXPECT_EQ(window.get_part_count(7), 0);
  window.add_part(segment.parts[2]);
  EXPECT_EQ(window.get_part_count(7), 3);
  EXPECT_FALSE(window.has_all_parts(7));
  window.add_part(segment.parts[0]);
  EXPECT_TRUE(window.has_all_parts(7));
  EXPECT_THAT(window.get_edge(), testing::FieldsAre(7, 2, true));
  EXPECT_EQ(window.get_newest_commit(), nullptr);
}

TEST(SegmentWindowTest, DerivesPartCountFromCommit) {
  for (const std::size_t size : {std::size_t{0}, kPartMediaSize, kPartMediaSize + 1, 3 * kPartMediaSize}) {
    const Segment segment = make_segment(7, size);
    SegmentWindow window;
    window.add_commit(segment.commit);
    EXPECT_EQ(window.get_part_count(7), segment.parts.size()) << size;
  }
}

TEST(SegmentWindowTest, SnapshotIsUnaffectedByLaterChanges) {
  const Segment segment = make_segment(7);
  SegmentWindow window;
  add_segment(window, 6);
  window.add_part(segment.parts[0]);
  const SegmentWindow snapshot = window;
  EXPECT_TRUE(snapshot.shares_all_entries(window));
  window.add_part(segment.parts[1]);
  window.remove_segment(6);
  EXPECT_FALSE(snapshot.shares_all_entries(window));
  EXPECT_EQ(snapshot.find_part(7, 1), nullptr);
  EXPECT_NE(snapshot.find_commit(6), nullptr);
  EXPECT_EQ(window.find_commit(6), nullptr);
}

TEST(SegmentWindowTest, ListsHoldingsNewestFirst) {
  SegmentWindow window;
  for (const SegmentNumber number : {3, 1, 2, 6, 5}) add_segment(window, number);
  window.add_part(make_segment(7).parts[1]);
  window.add_commit(make_segment(4).commit);
  const Holdings holdings = window.get_holdings();
  EXPECT_THAT(holdings.published.list_segments(), testing::ElementsAre(6, 5, 3, 2, 1));
  EXPECT_THAT(holdings.partial, testing::ElementsAre(testing::FieldsAre(7, 0b10)));
  EXPECT_EQ(window.get_newest_commit()->descriptor.segment, 6);
}

}  // namespace
}  // namespace braidcast
