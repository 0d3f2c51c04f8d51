#pragma once

#include "fetch/backlog_cutoff.h"
#include "fetch/clock_estimator.h"
#include "fetch/download.h"
#include "fetch/stream_profile.h"

namespace braidcast {

// What a client knows of one stream. None of it is valid for another stream.
struct Subscription {
  // Whether `download` cannot be played without the segment before it. Until its commit exists, the last group's length
  // predicts the next keyframe.
  [[nodiscard]] bool needs_predecessor(const Download& download) const;
  // Whether no media has arrived for longer than parts are apart, as in a pause of the publication. Senders are then
  // asked to announce what they get, and no request is repeated for what they have not announced.
  [[nodiscard]] bool is_idle(TimePoint now) const { return now > idle_time; }
  // Whether it is idle, and nothing shows that the publisher has finished the segment of `download`.
  [[nodiscard]] bool is_unfinished(TimePoint now, const Download& download) const {
    return is_idle(now) && !download.has_end() && download.get_segment() >= newest_segment;
  }

  Downloads downloads;
  StreamProfile profile;
  BacklogCutoff backlog_cutoff;

  // The newest commits, oldest first. They usually arrive before their segments are added.
  absl::InlinedVector<Commit, 3> recent_commits;
  TimePoint newest_commit_time{};
  SegmentNumber newest_epoch = 0;
  SegmentNumber newest_segment = 0;  // The newest that is known to exist.

  ClockEstimator clock;
  SegmentNumber welcome_epoch = 0;  // Of the latest Welcome with a commit and a clock reading.
  std::optional<Duration> welcome_clock_offset;

  double request_ratio = 1;  // Packets requested per packet needed, over the latest complete segments.
  TimePoint latest_start_time = kDistantPast;
  TimePoint idle_time = kDistantPast;  // Unless media arrives before then.
  bool has_played = false;
  bool follows_playback = false;  // The viewer has switched from a stream that it played, and keeps its grants.
  bool has_skipped_last = false;  // The last segment that was removed was incomplete.
};

}  // namespace braidcast
