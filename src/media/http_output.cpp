#include "media/http_output.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "media/outputs/browser_feed.h"
#include "media/outputs/media_response.h"
#include "media/outputs/origin_check.h"
#include "media/outputs/page_statistics.h"
#include "media/outputs/stream_hub.h"
#include "media/outputs/web_assets.h"
#include "runtime/http/http_server.h"
#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxConnectionCount = 256;
// A player that is not dropping segments has read the last one by then.
constexpr Duration kShutdownTimeout = PlayerQueue::kMaxLag + 1500ms;
// An HLS player makes a request in each target duration.
constexpr Duration kHlsIdleTimeout = HlsPlaylist::kTargetDuration + 1s;
constexpr Duration kErrorReportDuration = 1s;
constexpr Duration kFirstPlaylistTimeout = 30s;
// The default grows to several seconds of media, which would hide a stalled player from its queue.
constexpr int kSendBufferSize = 128 << 10;

const HttpHeaders kIsolationHeaders{
    {"Content-Security-Policy",
     "default-src 'self'; media-src 'self' blob:; img-src 'self' data:; frame-ancestors 'none'"},
    {"Cross-Origin-Resource-Policy", "same-origin"}};

std::string get_host(const HttpOutputConfig& config) {
  return config.host.empty() ? HttpOutputConfig{}.host : config.host;
}

}  // namespace

class HttpOutput::Server {
 public:
  explicit Server(const HttpOutputConfig& config)
      : origin_check_(get_host(config), config.public_urls),
        demo_controls_(config.demo_controls),
        handle_control_request_(config.handle_control_request),
        server_({"--http", get_host(config), config.port, kMaxConnectionCount, kSendBufferSize, kShutdownTimeout},
                std::bind_front(&Server::handle_request, this)) {}

  ~Server() {
    hub_.close_hub();  // A page then requests the statistics.
    if (was_page_opened_ && statistics_.has_error()) std::this_thread::sleep_for(kErrorReportDuration);
  }

  [[nodiscard]] bool has_hls_player() const { return read_clock() < hls_request_time_.load() + kHlsIdleTimeout; }
  [[nodiscard]] std::string get_url() const { return server_.get_url(); }
  StreamHub& get_hub() { return hub_; }
  PageStatistics& get_statistics() { return statistics_; }

 private:
  HttpResponse handle_request(const HttpRequest& request) {
    HttpResponse response = route_request(request);
    response.headers.insert(kIsolationHeaders.begin(), kIsolationHeaders.end());
    return response;
  }

  HttpResponse route_request(const HttpRequest& request) {
    const std::string& path = request.path;
    const std::string refusal = origin_check_.check_request(
        {request.get_header("Host"), request.get_header("Origin"), request.get_header("Sec-Fetch-Site"),
         request.method == "GET" && path == "/" && request.get_header("Sec-Fetch-Dest") == "document"});
    if (!refusal.empty()) return make_http_error(403, refusal);
    if (handle_control_request_) {
      if (std::optional<HttpResponse> response = handle_control_request_(request)) return *std::move(response);
    }
    for (std::size_t index = 0, count = list_demo_seeders().size(); index < count; ++index) {
      if (path == fmt::format("/demo/seeders/{}/kill", index)) return kill_seeder(request, index);
    }
    if (path.starts_with("/demo/")) return make_http_error(404, "there is no such seeder");
    if (const std::optional<HttpResponse> error = check_http_method(request, "GET")) return *error;
    if (path == "/stream.ts") return serve_stream(request);
    if (path == "/segments") return serve_page_feed(request);
    if (path == "/stream.m3u8" || path.starts_with("/hls/")) {
      hls_request_time_ = read_clock();
      return path == "/stream.m3u8" ? serve_playlist() : make_media_segment_response(hub_.find_media_segment(path));
    }
    if (path == "/statistics.json") {
      was_page_opened_ = true;
      return make_http_response("application/json", statistics_.format_json(hub_.get_program(), list_demo_seeders()));
    }
    return serve_asset(path == "/" ? "index.html" : path.substr(path.starts_with('/') ? 1 : 0));
  }

  static HttpResponse serve_asset(const std::string& name) {
    const auto asset = get_web_assets().find(name);
    if (asset == get_web_assets().end()) return make_http_error(404, "there is no such resource");
    return make_file_response(name, asset->second);
  }

  HttpResponse serve_stream(const HttpRequest& request) {
    using enum StreamHub::StartPoint;
    const bool ends_at_discontinuity = request.get_parameter("until") == "discontinuity";
    const StreamHub::StartPoint default_start = ends_at_discontinuity ? kRecentBreak : kNextKeyframe;
    return serve_player(request, kTransportStreamType,
                        request.get_parameter("start") == "previous" ? kPreviousKeyframe : default_start,
                        [=](const PlayerSegment& segment) {
                          return ends_at_discontinuity && segment.follows_break() ? nullptr : segment.media;
                        });
  }

