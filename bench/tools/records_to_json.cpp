// Prints the times in each machine's records of a `lab --hosts` run, as one line of JSON, for summarize_test_day.py.
// All times are milliseconds from the start of the stream, or null if the event never happened.
// Usage: records_to_json DIRECTORY
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "testbed/lab/records_file.h"

namespace braidcast {
namespace {

using Json = nlohmann::json;
using KillTimes = std::multimap<Endpoint, RecordTime>;

// A seeder that sent to a viewer this shortly before its kill was one of its senders.
constexpr RecordTime kMaxSenderSilence = 500ms;

Json convert_time(RecordTime time) { return time == kNoRecordTime ? Json() : Json(time.count()); }

void add_kill_times(const RunRecords& records, KillTimes& kill_times) {
  for (const FaultRecord& fault : records.faults) {
    const auto seeder =
        std::ranges::find(records.seeders, fault.index, [](const SeederRecord& each) { return each.profile.index; });
    if (fault.role == NodeRole::kSeeder && seeder != records.seeders.end())
      kill_times.emplace(seeder->profile.endpoint, fault.start_time);
  }
}

void add_viewer(const ViewerRecord& viewer, const KillTimes& kill_times, Json& json) {
  json["joins"].push_back({viewer.join_time.count(), convert_time(viewer.first_play_time)});
  for (const SkipRecord& skip : viewer.skips) {
    Json& count = json["skip_counts"][std::to_string(skip.report_time / 1s)];
    count = count.is_null() ? 1 : count.get<int>() + 1;
  }
  for (const SenderSpan& span : viewer.sender_spans) {
    for (auto [kill, end] = kill_times.equal_range(span.sender); kill != end; ++kill) {
      if (TimeInterval{span.first_time, span.last_time + kMaxSenderSilence}.contains_time(kill->second))
        json["failovers"].push_back({kill->second.count(), convert_time(span.reassign_time)});
    }
  }
}

Json convert_host(const HostRecords& host, const KillTimes& kill_times) {
  Json json{{"host_index", host.plan.host_index}, {"skip_counts", Json::object()}};
  for (const char* key : {"joins", "failovers", "publications", "publisher_kills", "seeders", "plays"})
    json[key] = Json::array();
  json["end_time"] = host.is_complete ? convert_time(host.end_time) : Json();
  for (const ViewerRecord& viewer : host.records.viewers) add_viewer(viewer, kill_times, json);
  for (const PublisherRecord& publisher : host.records.publishers) {
    for (const NumberedSegmentRecord& segment : publisher.segments)
      json["publications"].push_back({segment.segment, segment.epoch, convert_time(segment.publish_time)});
  }
  for (const FaultRecord& fault : host.records.faults) {
    if (fault.role == NodeRole::kPublisher) json["publisher_kills"].push_back(fault.start_time.count());
  }
  for (const SeederRecord& seeder : host.records.seeders) {
    Json holdings = Json::array();
    for (const HoldingRecord& holding : seeder.holdings)
      holdings.push_back({holding.segment, holding.start_time.count()});
    json["seeders"].push_back({{"start_time", seeder.start_time.count()},
                               {"end_time", seeder.end_time.count()},
                               {"holdings", holdings},
                               {"sent_kilobytes", seeder.sent_kilobytes}});
  }
  for (const PlayedContentRecord& content : host.records.contents)
    json["plays"].push_back({content.earliest_play_time / 1ms, content.play_count});
  Duration max_lateness{};
  for (const ProcessUsage& process : host.processes) max_lateness = std::max(max_lateness, process.max_timer_lateness);
  json["max_lateness_ms"] = max_lateness / 1ms;
  return json;
}

}  // namespace
}  // namespace braidcast

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("usage: records_to_json DIRECTORY");
  const std::vector<std::filesystem::path> paths = braidcast::find_records_files(arguments[1]);
  braidcast::KillTimes kill_times;
  for (const auto& path : paths) braidcast::add_kill_times(braidcast::read_records_file(path).records, kill_times);
  for (const auto& path : paths)
    fmt::print("{}\n", braidcast::convert_host(braidcast::read_records_file(path), kill_times).dump());
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
