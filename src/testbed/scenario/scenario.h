// A scenario file as written, in the file's units. docs/scenarios.md describes each key.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "testbed/check/check_config.h"
#include "testbed/link/link_trace.h"
#include "testbed/scenario/cpu_settings.h"
#include "testbed/scenario/site_settings.h"

namespace braidcast {

inline constexpr int kMaxViewerCount = 10'000'000;  // Per group.
inline constexpr double kMaxScenarioDurationSeconds = 86'400;

struct StreamSettings {
  double bitrate_kbps = 4000;
  double size_variation = 0;
  double live_delay_ms = 4000;
  bool adapts_live_delay = false;
  int segment_duration_ms = 1000;
  int keyframe_interval_s = 1;
  bool is_file = false;
  std::vector<double> size_factors;            // Of the first segments, by index. Only tests set it.
  std::vector<EncoderPeriod> encoder_periods;  // The `[[encoder]]` tables, rounded to frames and sorted by start.
};

struct PublisherSettings {
  std::array<std::string, 2> sites;  // Of the publisher and of the standby. An empty name is no site.
  bool has_independent_encoders = false;
  ValueRange standby_offset_ms;
  FeedTransport transport = FeedTransport::kSrt;
  bool declares_feed_delay = false;
  bool keeps_state = false;
  double input_queue_s = 0;
  double queue_ms = 20;
};

// The encoder and the publishers of one stream.
struct StreamSource {
  StreamSettings stream;
  PublisherSettings publisher;
  bool has_standby_publisher = false;
  CpuSettings publisher_cpu;
};

// One stream of a `[[streams]]` table.
struct StreamPlan : StreamSource {
  std::string name;  // Empty for the default stream.
  std::string table_name;
  double start_s = 0;
  std::optional<double> duration_s;

  // `pattern` is the name of a table, or a stream's name or prefix.
  [[nodiscard]] bool matches_pattern(std::string_view pattern) const;
};

struct SeederGroup {
  std::string name;
  int count = 0;
  ValueRange upload_cap_mbps;
  std::optional<ValueRange> uplink_mbps;
  ValueRange queue_ms{20};
  ValueRange loss_percent;
  ValueRange rtt_ms;
  CpuSettings cpu;
  std::string site;
};

struct ViewerGroup {
  std::string name;
  int count = 0;
  ValueRange join_s;
  ValueRange watch_s{1e9};
  ValueRange downlink_mbps{50};
  std::vector<std::string> downlink_traces;  // Keys of Scenario::traces. The viewers take them in turn.
  ValueRange trace_offset_s;
  std::optional<ValueRange> queue_kb;  // Without it, a traced downlink's queue holds `queue_ms` of the mean rate.
  ValueRange uplink_mbps{5};
  ValueRange queue_ms{100};
  ValueRange loss_percent;
  ValueRange loss_burst_packets{1};
  ValueRange rtt_ms;
  ValueRange jitter_ms;
  ValueRange reorder_percent;
  ValueRange duplicate_percent;
  ValueRange path_loss_percent;
  ValueRange path_rtt_ms;
  ValueRange clock_offset_ms;
  ValueRange clock_drift_ppm;
  QueueType queue_type = QueueType::kDropTail;
  int tcp_flows = 0;
  ViewerTransport transport = ViewerTransport::kNative;
  bool releases_early = false;
  std::string policy = "default";    // For parse_fetch_policy.
  std::vector<std::string> streams;  // Patterns. Empty for all streams.
  double zipf_exponent = 1;
  std::optional<ValueRange> switch_every_s;
  GroupLimits limits;
  bool expects_refusals = false;
  ValueRange leave_s;
  ValueRange return_s;
  std::string bootstrap_group;  // Of seeders. Empty for the whole pool.
  std::string site;             // The nearest.
};

enum class FaultAction : std::uint8_t {
  kKill,
  kStop,
  kPause,
  kPartition,
  kIsolateFromPublisher,
  kSetLink,
  kCorrupt,
  kRebind,
  kSetCpu,
  kLoseFeed,
  kSplit,
  kSwitch
};

const char* format_fault_action(FaultAction action);

inline constexpr std::string_view kPublisherTarget = "publisher";
inline constexpr std::string_view kStandbyTarget = "standby";
inline constexpr std::string_view kActivePublisherTarget = "active_publisher";

struct Fault {
  double at_s = 0;
  FaultAction action = FaultAction::kKill;
  std::string target;
  std::optional<int> count = 1;  // std::nullopt is "all".
  bool selects_busiest = false;
  std::optional<double> duration_s;
  double repeat_every_s = 0;
  // For kSetLink; drawn per target.
  std::optional<ValueRange> loss_percent;
  std::optional<ValueRange> rtt_ms;
  std::optional<ValueRange> uplink_mbps;
  std::optional<ValueRange> downlink_mbps;
  // For kCorrupt.
  double corrupt_percent = 0;
  // For kSetCpu; drawn per target.
  CpuSettings cpu;
  std::string stream;  // A pattern: of the targeted publishers, or the destination of kSwitch.
  // For kSwitch.
  double fraction = 1;
  double spread_s = 0;
};

using LinkTraces = std::map<std::string, std::shared_ptr<const LinkTrace>>;

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  double duration_s = 0;
  bool has_standby_publisher = false;
  StreamSettings stream;
  std::vector<SeederGroup> seeders;
  std::vector<ViewerGroup> viewers;
  std::vector<Fault> faults;
  CpuSettings publisher_cpu;
  CpuCosts cpu_costs;
  PublisherSettings publisher;
  LinkTraces traces;                  // parse_scenario reads no file, and leaves it empty.
  std::optional<SiteSettings> sites;  // With it, the seeders know their sites.
  std::vector<StreamPlan> streams;    // Without any, the default stream runs alone.

  [[nodiscard]] StreamSource get_default_source() const {
    return {stream, publisher, has_standby_publisher, publisher_cpu};
  }
};

// Both throw a UserError that names the key and its value.
Scenario parse_scenario(std::string_view toml_text, std::string_view source_name = "scenario");
Scenario load_scenario(const std::filesystem::path& path);

// What the command line changes in a scenario.
struct ScenarioOverrides {
  std::optional<std::uint64_t> seed;
  double scale = 1;  // Multiplies viewer counts and the seeders' caps, uplinks and CPUs, also those in faults.
  std::optional<double> duration_s;
  std::optional<std::string> policy;  // For every viewer group.
};

// Throws UserError.
Scenario apply_overrides(Scenario scenario, const ScenarioOverrides& overrides);

}  // namespace braidcast
