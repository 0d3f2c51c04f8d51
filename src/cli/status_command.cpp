#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/key_files.h"
#include "cli/role_options.h"
#include "cli/standard_output.h"
#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/monitoring/pool_survey.h"
#include "viewer/refusal_monitor.h"

namespace braidcast {
namespace {

// IP bytes per media byte, with headers, hashes and repairs at a mean loss of 5%.
constexpr double kWireOverheadFactor = 1.125;
constexpr int kMaxSenderCount = 8;
// Of the upload cap. It keeps an idle seeder with a very small cap from counting as full.
constexpr double kMinUsableShare = 0.25;
// Assumed while nothing is published, unless the last stream had a higher rate.
constexpr DataRate kDefaultMediaRate = DataRate::from_mbps(4);
// After --duration-s, for the seeders that have not listed all their streams.
constexpr Duration kMaxListDelay = 10s;
constexpr Duration kListPollInterval = 50ms;

struct StatusOptions {
  AccessOptions access;
  double duration_s = 3;
  double viewer_mbps = 0;
  bool prints_json = false;
};

// A viewer starts only if its at most kMaxSenderCount senders offer a whole stream, so a remainder is of no use.
DataRate compute_usable_rate(const SurveyedSeeder& seeder, DataRate viewer_rate) {
  const DataRate min_rate = std::min(viewer_rate / kMaxSenderCount, seeder.upload_cap * kMinUsableShare);
  return seeder.is_live && seeder.available_rate >= min_rate ? seeder.available_rate : DataRate{};
}

const char* format_state(const SurveyedSeeder& seeder, bool has_capacity) {
  if (!seeder.is_live) return "silent";
  if (seeder.load.is_draining) return "draining";
  if (seeder.is_lagging) return "lagging";
  return has_capacity ? "accepting" : "refusing";
}

nlohmann::ordered_json summarize_streams(const PoolSurvey& survey) {
  nlohmann::ordered_json streams = nlohmann::ordered_json::array();
  for (const auto& [name, stream] : survey.sum_streams()) {
    streams.push_back({{"name", name},
                       {"live", stream.is_live},
                       {"stream_mbps", stream.is_live ? stream.media_rate.to_mbps() : 0},
                       {"viewers", (stream.viewer_hundredths + 50) / 100}});
  }
  return streams;
}

// Unless the survey is for one stream, a new viewer may choose the live one with the highest rate.
DataRate estimate_viewer_rate(const PoolSurvey& survey, bool has_selected_stream) {
  DataRate live_rate = survey.has_current_stream() ? survey.compute_media_rate() : DataRate{};
  for (const auto& [name, stream] : survey.sum_streams()) {
    if (stream.is_live && !has_selected_stream) live_rate = std::max(live_rate, stream.media_rate);
  }
  return (live_rate > DataRate{} ? live_rate : std::max(survey.compute_media_rate(), kDefaultMediaRate)) *
         kWireOverheadFactor;
}

nlohmann::ordered_json summarize_pool(const PoolSurvey& survey, double viewer_mbps) {
  nlohmann::ordered_json seeders = nlohmann::ordered_json::array();
  int live_count = 0;
  DataRate upload_cap;
  DataRate available_rate;
  const DataRate viewer_rate = DataRate::from_mbps(viewer_mbps);
  DataRate usable_rate;
  for (const SurveyedSeeder& seeder : survey.get_seeders()) usable_rate += compute_usable_rate(seeder, viewer_rate);
  const auto spare_viewer_count = static_cast<std::int64_t>(usable_rate / viewer_rate);
  for (const SurveyedSeeder& seeder : survey.get_seeders()) {
    const bool has_capacity = spare_viewer_count > 0 && compute_usable_rate(seeder, viewer_rate) > DataRate{};
    seeders.push_back({{"address", format_endpoint(seeder.endpoint)},
                       {"state", format_state(seeder, has_capacity)},
                       {"upload_cap_mbps", seeder.upload_cap.to_mbps()},
                       {"available_mbps", seeder.available_rate.to_mbps()},
                       {"utilization", seeder.load.utilization},
                       {"newest_segment", seeder.newest_segment}});
    if (!seeder.is_live) continue;
    ++live_count;
    upload_cap += seeder.upload_cap;
    available_rate += seeder.available_rate;
  }
  return {{"live_seeders", live_count},
          {"upload_cap_mbps", upload_cap.to_mbps()},
          {"available_mbps", available_rate.to_mbps()},
          {"stream_mbps", survey.has_current_stream() ? survey.compute_media_rate().to_mbps() : 0},
          {"viewer_mbps", viewer_mbps},
          {"spare_viewers", spare_viewer_count},
          {"streams", summarize_streams(survey)},
          {"seeders", std::move(seeders)}};
}

std::string format_table(const nlohmann::ordered_json& pool) {
  std::size_t address_width = 0;
  for (const auto& seeder : pool["seeders"])
    address_width = std::max(address_width, seeder["address"].get<std::string>().size());
  std::string text = fmt::format("{:{}}  {:9}  {:>10}  {:>4}  {:>12}  {}\n", "SEEDER", address_width, "STATE",
                                 "CAP Mbit/s", "LOAD", "SPARE Mbit/s", "NEWEST SEGMENT");
  for (const auto& seeder : pool["seeders"]) {
    text += fmt::format("{:{}}  {:9}  {:10.1f}  {:3.0f}%  {:12.1f}  {}\n", seeder["address"].get<std::string>(),
                        address_width, seeder["state"].get<std::string>(), seeder["upload_cap_mbps"].get<double>(),
                        100 * seeder["utilization"].get<double>(), seeder["available_mbps"].get<double>(),
                        seeder["newest_segment"].get<SegmentNumber>());
  }
  if (!pool["streams"].empty()) text += "\nVIEWERS  Mbit/s  LIVE  STREAM\n";
  for (const auto& stream : pool["streams"]) {
    const auto name = stream["name"].get<std::string>();
    text += fmt::format("{:7}  {:6.2f}  {:4}  {}\n", stream["viewers"].get<std::uint64_t>(),
                        stream["stream_mbps"].get<double>(), stream["live"].get<bool>() ? "yes" : "no",
                        name.empty() ? "(default)" : name);
  }
  return text +
         fmt::format("\n{} live seeders; {:.1f} of {:.1f} Mbit/s spare: about {} more viewers at {:.2f} Mbit/s each\n",
                     pool["live_seeders"].get<int>(), pool["available_mbps"].get<double>(),
                     pool["upload_cap_mbps"].get<double>(), pool["spare_viewers"].get<std::int64_t>(),
                     pool["viewer_mbps"].get<double>());
}

int run_status_command(StatusOptions options) {
  // Without --stream, the survey describes the pool, also for a token that does not cover the default stream.
  options.access.needs_stream = options.access.stream_name.has_value();
  const ViewerConfig access = read_access(options.access);
  if (access.token.credential.claims.is_issued) {
    throw UserError("this is a fan's token; expected an operator's, from \"braidcast token --operator\" or keygen");
  }
  EventLoop loop;
  HostedNode<PoolSurvey> survey(loop, {},
                                PoolSurveyConfig{access.token, generate_identifier(), access.bootstrap_seeders});
  const TimePoint end_time = read_clock() + from_seconds(options.duration_s);
  Timer end_timer(loop, [&] {
    if (survey.get_node().count_incomplete_lists() == 0 || read_clock() >= end_time + kMaxListDelay)
      return loop.request_stop();
    end_timer.set_deadline(read_clock() + kListPollInterval);
  });
  end_timer.set_deadline(end_time);
  loop.run_until_stopped();

  if (const int count = survey.get_node().count_incomplete_lists(); count > 0)
    log_warning("{} seeders have not listed all their streams, so streams or their viewers may be missing", count);
  if (options.viewer_mbps == 0)
    options.viewer_mbps = estimate_viewer_rate(survey.get_node(), !access.token.stream_name.empty()).to_mbps();
  const nlohmann::ordered_json pool = summarize_pool(survey.get_node(), options.viewer_mbps);
  if (pool["live_seeders"] > 0) {
    print_result(options.prints_json ? pool.dump(2) + "\n" : format_table(pool));
    return kExitSuccess;
  }
  if (const auto& refusal = survey.get_node().get_refusal()) {
    log_error("a seeder refused the survey: {}", describe_refusal(*refusal));
  } else {
    log_error("no seeder answered within {} s; the first bootstrap address is {}", options.duration_s,
              format_endpoint(access.bootstrap_seeders.front()));
  }
  return kExitFailure;
}

}  // namespace

CommandRunner configure_status_command(CLI::App& parser) {
  const auto options = std::make_shared<StatusOptions>();
  add_access_options(parser, options->access);
  add_number_option(parser, "--duration-s", options->duration_s, 0.1, 600.0,
                    "Length of the survey; allow 1 s per 1,000 seeders");
  add_number_option(parser, "--viewer-mbps", options->viewer_mbps, 0.01, 1000.0,
                    "Wire rate of one viewer; default: 1.125 times the stream's recent rate");
  parser.add_flag("--json", options->prints_json, "Print JSON instead of a table");
  parser.footer(
      "Needs an operator's token. Finds the pool from any one seeder, and takes none of its capacity.\n"
      "Exits with status 1 if no seeder answers.");
  return [options] { return run_status_command(*options); };
}

}  // namespace braidcast
