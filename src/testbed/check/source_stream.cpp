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

void append_words(SourcePosition position, std::int64_t size, Bytes& media) {
  const std::int64_t prefix_size = position.offset % kWordSize;
  std::vector<Word> words((prefix_size + size) / kWordSize + 1);
  Word index = position.offset / kWordSize;
  for (Word& word : words) word = (2 * index++ + position.encoder) * kMultiplier;
  const auto* begin = reinterpret_cast<const std::uint8_t*>(words.data()) + prefix_size;
  media.insert(media.end(), begin, begin + size);
}

}  // namespace

SourceStream::SourceStream(std::span<const std::int64_t> segment_sizes, const Settings& settings)
    : settings_(settings) {
  for (const std::int64_t size : segment_sizes) offsets_.push_back(offsets_.back() + size);
  for (const EncoderPeriod& period : settings.periods) {
    const auto first_index = static_cast<int>(period.start_time / get_segment_duration());
    if (period.loop_duration == 0s || first_index >= get_segment_count()) continue;
    const auto end_index = std::min<std::int64_t>(period.get_end_time() / get_segment_duration(), get_segment_count());
    loops_.push_back({offsets_[first_index], offsets_[end_index],
                      get_segment_size(first_index) * period.loop_duration / get_segment_duration()});
  }
}

bool SourceStream::has_keyframe(int index) const {
  return index % settings_.segments_per_keyframe == 0 ||
         find_period(EncoderAction::kRestart, get_segment_duration() * index - 1us) != nullptr;
}

const EncoderPeriod* SourceStream::find_period(EncoderAction action, Duration time) const {
  const auto match = std::ranges::find_if(settings_.periods, [&](const EncoderPeriod& period) {
    return period.action == action && period.start_time <= time && time < period.get_end_time();
  });
  return match == settings_.periods.end() ? nullptr : &*match;
}

Duration SourceStream::sum_stalls(Duration time) const {
  Duration sum{};
  for (const EncoderPeriod& period : settings_.periods) {
    if (period.action == EncoderAction::kStall && period.start_time <= time) sum += period.duration;
  }
  return sum;
}

MediaTime SourceStream::get_end_time() const {
  return get_segment_duration() * get_segment_count() + std::max(get_encoder_phase(get_encoder(1)), 0us);
}

Duration SourceStream::compute_arrival_time(int publisher, MediaTime time) const {
  const Duration own_time = std::chrono::floor<Duration>(time) - get_encoder_phase(get_encoder(publisher));
  return own_time + sum_stalls(own_time) + get_feed_delay(publisher);
}

Bytes SourceStream::generate_media(SourcePosition position, std::int64_t size) const {
  Bytes media;
  while (std::ssize(media) < size) {
    const std::int64_t offset = position.offset + std::ssize(media);
    append_words({position.encoder, find_first_occurrence(offset)},
                 std::min(size - std::ssize(media), count_consecutive_bytes(offset)), media);
  }
  return media;
}

bool SourceStream::overlaps_loop(const MediaRange& range) const {
  return std::ranges::any_of(loops_, [&](const ByteLoop& loop) {
    const auto encoder = static_cast<int>(range.encoder);
    return range.start_time < compute_time({encoder, loop.end_offset}) &&
           compute_time({encoder, loop.start_offset}) < range.end_time;
  });
}

bool SourceStream::continues_loop(const MediaRange& previous, const MediaRange& next) const {
  return previous.encoder == next.encoder && std::ranges::any_of(settings_.periods, [&](const EncoderPeriod& period) {
           const Duration phase = get_encoder_phase(static_cast<int>(next.encoder));
           return period.loop_duration > 0s && previous.end_time - phase >= period.start_time &&
                  next.start_time - phase <= period.get_end_time() &&
                  (next.start_time - previous.end_time) % period.loop_duration == 0s;
         });
}

std::int64_t SourceStream::find_first_occurrence(std::int64_t offset) const {
  const ByteLoop* loop = find_loop(offset);
  return loop == nullptr ? offset : loop->start_offset + (offset - loop->start_offset) % loop->iteration_size;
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

const SourceStream::ByteLoop* SourceStream::find_loop(std::int64_t offset) const {
  const auto loop = std::ranges::upper_bound(loops_, offset, {}, &ByteLoop::end_offset);
  return loop != loops_.end() && loop->start_offset <= offset ? &*loop : nullptr;
}

std::int64_t SourceStream::count_consecutive_bytes(std::int64_t offset) const {
  const auto loop = std::ranges::upper_bound(loops_, offset, {}, &ByteLoop::end_offset);
  if (loop == loops_.end()) return INT64_MAX;
  return std::min(loop->start_offset + loop->iteration_size - find_first_occurrence(offset), loop->end_offset - offset);
}

// The end of the stream belongs to the last segment.
int SourceStream::find_segment(std::int64_t offset) const {
  return static_cast<int>(std::upper_bound(offsets_.begin(), offsets_.end() - 1, offset) - offsets_.begin()) - 1;
}

MediaTime SourceStream::compute_time(SourcePosition position) const {
  const int index = find_segment(position.offset);
  const MediaTime duration = get_segment_duration();
  return get_encoder_phase(position.encoder) + duration * index +
         duration * (position.offset - offsets_[index]) / get_segment_size(index);
}

}  // namespace braidcast
