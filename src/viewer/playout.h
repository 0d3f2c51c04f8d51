#pragma once

#include <memory>

#include "viewer/delay_controller.h"
#include "viewer/keyframe_gate.h"
#include "viewer/part_reuse.h"
#include "viewer/preroll.h"
#include "viewer/release_guard.h"
#include "viewer/skip_reporter.h"
#include "viewer/start_lead.h"
#include "viewer/start_selector.h"

namespace braidcast {

// Has the segments of the timeline fetched, and plays each at its deadline or reports it as skipped.
class Playout {
 public:
  // See ViewerConfig for the last three.
  Playout(Duration live_delay, const Secret& content_secret, ViewerFetcher& fetcher, NodeOutput& output,
          bool outlives_stream = false, bool releases_early = false, bool adapts_live_delay = false)
      : schedule_(live_delay),
        delay_controller_(adapts_live_delay ? std::make_unique<DelayController>(live_delay) : nullptr),
        outlives_stream_(outlives_stream),
        releases_early_(releases_early),
        fetcher_(fetcher),
        output_(output),
        part_reuse_(content_secret, timeline_, fetcher) {}

  // For a recorder, before any other call. It plays nothing that precedes `cursor`, and reports what follows it.
  void resume_from_cursor(const PlaybackCursor& cursor);
  // Before any other call. It may then start before the newest epoch, with the clock that `other` had for the previous.
  void adopt_played_epochs(const Playout& other) { adopted_clock_offsets_ = other.played_clock_offsets_; }
  // For a switch, before any other call. It plays the first keyframe as soon as it has it; see StartLead.
  void allow_start_lead() { start_lead_ = StartLead(schedule_.get_live_delay()); }
  // At a join. It has no effect on a viewer that has switched, resumes a recording or has no paced player.
  void allow_join_lead(TimePoint now);
  void add_welcome(TimePoint now, const Welcome& welcome) { start_selector_.add_welcome(now, welcome); }
  void record_stream_absence(TimePoint now) { start_selector_.record_stream_absence(now); }
  void add_offer(const ConnectionOffer& offer) { reporter_.add_welcome_clock(offer.hello_time, offer.clock); }
  // Takes the newest segment that a sender announces.
  void add_edge(TimePoint now, const SegmentDescriptor& edge);
  // Takes that of a manifest.
  void add_descriptor(TimePoint now, const SegmentDescriptor& descriptor);
  void add_commit(TimePoint now, const Commit& commit);
  void add_part(TimePoint now, const PartPointer& part);

  // Plays nothing until a reading that arrives at `time` or later agrees with the clock estimate.
  void require_clock_confirmation(TimePoint time) { clock_check_time_ = time; }

  // Before its end: has the fetcher count a settled segment whose paced time has not come.
  void report_played_segment();

  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return std::min(next_timeout_, settled_.get_timeout()); }

  [[nodiscard]] bool has_begun() const { return reporter_.has_begun(); }
  [[nodiscard]] bool is_finished() const { return !outlives_stream_ && timeline_.has_reached_end(); }
  [[nodiscard]] StreamEnd get_reached_end() const { return timeline_.get_reached_end(); }
  [[nodiscard]] const PlaybackCursor& get_cursor() const { return reporter_.get_cursor(); }
  [[nodiscard]] std::uint64_t get_played_count() const { return played_count_; }
  [[nodiscard]] std::uint64_t get_skipped_count() const { return reporter_.get_skipped_count(); }
  [[nodiscard]] Duration get_playout_delay() const { return playout_delay_; }
  // During a PlayedEvent: how much later it would have come if its segment were not settled.
  [[nodiscard]] Duration get_settled_lead() const { return settled_lead_; }

 private:
  // The first entry, if it waits for nothing but its release time. See ReleaseGuard::compute_settled_duration.
  struct SettledRelease {
    TimePoint time = kNever;
    TimePoint paced_time = kNever;  // Its release time by the adaptive guard.
    bool is_tried = false;          // Since its last part.

    [[nodiscard]] TimePoint get_timeout() const { return is_tried ? kNever : time; }
  };

  static constexpr Duration kPollInterval = 10ms;  // For conditions that change without an event.

