#include "testbed/check/source_stream.h"

#include <algorithm>
#include <cstring>

namespace braidcast {
namespace {

using Word = std::uint64_t;
constexpr std::int64_t kWordSize = sizeof(Word);
// A word is twice its index plus its encoder, times kMultiplier, so that any other alignment gives an invalid index.
constexpr Word kMultiplier = 0x9E3779B97F4A7C15;
constexpr Word kInverseMultiplier = 0xF1DE83E19937733D;
static_assert(kMultiplier * kInverseMultiplier == 1);

}  // namespace

SourceStream::SourceStream(std::span<const std::int64_t> segment_sizes, const Settings& settings)
    : settings_(settings) {
  for (const std::int64_t size : segment_sizes) offsets_.push_back(offsets_.back() + size);
}

MediaTime SourceStream::get_end_time() const {
  return kSourceSegmentDuration * get_segment_count() + std::max(get_encoder_phase(get_encoder(1)), 0us);
}

Duration SourceStream::compute_arrival_time(int publisher, MediaTime time) const {
  return std::chrono::floor<Duration>(time) - get_encoder_phase(get_encoder(publisher)) + get_feed_delay(publisher);
}

Bytes SourceStream::generate_media(SourcePosition position, std::int64_t size) {
  const std::int64_t prefix_size = position.offset % kWordSize;
  std::vector<Word> words((prefix_size + size) / kWordSize + 1);
  Word index = position.offset / kWordSize;
  for (Word& word : words) word = (2 * index++ + position.encoder) * kMultiplier;
  const auto* begin = reinterpret_cast<const std::uint8_t*>(words.data()) + prefix_size;
  return {begin, begin + size};
}

std::optional<SourcePosition> SourceStream::locate_media(ByteView media) const {
  const std::int64_t size = std::ssize(media);
  for (std::int64_t prefix_size = 0; prefix_size < kWordSize && prefix_size + kWordSize <= size; ++prefix_size) {
    Word word = 0;
    std::memcpy(&word, media.data() + prefix_size, kWordSize);
    word *= kInverseMultiplier;
    if (word / 2 > static_cast<Word>(offsets_.back() / kWordSize)) continue;
    const SourcePosition position{static_cast<int>(word % 2),
                                  static_cast<std::int64_t>(word / 2) * kWordSize - prefix_size};
    if (position.offset >= 0 && position.offset + size <= offsets_.back() &&
        std::memcmp(generate_media(position, size).data(), media.data(), size) == 0) {
      return position;
    }
  }
  return std::nullopt;
}

MediaRange SourceStream::compute_range(SourcePosition position, std::int64_t size) const {
  const int index = find_segment(position.offset);
  return {compute_time(position), compute_time({position.encoder, position.offset + size}),
          static_cast<std::uint64_t>(position.encoder), position.offset == offsets_[index] && has_keyframe(index)};
}

std::int64_t SourceStream::count_remaining_bytes(SourcePosition position) const {
  return offsets_[find_segment(position.offset) + 1] - position.offset;
}

// The end of the stream belongs to the last segment.
int SourceStream::find_segment(std::int64_t offset) const {
  return static_cast<int>(std::upper_bound(offsets_.begin(), offsets_.end() - 1, offset) - offsets_.begin()) - 1;
}

MediaTime SourceStream::compute_time(SourcePosition position) const {
  const int index = find_segment(position.offset);
  constexpr MediaTime kDuration = kSourceSegmentDuration;
  return get_encoder_phase(position.encoder) + kDuration * index +
         kDuration * (position.offset - offsets_[index]) / get_segment_size(index);
}

}  // namespace braidcast
