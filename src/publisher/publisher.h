#pragma once

#include "protocol/keys.h"
#include "protocol/node.h"
#include "publisher/corruption_flag_table.h"
#include "publisher/epoch_controller.h"
#include "publisher/exit_condition.h"
#include "publisher/handover.h"
#include "publisher/input_sequencer.h"
#include "publisher/progress_monitor.h"
#include "publisher/stream_announcer.h"
#include "publisher/uplink_monitor.h"
#include "publisher/window_mirror.h"
#include "serve/revocation_exchange.h"
#include "serve/server.h"

namespace braidcast {

struct PublisherConfig {
  StreamKey key;
  Secret entropy{};  // Fresh for each process.
  DataRate upload_cap = DataRate::from_mbps(1000);
  Duration unix_time_offset{};  // Unix time minus the node's time.
  // Every publisher stands by while another is active. With this, it also lets the other start first.
  bool is_standby = false;
  Duration live_delay = 4s;                             // The longest that its viewers use.
  Duration segment_duration = kDefaultSegmentDuration;  // The target by which its input is cut.
  bool is_input_finite = false;   // A file or a pipe: it is published from its first byte, and losing any is an error.
  std::optional<InputFile> file;  // The driver reads it by get_read_request, and nothing of it is discarded.
  std::optional<Duration> feed_delay;  // Of the path from the encoder. By default, that of set_input_transport.
  BroadcastId broadcast_id = 0;        // If not 0, it continues only a stream with this ID.
  RevocationStorage* revocation_storage = nullptr;
  // The epoch that an earlier process has saved. Its own epochs are higher, whatever the wall clock says.
  SegmentNumber saved_epoch = 0;
  std::function<void(SegmentNumber)> save_epoch;  // Optional. Called when it learns of a higher epoch or begins one.
  // The same for a bound on the discontinuity counts of all HLS playlists. A new timeline starts at or above it.
  std::uint32_t saved_discontinuity_count = 0;
  std::function<void(std::uint32_t)> save_discontinuity_count;  // Optional. Called about every 20 s.
  // The last segment of an ended stream, as version 0.3.0 has saved it. It does not continue that stream.
  SegmentNumber saved_end_segment = 0;
  // The newest commit that an earlier process has saved, from which it continues after a restart of all servers.
  std::optional<Commit> checkpoint;
  std::function<void(const Commit&)> save_checkpoint;  // Optional. Called up to twice a second.
  // Only for a named stream: the seeders to which it is announced, and the address under which. With port 0, that is
  // the source address that they see.
  std::vector<Endpoint> seeders;
  Endpoint advertised_endpoint;
};

// What has become of the input of a publisher that has finished.
enum class InputOutcome : std::uint8_t {
  kComplete,    // Also for a requested stop without a loss.
  kIncomplete,  // The stream lacks bytes of it, or its end.
  kLate,        // The stream has all of it, but some viewers may have skipped a part.
  kUnknown,     // The publisher has missed the commits that would tell.
};

struct PublisherStatistics {
  SegmentNumber epoch = 0;  // 0 unless active.
  bool is_on_standby = false;
  bool has_input = false;     // Media arrived within the last second.
  bool is_stalled = false;    // Its segments do not reach three seeders in time.
  int live_seeder_count = 0;  // Without those that do not keep up.
  int fed_seeder_count = 0;
  int quorum = 0;
  // Live seeders that have acknowledged the newest published segment. Seeders acknowledge only the current epoch.
  std::optional<int> newest_holder_count;
  std::uint64_t published_count = 0;
  std::uint64_t unpublished_count = 0;  // Discarded segments that a later commit has passed over.
  DataRate stream_rate;
  std::string feed_problem;  // Why a takeover would omit media, or empty.
  ServerStatistics server;
};

// Seals the stream, serves it to some of the seeders, and commits each segment once a quorum holds it.
class Publisher : public Node {
 public:
  Publisher(const PublisherConfig& config, NodeOutput& output);

  // Whether it has enough seeders and is active, or on standby and has to follow the feed. A pipe is first read when
  // this is true.
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] PublisherStatistics get_statistics() const;
  // For a driver that resolves the bootstrap seeders of a named stream again.
  void set_seeders(std::span<const Endpoint> seeders) { announcer_.value().set_seeders(seeders); }
  // For a file. It may change at each finish_segment and timeout.
  [[nodiscard]] ReadRequest get_read_request(TimePoint now) const;
  [[nodiscard]] bool is_input_file() const { return input_config_.file.has_value(); }
  // Whether its input is a file of which nothing remains to be published.
  [[nodiscard]] bool has_completed_file() const {
    return input_config_.file && input_.has_ended && exit_condition_.is_confirmed() && !is_input_unpublished();
  }
  // Valid after the FinishedEvent.
  [[nodiscard]] InputOutcome get_input_outcome() const { return input_outcome_; }
  // The next input begins at the requested `seek_offset` of the file.
  void restart_input() { sequencer_.restart_input(); }

