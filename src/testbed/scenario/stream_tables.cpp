#include "testbed/scenario/stream_tables.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "protocol/stream_names.h"
#include "testbed/scenario/encoder_periods.h"

namespace braidcast {
namespace {

constexpr std::array kInputNames{"live", "file"};
constexpr std::array kFeedNames{"same", "independent"};
constexpr std::array kTransportNames{"srt", "udp", "rtp"};
constexpr ValueLimits kTimeLimits{0, kMaxScenarioDurationSeconds};
constexpr double kMaxPeakBitrateKbps = 40'000;

void read_media_keys(TableReader& reader, StreamSettings& stream) {
  reader.read_value("size_variation", {0, 1}, stream.size_variation);
  const double max_bitrate_kbps = std::floor(kMaxPeakBitrateKbps / (1 + stream.size_variation));
  reader.read_value("bitrate_kbps", {1, max_bitrate_kbps}, stream.bitrate_kbps);
  if (stream.bitrate_kbps > max_bitrate_kbps)
    reader.reject_value("size_variation", fmt::format("a bitrate_kbps of at most {} beside it", max_bitrate_kbps));
  reader.read_value("segment_duration_ms", {100, 1000}, stream.segment_duration_ms);
  if (1000 % stream.segment_duration_ms != 0) reader.reject_value("segment_duration_ms", "a divisor of 1000");
  reader.read_value("keyframe_interval_s", {1, 10}, stream.keyframe_interval_s);
}

void read_publisher_keys(TableReader& reader, TargetRoles& targets, StreamSource& source) {
  PublisherSettings& publisher = source.publisher;
  reader.read_value("standby", source.has_standby_publisher);
  for (const char* key : {"standby_site", "standby_feed", "standby_offset_ms"}) {
    if (reader.find_value(key) != nullptr && !source.has_standby_publisher) {
      reader.reject_value(key, "standby = true beside it");
    }
  }
  for (const char* key : {"standby_feed", "standby_offset_ms", "feed_transport"}) {
    if (reader.find_value(key) != nullptr && source.stream.is_file) reader.reject_value(key, "live input");
  }
  if (source.has_standby_publisher) targets.emplace(kStandbyTarget, NodeRole::kPublisher);
  read_site(reader, "site", targets, publisher.sites[0]);
  read_site(reader, "standby_site", targets, publisher.sites[1]);
  if (reader.find_value("standby_feed") != nullptr)
    publisher.has_independent_encoders = reader.read_choice("standby_feed", kFeedNames) == 1;
  reader.read_value("standby_offset_ms", {-30'000, 30'000}, publisher.standby_offset_ms);
  if (reader.find_value("feed_transport") != nullptr)
    publisher.transport = static_cast<FeedTransport>(reader.read_choice("feed_transport", kTransportNames));
  reader.read_value("declares_feed_delay", publisher.declares_feed_delay);
  reader.read_value("keeps_state", publisher.keeps_state);
  reader.read_value("input_queue_s", kTimeLimits, publisher.input_queue_s);
  reader.read_value("queue_ms", {0, 10'000}, publisher.queue_ms);
  if (const CpuSettings cpu = read_server_cpu_settings(reader); cpu.cores) source.publisher_cpu = cpu;
}

void read_stream_table(TableReader& reader, TargetRoles& targets, Scenario& scenario) {
  StreamPlan plan{scenario.get_default_source()};
  reader.read_value("name", plan.table_name);
  std::optional<int> count;
  reader.read_value("count", {1, kMaxStreamCount}, count);
  reader.read_value("start_s", kTimeLimits, plan.start_s);
  reader.read_value("duration_s", {1, kMaxScenarioDurationSeconds}, plan.duration_s);
  read_media_keys(reader, plan.stream);
  read_publisher_keys(reader, targets, plan);
  reader.reject_unknown_keys();
  if (count) reader.require_keys({"name"});
  for (int index = 1; index <= count.value_or(1); ++index) {
    plan.name = plan.table_name + (count ? std::to_string(index) : "");
    const bool is_duplicate = std::ranges::count(scenario.streams, plan.name, &StreamPlan::name) > 0;
    if (is_duplicate) reader.require_keys({"name"});
    if (is_duplicate || (!plan.name.empty() && !is_valid_stream_name(plan.name)))
      reader.reject_value("name", "a path such as league/match that no other stream has");
    scenario.streams.push_back(plan);
  }
}

void check_pattern(const TableReader& reader, std::string_view key, const Scenario& scenario,
                   std::string_view pattern) {
  if (std::ranges::none_of(scenario.streams, [&](const StreamPlan& plan) { return plan.matches_pattern(pattern); }))
    reader.reject_value(key, "the name of a stream or of a [[streams]] table, or a prefix of one");
}

}  // namespace

bool StreamPlan::matches_pattern(std::string_view pattern) const {
  return pattern == table_name || has_stream_prefix(name, pattern);
}

void read_site(TableReader& reader, std::string_view key, TargetRoles& targets, std::string& site) {
  reader.read_value(key, site);
  if (!site.empty() && targets.try_emplace(site).first->second) {
    reader.reject_value(key, "a name that no group and no publisher has");
  }
}

void read_streams(TableReader& reader, TargetRoles& targets, Scenario& scenario) {
  if (auto stream = reader.read_table("stream")) {
    read_media_keys(*stream, scenario.stream);
    const toml::node* live_delay = stream->find_value("live_delay_ms");
    scenario.stream.adapts_live_delay = live_delay != nullptr && live_delay->value<std::string>() == "auto";
    if (!scenario.stream.adapts_live_delay)
      stream->read_value("live_delay_ms", {200, 30'000}, scenario.stream.live_delay_ms);
    scenario.stream.is_file = stream->read_choice("input", kInputNames) == 1;
    stream->reject_unknown_keys();
  }
  scenario.stream.encoder_periods = read_encoder_periods(reader, scenario.stream);
  if (auto publisher = reader.read_table("publisher")) {
    StreamSource source{scenario.stream};
    read_publisher_keys(*publisher, targets, source);
    publisher->reject_unknown_keys();
    scenario.has_standby_publisher = source.has_standby_publisher;
    scenario.publisher = source.publisher;
    scenario.publisher_cpu = source.publisher_cpu;
  }
  for (TableReader& table : reader.read_table_array("streams")) read_stream_table(table, targets, scenario);
}

void read_stream_choice(TableReader& reader, const Scenario& scenario, ViewerGroup& group) {
  reader.read_value("streams", group.streams);
  for (const std::string& pattern : group.streams) check_pattern(reader, "streams", scenario, pattern);
  reader.read_value("zipf_exponent", {0, 10}, group.zipf_exponent);
  reader.read_value("switch_every_s", {1, kMaxScenarioDurationSeconds}, group.switch_every_s);
  if (group.switch_every_s && scenario.streams.size() < 2) reader.reject_value("switch_every_s", "two or more streams");
}

void read_fault_stream(TableReader& reader, const Scenario& scenario, Fault& fault) {
  reader.read_value("stream", fault.stream);
  if (!fault.stream.empty()) check_pattern(reader, "stream", scenario, fault.stream);
  if (fault.action != FaultAction::kSwitch) return;
  reader.require_keys({"stream"});
  reader.read_value("fraction", {0, 1}, fault.fraction);
  reader.read_value("spread_s", kTimeLimits, fault.spread_s);
}

}  // namespace braidcast
