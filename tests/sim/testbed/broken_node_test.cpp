// Each check of the promise checker trips on a deliberately broken node, and on nothing in the same run without it.
#include <deque>

#include "protocol/messages.h"
#include "sim/support/broken_node_fixture.h"

namespace braidcast {
namespace {

// Emits each played segment late, or with `reports_skips` a report that it was skipped.
class LateViewer : public WrappedNode {
 public:
  LateViewer(const NodeContext& context, NodeOutput& output, bool reports_skips)
      : WrappedNode(context, output), reports_skips_(reports_skips) {}

  void emit_event(Event event) override {
    const auto* played = std::get_if<PlayedEvent>(&event);
    if (played == nullptr || get_true_time() < 25s) return WrappedNode::emit_event(std::move(event));
    held_events_.push_back(reports_skips_ ? SkippedEvent{played->segment.commit.descriptor.segment} : event);
    if (held_events_.size() <= 2) return;
    WrappedNode::emit_event(held_events_.front());
    held_events_.pop_front();
  }

 private:
  bool reports_skips_;
  std::deque<Event> held_events_;
};

// Sends each burst ten times.
class FloodingSeeder : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void send_burst(const Burst& burst) override {
    for (int count = get_true_time() > 30s ? 10 : 1; count > 0; --count) WrappedNode::send_burst(burst);
  }
};

// Follows each request with one that asks for 40 whole parts at once. Its MAC is wrong, so seeders ignore it.
class GreedyViewer : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void send_burst(const Burst& burst) override {
    WrappedNode::send_burst(burst);
    std::optional<Request> request = decode_message<Request>(burst.message);
    if (!request || get_true_time() < kDefectTime || std::exchange(has_asked_, true)) return;
    request->jobs.clear();
    for (JobId id = 20'000; request->jobs.size() < kMaxRequestJobCount; ++id)
      request->jobs.push_back({id, 1, 0, ~PacketMask{0}});
    MessageBuffer buffer;
    WrappedNode::send_burst({burst.destination, {}, encode_message(*request, MessageKey{}, buffer)});
  }

 private:
  bool has_asked_ = false;
};

// Keeps claiming each segment, but serves it only for a few seconds, which is enough for the viewers.
class ForgetfulSeeder : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void send_burst(const Burst& burst) override {
    const auto is_old = [this](const PacketSelection& selection) {
      return selection.part->get_manifest().descriptor.ingest_time.time_since_epoch() - kStreamStartUnixTime <
             get_true_time() - 5s;
    };
    if (std::ranges::none_of(burst.selections, is_old)) WrappedNode::send_burst(burst);
  }
};

// Ignores the checker's client, the only one with the port 9, until `welcome_time`.
class UnwelcomingSeeder : public WrappedNode {
 public:
  UnwelcomingSeeder(const NodeContext& context, NodeOutput& output, TrueTime welcome_time)
      : WrappedNode(context, output), welcome_time_(welcome_time) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (datagram.source.port != 9 || get_true_time() >= welcome_time_) WrappedNode::receive_datagram(now, datagram);
  }

 private:
  TrueTime welcome_time_;
};

// Reports each segment as evicted when the tenth after it is stored.
class EarlyEvictingSeeder : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void emit_event(Event event) override {
    if (const auto* stored = std::get_if<StoredEvent>(&event))
      WrappedNode::emit_event(EvictedEvent{stored->segment - 10});
    WrappedNode::emit_event(std::move(event));
  }
};

// Declares each segment published when its first byte arrives.
class HastyPublisher : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void emit_event(Event event) override {
    WrappedNode::emit_event(event);
    if (const auto* started = std::get_if<IngestStartedEvent>(&event))
      WrappedNode::emit_event(PublishedEvent{{started->descriptor}});
  }
};

// Receives no media for 6 s after its senders fail.
class SlowRecoveringViewer : public WrappedNode {
 public:
  using WrappedNode::WrappedNode;

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    const bool is_stalled = get_true_time() > 12400ms && get_true_time() < 18400ms;
    if (!is_stalled || !parse_packet_header(datagram.payload)) WrappedNode::receive_datagram(now, datagram);
  }
};

TEST(BrokenNodeTest, SoundNodesViolateNothing) { EXPECT_EQ(find_violated_promises({}), ""); }

TEST(BrokenNodeTest, IntegrityTripsOnARepeatedSegment) {
  EXPECT_EQ(find_violated_promises(rewrite_plays([](const PlayedEvent& event) {
              return std::vector<Event>{event, event};
            })),
            "integrity");
}

TEST(BrokenNodeTest, IntegrityTripsOnReorderedParts) {
  EXPECT_EQ(find_violated_promises(rewrite_plays([](PlayedEvent event) {
              std::swap(event.segment.parts[0], event.segment.parts[1]);
              return std::vector<Event>{event};
            })),
            "integrity");
}

