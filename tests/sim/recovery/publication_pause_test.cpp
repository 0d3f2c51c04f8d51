// A pause of the publication reaches the whole audience at once, so it must not multiply the viewers' messages.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <numeric>

#include "sim/support/simulation_fixture.h"

namespace braidcast {
namespace {

// The messages between viewers and seeders, in both directions, by the second of the stream.
using MessageCounts = std::array<int, 40>;

class MessageCounter final : public WrappedNode {
 public:
  MessageCounter(const NodeContext& context, NodeOutput& output, MessageCounts* counts)
      : WrappedNode(context, output), counts_(counts) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    WrappedNode::receive_datagram(now, datagram);
    if (datagram.payload[0] != static_cast<std::uint8_t>(MessageType::kMedia)) count_message();
  }
  void send_burst(const Burst& burst) override {
    count_message();
    WrappedNode::send_burst(burst);
  }

 private:
  void count_message() { ++counts_->at(static_cast<std::size_t>(to_seconds(get_true_time()))); }

  MessageCounts* counts_;
};

double compute_mean_count(const MessageCounts& counts, int begin_s, int end_s) {
  return std::accumulate(counts.begin() + begin_s, counts.begin() + end_s, 0.0) / (end_s - begin_s);
}

struct PauseCase {
  const char* name;
  const char* toml_text;
  int begin_s;  // With `end_s`, the pause and the catch-up.
  int end_s;
  double max_ratio;  // To the messages of steady play.
  int skipped_count_per_viewer = 0;
  int steady_begin_s = 7;
};

void PrintTo(const PauseCase& pause, std::ostream* stream) { *stream << pause.name; }

class PublicationPauseTest : public testing::TestWithParam<PauseCase> {};

TEST_P(PublicationPauseTest, CostsAboutTheMessagesOfSteadyPlay) {
  constexpr int kViewerCount = 60;
  const PauseCase& pause = GetParam();
  MessageCounts counts{};
  const Report report = run_simulation(World(parse_scenario(fmt::format(R"(duration_s = 26
      seeders = [{{name = "edge", count = 16, upload_cap_mbps = 200}}]
      {}
      [[viewers]]
      name = "home"
      count = {}
      join_s = [0, 2]
      downlink_mbps = [12, 100]
      loss_percent = [0, 10]
      rtt_ms = [20, 260])",
                                                                        pause.toml_text, kViewerCount))),
                                       {.thread_count = 1, .wrap_node = wrap_group<MessageCounter>("home", &counts)});
  const double steady_count = compute_mean_count(counts, pause.steady_begin_s, pause.steady_begin_s + 5);
  const double ratio = compute_mean_count(counts, pause.begin_s, pause.end_s) / steady_count;
  RecordProperty("ratio", fmt::format("{:.2f}", ratio));
  EXPECT_LE(ratio, pause.max_ratio);
  EXPECT_EQ(report.total.skipped_segments, pause.skipped_count_per_viewer * kViewerCount);
  EXPECT_TRUE(check_report(report));
}

// All media of a takeover or a stall still arrives. Their excess is announcements, new jobs and one search of the pool.
INSTANTIATE_TEST_SUITE_P(
    Pauses, PublicationPauseTest,
    testing::Values(
        PauseCase{"Takeover", R"(publisher = {standby = true}
                                 faults = [{at_s = 12.4, action = "kill", target = "publisher"}])",
                  12, 15, 1.3},
        PauseCase{"LaterFeed", R"(publisher = {standby = true, standby_offset_ms = 250}
                                  faults = [{at_s = 12.4, action = "kill", target = "publisher"}])",
                  16, 24, 1.1},
        PauseCase{"EncoderStall", R"(encoder = [{action = "stall", at_s = 12.4, duration_s = 6}])", 12, 22, 1.45},
        PauseCase{"NoPublisher", R"(faults = [{at_s = 12.4, action = "kill", target = "publisher"}])", 12, 26, 1.3, 14},
        PauseCase{"UnusedNumber",
                  R"(faults = [{at_s = 12.4, action = "pause", target = "publisher", duration_s = 1.2}])", 15, 18, 1.3,
                  1},
        PauseCase{"BeforeStart", "streams = [{start_s = 12}]", 3, 15, 1.15, 0, 18}),
    testing::PrintToStringParamName());

// Expected failure: when a site fails with its publisher, its viewers probe the pool, connect to new senders and repeat
// their jobs in the same second. bench/large_pool_86_percent.toml has the same fault at a larger scale.
TEST(PublicationPausePeakTest, KnownIssueSiteLossWithATakeoverRaisesThePeakMessageRate) {
  MessageCounts counts{};
  const Report report = run_simulation(World(parse_scenario(R"(duration_s = 20
      publisher = {standby = true, site = "east", standby_site = "west"}
      sites = {rtt_ms = 40}
      seeders = [{name = "near", site = "east", count = 8, upload_cap_mbps = 200},
                 {name = "far", site = "west", count = 8, upload_cap_mbps = 200}]
      viewers = [{name = "home", site = "east", count = 40, join_s = [0, 2], loss_percent = [0, 10], rtt_ms = [20, 260]}]
      faults = [{at_s = 12.4, action = "kill", target = "east"}])")),
                                       {.thread_count = 1, .wrap_node = wrap_group<MessageCounter>("home", &counts)});
  ASSERT_GT(report.total.viewer_segments, 0);
  const double peak_ratio =
      *std::max_element(counts.begin() + 12, counts.begin() + 18) / compute_mean_count(counts, 7, 12);
  RecordProperty("ratio", fmt::format("{:.2f}", peak_ratio));
  EXPECT_LE(peak_ratio, 6);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(peak_ratio, 1.3), "peak_ratio");
}

}  // namespace
}  // namespace braidcast
