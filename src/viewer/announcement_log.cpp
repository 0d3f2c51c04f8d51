#include "viewer/announcement_log.h"

#include <algorithm>

namespace braidcast {

void AnnouncementLog::add_announcement(const Announcement& announcement) {
  const auto position = std::ranges::lower_bound(announcements_, announcement.segment, {}, &Announcement::segment);
  if (position != announcements_.end() && position->segment == announcement.segment) return;
  announcements_.insert(position, announcement);
  if (announcements_.size() > kMaxCount) announcements_.pop_back();
}

void AnnouncementLog::remove_through_segment(SegmentNumber segment) {
  std::erase_if(announcements_, [&](const Announcement& announcement) { return announcement.segment <= segment; });
}

Announcement* AnnouncementLog::find_announcement(SegmentNumber segment) {
  const auto announcement = std::ranges::find(announcements_, segment, &Announcement::segment);
  return announcement == announcements_.end() ? nullptr : &*announcement;
}

}  // namespace braidcast
