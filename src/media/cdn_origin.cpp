#include "media/cdn_origin.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "common/error.h"
#include "media/outputs/access_endpoint.h"
#include "media/outputs/media_response.h"
#include "media/outputs/origin_content.h"
#include "runtime/http/http_server.h"

namespace braidcast {
namespace {

constexpr const char* kSecretHeader = "X-Origin-Secret";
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
        access_(config.token),
        server_({"--cdn-origin", config.host, config.port, kMaxConnectionCount, 0, kShutdownTimeout},
                std::bind_front(&Server::handle_request, this)) {}

  [[nodiscard]] std::string get_url() const { return server_.get_url(); }
  AccessEndpoint& get_access_endpoint() { return access_; }

  // Calls a method of the content with the current time and `arguments`.
  auto call_content(auto method, const auto&... arguments) {
    const std::lock_guard lock(mutex_);
    return std::invoke(method, content_, read_clock_(), arguments...);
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
    if (request.path == "/access") return access_.handle_request(request);
    const bool is_playlist = request.path == "/stream.m3u8";
    HttpResponse response = check_http_method(request, "GET")
                                .value_or(is_playlist ? serve_playlist()
                                                      : make_media_segment_response(call_content(
                                                            &OriginContent::find_media_segment, request.path)));
    response.headers.emplace("Access-Control-Allow-Origin", "*");  // The CDN decides who may watch.
    if (response.status == 200) {
      response.headers.emplace("Cache-Control", is_playlist ? kPlaylistCacheControl : kMediaSegmentCacheControl);
    }
    return response;
  }

  HttpResponse serve_playlist() {
    const std::optional<std::string> text = call_content(&OriginContent::format_playlist);
    if (!text) return make_http_error(503, "this origin has not played all of the last seconds of the stream");
    return make_http_response(kPlaylistType, *text);
  }

  std::vector<Sha256Digest> secret_digests_;
  std::function<TimePoint()> read_clock_;
  std::mutex mutex_;
  OriginContent content_;
  AccessEndpoint access_;
  HttpServer server_;
};

CdnOrigin::CdnOrigin(const CdnOriginConfig& config) : server_(std::make_unique<Server>(config)) {}

CdnOrigin::~CdnOrigin() = default;

std::string CdnOrigin::get_playlist_url() const { return server_->get_url() + "stream.m3u8"; }

void CdnOrigin::set_secrets(const std::vector<std::string>& secrets) { server_->set_secrets(secrets); }

void CdnOrigin::set_seeders(std::vector<Endpoint> seeders) {
  server_->get_access_endpoint().set_seeders(std::move(seeders));
}

void CdnOrigin::write_segment(const PlayerSegment& segment, TimePoint due_time) {
  server_->call_content(&OriginContent::add_segment, segment, due_time);
}

void CdnOrigin::end_stream() { server_->call_content(&OriginContent::end_stream); }

void CdnOrigin::confirm_end(TimePoint contact_time) {
  server_->call_content(&OriginContent::confirm_end, contact_time);
}

bool CdnOrigin::is_current() const { return server_->call_content(&OriginContent::is_current); }

}  // namespace braidcast