  // Whether `edge` is from an earlier epoch, and the newest one is still active with a later copy of the feed.
  [[nodiscard]] bool leads_newest_epoch(TimePoint now, const SegmentDescriptor& edge) const;
  // The media from the start of `earlier` to that of `later`, if their timelines are related.
  [[nodiscard]] std::optional<Duration> measure_lead(const SegmentDescriptor& earlier,
                                                     const SegmentDescriptor& later) const;
  void record_completion(TimePoint now, SegmentNumber segment);
  void update_live_delay(TimePoint now);
  void start_timeline(TimePoint now);
  // Returns false unless it has adopted the previous epoch's clock, and can still play some of that epoch.
  bool start_in_previous_epoch(TimePoint now);
  void report_rest_of_recorded_stream(TimePoint now);
  void begin_awaited_stream(TimePoint now);
  void update_downloads(TimePoint now);
  // Has the overdue segments after the newest known one fetched. Returns whether there are any.
  bool schedule_backlog(TimePoint now);
  // Returns when the first entry must next be looked at.
  TimePoint release_entries(TimePoint now);
  // How long before its deadline the first of `entries` is released.
  [[nodiscard]] Duration compute_release_lead(TimePoint now, std::span<const TimelineEntry> entries) const;
  // Until when an incomplete first entry can hold back the later ones without costing them.
  [[nodiscard]] TimePoint compute_blocking_deadline(TimePoint now) const;
  void end_stream();
  [[nodiscard]] Duration get_release_guard(TimePoint now) const;
  // Whether it completes the download of a replaced entry.
  [[nodiscard]] bool keeps_download(const TimelineEntry& entry) const;
  // Whether another number stands for the media of the first entry.
  [[nodiscard]] bool is_first_entry_duplicate(TimePoint now);
  [[nodiscard]] SkipReason find_skip_reason() const;  // Of the first entry.
  void play_first_entry(TimePoint now);
  // Leaves the entry in the timeline.
  void emit_first_entry(TimePoint now);
  void skip_first_entry(TimePoint now, SkipReason reason);

  // These are in playout_early_release.cpp.
  // Returns whether it has played or omitted the first entry, which need not be due.
  bool try_early_release(TimePoint now);
  [[nodiscard]] bool can_play_early(TimePoint now) const;
  void try_settled_release(TimePoint now);
  [[nodiscard]] bool can_end_preroll(TimePoint now) const;
  bool advance_preroll(TimePoint now);
  [[nodiscard]] bool permits_start_lead() const;
  // When try_early_release must next be called for `start_lead_`.
  [[nodiscard]] TimePoint compute_lead_timeout(TimePoint now) const;

  DeadlineSchedule schedule_;
  std::unique_ptr<DelayController> delay_controller_;  // Null with a fixed delay.
  bool outlives_stream_;
  bool releases_early_;
  ViewerFetcher& fetcher_;
  NodeOutput& output_;
  StartSelector start_selector_{schedule_, fetcher_, delay_controller_ != nullptr};
  PlayoutTimeline timeline_{schedule_, fetcher_};
  PartReuse part_reuse_;
  SkipReporter reporter_{schedule_, fetcher_, output_};
  ReleaseGuard release_guard_{schedule_.get_live_delay()};
  TimePoint clock_check_time_ = kDistantPast;
  TimePoint next_timeout_ = kNever;
  TimePoint release_time_ = kNever;  // The last result of release_entries. An event may bring `next_timeout_` forward.
  SettledRelease settled_;
  Duration settled_lead_{};
  // The last that was played. A settled one keeps its entry and its download until its paced time, because the
  // fetcher takes a download's removal for its deadline.
  SegmentNumber played_segment_ = 0;
  bool has_unreported_play_ = false;
  SegmentNumber received_segment_ = 0;           // The newest of which a manifest or the commit has arrived.
  std::vector<SegmentNumber> backlog_segments_;  // From schedule_backlog. They need not have entries.
  StreamEnd announced_end_;                      // Of the newest commit that ends a stream.
  TimePoint announced_end_time_ = kNever;
  std::map<SegmentNumber, Duration> played_clock_offsets_;  // Of the last two played epochs.
  std::map<SegmentNumber, Duration> adopted_clock_offsets_;
  KeyframeGate keyframe_gate_;
  Preroll preroll_;
  StartLead start_lead_;
  bool is_input_unverified_ = false;  // By the last played commit.
  std::uint64_t played_count_ = 0;
  Duration playout_delay_{};
};

}  // namespace braidcast
