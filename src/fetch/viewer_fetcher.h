#pragma once

#include "fetch/edge_verifier.h"
#include "fetch/epoch_gate.h"
#include "fetch/fetcher.h"
#include "fetch/outage_detector.h"
#include "fetch/quality_meter.h"
#include "fetch/reliable/reliable_job_monitor.h"
#include "fetch/reliable/reliable_scheduler.h"
#include "fetch/schedule/request_scheduler.h"
#include "fetch/start_monitor.h"
#include "fetch/viewer_job_monitor.h"

namespace braidcast {

// The Fetcher of a viewer. It paces its jobs to the home link, follows one epoch, and avoids senders that lag.
class ViewerFetcher final : public Fetcher {
 public:
  ViewerFetcher(const FetcherConfig& config, NodeOutput& output, FetchObserver& observer);

  // Keeps the senders with their grants, budgets and estimates. The viewer counts as new until the grants cover the
  // stream of `credential`, so a crowd that moves to a higher bitrate displaces nobody.
  void switch_stream(TimePoint now, const Credential& credential, const Verifier& verifier);

  // Like add_segment. The ingest time of the first byte, which may be a prediction, schedules the early fetch.
  void schedule_segment(TimePoint now, SegmentNumber segment, TimePoint deadline, TimePoint ingest_time);
  void remove_segment(TimePoint now, SegmentNumber segment) override;
  // Removes a segment that does not exist or that another replaces. Unlike remove_segment, it counts as no skip.
  void discard_segment(TimePoint now, SegmentNumber segment) { Fetcher::remove_segment(now, segment); }
  // Like discard_segment. Returns the incomplete parts by index, and empty assemblers for the complete ones.
  std::vector<PartAssembler> extract_segment(TimePoint now, SegmentNumber segment);
  // Treats the part of an added `segment` at the index of `part` as complete. `part` may have another segment number.
  void supply_part(TimePoint now, SegmentNumber segment, const PartPointer& part);
  // Leaves the data packets `packets` of a part to a later call of supply_packets.
  void reserve_packets(SegmentNumber segment, int part_index, PacketMask packets);
  // Stores those of the reserved packets in `part_bytes` that match the part's manifest, and fetches the others.
  void supply_packets(TimePoint now, PacketHeader header, ByteView part_bytes);
  // After this, the next commit is overdue. That is sooner if parts have stopped too.
  [[nodiscard]] TimePoint get_commit_due_time() const;
  // Whether the viewer has played, and the next commit is long overdue.
  [[nodiscard]] bool is_publication_stalled(TimePoint now) const;
  using Fetcher::get_last_packet_time;
  // At once, also while requests to a stalled pool are throttled.
  void poll_all_senders(TimePoint now);
  // When it adopted its epoch.
  [[nodiscard]] TimePoint get_epoch_time() const { return epoch_time_; }
  // The newest that a sender has announced. Its epoch is 0 if there is none.
  [[nodiscard]] const IngestRecord& get_newest_ingest_record() const { return edge_verifier_.get_newest_record(); }

  void set_latest_start_time(TimePoint time) { state_.subscription.latest_start_time = time; }
  void mark_automatic_delay() { state_.has_automatic_delay = true; }
  void add_handshake_rtt(TimePoint now, Duration rtt) { state_.queue_backoff.add_rtt(now, state_, rtt); }
  void hold_sustained_rate() { state_.subscription.profile.hold_sustained_rate(); }
  // Counts a segment for the next report to a sender.
  void report_segment(bool is_played);
  QualityMeter& get_quality_meter() { return quality_meter_; }
  // Returns as many of the unsent counts as the next request of `path` can carry.
  ClientReport take_unsent_report(const Path& path);
  // Whether the viewer has played, or has been granted the whole stream. From then on an overload does not turn it
  // away.
  [[nodiscard]] bool is_playing() const override { return is_playing_; }
  // Makes the viewer a new one, to seeders too.
  void start_session(TimePoint now) {
    is_playing_ = false;
    get_handshaker().start_session(now);
  }
  // The same for a viewer that has found no capacity, which its Hellos then state.
  void start_waiting(TimePoint now) {
    start_session(now);
    get_handshaker().record_waiting();
  }
  void restart_viewer_age(TimePoint now) { get_handshaker().restart_viewer_age(now); }

 private:
  // When media or a new epoch last arrived.
  [[nodiscard]] TimePoint get_progress_time() const { return std::max(get_last_packet_time(), epoch_time_); }
  void update_senders() override;
  JobMonitor& get_job_monitor() override;
  void update_jobs(TimePoint now) override;
  // Returns whether the viewer backs off, and so must create no job.
  bool update_queue_backoff(TimePoint now);
  void send_backoff_poll(TimePoint now);
  void poll_next_sender(TimePoint now);
  void update_reliable_jobs(TimePoint now);
  void send_requests(TimePoint now) override;
  void apply_status(TimePoint now, Path& path) override;
  bool receive_edge(TimePoint now, const Status& status) override;
  bool adopt_epoch(TimePoint now, const SegmentDescriptor& descriptor) override;
  void handle_empty_offer(TimePoint now, const ConnectionOffer& offer) override;
  [[nodiscard]] bool is_other_side(SegmentNumber epoch) const override { return epoch_gate_.is_other_side(epoch); }

  FetchState& state_ = get_mutable_state();
  EdgeVerifier edge_verifier_;
  EpochGate epoch_gate_{state_};
  OutageDetector outage_detector_;
  ViewerJobMonitor job_monitor_{state_, state_.link};
  double phase_;
  RequestScheduler scheduler_{state_, get_job_table(), state_.message_budget, phase_};
  ReliableJobMonitor reliable_monitor_{state_, state_.delivery, state_.window};
  ReliableScheduler reliable_scheduler_{state_, get_job_table(), phase_};
  StartMonitor start_monitor_;
  QualityMeter quality_meter_;
  int unsent_played_count_ = 0;
  int unsent_skipped_count_ = 0;
  TimePoint epoch_time_ = kDistantPast;
  TimePoint uplink_idle_time_ = kDistantPast;
  TimePoint edge_request_time_ = kDistantPast;
  bool is_playing_ = false;
  bool has_urgent_polls_ = false;
};

}  // namespace braidcast
