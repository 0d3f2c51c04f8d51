#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <set>

#include "cli/key_files.h"
#include "cli/role_options.h"
#include "cli/stream_listing.h"
#include "cli/stream_options.h"
#include "cli/viewer_reload.h"
#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/logging/output_check.h"
#include "runtime/loop/core_count.h"
#include "runtime/loop/signal_watcher.h"
#include "runtime/transport/browser_emulator.h"
#include "runtime/transport/browser_tunnels.h"
#include "runtime/transport/websocket_dialer.h"
#include "runtime/viewer/viewer_pool.h"
#include "testbed/check/promise_checker.h"
#include "testbed/lab/load_viewer.h"

namespace braidcast {
namespace {

constexpr int kMaxViewerCount = 1'000'000;
constexpr int kMaxThreadCount = 256;
constexpr double kMaxDurationSeconds = 7 * 24 * 3600;
// Half of what a core can host, which leaves room for lossy links and sockets without UDP_GRO.
constexpr int kDefaultViewersPerThread = 500;
constexpr Duration kProgressInterval = 5s;
// The threshold of the alert BraidcastViewersSkipping.
constexpr double kDefaultMaxSkipRatio = 0.001;

struct LoadOptions {
  ViewerOptions viewer;
  NodeHostConfig host;
  LinkFactory make_link;
  LinkFactory make_browser;
  std::optional<Endpoint> first_endpoint;
  int viewer_count = 0;
  double duration_s = 0;
  std::string report_path;
  bool hashes_all_packets = false;
  int thread_count = 0;
  double join_rate = 1000;
  bool expects_refusals = false;
  double max_skip_ratio = kDefaultMaxSkipRatio;
  std::vector<std::string> stream_prefixes;
  double zipf_exponent = 1;
  double switch_interval_s = 0;
};

// Counts for the progress lines and the exit status. Viewers on all threads update it.
class LoadProgress {
 public:
  explicit LoadProgress(int viewer_count) : unstarted_count_(viewer_count) {}

  enum class ViewerState : std::uint8_t { kJoining, kBlocked, kStarted };

  // `state` belongs to the viewer of `event`.
  void record_event(const Event& event, ViewerState& state) {
    if (std::holds_alternative<PlayedEvent>(event)) {
      ++played_count_;
      if (state == ViewerState::kBlocked) --blocked_count_;
      if (std::exchange(state, ViewerState::kStarted) != ViewerState::kStarted) --unstarted_count_;
    }
    if (const auto* skipped = std::get_if<SkippedEvent>(&event)) skipped_ms_ += skipped->duration / 1ms;
    if (const auto* log = std::get_if<LogEvent>(&event); log && log->level == LogEvent::Level::kWarning) {
      log_once(LogLevel::kWarning, log->message);
      if (state == ViewerState::kJoining) {
        state = ViewerState::kBlocked;
        ++blocked_count_;
      }
    }
    if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event)) {
      log_once(renewal->error.empty() ? LogLevel::kInfo : LogLevel::kWarning,
               renewal->error.empty() ? "the seeders have accepted a new token"
                                      : "keeping the previous token: " + renewal->error);
    }
    if (const auto* finished = std::get_if<FinishedEvent>(&event); finished && !finished->error.empty()) {
      ++failed_count_;
      log_once(LogLevel::kError, finished->error);
    }
  }

  void log_counts() const {
    log_info("{} segments played, {} skipped, {} viewers not started, {} viewers failed", played_count_.load(),
             std::chrono::round<std::chrono::seconds>(skipped_ms_.load() * 1ms).count(), unstarted_count_.load(),
             failed_count_.load());
  }

  [[nodiscard]] std::int64_t get_failed_count() const { return failed_count_; }
  // The viewers that have warned of an obstacle, such as a full pool, and have not started since.
  [[nodiscard]] std::int64_t get_blocked_count() const { return blocked_count_; }
  [[nodiscard]] bool has_played() const { return played_count_ > 0; }

