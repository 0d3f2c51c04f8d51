#pragma once

#include <vector>

#include "fetch/fetcher.h"

namespace braidcast {

// What a viewer knows of a segment that a signature proves to exist, and whose time is not on its timeline.
struct Announcement {
  SegmentNumber segment = 0;
  TimePoint ingest_time = kDistantPast;  // On the viewer's clock, erring early.
  TimePoint learn_time{};
  bool is_reported = false;  // As skipped.
};

// Reports skipped segments, including those that senders have announced and that are not on the viewer's timeline. No
// commit may ever follow, as when the publisher or the senders fail.
class SkipReporter {
 public:
  // Four times the seeders' window. It bounds the memory and the reports after a long separation.
  static constexpr std::size_t kMaxAnnouncementCount = 128;

  SkipReporter(Duration live_delay, Fetcher& fetcher, NodeOutput& output)
      : live_delay_(live_delay), fetcher_(fetcher), output_(output) {}

  // Nothing is reported before this is called.
  void enable_reports() { is_enabled_ = true; }
  // Requires a call at least every 300 ms while the viewer runs, so that a longer interval shows a pause.
  void detect_pause(TimePoint now);
  // Does nothing if `is_reported`, and sets it otherwise.
  void report_skip(SegmentNumber segment, bool& is_reported, SkipReason reason);
  [[nodiscard]] std::uint64_t get_skipped_count() const { return skipped_count_; }

  // Keeps the first announcement of each segment, and the lowest kMaxAnnouncementCount segments.
  void add_announcement(const Announcement& announcement);
  [[nodiscard]] const Announcement* find_announcement(SegmentNumber segment) const;
  // Reports the segments up to `edge` if the timeline has jumped over them to a later epoch.
  void report_passed_segments(const SegmentDescriptor& edge);
  // Reports the announced segments below `segment`, which the timeline has reached.
  void report_earlier_announcements(SegmentNumber segment);
  // For a timeline without a signed segment. Returns when the next report is due.
  TimePoint report_due_announcements(TimePoint now);
  // When the first segment that is not settled must be reported, if its time is still unsigned then.
  [[nodiscard]] TimePoint compute_report_time(const Announcement& announcement) const;

  // Records that `segment` is played or reported. No later segment's ingest began before `end_time`.
  void settle_segment(SegmentNumber segment, TimePoint end_time);
  [[nodiscard]] SegmentNumber get_settled_segment() const { return settled_segment_; }
  [[nodiscard]] TimePoint get_settled_end_time() const { return settled_end_time_; }

 private:
  // The numbers between two epochs that the viewer has neither played nor reported.
  struct Gap {
    SegmentNumber first_segment = 0;
    SegmentNumber end_segment = 0;  // Exclusive.
    std::size_t report_count = 0;
  };

  Duration live_delay_;
  Fetcher& fetcher_;
  NodeOutput& output_;
  bool is_enabled_ = false;
  TimePoint run_time_ = kNever;  // Of the latest call of detect_pause.
  TimePoint resume_time_ = kDistantPast;
  std::uint64_t skipped_count_ = 0;
  std::vector<Announcement> announcements_;  // In ascending order of segment number.
  std::vector<Gap> gaps_;                    // The latest few.
  SegmentNumber settled_segment_ = 0;
  TimePoint settled_end_time_ = kDistantPast;
};

}  // namespace braidcast
