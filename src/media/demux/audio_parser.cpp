#include "media/demux/audio_parser.h"

#include <cmath>

namespace braidcast {

std::vector<Frame> AudioParser::take_frames() {
  std::vector<Frame> frames;
  const ByteView bytes = buffer_.get_bytes();
  std::size_t offset = 0;
  while (bytes.size() - offset >= AudioSyntax::kMinUnitSize) {
    const ByteView rest = bytes.subspan(offset);
    const std::size_t size = syntax_->read_size(rest);
    if (size > rest.size()) break;
    // Other bytes can look like a header, and a unit that has lost packets ends within the next one.
    const bool has_successor = rest.size() - size >= AudioSyntax::kMinUnitSize;
    if (!has_successor && !is_synchronized_ && size != rest.size()) break;
    is_synchronized_ =
        size >= AudioSyntax::kMinUnitSize && (!has_successor || syntax_->read_size(rest.subspan(size)) != 0);
    if (is_synchronized_) read_unit(offset, size, frames);
    offset += is_synchronized_ ? size : 1;
  }
  buffer_.remove_bytes(offset);
  return frames;
}

void AudioParser::discard_input() {
  buffer_ = {};
  is_synchronized_ = false;
  next_time_.reset();
}

void AudioParser::read_unit(std::size_t offset, std::size_t size, std::vector<Frame>& frames) {
  if (const std::optional<FrameTimes> times = buffer_.take_times(offset)) next_time_ = times->presentation_time;
  TrackFormat format = *format_;
  std::optional<AudioUnit> unit = syntax_->read_unit(buffer_.get_bytes().subspan(offset, size), format);
  if (format != *format_) format_ = std::make_shared<const TrackFormat>(std::move(format));
  if (!unit || format_->codec.empty()) next_time_.reset();
  if (!unit || !next_time_) return;
  if (unit->sample_count == 0) {
    if (!frames.empty()) append_bytes(frames.back().data, unit->data);
    return;
  }
  const Ticks time = std::llround(*next_time_);
  frames.push_back({.data = std::move(unit->data),
                    .format = format_,
                    .decode_time = time,
                    .presentation_time = time,
                    .sample_count = unit->sample_count,
                    .is_keyframe = true});
  *next_time_ += static_cast<double>(kTicksPerSecond) * unit->sample_count / format_->sample_rate;
}

}  // namespace braidcast