  HttpResponse serve_page_feed(const HttpRequest& request) {
    const std::vector<std::string> codec_names = absl::StrSplit(request.get_parameter("codecs"), ',');
    return serve_player(request, "application/octet-stream", StreamHub::StartPoint::kPreviousKeyframe,
                        [feed = std::make_shared<BrowserFeed>(codec_names)](const PlayerSegment& segment) {
                          return std::make_shared<const Bytes>(feed->make_record(segment, read_clock()));
                        });
  }

  // `convert_segment` returns the bytes to send, or null to end the response, after which the player may reconnect.
  HttpResponse serve_player(const HttpRequest& request, const std::string& content_type,
                            StreamHub::StartPoint start_point,
                            const std::function<SharedBytes(const PlayerSegment&)>& convert_segment) {
    const std::string client =
        fmt::format("{} {} {}", request.client_address, request.query, request.get_header("User-Agent"));
    const std::shared_ptr<PlayerQueue> queue =
        hub_.add_player(start_point, content_type != kTransportStreamType, client);
    if (!queue) return make_http_error(503, fmt::format("{} players are connected", StreamHub::kMaxPlayerCount));
    const auto poll_piece = [=, this, is_sending = false, has_started = false]() mutable -> std::optional<SharedBytes> {
      if (std::exchange(is_sending, false)) queue->pop_segment();
      if (queue->is_finished()) return nullptr;
      const std::optional<PlayerSegment> segment = queue->wait_for_segment(0s);
      if (!segment || (!has_started && std::chrono::steady_clock::now() < segment->paced_time)) return std::nullopt;
      has_started = true;
      SharedBytes bytes = convert_segment(*segment);
      if (!bytes && !hub_.suspend_player(queue, client)) return std::nullopt;
      is_sending = true;
      return bytes;
    };
    return {.headers = {{"Content-Type", content_type}}, .poll_piece = poll_piece};
  }

  // It waits for the first playlist, because players fail on an error.
  HttpResponse serve_playlist() {
    return {.poll_response = [this, deadline = read_clock() + kFirstPlaylistTimeout]() -> std::optional<HttpResponse> {
      hls_request_time_ = read_clock();
      if (const std::optional<std::string> text = hub_.format_playlist())
        return make_http_response(kPlaylistType, *text);
      if (read_clock() < deadline && !hub_.is_closed()) return std::nullopt;
      return make_http_error(503, "too little of the stream has been played for a playlist");
    }};
  }

  HttpResponse kill_seeder(const HttpRequest& request, std::size_t index) const {
    if (const std::optional<HttpResponse> error = check_http_method(request, "POST")) return *error;
    demo_controls_.kill_seeder(index);
    return {204};
  }

  [[nodiscard]] std::vector<DemoSeeder> list_demo_seeders() const {
    return demo_controls_.list_seeders ? demo_controls_.list_seeders() : std::vector<DemoSeeder>{};
  }

  OriginCheck origin_check_;
  DemoControls demo_controls_;
  std::function<std::optional<HttpResponse>(const HttpRequest&)> handle_control_request_;
  StreamHub hub_;
  PageStatistics statistics_;
  std::atomic<TimePoint> hls_request_time_ = kDistantPast;
  std::atomic<bool> was_page_opened_ = false;
  HttpServer server_;
};

HttpOutput::HttpOutput(const HttpOutputConfig& config) : server_(std::make_unique<Server>(config)) {}

HttpOutput::~HttpOutput() = default;

std::string HttpOutput::get_url() const { return server_->get_url(); }

bool HttpOutput::write_segment(const PlayerSegment& segment) {
  server_->get_statistics().record_outcome(segment.number, "", segment.paced_time);
  return server_->get_hub().write_segment(segment);
}

void HttpOutput::end_stream() { server_->get_hub().end_stream(); }

void HttpOutput::switch_stream() { server_->get_hub().switch_stream(); }

bool HttpOutput::has_hls_player() const { return server_->has_hls_player(); }

std::vector<UndeliveredMedia> HttpOutput::take_undelivered_media() {
  return server_->get_hub().take_undelivered_media();
}

void HttpOutput::report_skip(SegmentNumber segment, const std::string& reason) {
  server_->get_statistics().record_outcome(segment, reason);
}

void HttpOutput::update_statistics(ViewerStatistics statistics, const StreamStatus& status) {
  server_->get_statistics().update_statistics(std::move(statistics), status);
}

void HttpOutput::report_error(const std::string& error) { server_->get_statistics().set_error(error); }

}  // namespace braidcast
