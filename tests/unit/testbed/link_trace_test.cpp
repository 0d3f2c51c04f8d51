#include "testbed/link/link_trace.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "testbed/check/reference_receivers.h"
#include "testbed/link/link_direction.h"

namespace braidcast {
namespace {

constexpr DataSize kSize{1250};  // 1 ms at 10 Mbit/s.

TracedLink make_link(std::string_view text, DataSize queue_size = {1'000'000}) {
  return {std::make_shared<LinkTrace>(parse_link_trace(text, "trace")), 0s, queue_size};
}

TEST(LinkTraceTest, ReadsTwoColumnsAsEditorsAndSpreadsheetsSaveThem) {
  for (const char* text : {"0 8\n1 0\n2 16\n3 16\n", "0 8\r\n1 0\r\n2 16\r\n3 16", "0 8\r1 0\r2 16\r3 16\r",
                           "\xEF\xBB\xBFtime_s,rate_mbps\n0,8\n1,0\n2,16\n3,16\n,\n",
                           "# LTE\n\n 1.0\t8.0 \n2\t0 # tunnel\n3\t1.6e1\n4\t0\n\n",
                           "\"t\";\"rate\"\n1700000000;8\n1700000001;5\n1700000001;0\n1700000002;16\n1700000003;0"}) {
    const LinkTrace trace = parse_link_trace(text, "trace");
    EXPECT_EQ(trace.get_duration(), 3s) << text;
    EXPECT_EQ(trace.find_position(1500ms), 1e6) << text;
    EXPECT_EQ(trace.find_time(2e6), 2500ms) << text;
  }
}

TEST(LinkTraceTest, MahimahiLineCarries1500BytesInItsMillisecond) {
  const LinkTrace trace = parse_link_trace("0\n3\n3\n9\n", "trace");
  EXPECT_EQ(trace.get_duration(), 10ms);
  EXPECT_EQ(trace.find_position(3ms), 1500);
  EXPECT_EQ(trace.find_position(4ms), 4500);
  EXPECT_EQ(trace.find_time(6000), 10ms);
}

TEST(LinkTraceTest, RepeatsInBothDirections) {
  const LinkTrace trace = parse_link_trace("0 0\n1 8\n2 0\n4 0", "trace");
  EXPECT_EQ(trace.find_position(9500ms), 2.5e6);
  EXPECT_EQ(trace.find_position(-2500ms), -0.5e6);
  EXPECT_EQ(trace.find_time(2e6), 6s);
  EXPECT_EQ(trace.find_time(-0.5e6), -2500ms);
}

TEST(LinkTraceTest, ErrorNamesTheLineAndTheCause) {
  using std::string_view_literals::operator""sv;
  for (const auto& [text, message] : std::initializer_list<std::pair<std::string_view, const char*>>{
           {"", "trace carries no data"},
           {"0 5", "carries no data"},
           {"0 0\n1 5", "carries no data"},
           {"0 5\r\n1 five", "trace:2: the line is \"1 five\""},
           {"0;1,5", "trace:1:"},
           {"\xF2\xF2\xF2\xF2\xF2\xF2\xF2\xF2\xF2", "trace:1:"},  // fmt 9 aborts if it escapes invalid UTF-8.
           {"0 5\n1 nan", "trace:2:"},
           {"0,5\n#DIV/0!,5\n2,5", "trace:2: the line is \"#DIV/0!,5\""},
           {"0\n#N/A\n2", "trace:2:"},
           {"0 5\n7", "as many columns"},
           {"2 5\n1 5", "does not decrease"},
           {"0 -1", "a rate from 0"},
           {"0.5", "whole number"},
           {"0 1\n1e300 1", "30 days"},
           {"0\0 \0"sv, "UTF-16"}}) {
    const auto parse_text = [&text = text] { parse_link_trace(text, "trace"); };
    EXPECT_THAT(parse_text, testing::ThrowsMessage<UserError>(testing::HasSubstr(message))) << text;
  }
}

TEST(TracedQueueTest, HoldsItsSizeDuringAnOutageAndDrainsAtTheLaterRate) {
  Bottleneck bottleneck;
  bottleneck.set_trace(make_link("0 0\n1 10\n2 10", kSize * 2));
  for (const LinkTime expected_time : {LinkTime{1001ms}, LinkTime{1002ms}, LinkTime{1003ms}, kLinkNever})
    EXPECT_EQ(bottleneck.enqueue_packet(100ms, kSize), expected_time);
  EXPECT_EQ(bottleneck.enqueue_packet(1500ms, kSize), 1501ms);
}

TEST(TracedQueueTest, ConstantRateCapsTheTrace) {
  Bottleneck bottleneck;
  bottleneck.configure_queue(DataRate::from_mbps(1), 0s, QueueType::kDropTail);
  bottleneck.set_trace(make_link("0 10\n1 10"));
  EXPECT_EQ(bottleneck.enqueue_packet(0s, kSize), 10ms);
}

TEST(RateChangeTest, QueuedPacketsLeaveAtTheNewRate) {
  LinkProfile profile{.downlink = DataRate::from_mbps(1), .queue_limit = 1s};
  LinkDirection link(LinkDirection::Kind::kDownlink, profile, /*seed=*/1);
  LinkTime exit_time{};
  for (int count = 0; count < 11; ++count) exit_time = link.transmit_packet(0s, kSize).exit_time;
  profile.downlink = DataRate::from_mbps(10);
  EXPECT_EQ(link.change_profile(10ms, profile).shift_time(exit_time), 20ms);
  EXPECT_EQ(link.transmit_packet(10ms, kSize).exit_time, 21ms);
}

// Segments of 1 s that take 4 Mbit/s on the wire.
ReferenceSkips count_skips(std::string_view trace, int keyframe_interval = 1) {
  std::vector<StreamSegment> segments(20);
  for (int index = 0; index < std::ssize(segments); ++index) {
    StreamSegment& segment = segments[index];
    segment.size_bytes = 471'698;
    segment.media.is_keyframe = index % keyframe_interval == 0;
    segment.publish_time = segment.ingest_time = index * 1s;
    segment.deadline = segment.ingest_time + 4s;
  }
  return count_reference_skips(make_link(trace), {}, segments, 1s);
}

TEST(ReferenceReceiverTest, SkipOnlyWhatTheLinkCannotCarry) {
  EXPECT_THAT(count_skips("0 20\n5 3\n11 20\n30 20"), testing::FieldsAre(0, 0));
  EXPECT_THAT(count_skips("0 20\n5.5 0\n11.5 20\n30 20"), testing::FieldsAre(3, 3));
  EXPECT_THAT(count_skips("0 20\n5.5 0\n11.5 20\n30 20", 3), testing::FieldsAre(4, 4));
  // Once it is behind, the in-order receiver completes no segment. The ideal one fits 12 into 23 s.
  EXPECT_THAT(count_skips("0 2.1\n30 2.1"), testing::FieldsAre(8, 17));
}

}  // namespace
}  // namespace braidcast
