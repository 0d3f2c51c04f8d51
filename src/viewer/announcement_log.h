#pragma once

#include <vector>

#include "protocol/messages.h"

namespace braidcast {

// What a viewer knows of a segment without the publisher's signature.
struct Announcement {
  SegmentNumber segment = 0;
  TimePoint ingest_time = kDistantPast;  // On the viewer's clock, erring early.
  TimePoint learn_time{};
  bool is_reported = false;  // As skipped.
};

// The segments that senders have announced ahead of the signed records. No record may ever follow, as when the
// publisher or the senders fail, so the viewer must be able to report them from this log alone.
class AnnouncementLog {
 public:
  // Four times the seeders' window. It bounds the memory and the reports that a false announcement can cause.
  static constexpr std::size_t kMaxCount = 128;

  // Keeps the first announcement of each segment, and the lowest kMaxCount segments.
  void add_announcement(const Announcement& announcement);
  void remove_through_segment(SegmentNumber segment);

  [[nodiscard]] Announcement* find_announcement(SegmentNumber segment);
  // In ascending order of segment number.
  [[nodiscard]] std::span<Announcement> get_announcements() { return announcements_; }

 private:
  std::vector<Announcement> announcements_;
};

}  // namespace braidcast
