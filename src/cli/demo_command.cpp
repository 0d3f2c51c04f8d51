#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "cli/demo_site.h"
#include "cli/page_config.h"
#include "cli/role_options.h"
#include "cli/standard_output.h"
#include "cli/watch_session.h"
#include "runtime/address/socket_address.h"
#include "testbed/lab/demo_pool.h"

namespace braidcast {
namespace {

constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kTerminalRedrawInterval = 500ms;
constexpr Duration kFileRedrawInterval = 2s;
constexpr std::size_t kShownEventCount = 4;
// The demo leaves the pool alone while a person has already killed this many seeders.
constexpr std::size_t kMaxDownSeederCount = 2;
constexpr const char* kViewerLink = "loss_percent=1,rtt_ms=20,jitter_ms=3";
constexpr const char* kClearScreen = "\033[H\033[J";

struct DemoOptions {
  std::string input_location;
  std::string http_address = "127.0.0.1:0";
  int kill_interval_s = 15;
  std::string browser_directory;
};

class Demo {
 public:
  explicit Demo(const DemoOptions& options)
      : kill_interval_(options.kill_interval_s * 1s),
        pool_(key_, options.input_location),
        session_(make_watch_config(options)),
        update_timer_(session_.get_loop(), [this] { update_demo(); }) {
    if (options.browser_directory.empty()) return;
    PageConfig config{list_endpoints()};
    for (const Endpoint& seeder : config.seeders) config.websocket_urls.push_back({"127.0.0.1", seeder.port, false});
    site_.emplace(options.browser_directory, format_page_config(config, derive_seeder_key(key_)));
  }

  int run_until_finished() {
    if (!is_terminal_) print_result(format_instructions());
    update_timer_.set_deadline(start_time_);
    const bool is_successful = session_.run_until_finished();
    std::cerr << failure_.value_or("");
    return is_successful && !failure_ ? kExitSuccess : kExitFailure;
  }

 private:
  [[nodiscard]] std::vector<Endpoint> list_endpoints() const {
    std::vector<Endpoint> endpoints(DemoPool::kSeederCount);
    for (std::size_t index = 0; index < endpoints.size(); ++index) endpoints[index] = pool_.get_endpoint(index);
    return endpoints;
  }

  WatchConfig make_watch_config(const DemoOptions& options) {
    const HostAndPort address = parse_host_and_port("--http", options.http_address);
    const auto list_seeders = [this] {
      std::vector<DemoSeeder> seeders(DemoPool::kSeederCount);
      for (std::size_t index = 0; index < seeders.size(); ++index)
        seeders[index] = {pool_.get_endpoint(index), pool_.is_running(index)};
      return seeders;
    };
    WatchConfig config{.role = {.host = {.make_decorator = make_viewer_link_factory(kViewerLink)}},
                       .viewer = {.token = token_},
                       .http = HttpOutputConfig{address.host, address.port, {list_seeders, [this](std::size_t index) {
                                                                               pool_.request_kill(index);
                                                                             }}}};
    config.viewer.bootstrap_seeders = list_endpoints();
    return config;
  }

  [[nodiscard]] std::string format_instructions() const {
    return fmt::format(
        "Page, with a kill button for each seeder: {0}\n"
        "Player: ffplay -analyzeduration 200000 -thread_type slice -recv_buffer_size 65536 {0}stream.ts\n"
        "    or: mpv --profile=low-latency --cache=no --stream-lavf-o=recv_buffer_size=65536 --loop-playlist "
        "'{0}stream.ts?until=discontinuity'\n"
        "{1}Press Ctrl-C to stop.\n",
        session_.get_url(),
        site_ ? fmt::format("A fan's link, which pulls from the seeders itself: {0}#{1}\n"
                            "The same over WebSocket, as on a television: {0}?transport=websocket#{1}\n",
                            site_->get_url(), format_key(token_))
              : "");
  }

