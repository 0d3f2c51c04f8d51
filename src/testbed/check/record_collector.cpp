#include "testbed/check/record_collector.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/stream_names.h"

namespace braidcast {
namespace {

// Viewers play a segment within a fraction of a second of each other, so a short history finds it.
constexpr std::size_t kRecentContentCount = 4;

bool has_equal_packets(const PartPointer& left, const PartPointer& right) {
  if (left == right) return true;
  const ByteView left_packets = left->get_packets(0, left->get_packet_count());
  const ByteView right_packets = right->get_packets(0, right->get_packet_count());
  return left_packets.size() == right_packets.size() &&
         std::memcmp(left_packets.data(), right_packets.data(), left_packets.size()) == 0;
}

MediaRange make_media_range(const Commit& commit) {
  return {commit.descriptor.position, commit.get_end_position(), commit.descriptor.timeline,
          commit.flags.starts_with_keyframe};
}

std::optional<MediaRange> locate_content(const SourceStream& source, const Commit& commit, ByteView media) {
  if (media.empty()) return MediaRange{};
  if (source.get_segment_count() == 0) return make_media_range(commit);
  const std::optional<SourcePosition> position = source.locate_media(media);
  if (!position) return std::nullopt;
  return source.compute_range(*position, std::ssize(media));
}

}  // namespace

RecordCollector::RecordCollector(std::vector<CheckConfig> configs)
    : configs_(std::move(configs)), recent_contents_(configs_.size()) {
  for (int index = 0; index < std::ssize(configs_); ++index)
    stream_indexes_[compute_stream_number(configs_[index].stream_name)] = index;
}

std::optional<int> RecordCollector::find_stream_index(StreamNumber stream) const {
  const auto entry = stream_indexes_.find(stream);
  return entry == stream_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

void RecordCollector::record_commit(const Commit& commit) {
  // An unverified commit can have any position, which must not overflow MediaTime.
  constexpr Duration kMaxPosition = std::chrono::years{100};
  if (commit.descriptor.position < 0s || commit.descriptor.position > kMaxPosition) return;
  records_.add_announced_media(commit.descriptor.segment, make_media_range(commit));
}

Bytes RecordCollector::decrypt_media(int stream_index, const Segment& segment) const {
  Bytes media;
  try {
    decrypt_segment(segment, configs_[stream_index].content_secret, media);
  } catch (const UserError&) {
    return Bytes(1);
  }
  return media;
}

PlayedContentRecord& RecordCollector::identify_content(int stream_index, const Segment& segment) {
  std::deque<KnownContent>& recent_contents = recent_contents_[stream_index];
  for (const KnownContent& known : recent_contents) {
    if (known.segment.commit == segment.commit &&
        std::ranges::equal(known.segment.parts, segment.parts, has_equal_packets)) {
      return records_.contents[known.content_index];
    }
  }
  if (recent_contents.size() == kRecentContentCount) recent_contents.pop_back();
  recent_contents.push_front({segment, records_.contents.size()});
  const Bytes media = decrypt_media(stream_index, segment);
  return records_.contents.emplace_back(
      PlayedContentRecord{.segment = segment.commit.descriptor.segment,
                          .epoch = segment.commit.descriptor.epoch,
                          .media_sha256 = compute_sha256(media),
                          .earliest_play_time = TrueTime::max(),
                          .latest_play_time = TrueTime::min(),
                          .previous_epoch_last_segment = segment.commit.descriptor.previous_epoch_last_segment,
                          .media = locate_content(configs_[stream_index].source, segment.commit, media),
                          .target_duration = segment.commit.descriptor.target_duration,
                          .is_end_of_stream = segment.commit.flags.is_end_of_stream,
                          .stream_index = stream_index});
}

}  // namespace braidcast
