#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/endpoint.h"
#include "media/player_segment.h"
#include "protocol/keys.h"
#include "runtime/loop/clock.h"

namespace braidcast {

struct CdnOriginConfig {
  std::string host;
  std::uint16_t port = 0;            // 0 selects a free port.
  std::vector<std::string> secrets;  // A request must carry one of them.
  std::function<TimePoint()> read_clock = braidcast::read_clock;
  ViewerToken token;  // With which it asks the seeders about credentials.
  // It serves the streams with these prefixes. Without any, it serves that of `token`, also in the root directory.
  std::vector<std::string> stream_prefixes;
};

// Returns the lines of a --cdn-secret-file. Throws a UserError that contains none of them.
std::vector<std::string> parse_cdn_secrets(std::string_view text);

// Serves cacheable HLS to a CDN, on its own threads, with each stream in the directory of its name. All origins of a
// stream give the same answer to a request, or an error. All methods are thread-safe, and none waits for a client.
class CdnOrigin {
 public:
  // Throws UserError if it cannot listen.
  explicit CdnOrigin(const CdnOriginConfig& config);
  ~CdnOrigin();

  [[nodiscard]] std::string get_playlist_url() const;
  void set_secrets(const std::vector<std::string>& secrets);
  void set_token(const ViewerToken& token);
  // Those that /access asks.
  void set_seeders(std::vector<Endpoint> seeders);

  // See OriginContent.
  void write_segment(const PlayerSegment& segment, TimePoint due_time, const std::string& stream_name = {});
  void end_stream(const std::string& stream_name = {});
  void confirm_end(TimePoint contact_time, const std::string& stream_name = {});
  bool request_backfill(const std::string& stream_name);
  void add_backfill_segment(const PlayerSegment& segment, const std::string& stream_name);
  [[nodiscard]] bool is_current(const std::string& stream_name = {}) const;
  void remove_stream(const std::string& stream_name);

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace braidcast
