#include "capi/event_queue.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace braidcast {
namespace {

using testing::ElementsAre;

PlayedEvent make_played_event(SegmentNumber segment, bool starts_with_keyframe) {
  return {{.commit = {.descriptor = {segment}, .flags = {starts_with_keyframe}}}};
}

std::vector<std::string> drain_queue(EventQueue& queue) {
  std::vector<std::string> lines;
  while (const std::optional<ApplicationEvent> event = queue.pop_event(0s)) {
    if (const auto* played = std::get_if<QueuedSegment>(&*event)) {
      lines.push_back(fmt::format("played {}{}", played->segment.commit.descriptor.segment,
                                  played->follows_gap ? " after a gap" : ""));
    } else if (const auto* range = std::get_if<SkippedRange>(&*event)) {
      lines.push_back(fmt::format("{} {}+{}", range->reason, range->first, range->count));
    } else if (const auto* log = std::get_if<LogEvent>(&*event)) {
      lines.push_back(log->message);
    } else if (const auto* result = std::get_if<SwitchResult>(&*event)) {
      lines.push_back(result->stream_name + result->error);
    } else {
      lines.emplace_back("finished");
      break;
    }
  }
  return lines;
}

TEST(EventQueueTest, KeepsOrderAndRepeatsTheEnd) {
  EventQueue queue;
  for (const Event& event : std::initializer_list<Event>{
           make_played_event(1, true), SkippedEvent{2, SkipReason::kLate}, SkippedEvent{3, SkipReason::kLate},
           SkippedEvent{4, SkipReason::kNoKeyframe}, SenderEvent{}, LogEvent{.message = "text"}, FinishedEvent{}}) {
    queue.push_event(event);
  }
  EXPECT_THAT(drain_queue(queue), ElementsAre("played 1", "late 2+2", "no_keyframe 4+1", "text", "finished"));
  EXPECT_THAT(drain_queue(queue), ElementsAre("finished"));
}

TEST(EventQueueTest, CountsALongGapAsSeveralSegmentsWithoutAPlayedNumber) {
  EventQueue queue;
  for (const Event& event : std::initializer_list<Event>{
           make_played_event(1, true), SkippedEvent{99, SkipReason::kLate, 5s, 5}, make_played_event(100, true),
           SkippedEvent{102, SkipReason::kUnpublished, 9s, 9}, make_played_event(103, true)}) {
    queue.push_event(event);
  }
  EXPECT_THAT(drain_queue(queue),
              ElementsAre("played 1", "late 95+5", "played 100", "unpublished 101+2", "played 103"));
}

TEST(EventQueueTest, ReportsEachDroppedSegmentOnce) {
  int dropped_count = 0;
  EventQueue queue([&](Duration) { ++dropped_count; });
  for (SegmentNumber segment = 1; segment <= 100; ++segment) {
    PlayedEvent event = make_played_event(segment, segment % 3 == 1);
    event.segment.commit.descriptor.target_duration = 1s;
    event.deadline = TimePoint{segment * 1s};
    queue.push_event(event);
  }
  const auto is_played = [](const std::string& line) { return line.starts_with("played"); };
  EXPECT_GT(dropped_count, 90);
  EXPECT_EQ(dropped_count + std::ranges::count_if(drain_queue(queue), is_played), 100);
}

TEST(EventQueueTest, StalledReaderResumesAtAKeyframeAndLearnsOfEverySkip) {
  EventQueue queue;
  for (SegmentNumber segment = 0; segment < 1002; ++segment) {
    PlayedEvent event = make_played_event(segment, segment % 10 == 0);
    event.deadline = TimePoint{segment * 1s};
    queue.push_event(event);
  }
  EXPECT_THAT(drain_queue(queue), ElementsAre("player_stalled 0+1000", "played 1000 after a gap", "played 1001"));
}

TEST(EventQueueTest, GapIncludesTheSegmentsAndGapsThatAStalledReaderMissed) {
  EventQueue queue;
  for (SegmentNumber segment = 0; segment < 5; ++segment) {
    if (segment == 2) queue.push_event(GapEvent{segment, 100ms, 700ms});
    PlayedEvent event = make_played_event(segment, true);
    event.segment.commit.duration = 1s;
    event.deadline = TimePoint{segment * 1s};
    queue.push_event(event);
  }
  EXPECT_EQ(std::get<SkippedRange>(queue.pop_event(0s).value()).duration, 4s);
  const GapEvent gap = std::get<QueuedSegment>(queue.pop_event(0s).value()).gap.value();
  EXPECT_EQ(gap.min_duration, 4100ms);
  EXPECT_EQ(gap.max_duration, 4700ms);
}

TEST(EventQueueTest, KeepsABurstWithOneDeadlineUpToItsOwnLimit) {
  constexpr std::size_t kMaxCount = EventQueue::kMaxUnreadBurstDuration / kDefaultSegmentDuration;
  for (const std::size_t count : {kMaxCount, kMaxCount + 1}) {
    EventQueue queue;
    for (SegmentNumber segment = 0; segment < count; ++segment) {
      PlayedEvent event = make_played_event(segment, true);
      event.deadline = TimePoint{};
      queue.push_event(event);
    }
    EXPECT_EQ(drain_queue(queue).front(), count == kMaxCount ? "played 0" : "player_stalled 0+64");
  }
}

TEST(EventQueueTest, SwitchDiscardsTheUnreadMediaAndOutlastsAStalledReader) {
  EventQueue queue;
  queue.push_event(make_played_event(100, true));
  queue.push_switch_result({.error = "refused"});
  queue.push_event(SkippedEvent{101});
  queue.push_event(GapEvent{102, 1s, 1s});
  queue.push_switch_result({"league/b"});
  for (SegmentNumber segment = 1; segment <= 5; ++segment) {
    PlayedEvent event = make_played_event(segment, true);
    event.deadline = TimePoint{segment * 1s};
    queue.push_event(event);
  }
  EXPECT_THAT(drain_queue(queue), ElementsAre("refused", "league/b", "player_stalled 1+4", "played 5 after a gap"));
}

TEST(EventQueueTest, UnreadSkipsAndMessagesStayBounded) {
  EventQueue queue;
  for (SegmentNumber segment = 0; segment < 10'000; ++segment) {
    queue.push_event(SkippedEvent{segment});
    queue.push_event(LogEvent{});
  }
  const std::vector<std::string> lines = drain_queue(queue);
  EXPECT_LE(lines.size(), EventQueue::kMaxUnreadEventCount);
  EXPECT_THAT(lines.front(), testing::StartsWith("player_stalled 0+"));
}

}  // namespace
}  // namespace braidcast