 private:
  static constexpr std::size_t kMaxMessageCount = 20;

  // Thousands of viewers report the same condition.
  void log_once(LogLevel level, const std::string& message) {
    const std::lock_guard lock(mutex_);
    if (messages_.size() < kMaxMessageCount && messages_.insert(message).second) write_log(level, message);
  }

  std::atomic<std::int64_t> played_count_ = 0;
  std::atomic<std::int64_t> skipped_ms_ = 0;  // One report may cover many segments, which last about 1 s each.
  std::atomic<std::int64_t> unstarted_count_;
  std::atomic<std::int64_t> failed_count_ = 0;
  std::atomic<std::int64_t> blocked_count_ = 0;
  std::mutex mutex_;
  std::set<std::string> messages_;
};

int choose_thread_count(const LoadOptions& options) {
  if (options.thread_count > 0) return options.thread_count;
  return std::min(count_usable_cores(), (options.viewer_count - 1) / kDefaultViewersPerThread + 1);
}

void increment_address(Endpoint& endpoint) {
  for (std::size_t index = endpoint.address.size(); index > 0; --index) {
    if (++endpoint.address[index - 1] != 0) return;
  }
}

// One for each stream of the run.
std::vector<ViewerToken> select_stream_tokens(const LoadOptions& options, const ViewerConfig& viewer) {
  if (options.stream_prefixes.empty()) return {viewer.token};
  const std::vector<std::string> prefixes = parse_stream_prefixes(options.stream_prefixes);
  check_stream_prefixes(viewer.token, prefixes);
  NodeHostConfig host = options.host;
  if (options.first_endpoint) host.socket.local_endpoint = *options.first_endpoint;
  host.make_decorator = options.make_browser;
  std::vector<ViewerToken> tokens;
  for (const StreamListEntry& stream : fetch_stream_list(viewer, host, prefixes)) {
    if (stream.is_live) tokens.push_back(select_stream(viewer.token, stream.name));
  }
  const std::size_t min_count = options.switch_interval_s > 0 ? 2 : 1;
  if (tokens.size() < min_count)
    throw UserError("--streams selects {} live streams of the token; expected at least {}", tokens.size(), min_count);
  log_info("the viewers choose among {} live streams", tokens.size());
  return tokens;
}

void run_viewers(const LoadOptions& options, ViewerConfig viewer, LoadStreams& streams,
                 std::deque<RecordCollector>& collectors, LoadProgress& progress) {
  const TimePoint start_time = read_clock();
  const TimePoint end_time = start_time + from_seconds(options.duration_s);
  std::deque<VerifiedPartCache> part_caches;
  while (part_caches.size() < collectors.size()) part_caches.emplace_back(streams.get_tokens());
  Random random(generate_identifier());
  std::vector<ViewerPlan> plans;
  std::optional<Endpoint> local_endpoint = options.first_endpoint;
  for (int index = 0; index < options.viewer_count; ++index) {
    NodeHostConfig host = options.host;
    if (local_endpoint) {
      host.socket.local_endpoint = *local_endpoint;
      increment_address(*local_endpoint);
    }
    host.handle_event = [&progress, state = LoadProgress::ViewerState::kJoining](const Event& event) mutable {
      progress.record_event(event, state);
    };
    VerifiedPartCache* cache = options.hashes_all_packets ? nullptr : &part_caches[index % collectors.size()];
    LinkFactory share_parts;
    if (cache) share_parts = [cache](NodeOutput& output) { return std::make_unique<PartSharingNode>(output, *cache); };
    const ViewerProfile profile{.index = index, .stream_index = streams.draw_stream_index(random).value_or(0)};
    viewer.token = streams.get_tokens()[profile.stream_index];
    const LoadViewer::Config config{
        collectors[index % collectors.size()], streams, cache, profile, start_time, end_time, random.draw_bits()};
    const auto make_recorder = [config](NodeOutput& output) { return std::make_unique<LoadViewer>(output, config); };
    // A browser's link carries QUIC packets. Any other holds references to the shared parts instead of copies.
    host.make_decorator =
        options.make_browser
            ? chain_decorators(options.make_link,
                               chain_decorators(options.make_browser, chain_decorators(share_parts, make_recorder)))
            : chain_decorators(share_parts, chain_decorators(options.make_link, make_recorder));
    plans.push_back({start_time + from_seconds(index / options.join_rate), end_time, viewer, std::move(host)});
  }

  EventLoop loop;
  ViewerPool pool(std::move(plans), static_cast<int>(collectors.size()), [&loop] { loop.request_stop(); });
  const auto renew_token = [&](const ViewerToken& token) {
    if (token.publisher_public_key != viewer.token.publisher_public_key)
      throw UserError("the new token was issued with other keys than the present one");
    for (const ViewerToken& stream_token : streams.get_tokens()) select_stream(token, stream_token.stream_name);
    pool.renew_token(token);
  };
  Reloader reloader(loop, make_viewer_reload({options.viewer.access.token_path, renew_token}));
  const SignalWatcher signal_watcher(
      loop, [&pool] { pool.begin_shutdown(); }, [&] { reloader.request_reload(); });
  Timer progress_timer(loop, [&] {
    progress.log_counts();
    progress_timer.set_deadline(read_clock() + kProgressInterval);
  });
  progress_timer.set_deadline(start_time + kProgressInterval);
  loop.run_until_stopped();
}

