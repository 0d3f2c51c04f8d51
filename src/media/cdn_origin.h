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
};

// Returns the lines of a --cdn-secret-file. Throws a UserError that contains none of them.
std::vector<std::string> parse_cdn_secrets(std::string_view text);

// Serves cacheable HLS to a CDN, on its own threads. All origins of a stream give the same answer to a request, or an
// error. All methods are thread-safe, and none waits for a client.
class CdnOrigin {
 public:
  // Throws UserError if it cannot listen.
  explicit CdnOrigin(const CdnOriginConfig& config);
  ~CdnOrigin();

  [[nodiscard]] std::string get_playlist_url() const;
  void set_secrets(const std::vector<std::string>& secrets);
  // Those that /access asks.
  void set_seeders(std::vector<Endpoint> seeders);

  // See OriginContent.
  void write_segment(const PlayerSegment& segment, TimePoint due_time);
  void end_stream();
  void confirm_end(TimePoint contact_time);
  [[nodiscard]] bool is_current() const;

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace braidcast
