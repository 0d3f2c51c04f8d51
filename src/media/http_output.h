#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "media/player_segment.h"
#include "runtime/http/http_message.h"
#include "viewer/stream_status.h"

namespace braidcast {

struct DemoSeeder {
  Endpoint endpoint;  // As in SenderStatistics.
  bool is_running = false;
};

// Gives the page a kill button for each seeder. Both functions are called on the HTTP thread, and must not block.
struct DemoControls {
  std::function<std::vector<DemoSeeder>()> list_seeders;
  std::function<void(std::size_t seeder_index)> kill_seeder;  // An index into the result of list_seeders.
};

struct HttpOutputConfig {
  std::string host = "127.0.0.1";        // A name or an address, without brackets. Empty means loopback.
  std::uint16_t port = 0;                // 0 selects a free port.
  DemoControls demo_controls;            // Empty except in the demo.
  std::vector<std::string> public_urls;  // Of the page, behind proxies.
  // Optional. It is called on the HTTP thread, and returns std::nullopt for a path that is not its own.
  std::function<std::optional<HttpResponse>(const HttpRequest&)> handle_control_request;
};

// Serves the player page (/), continuous MPEG-TS (/stream.ts), HLS (/stream.m3u8) and /statistics.json on its own
// threads. All methods are thread-safe, and none waits for a player.
class HttpOutput {
 public:
  // Throws UserError if it cannot listen.
  explicit HttpOutput(const HttpOutputConfig& config);
  // Lets connected players read what is queued, for up to 4 s, and joins the threads.
  ~HttpOutput();

  // Returns the page's address, such as "http://127.0.0.1:8080/".
  [[nodiscard]] std::string get_url() const;

  // Each player has its own queue, which drops as FileOutput does. Returns false if players are connected and all of
  // them dropped the segment; report it as skipped unless another output took it.
  [[nodiscard]] bool write_segment(const PlayerSegment& segment);
  // Ends the responses of continuous players, and the playlist. Another stream may follow.
  void end_stream();
  // The next segment is of another stream. Players continue, as after a restart of the encoder.
  void switch_stream();
  // Whether one waits for the first playlist, or has recently made a request.
  [[nodiscard]] bool has_hls_player() const;
  // As in StreamHub.
  std::vector<UndeliveredMedia> take_undelivered_media();

  // Both feed the page. Update the statistics about every 100 ms.
  void report_skip(SegmentNumber segment, const std::string& reason);
  void update_statistics(ViewerStatistics statistics, const StreamStatus& status);
  // Tells open pages why the viewer exits. Unless `error` is empty, the destructor gives them time to read it.
  void report_error(const std::string& error);

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace braidcast