int run_load_command(const LoadOptions& options) {
  if ((options.viewer_count - 1) / options.join_rate >= options.duration_s) {
    throw UserError("--join-rate is {} per second; expected {} viewers to join within --duration-s {}",
                    options.join_rate, options.viewer_count, options.duration_s);
  }
  ViewerConfig viewer = make_viewer_config(options.viewer);
  viewer.has_sessions |= options.host.make_tunnel || options.make_browser;
  check_output_format("--report", options.report_path, kJsonReportFormat);
  // Fails now rather than after the run.
  if (!std::ofstream(options.report_path, std::ios::app)) {
    throw UserError("--report {}: cannot open the file: {}", options.report_path, format_errno());
  }
  const GroupLimits limits{.max_skip_ratio = options.max_skip_ratio};
  LoadStreams streams(select_stream_tokens(options, viewer), options.zipf_exponent,
                      from_seconds(options.switch_interval_s));
  std::vector<CheckConfig> check_configs;
  for (const ViewerToken& token : streams.get_tokens()) {
    check_configs.push_back({.stream_name = options.stream_prefixes.empty() ? "" : token.stream_name,
                             .stream_index = static_cast<int>(check_configs.size()),
                             .live_delay = viewer.live_delay,
                             .viewer_groups = {{.name = "load",
                                                .limits = limits,
                                                .expects_refusals = options.expects_refusals,
                                                .exempts_startup = options.expects_refusals}},
                             .content_secret = token.content_secret,
                             .observes_servers = false});
  }
  std::deque<RecordCollector> collectors;
  for (int count = choose_thread_count(options); count > 0; --count) collectors.emplace_back(check_configs);
  LoadProgress progress(options.viewer_count);
  run_viewers(options, viewer, streams, collectors, progress);

  RunRecords records;
  for (RecordCollector& collector : collectors) records.add_records(std::move(collector.get_records()));
  Report report = check_promises(check_configs, std::move(records));
  report.title = fmt::format("load, {} viewers for {} s", options.viewer_count, options.duration_s);
  if (!progress.has_played()) report.exceeded_limits.emplace_back("no viewer played a segment");
  if (const std::int64_t count = progress.get_failed_count()) {
    report.exceeded_limits.push_back(fmt::format("{} viewers failed", count));
  }
  if (report.total.viewer_count < options.viewer_count) {
    report.exceeded_limits.push_back(fmt::format("only {} viewers joined before the end", report.total.viewer_count));
  }
  // The checker expects nothing of a viewer that joined in the last seconds.
  if (const std::int64_t count = progress.get_blocked_count(); count > 0 && !options.expects_refusals) {
    report.exceeded_limits.push_back(fmt::format("{} viewers were refused or reached no seeder", count));
  }
  write_report(report, options.report_path);
  fmt::print(stderr, "{}", format_report_summary(report));
  return report.has_passed() ? kExitSuccess : kExitFailure;
}

}  // namespace