  [[nodiscard]] std::string format_table(const ViewerStatistics& statistics) const {
    std::string text =
        fmt::format("\n{:<17}{:<11}{:>8}{:>8}{:>12}\n", "seeder", "state", "Mbit/s", "loss", "round trip");
    for (std::size_t index = 0; index < DemoPool::kSeederCount; ++index) {
      const auto sender = std::ranges::find(statistics.senders, pool_.get_endpoint(index), &SenderStatistics::endpoint);
      const bool is_sender = sender != statistics.senders.end();
      const char* state = "idle";
      if (is_sender) state = sender->is_suspected ? "suspected" : "sending";
      text += fmt::format("{:<17}{:<11}", format_endpoint(pool_.get_endpoint(index)),
                          pool_.is_running(index) ? state : "killed");
      if (is_sender) {
        text += fmt::format("{:8.2f}{:7.1f}%{:9.0f} ms", sender->receive_rate.to_mbps(), sender->loss * 100,
                            to_milliseconds(sender->rtt));
      }
      text += '\n';
    }
    text += fmt::format("played {} segments, skipped {}, delay {:.1f} s\n", statistics.played_count,
                        statistics.skipped_count, to_seconds(statistics.playout_delay));
    for (const std::string& event : events_) text += event;
    return text;
  }

  void kill_busiest_sender(const ViewerStatistics& statistics) {
    const auto busiest = std::ranges::max_element(statistics.senders, {}, &SenderStatistics::receive_rate);
    std::size_t down_count = 0;
    for (std::size_t index = 0; index < DemoPool::kSeederCount; ++index) down_count += !pool_.is_running(index);
    if (busiest == statistics.senders.end() || down_count >= kMaxDownSeederCount) return;
    for (std::size_t index = 0; index < DemoPool::kSeederCount; ++index) {
      if (pool_.get_endpoint(index) == busiest->endpoint) pool_.request_kill(index);
    }
  }

  void update_demo() {
    const TimePoint now = read_clock();
    update_timer_.set_deadline(now + kUpdateInterval);
    failure_ = pool_.poll_failure();
    if (failure_) return session_.get_loop().request_stop();
    const ViewerStatistics statistics = session_.get_statistics();
    if (kill_interval_ > 0s && now - last_kill_time_ >= kill_interval_) {
      last_kill_time_ = now;
      kill_busiest_sender(statistics);
    }
    for (const std::string& line : pool_.update_seeders(now)) {
      events_.push_back(fmt::format("{:6.1f} s  {}\n", to_seconds(now - start_time_), line));
      if (events_.size() > kShownEventCount) events_.pop_front();
    }
    if (now < redraw_time_) return;
    redraw_time_ = now + (is_terminal_ ? kTerminalRedrawInterval : kFileRedrawInterval);
    print_result((is_terminal_ ? kClearScreen + format_instructions() : "") + format_table(statistics));
    if (!is_terminal_) events_.clear();
  }

  const bool is_terminal_ = isatty(STDOUT_FILENO) == 1;
  const PublisherKey key_{generate_secret()};
  const ViewerToken token_ = issue_viewer_token(key_, 0, 0, {""});
  const TimePoint start_time_ = read_clock();
  const Duration kill_interval_;
  DemoPool pool_;
  WatchSession session_;
  Timer update_timer_;
  std::optional<DemoSite> site_;
  TimePoint last_kill_time_ = start_time_;
  TimePoint redraw_time_ = start_time_;
  std::deque<std::string> events_;
  std::optional<std::string> failure_;
};

}  // namespace

CommandRunner configure_demo_command(CLI::App& parser) {
  const auto options = std::make_shared<DemoOptions>();
  parser
      .add_option("--input", options->input_location, "As for \"braidcast publish\"; default: an ffmpeg test picture")
      ->type_name("INPUT");
  parser.add_option("--http", options->http_address, "Address of the page; default: a free loopback port")
      ->type_name("HOST:PORT");
  parser
      .add_option("--browser-directory", options->browser_directory, "Also serve the browser viewer from these files")
      ->type_name("DIR");
  add_number_option(parser, "--kill-interval-s", options->kill_interval_s, 0, 86'400,
                    "Kill the busiest sender this often; 0 for never");
  parser.footer("Runs a publisher, 8 seeders on emulated lossy links and a viewer on this machine, until Ctrl-C.");
  return [options] { return Demo(*options).run_until_finished(); };
}

}  // namespace braidcast