TEST(BrokenNodeTest, IntegrityTripsOnAPartialSegment) {
  EXPECT_EQ(find_violated_promises(rewrite_plays([](PlayedEvent event) {
              event.segment.parts.pop_back();
              return std::vector<Event>{event};
            })),
            "integrity");
}

TEST(BrokenNodeTest, DeadlineTripsOnAnUnreportedSkip) {
  EXPECT_EQ(find_violated_promises(rewrite_plays([](const PlayedEvent& event) {
              const SegmentDescriptor& descriptor = event.segment.commit.descriptor;
              return std::vector<Event>(descriptor.segment - descriptor.epoch == 25 ? 0 : 1, event);
            })),
            "deadline");
}

TEST(BrokenNodeTest, DeadlineTripsOnALateSkipReport) {
  EXPECT_EQ(find_violated_promises(wrap_group<LateViewer>("broken", true)), "deadline");
}

TEST(BrokenNodeTest, LiveEdgeTripsOnLatePlayback) {
  EXPECT_THAT(find_violated_promises(wrap_group<LateViewer>("broken", false)), testing::HasSubstr("live_edge"));
}

TEST(BrokenNodeTest, ReplicationTripsOnHoldersThatDoNotServe) {
  EXPECT_EQ(find_violated_promises(wrap_group<ForgetfulSeeder>("edge"), kScenario.substr(0, kScenario.find("faults"))),
            "replication");
}

TEST(BrokenNodeTest, ReplicationTripsOnHoldersThatAcceptNoClientOrAcceptItLate) {
  EXPECT_EQ(find_violated_promises(wrap_group<UnwelcomingSeeder>("edge", 1h)), "replication");
  EXPECT_EQ(find_violated_promises(wrap_group<UnwelcomingSeeder>("edge", 10s)), "replication");
}

TEST(BrokenNodeTest, AuditRefutesNoClaimOfASoundSeederThatRunsOnlyBetweenPauses) {
  const Report report = run_simulation(World(parse_scenario(R"(
    duration_s = 30
    stream = {bitrate_kbps = 1000}
    seeders = [{name = "edge", count = 2, upload_cap_mbps = 20}, {name = "paused", count = 1, upload_cap_mbps = 20}]
    faults = [{at_s = 8, action = "pause", target = "paused", duration_s = 2.4, repeat_every_s = 3}])")));
  EXPECT_TRUE(check_report(report));
  EXPECT_EQ(report.diagnostics.at("audits/refuted_claim_count"), 0);
}

TEST(BrokenNodeTest, ReplicationTripsOnEarlyEviction) {
  EXPECT_EQ(find_violated_promises(wrap_group<EarlyEvictingSeeder>("edge")), "replication");
}

TEST(BrokenNodeTest, ReplicationTripsOnPublicationWithoutHolders) {
  EXPECT_EQ(find_violated_promises(wrap_group<HastyPublisher>("publisher")), "replication");
}

TEST(BrokenNodeTest, UploadCapTripsOnASeederThatSendsTooMuch) {
  EXPECT_EQ(find_violated_promises(wrap_group<FloodingSeeder>("edge"), R"(
              duration_s = 36
              seeders = [{name = "edge", count = 8, upload_cap_mbps = 6, uplink_mbps = 1000}]
              viewers = [{name = "home", count = 2, downlink_mbps = 1000}])"),
            "upload_cap");
}

TEST(BrokenNodeTest, UploadCapTripsOnAViewerThatAsksForTooMuch) {
  EXPECT_EQ(find_violated_promises(wrap_group<GreedyViewer>("broken")), "upload_cap");
}

TEST(BrokenNodeTest, RecoveryTripsOnAViewerThatResumesLate) {
  EXPECT_EQ(find_violated_promises(wrap_group<SlowRecoveringViewer>("broken")), "recovery");
}

TEST(BrokenNodeTest, RecoveryTakesTotalLossForASenderFailure) {
  std::string scenario(kScenario);
  const std::string_view action = R"("kill")";
  scenario.replace(scenario.find(action), action.size(), R"("set_link", loss_percent = 100)");
  EXPECT_EQ(find_violated_promises(wrap_group<SlowRecoveringViewer>("broken"), scenario), "recovery");
}

TEST(BrokenNodeTest, DeadlineTripsOnAnUnreportedSegmentOfAKilledPublisher) {
  const std::string scenario = std::string(kScenario.substr(0, kScenario.find("faults"))) +
                               R"(faults = [{at_s = 20.8, action = "kill", target = "publisher", duration_s = 1}])";
  EXPECT_EQ(find_violated_promises({}, scenario), "");
  const auto discard_event = [](const SkippedEvent& /*event*/) { return std::vector<Event>{}; };
  EXPECT_EQ(find_violated_promises(wrap_group<EventRewriter<SkippedEvent>>("broken", discard_event), scenario),
            "deadline");
}

}  // namespace
}  // namespace braidcast