CommandRunner configure_load_command(CLI::App& parser) {
  const auto options = std::make_shared<LoadOptions>();
  add_viewer_options(parser, options->viewer);
  add_number_option(parser, "--viewers", options->viewer_count, 1, kMaxViewerCount, "Viewers, each with its own socket")
      ->required();
  add_number_option(parser, "--duration-s", options->duration_s, 0.1, kMaxDurationSeconds,
                    "Length of the run, unless the stream ends first")
      ->required();
  parser.add_option("--report", options->report_path, "Write the JSON report to this file")
      ->required()
      ->type_name("FILE");
  add_number_option(parser, "--threads", options->thread_count, 1, kMaxThreadCount,
                    "Default: one per 500 viewers, up to one per core");
  add_number_option(parser, "--join-rate", options->join_rate, 0.01, double{kMaxViewerCount},
                    "Viewers that join per second");
  parser.add_flag("--expect-refusals", options->expects_refusals,
                  "What a viewer misses before it starts counts as skipped, but does not fail the run");
  add_number_option(parser, "--max-skip-ratio", options->max_skip_ratio, 0.0, 1.0, "A higher ratio fails the run");
  add_stream_prefixes_option(parser, options->stream_prefixes,
                             "Spread the viewers over the live streams with these prefixes");
  parser.get_option("--streams")->excludes("--stream");
  add_number_option(parser, "--zipf-exponent", options->zipf_exponent, 0.0, 10.0,
                    "The audience of the Nth stream by name is proportional to N to the minus this")
      ->needs("--streams");
  add_number_option(parser, "--switch-every-s", options->switch_interval_s, 0.1, kMaxDurationSeconds,
                    "Mean time between a viewer's switches to another stream")
      ->needs("--streams");
  add_socket_options(parser, options->host.socket);
  const auto set_first_address = [options](const std::string& text) {
    const auto address = parse_ip_address(text);
    if (!address) throw UserError("--first-address is \"{}\"; expected an IP address", text);
    options->first_endpoint = Endpoint{*address};
  };
  parser
      .add_option_function<std::string>("--first-address", set_first_address,
                                        "Viewers bind consecutive local addresses from this one")
      ->type_name("IP")
      ->group("Testing");
  parser.add_flag_callback(
      "--webtransport", [options] { options->host.make_tunnel = make_client_tunnel; }, "Connect as browsers do");
  const auto set_browser = [options](const std::string& name) {
    const ClientProfile profile = name == "firefox" ? ClientProfile::kFirefox : ClientProfile::kChromium;
    options->make_browser = [profile](NodeOutput& output) {
      return std::make_unique<BrowserEmulator>(output, profile);
    };
  };
  parser
      .add_option_function<std::string>("--browser", set_browser,
                                        "Use WebTransport with this browser's acknowledgements and message sizes")
      ->transform(CLI::IsMember({"chromium", "firefox"}, CLI::ignore_case))
      ->excludes("--webtransport");
  parser.add_flag("--hash-all-packets", options->hashes_all_packets,
                  "Do not compare a packet with a verified copy in place of hashing it");
  add_link_option(parser, false, [options](LinkFactory factory) { options->make_link = std::move(factory); });
  parser.footer(
      "Exits with status 1 if a promise was violated, a viewer failed or never started, or too much was skipped.");
  parser.get_option("--websocket-urls")->excludes("--webtransport", "--browser");
  return [options] {
    if (!options->viewer.access.websocket_urls.empty())
      options->host.make_reliable_transport = make_websocket_dialer_factory();
    options->viewer.access.needs_stream = options->stream_prefixes.empty();
    return run_load_command(*options);
  };
}

}  // namespace braidcast
