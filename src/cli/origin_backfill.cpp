#include "cli/origin_backfill.h"

#include "common/error.h"
#include "media/outputs/origin_content.h"
#include "runtime/logging/log.h"

namespace braidcast {

void OriginBackfill::update_viewer(RoleProcess& process, CdnOrigin& origin, const ViewerConfig& config,
                                   const Viewer& first_viewer, const std::vector<Endpoint>& senders) {
  const ViewerToken& token = first_viewer.get_token();
  const bool is_needed = origin.request_backfill(token.stream_name);
  if (viewer_) {
    if (is_needed) return;
    if (!is_finished_) return viewer_->begin_shutdown();
    return viewer_.reset();
  }
  if (!is_needed) return;
  log_info("the final playlist lacks a segment; fetching the end of the stream again");
  ViewerConfig backfill_config = config;
  backfill_config.token = token;
  backfill_config.entropy = generate_secret();
  backfill_config.viewer_id = first_viewer.get_id();  // So that it displaces no viewer of a token with a limit.
  backfill_config.live_delay += OriginContent::kBackfillDuration;
  backfill_config.releases_early = backfill_config.outlives_stream = true;
  backfill_config.starts_idle = backfill_config.adapts_live_delay = false;
  if (config.transport == Transport::kDatagram && !senders.empty()) backfill_config.bootstrap_seeders = senders;
  is_finished_ = false;
  const auto handle_event = [this, &origin, token](const Event& event) {
    is_finished_ |= std::holds_alternative<FinishedEvent>(event);
    try {
      if (const auto* played = std::get_if<PlayedEvent>(&event))
        origin.add_backfill_segment(make_player_segment(*played, token.content_secret), token.stream_name);
    } catch (const UserError& error) {
      log_warning("{}", error.what());  // One stream's publisher must not end the others.
    }
  };
  viewer_ =
      std::make_unique<HostedNode<Viewer>>(process.get_loop(), process.make_host_config(handle_event), backfill_config);
  viewer_->get_node().adopt_played_epochs(first_viewer);
}

}  // namespace braidcast
