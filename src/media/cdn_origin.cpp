#include "media/cdn_origin.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "common/error.h"
#include "media/outputs/hls_playlist.h"
#include "media/outputs/http_server.h"
#include "media/outputs/table_cache.h"

namespace braidcast {
namespace {

constexpr const char* kSecretHeader = "X-Origin-Secret";
constexpr std::size_t kMinSecretSize = 16;
constexpr std::size_t kMaxConnectionCount = 128;
// An origin that has played nothing for this long may be cut off, so the CDN should ask another.
constexpr Duration kMaxPlaylistAge = 1500ms;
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
    if (secret.size() < kMinSecretSize || !std::ranges::all_of(secret, absl::ascii_isgraph) ||
        secret.find('%') != std::string::npos) {  // httplib percent-decodes header values.
      throw UserError(
          "a line of {} bytes is not a secret; expected at least {} printable ASCII characters without spaces or %, "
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
        server_({config.host, config.port, kMaxConnectionCount}, std::bind_front(&Server::handle_request, this)) {}

  [[nodiscard]] std::string get_url() const { return server_.get_url(); }

  void write_segment(const PlayerSegment& segment, const GroupPosition& position) {
    const std::lock_guard lock(mutex_);
    playlist_.append_segment(segment, position, table_cache_.find_missing_tables(*segment.media));
    write_time_ = read_clock_();
  }

  void end_stream() {
    const std::lock_guard lock(mutex_);
    playlist_.end_stream();
  }

 private:
  void handle_request(const httplib::Request& request, httplib::Response& response) {
    // The time to compare digests reveals nothing about a secret.
    if (std::ranges::count(secret_digests_, hash_secret(request.get_header_value(kSecretHeader))) == 0) {
      return server_.set_error(response, 403, fmt::format("expected a line of --cdn-secret-file in {}", kSecretHeader));
    }
    response.set_header("Access-Control-Allow-Origin", "*");  // The CDN decides who may watch.
    if (!server_.require_method(request, response, "GET")) return;
    const std::lock_guard lock(mutex_);
    if (request.path == "/stream.m3u8") return serve_playlist(response);
    server_.set_media_segment(response, playlist_.find_media_segment(request.path));
    if (response.status == 200) response.set_header("Cache-Control", kMediaSegmentCacheControl);
  }

  void serve_playlist(httplib::Response& response) const {
    const std::optional<std::string> text = playlist_.format_playlist();
    if (!text || (!playlist_.has_ended() && read_clock_() - write_time_ > kMaxPlaylistAge)) {
      return server_.set_error(response, 503, "this origin has not played all of the last seconds of the stream");
    }
    response.set_header("Cache-Control", kPlaylistCacheControl);
    server_.set_content(response, kPlaylistType, *text);
  }

  std::vector<Sha256Digest> secret_digests_;
  std::function<std::chrono::steady_clock::time_point()> read_clock_;
  std::mutex mutex_;
  HlsPlaylist playlist_;
  TableCache table_cache_;
  std::chrono::steady_clock::time_point write_time_;
  HttpServer server_;
};

CdnOrigin::CdnOrigin(const CdnOriginConfig& config) : server_(std::make_unique<Server>(config)) {}

CdnOrigin::~CdnOrigin() = default;

std::string CdnOrigin::get_playlist_url() const { return server_->get_url() + "stream.m3u8"; }

void CdnOrigin::write_segment(const PlayerSegment& segment, const GroupPosition& position) {
  server_->write_segment(segment, position);
}

void CdnOrigin::end_stream() { server_->end_stream(); }

}  // namespace braidcast
