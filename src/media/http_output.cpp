#include "media/http_output.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "media/outputs/browser_feed.h"
#include "media/outputs/http_server.h"
#include "media/outputs/origin_check.h"
#include "media/outputs/page_statistics.h"
#include "media/outputs/stream_hub.h"
#include "media/outputs/web_assets.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxConnectionCount = StreamHub::kMaxPlayerCount + 16;
constexpr Duration kFirstPlaylistTimeout = 30s;
// The default grows to several seconds of media, which would hide a stalled player from its queue.
constexpr int kSendBufferSize = 128 << 10;

const httplib::Headers kIsolationHeaders{
    {"Content-Security-Policy",
     "default-src 'self'; media-src 'self' blob:; img-src 'self' data:; frame-ancestors 'none'"},
    {"Cross-Origin-Resource-Policy", "same-origin"}};

const std::map<std::string_view, std::string> kContentTypes{
    {".css", "text/css"}, {".html", "text/html; charset=utf-8"}, {".js", "text/javascript"}, {".svg", "image/svg+xml"}};

std::string get_host(const HttpOutputConfig& config) {
  return config.host.empty() ? HttpOutputConfig{}.host : config.host;
}

}  // namespace

class HttpOutput::Server {
 public:
  explicit Server(const HttpOutputConfig& config)
      : origin_check_(get_host(config), config.public_urls),
        demo_controls_(config.demo_controls),
        server_({get_host(config), config.port, kMaxConnectionCount, kSendBufferSize},
                std::bind_front(&Server::handle_request, this)) {}

  ~Server() { hub_.close_hub(); }

  [[nodiscard]] std::string get_url() const { return server_.get_url(); }
  StreamHub& get_hub() { return hub_; }
  PageStatistics& get_statistics() { return statistics_; }

 private:
  void handle_request(const httplib::Request& request, httplib::Response& response) {
    response.headers.insert(kIsolationHeaders.begin(), kIsolationHeaders.end());
    const std::string& path = request.path;
    const std::string refusal = origin_check_.check_request(
        {request.get_header_value("Host"), request.get_header_value("Origin"),
         request.get_header_value("Sec-Fetch-Site"),
         request.method == "GET" && path == "/" && request.get_header_value("Sec-Fetch-Dest") == "document"});
    if (!refusal.empty()) return server_.set_error(response, 403, refusal);
    for (std::size_t index = 0, count = list_demo_seeders().size(); index < count; ++index) {
      if (path == fmt::format("/demo/seeders/{}/kill", index)) return kill_seeder(request, response, index);
    }
    if (path.starts_with("/demo/")) return server_.set_error(response, 404, "there is no such seeder");
    if (!server_.require_method(request, response, "GET")) return;
    if (path == "/stream.ts") return serve_stream(request, response);
    if (path == "/segments") return serve_page_feed(request, response);
    if (path == "/stream.m3u8") return serve_playlist(response);
    if (path.starts_with("/hls/")) return server_.set_media_segment(response, hub_.find_media_segment(path));
    if (path == "/statistics.json") {
      return server_.set_content(response, "application/json",
                                 statistics_.format_json(hub_.get_program(), list_demo_seeders()));
    }
    serve_asset(response, path == "/" ? "index.html" : path.substr(path.starts_with('/') ? 1 : 0));
  }

  void serve_asset(httplib::Response& response, const std::string& name) {
    const auto asset = get_web_assets().find(name);
    if (asset == get_web_assets().end()) return server_.set_error(response, 404, "there is no such resource");
    server_.set_content(response, kContentTypes.at(name.substr(name.rfind('.'))), asset->second);
  }

  void serve_stream(const httplib::Request& request, httplib::Response& response) {
    using enum StreamHub::StartPoint;
    const bool ends_at_discontinuity = request.get_param_value("until") == "discontinuity";
    const StreamHub::StartPoint default_start = ends_at_discontinuity ? kRecentBreak : kNextKeyframe;
    serve_player(request, response, kTransportStreamType,
                 request.get_param_value("start") == "previous" ? kPreviousKeyframe : default_start,
                 [=](const PlayerSegment& segment) {
                   return ends_at_discontinuity && segment.follows_break() ? nullptr : segment.media;
                 });
  }

  void serve_page_feed(const httplib::Request& request, httplib::Response& response) {
    const std::vector<std::string> codec_names = absl::StrSplit(request.get_param_value("codecs"), ',');
    serve_player(request, response, "application/octet-stream", StreamHub::StartPoint::kPreviousKeyframe,
                 [this, feed = std::make_shared<BrowserFeed>(codec_names)](const PlayerSegment& segment) {
                   return std::make_shared<const Bytes>(feed->make_record(segment, statistics_.get_segment_age()));
                 });
  }

  // `convert_segment` returns the bytes to send, or null to end the response.
  void serve_player(const httplib::Request& request, httplib::Response& response, const std::string& content_type,
                    StreamHub::StartPoint start_point,
                    const std::function<SharedBytes(const PlayerSegment&)>& convert_segment) {
    const std::shared_ptr<PlayerQueue> queue = hub_.add_player(start_point);
    if (!queue) {
      return server_.set_error(response, 503, fmt::format("{} players are connected", StreamHub::kMaxPlayerCount));
    }
    HttpServer::set_stream(request, response, content_type, [=, this](httplib::DataSink& sink) {
      while (!queue->is_finished()) {
        const std::optional<PlayerSegment> segment = queue->wait_for_segment(HttpServer::kWriteTimeout);
        if (!segment) {
          if (!HttpServer::is_connected(sink)) return false;
          continue;
        }
        const SharedBytes bytes = convert_segment(*segment);
        if (!bytes) break;
        if (!server_.send_bytes(sink, *bytes)) return false;
        queue->pop_segment();
      }
      return true;
    });
  }

  void serve_playlist(httplib::Response& response) {
    const std::optional<std::string> text = hub_.wait_for_playlist(kFirstPlaylistTimeout);
    if (!text) return server_.set_error(response, 503, "too little of the stream has been played for a playlist");
    server_.set_content(response, kPlaylistType, *text);
  }

  void kill_seeder(const httplib::Request& request, httplib::Response& response, std::size_t index) {
    if (!server_.require_method(request, response, "POST")) return;
    demo_controls_.kill_seeder(index);
    response.status = 204;
  }

  [[nodiscard]] std::vector<DemoSeeder> list_demo_seeders() const {
    return demo_controls_.list_seeders ? demo_controls_.list_seeders() : std::vector<DemoSeeder>{};
  }

  OriginCheck origin_check_;
  DemoControls demo_controls_;
  StreamHub hub_;
  PageStatistics statistics_;
  HttpServer server_;
};

HttpOutput::HttpOutput(const HttpOutputConfig& config) : server_(std::make_unique<Server>(config)) {}

HttpOutput::~HttpOutput() = default;

std::string HttpOutput::get_url() const { return server_->get_url(); }

bool HttpOutput::write_segment(const PlayerSegment& segment) {
  server_->get_statistics().record_outcome(segment.number, "");
  return server_->get_hub().write_segment(segment);
}

void HttpOutput::end_stream() { server_->get_hub().end_stream(); }

void HttpOutput::report_skip(SegmentNumber segment, const std::string& reason) {
  server_->get_statistics().record_outcome(segment, reason);
}

void HttpOutput::update_statistics(ViewerStatistics statistics, const StreamStatus& status) {
  server_->get_statistics().update_statistics(std::move(statistics), status);
}

}  // namespace braidcast
