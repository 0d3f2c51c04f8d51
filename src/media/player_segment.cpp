#include "media/player_segment.h"

namespace braidcast {

PlayerSegment make_player_segment(const PlayedEvent& event, const Secret& content_secret) {
  const auto media = std::make_shared<Bytes>();
  decrypt_segment(event.segment, content_secret, *media);
  const Commit& commit = event.segment.commit;
  return {.number = commit.descriptor.segment,
          .media = media,
          .flags = commit.flags,
          .follows_gap = event.follows_gap,
          .duration = commit.duration,
          .position = commit.descriptor.position,
          .group = commit.group,
          .ingest_time = commit.descriptor.ingest_time,
          .commit = commit,
          .local_ingest_time = event.ingest_time,
          .deadline = event.deadline};
}

}  // namespace braidcast
