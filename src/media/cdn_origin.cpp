#include "media/cdn_origin.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <map>

#include "common/error.h"
#include "media/outputs/access_endpoint.h"
#include "media/outputs/media_response.h"
#include "media/outputs/origin_content.h"
#include "protocol/stream_names.h"
#include "runtime/http/http_server.h"

namespace braidcast {
namespace {

constexpr const char* kSecretHeader = "X-Origin-Secret";
constexpr const char* kPlaylistPath = "/stream.m3u8";
constexpr std::size_t kMinSecretSize = 16;
constexpr std::size_t kMaxConnectionCount = 256;
constexpr Duration kShutdownTimeout = 1s;
// Half the target duration, the shortest interval at which a player reloads (RFC 8216, Section 6.3.4).
constexpr const char* kPlaylistCacheControl = "public, max-age=1";
constexpr const char* kMediaSegmentCacheControl = "public, max-age=120, immutable";

Sha256Digest hash_secret(const std::string& secret) { return compute_sha256(Bytes(secret.begin(), secret.end())); }

std::vector<Sha256Digest> hash_secrets(const std::vector<std::string>& secrets) {
  std::vector<Sha256Digest> digests(secrets.size());
  std::ranges::transform(secrets, digests.begin(), hash_secret);
  return digests;
}

// Splits "/NAME/stream.m3u8" or "/NAME/hls/N.ts" after NAME. A name may have the component "hls" too.
std::pair<std::string, std::string> split_path(const std::string& path) {
  const std::size_t size = std::min(path.rfind(path.ends_with(kPlaylistPath) ? kPlaylistPath : "/hls/"), path.size());
  return {path.substr(0, size) + '/', path.substr(size)};
}

}  // namespace

std::vector<std::string> parse_cdn_secrets(std::string_view text) {
  std::vector<std::string> secrets = absl::StrSplit(absl::StripPrefix({text.data(), text.size()}, "\xEF\xBB\xBF"),
                                                    absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  if (secrets.empty()) throw UserError("the file is empty; expected one secret per line");
  for (std::string& secret : secrets) {
    absl::StripAsciiWhitespace(&secret);
    if (secret.size() < kMinSecretSize || !std::ranges::all_of(secret, absl::ascii_isgraph)) {
      throw UserError(
          "a line of {} bytes is not a secret; expected at least {} printable ASCII characters without spaces, "
          "such as the output of \"openssl rand -hex 32\"",
          secret.size(), kMinSecretSize);
    }
  }
  return secrets;
}

class CdnOrigin::Server {
 public:
  explicit Server(const CdnOriginConfig& config)
      : secret_digests_(hash_secrets(config.secrets)),
        read_clock_(config.read_clock),
        root_stream_name_(config.token.stream_name),
        stream_prefixes_(config.stream_prefixes),
        access_(config.token),
        server_({"--cdn-origin", config.host, config.port, kMaxConnectionCount, 0, kShutdownTimeout},
                std::bind_front(&Server::handle_request, this)) {}

  [[nodiscard]] std::string get_url() const { return server_.get_url(); }
  AccessEndpoint& get_access_endpoint() { return access_; }

  // Calls a method of a stream's content with the current time and `arguments`.
  auto call_content(const std::string& stream_name, auto method, const auto&... arguments) {
    const std::lock_guard lock(mutex_);
    return std::invoke(method, contents_[stream_name], read_clock_(), arguments...);
  }

  // The same for a request, which must not add a stream.
  auto query_content(const std::string& stream_name, auto method, const auto&... arguments) {
    const std::lock_guard lock(mutex_);
    const auto entry = contents_.find(stream_name);
    return std::invoke(method, entry == contents_.end() ? empty_content_ : entry->second, read_clock_(), arguments...);
  }

  void remove_stream(const std::string& stream_name) {
    const std::lock_guard lock(mutex_);
    contents_.erase(stream_name);
  }

  void set_secrets(const std::vector<std::string>& secrets) {
    const std::lock_guard lock(mutex_);
    secret_digests_ = hash_secrets(secrets);
  }

 private:
  bool is_secret(const std::string& text) {
    const std::lock_guard lock(mutex_);
    // The time to compare digests reveals nothing about a secret.
    return std::ranges::count(secret_digests_, hash_secret(text)) > 0;
  }

  HttpResponse handle_request(const HttpRequest& request) {
    if (!is_secret(request.get_header(kSecretHeader))) {
      return make_http_error(403, fmt::format("expected a line of --cdn-secret-file in {}", kSecretHeader));
    }
    if (request.path == "/access") return check_access(request);
    const auto [directory, resource] = split_path(request.path);
    const bool is_playlist = resource == kPlaylistPath;
    HttpResponse response = check_http_method(request, "GET").value_or(serve_resource(directory, resource));
    response.headers.emplace("Access-Control-Allow-Origin", "*");  // The CDN decides who may watch.
    if (response.status == 200) {
      response.headers.emplace("Cache-Control", is_playlist ? kPlaylistCacheControl : kMediaSegmentCacheControl);
    }
    return response;
  }

  // `directory` is "/" or "/NAME/". A directory above served streams has no content, and lists them.
  [[nodiscard]] std::optional<std::string> find_stream_name(const std::string& directory) const {
    if (!directory.starts_with('/') || !directory.ends_with('/')) return std::nullopt;
    const std::string name = directory == "/" ? root_stream_name_ : directory.substr(1, directory.size() - 2);
    if (directory != "/" && !is_valid_stream_name(name)) return std::nullopt;
    const bool is_served =
        stream_prefixes_.empty() ? name == root_stream_name_ : has_any_stream_prefix(name, stream_prefixes_);
    const auto is_below_name = [&](const std::string& prefix) { return prefix.starts_with(name + '/'); };
    return is_served || std::ranges::any_of(stream_prefixes_, is_below_name) ? std::optional(name) : std::nullopt;
  }

  HttpResponse check_access(const HttpRequest& request) {
    const std::string directory = request.get_parameter("directory");
    // A CDN that does not name the stream would let one stream's credential open all others.
    if (directory.empty() && !stream_prefixes_.empty())
      return make_http_error(503, "the parameter directory is missing; an origin with --streams expects /NAME/");
    const std::optional<std::string> name = find_stream_name(directory.empty() ? "/" : directory);
    if (!name) return make_http_error(403, "the parameter directory names no stream of this origin");
    return access_.handle_request(request, *name);
  }

  HttpResponse serve_resource(const std::string& directory, const std::string& resource) {
    const std::optional<std::string> name = find_stream_name(directory);
    if (!name) return make_http_error(404, "this origin serves no such stream");
    if (resource != kPlaylistPath)
      return make_media_segment_response(query_content(*name, &OriginContent::find_media_segment, resource));
    const std::optional<std::string> text = query_content(*name, &OriginContent::format_playlist);
    if (text) return make_http_response(kPlaylistType, *text);
    std::string message = "this origin has not played all of the last seconds of the stream";
    // A page that reaches no seeder finds its token's streams here. The root is open to tokens that cover no other.
    if (directory != "/" && !stream_prefixes_.empty()) message += "\nLive streams:" + list_live_streams(*name + '/');
    return make_http_error(503, message);
  }

  // Returns each name that starts with `prefix`, after a space.
  std::string list_live_streams(const std::string& prefix) {
    const std::lock_guard lock(mutex_);
    std::string names;
    for (auto& [name, content] : contents_) {
      if (name.starts_with(prefix) && content.is_live(read_clock_())) names += ' ' + name;
    }
    return names;
  }

  std::vector<Sha256Digest> secret_digests_;
  std::function<TimePoint()> read_clock_;
  std::string root_stream_name_;
  std::vector<std::string> stream_prefixes_;
  std::mutex mutex_;
  std::map<std::string, OriginContent> contents_;
  OriginContent empty_content_;
  AccessEndpoint access_;
  HttpServer server_;
};

CdnOrigin::CdnOrigin(const CdnOriginConfig& config) : server_(std::make_unique<Server>(config)) {}

CdnOrigin::~CdnOrigin() = default;

std::string CdnOrigin::get_playlist_url() const { return server_->get_url() + "stream.m3u8"; }

void CdnOrigin::set_secrets(const std::vector<std::string>& secrets) { server_->set_secrets(secrets); }

void CdnOrigin::set_token(const ViewerToken& token) { server_->get_access_endpoint().set_token(token); }

void CdnOrigin::set_seeders(std::vector<Endpoint> seeders) {
  server_->get_access_endpoint().set_seeders(std::move(seeders));
}

void CdnOrigin::write_segment(const PlayerSegment& segment, TimePoint due_time, const std::string& stream_name) {
  server_->call_content(stream_name, &OriginContent::add_segment, segment, due_time);
}

void CdnOrigin::end_stream(const std::string& stream_name) {
  server_->call_content(stream_name, &OriginContent::end_stream);
}

void CdnOrigin::confirm_end(TimePoint contact_time, const std::string& stream_name) {
  server_->call_content(stream_name, &OriginContent::confirm_end, contact_time);
}

bool CdnOrigin::request_backfill(const std::string& stream_name) {
  return server_->query_content(stream_name, &OriginContent::request_backfill);
}

void CdnOrigin::add_backfill_segment(const PlayerSegment& segment, const std::string& stream_name) {
  server_->query_content(stream_name, &OriginContent::add_backfill_segment, segment);
}

bool CdnOrigin::is_current(const std::string& stream_name) const {
  return server_->query_content(stream_name, &OriginContent::is_current);
}

void CdnOrigin::remove_stream(const std::string& stream_name) { server_->remove_stream(stream_name); }

}  // namespace braidcast
