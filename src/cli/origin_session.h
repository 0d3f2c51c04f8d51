#pragma once

#include <map>

#include "cli/watch_session.h"
#include "runtime/address/host_resolver.h"

namespace braidcast {

// A CDN origin for all streams with some prefixes. It lists them every second, and runs one viewer for each.
class OriginSession {
 public:
  // Requires `config.cdn_origin` with `stream_prefixes`, and no other output. Throws UserError.
  explicit OriginSession(const WatchConfig& config);

  // Returns false if the seeders have refused the token.
  bool run_until_finished();

 private:
  struct Stream {
    std::unique_ptr<HostedNode<Viewer>> viewer;
    ReleaseGate release_gate;
    OriginBackfill backfill;
    TimePoint activity_time;  // When it was last listed or played.
    bool is_live = false;
    bool is_finished = false;
    std::uint64_t played_count = 0;
    std::uint64_t skipped_count = 0;
  };

  [[nodiscard]] std::unique_ptr<HostedNode<Viewer>> start_viewer(ViewerConfig config, EventHandler handle_event);
  void handle_list_event(const Event& event);
  void add_streams(const std::vector<StreamListEntry>& entries);
  void handle_stream_event(const std::string& name, Stream& stream, const Event& event);
  void renew_token(const ViewerToken& token);
  // For the token that the seeders have accepted from `lister_`.
  void apply_token();
  void update_streams();
  [[nodiscard]] bool is_isolated() const;
  void begin_shutdown();
  [[nodiscard]] MonitorSnapshot take_snapshot();

  WatchConfig config_;
  RoleProcess process_;
  CdnOrigin origin_;
  std::vector<Endpoint> seeders_;       // The bootstrap seeders, and the senders of all streams.
  TimePoint list_time_ = kDistantPast;  // Of the last answer.
  std::map<std::string, Stream> streams_;
  std::unique_ptr<HostedNode<Viewer>> lister_;
  HostResolver resolver_;
  Timer update_timer_;
};

}  // namespace braidcast
