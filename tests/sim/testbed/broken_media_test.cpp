// The checks by source bytes trip on nodes whose segment numbers, hashes and signatures are all valid.
#include "publisher/publisher.h"
#include "sim/support/broken_node_fixture.h"
#include "testbed/scenario/check_inputs.h"
#include "testbed/scenario/publisher_feed.h"

namespace braidcast {
namespace {

using testing::HasSubstr;

constexpr std::string_view kShortScenario = R"(
  duration_s = 20
  stream = {bitrate_kbps = 1000, keyframe_interval_s = 2}
  seeders = [{name = "edge", count = 4, upload_cap_mbps = 20}]
  viewers = [{name = "broken", count = 1, rtt_ms = 40}]
)";

// Feeds the publisher itself, and lets `alter_input` change each input from kDefectTime on.
class MisfedPublisher : public WrappedNode {
 public:
  using InputAlteration = std::function<void(const SourceStream&, FeedInput&)>;

  MisfedPublisher(const NodeContext& context, NodeOutput& output, const NodeFactory& create_node,
                  InputAlteration alter_input)
      : WrappedNode(context, output),
        source_(make_check_config(context.world, {}).source),
        alter_input_(std::move(alter_input)) {
    std::unique_ptr<Node> node = create_node(*this);
    publisher_ = dynamic_cast<Publisher*>(node.get());
    adopt_node(std::move(node));
    idle_node_ = create_node(discarded_output_);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(get_input_time(), WrappedNode::get_next_timeout());
  }

  void process_timeouts(TimePoint now) override {
    while (get_input_time() <= now) {
      pass_input(input_, input_.arrival_time, now, *publisher_);
      input_ = feed_.get_next_time() ? feed_.read_input(0s, false) : FeedInput{1h};
      if (input_.arrival_time >= kDefectTime) alter_input_(source_, input_);
    }
    WrappedNode::process_timeouts(now);
  }

 private:
  class DiscardedOutput : public NodeOutput {
    void send_burst(const Burst& /*burst*/) override {}
    void emit_event(Event /*event*/) override {}
  };

  [[nodiscard]] TimePoint get_input_time() const { return get_context().clock.read_clock(input_.arrival_time); }

  SourceStream source_;
  InputAlteration alter_input_;
  PublisherFeed feed_{source_, {}};
  FeedInput input_;
  Publisher* publisher_ = nullptr;
  DiscardedOutput discarded_output_;
  std::unique_ptr<Node> idle_node_;  // The host feeds the publisher that was created last.
};

std::string find_publisher_violations(const MisfedPublisher::InputAlteration& alter_input) {
  return find_violated_promises(
      [&](const NodeContext& context, const NodeFactory& create_node, NodeOutput& output) -> std::unique_ptr<Node> {
        if (context.index != 0) return create_node(output);
        return std::make_unique<MisfedPublisher>(context, output, create_node, alter_input);
      },
      kShortScenario);
}

// The viewer emits a report of each of `durations` instead of playing the first of the segments from `first_index` up
// to `end_index`, and nothing for the others. Reports come before a segment that it does play.
std::string find_viewer_violations(SegmentNumber first_index, SegmentNumber end_index,
                                   const std::vector<Duration>& durations, bool reports_gap = true) {
  const auto rewrite = [&](const PlayedEvent& event) {
    const SegmentDescriptor& descriptor = event.segment.commit.descriptor;
    const SegmentNumber index = descriptor.segment - descriptor.epoch;
    std::vector<Event> events;
    for (const Duration duration : index == first_index ? durations : std::vector<Duration>{}) {
      events.emplace_back(SkippedEvent{events.size() + 1, SkipReason::kUnpublished, duration});
    }
    if (const Duration missing = 1s * static_cast<int>(end_index - first_index);
        index == end_index && missing > 0s && reports_gap)
      events.emplace_back(GapEvent{descriptor.segment, missing, missing});
    if (index < first_index || index >= end_index) events.emplace_back(event);
    return events;
  };
  return find_violated_promises(rewrite_plays(rewrite), kShortScenario);
}

TEST(BrokenMediaTest, SoundNodesViolateNothing) {
  EXPECT_EQ(find_publisher_violations([](const SourceStream& /*source*/, FeedInput& /*input*/) {}), "");
  EXPECT_EQ(find_viewer_violations(14, 16, {1901ms}), "");
  EXPECT_EQ(find_viewer_violations(14, 16, {1s, 1099ms}), "");
}

TEST(BrokenMediaTest, IntegrityTripsOnAHoleInsideASegment) {
  EXPECT_THAT(find_publisher_violations([](const SourceStream& /*source*/, FeedInput& input) {
                if (input.arrival_time == 19500ms) input.media.clear();
              }),
              HasSubstr("integrity"));
}

TEST(BrokenMediaTest, IntegrityTripsOnEightBytesUnderTwoNumbers) {
  EXPECT_EQ(find_publisher_violations([](const SourceStream& source, FeedInput& input) {
              if (const auto position = source.locate_media(input.media)) {
                input.media = source.generate_media({0, position->offset - 8}, std::ssize(input.media));
              }
            }),
            "integrity");
}

TEST(BrokenMediaTest, IntegrityTripsOnAResumptionWithoutAKeyframe) {
  EXPECT_EQ(find_viewer_violations(14, 15, {1s}), "integrity");
}

TEST(BrokenMediaTest, DeadlineTripsOnAGapThatIsUnderstatedOverstatedOrReportedTwice) {
  EXPECT_EQ(find_viewer_violations(14, 16, {1899ms}), "deadline");
  EXPECT_EQ(find_viewer_violations(14, 16, {2101ms}), "deadline");
  EXPECT_EQ(find_viewer_violations(14, 16, {2s, 2s}), "deadline");
}

TEST(BrokenMediaTest, DeadlineTripsOnSkipsWithoutAGapEvent) {
  EXPECT_EQ(find_viewer_violations(14, 16, {2s}, /*reports_gap=*/false), "deadline");
}

TEST(BrokenMediaTest, DeadlineTripsOnPlayedMediaThatIsReportedUnderAnotherNumber) {
  EXPECT_EQ(find_viewer_violations(14, 14, {1ms}), "deadline");
}

TEST(BrokenMediaTest, LiveEdgeTripsOnMediaThatIsDatedWhenItIsRead) {
  EXPECT_EQ(
      find_publisher_violations([](const SourceStream& /*source*/, FeedInput& input) { input.arrival_time += 500ms; }),
      "live_edge");
}

}  // namespace
}  // namespace braidcast
