// Publishers with any kind of input, seeders and a viewer, on lossless links in virtual time. Each frame of the
// source states its own index, so tests judge by the bytes.
#pragma once

#include <deque>
#include <map>

#include "media/input_event.h"
#include "publisher/publisher.h"

namespace braidcast {

inline constexpr Duration kFrameDuration = 40ms;
inline constexpr Duration kFirstTimestamp = 1400ms;
inline constexpr Duration kNoTime = Duration::max();

// Times count from the first frame of a feed without lag.
struct PublisherPlan {
  InputKind kind = InputKind::kNetwork;
  Duration start_time = -4s;
  Duration lag{};  // Of a live feed.
  Duration kill_time = kNoTime;
  Duration shutdown_time = kNoTime;
  Duration disconnect_time = kNoTime;  // All of its datagrams are lost until the next time.
  Duration reconnect_time = kNoTime;
  Duration input_duration = 12s;
  std::uint32_t encoder = 0;               // All encoders have the same timestamps.
  Duration loop_duration = 1h;             // The bytes and timestamps repeat after it.
  Duration timestamp_reset_position = 1h;  // Only the timestamps begin again there.
  Duration timestamp_offset{};
  Duration segment_duration = 1s;  // At most 1 s.
  Duration link_delay{};           // In each direction.
  bool is_standby = false;
  bool has_saved_epoch = false;     // It shares the state directory of the earlier publishers.
  bool is_read_in_batches = false;  // A file's reader completes each unpaced request, then waits for one frame.
  std::optional<Duration> feed_delay;
  BroadcastId broadcast_id = 0;
  Duration wall_clock_lead{};
  std::string flow;                   // See InputTransport.
  bool is_rtp = false;                // Each frame is a numbered packet.
  Duration feed_loss_time = kNoTime;  // The frames are lost until the next time, which must be that of a cut.
  Duration feed_return_time = kNoTime;
  Duration encoder_start_position{};  // Its frames state their index from there.
  Duration intro_duration{};          // The first frames are those of encoder 0.
  bool is_feed_loss_detected = true;  // Otherwise only the timestamps jump, as at a splice.
};

struct SuccessionPlan {
  std::vector<PublisherPlan> publishers;
  Duration duration = 20s;
  Duration keyframe_interval = 1s;
  Duration outage_start_time = kNoTime;  // All seeders are killed then, and restart at the next time.
  Duration outage_end_time = kNoTime;
  bool is_outage_pause = false;         // The seeders keep their state instead.
  Duration split_start_time = kNoTime;  // Until the next time, servers reach only those whose index has their parity.
  Duration split_end_time = kNoTime;
  Duration viewer_start_time = -5s;
  Duration viewer_live_delay = 4s;
  Duration publisher_live_delay = 4s;
  bool viewer_outlives_stream = false;
  std::optional<Commit> recorded_commit;  // Of an earlier process of the viewer.
  std::size_t seeder_count = 4;
  bool does_split_include_viewer = false;  // Its index follows those of the publishers and seeders.
  bool do_seeders_keep_state = true;
};

struct SourceFrame {
  std::uint32_t encoder = 0;
  std::int32_t index = 0;
};

struct SuccessionResult {
  struct PlayedFrame {
    SourceFrame frame;
    Duration skipped_duration{};  // Reported since the previous frame.
    Duration time{};
  };
  struct Exit {
    Duration time{};
    std::string error;
    InputOutcome outcome = InputOutcome::kComplete;
  };

  std::vector<PlayedFrame> played_frames;
  Duration skipped_duration{};
  std::vector<GapEvent> gaps;
  bool has_viewer_finished = false;
  std::vector<Commit> commits;
  std::vector<std::uint32_t> commit_encoders;  // One for each commit.
  std::map<std::size_t, Exit> exits;           // By the index of the publisher.
  std::string log;
};

SuccessionResult simulate_succession(const SuccessionPlan& plan);
Duration sum_played_duration(const SuccessionResult& result, std::uint32_t encoder);
Duration sum_published_duration(const SuccessionResult& result);

}  // namespace braidcast