  // Appends to the open segment, or opens one whose first byte arrived at `ingest_time`. A segment must stay within
  // kMaxSegmentSize.
  void append_media(TimePoint now, TimePoint ingest_time, ByteView media);
  // The same for null packets and tables, which do not show that the encoder is working.
  void append_filler(TimePoint now, TimePoint ingest_time, ByteView packets);
  // `duration` is in media time. With is_end_of_stream, a FinishedEvent follows once the seeders have the last commit
  // or another publisher continues the stream.
  void finish_segment(TimePoint now, SegmentFlags flags, Duration duration, MediaTimestamp end_timestamp = 0);
  // Records that media may be missing at the input. No segment may be open. Any estimate above 0 makes it a break.
  void add_input_gap(TimePoint now, const Gap& gap, Junction junction = Junction::kBreak);
  // `delay` is what the transport adds to the feed. Unless it `is_verified`, it cannot show every loss.
  // `flow` and `digest` are the inputs of a FeedIdentity. If it `is_remuxed`, a copy of the feed can have other bytes.
  void set_input_transport(bool is_verified, Duration delay, std::string_view flow = {}, bool is_remuxed = false);
  void record_datagram(TimePoint arrival_time, std::uint64_t digest);
  // Records that packets are missing in the open segment, or else at the start of the next.
  void add_input_loss(TimePoint now);
  // Records that the input holds media back while it checks it for losses, and so is not idle.
  void record_held_input(TimePoint now, TimePoint arrival_time);

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  // Publishes up to the end of the open segment, for which it needs further input, and hands over to a standby.
  void begin_shutdown(TimePoint now) override;

 private:
  void receive_control_message(TimePoint now, const Datagram& datagram);
  void refuse_heartbeat(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat);
  HeartbeatReply handle_heartbeat(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat, bool is_relayed);
  void feed_pipeline(TimePoint now);
  void record_input_arrival(TimePoint now, TimePoint arrival_time);
  void update_input_state(TimePoint now);
  [[nodiscard]] StandbyId get_offered_standby_id(TimePoint now);
  void commit_acknowledged_segments(TimePoint now);
  void check_progress(TimePoint now);
  void keep_connections(TimePoint now);
  void send_notice(TimePoint now, const Notice& notice);
  void update_epoch(TimePoint now);
  void end_epoch(TimePoint now);
  [[nodiscard]] bool has_started_before_newest_commit() const;
  void update_mirror(TimePoint now);
  void update_content(TimePoint now);
  void report_seeder_shortage(TimePoint now);
  void end_input(TimePoint now, MediaTimestamp end_timestamp);
  void update_feed_problem();
  // Returns the timeline from which the next seeder is to send its final commits, if any.
  std::optional<SegmentNumber> request_final_commits(TimePoint now);
  void finish_if_done(TimePoint now);
  // Also returns the error message.
  [[nodiscard]] std::pair<InputOutcome, std::string> assess_input(bool needs_confirmation) const;
  [[nodiscard]] int count_holders(SegmentNumber segment) const { return registry_.count_holders(get_epoch(), segment); }
  // The newest published segment of any epoch that it can serve, or 0.
  [[nodiscard]] SegmentNumber get_newest_held_segment() const;
  [[nodiscard]] ClockReading read_clock(TimePoint now) const;
  [[nodiscard]] SegmentNumber get_epoch() const;
  // Whether the seeders report a publisher with input, and the stream has not ended.
  [[nodiscard]] bool is_stream_running() const;
  // Outside an epoch: whether its input has ended, matches no commit, and no commit of its broadcast has followed its
  // start.
  [[nodiscard]] bool is_input_unpublished() const;
  [[nodiscard]] bool awaits_publication(TimePoint now) const;

  InputConfig input_config_;
  Duration clock_offset_;
  NodeOutput& output_;
  Signer signer_;
  // Of a named stream: the keys whose records it accepts, which differ from its own while a key is replaced.
  std::shared_ptr<std::vector<PublicKey>> signing_keys_ = std::make_shared<std::vector<PublicKey>>();
  MessageKey control_key_;
  DeliveryMeter delivery_meter_;
  Server server_;
  RevocationExchange revocations_;            // So that they outlast the replacement of every seeder's machine.
  std::optional<StreamAnnouncer> announcer_;  // Of a named stream.
  SeederRegistry registry_;
  UplinkMonitor uplink_;
  CorruptionFlagTable corruption_flag_table_{registry_.get_registrations(), output_};
  // A standby then has time to publish the stalled segment.
  ProgressMonitor progress_{input_config_.max_segment_age / 4, registry_, output_};
  Handover handover_;
  ExitCondition exit_condition_{registry_};
  EpochController epoch_controller_;
  SegmentPipeline pipeline_;
  InputSequencer sequencer_{input_config_, pipeline_, output_};
  WindowMirror mirror_;
  SegmentWindow served_own_window_;
  SegmentWindow served_mirror_window_;

  TimePoint start_time_ = kNever;
  TimePoint ready_time_ = kNever;  // When is_ready first held.
  TimePoint next_update_time_ = kDistantPast;
  TimePoint next_renewal_time_ = kDistantPast;
  TimePoint standby_time_ = kDistantPast;  // When it was last on standby.
  InputState input_;
  bool is_input_verified_ = true;
  std::string feed_problem_;
  InputOutcome input_outcome_ = InputOutcome::kComplete;
  TimePoint next_final_request_time_ = kDistantPast;
  TimePoint held_input_time_ = kDistantPast;
  TimePoint lead_start_time_ = kNever;      // Since when a standby has had input, or its end, that is not published.
  SegmentNumber segment_before_input_ = 0;  // The newest published one when the input began.
  TimePoint next_key_warning_time_ = kDistantPast;
  TimePoint next_shortage_warning_time_ = kNever;  // kNever while there are enough seeders.
  bool has_reported_shortage_ = false;
  std::uint64_t published_count_ = 0;
};

}  // namespace braidcast
