#include "media/demux/video_parser.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace braidcast {
namespace {

constexpr std::size_t kStartCodeSize = 3;

// Returns the offset of the first start code from `offset` on, or the size of `data`.
std::size_t find_start_code(ByteView data, std::size_t offset) {
  for (offset += 2; offset < data.size(); ++offset) {
    const void* match = std::memchr(&data[offset], 1, data.size() - offset);
    if (match == nullptr) break;
    offset = static_cast<const std::uint8_t*>(match) - data.data();
    if (data[offset - 1] == 0 && data[offset - 2] == 0) return offset - 2;
  }
  return data.size();
}

}  // namespace

void VideoParser::read_packet(TsPacket packet) {
  if (packet.get_payload().empty()) return;
  const std::uint8_t counter = packet.get_continuity_counter();
  const bool is_consecutive = !ts_check_discontinuity(counter, std::exchange(continuity_counter_, counter));
  if (std::exchange(follows_step_, false) && !(is_consecutive && packet.starts_unit())) builder_.require_keyframe();
  buffer_.append_packet(packet);
  has_input_ = true;
}

std::vector<Frame> VideoParser::take_frames() {
  return parse_frames(!std::exchange(has_input_, false) && buffer_.ends_pes_packet());
}

std::vector<Frame> VideoParser::flush_frames() {
  std::vector<Frame> frames = flush_frames_before_step();
  builder_.require_keyframe();
  return frames;
}

std::vector<Frame> VideoParser::flush_frames_before_step() {
  std::vector<Frame> frames = parse_frames(true);
  buffer_ = {};
  first_times_ = previous_times_ = std::nullopt;
  decode_times_.discard_times();
  // Generated decoding times are right only from a keyframe on.
  if (decode_times_.is_generating()) builder_.require_keyframe();
  builder_.suspect_splice();
  follows_step_ = true;
  return frames;
}

// ITU-T H.264, Section 7.4.1.2.3, and H.265, Section 7.4.2.4.4. Both fields of a frame form one sample.
std::vector<VideoParser::AccessUnit> VideoParser::split_access_units() const {
  const ByteView bytes = buffer_.get_bytes();
  std::vector<AccessUnit> units(1);
  ParameterSets parameter_sets = builder_.get_parameter_sets();
  for (std::size_t offset = find_start_code(bytes, 0), end = 0; offset < bytes.size(); offset = end) {
    end = find_start_code(bytes, offset + kStartCodeSize);
    ByteView nal_unit = bytes.first(end).subspan(offset + kStartCodeSize);
    while (!nal_unit.empty() && nal_unit.back() == 0) nal_unit = nal_unit.first(nal_unit.size() - 1);
    if (nal_unit.empty()) continue;
    const NalRole role = builder_.classify_unit(nal_unit);
    if (role != NalRole::kContinuation && units.back().slice_offset && !units.back().awaits_second_field)
      units.push_back({offset});
    AccessUnit& unit = units.back();
    unit.nal_units.push_back(nal_unit);
    parameter_sets.store_unit(nal_unit);
    if (role != NalRole::kFirstSlice) continue;
    unit.awaits_second_field = !unit.slice_offset && builder_.is_field(nal_unit, parameter_sets);
    if (!unit.slice_offset) unit.slice_offset = offset + kStartCodeSize;
  }
  return units;
}

std::vector<Frame> VideoParser::parse_frames(bool includes_last) {
  std::vector<AccessUnit> units = split_access_units();
  std::size_t parsed_size = buffer_.get_bytes().size();
  if (!units.back().slice_offset) {
    parsed_size = units.back().offset;
    units.pop_back();
  }
  std::vector<Frame> frames;
  for (std::size_t index = 0; index < units.size(); ++index) {
    const bool is_last = index + 1 == units.size();
    if (is_last && !includes_last) {
      parsed_size = units[index].offset;
      break;
    }
    const std::optional<FrameTimes> times = first_times_ ? first_times_ : take_times(units[index]);
    first_times_ = is_last ? std::nullopt : take_times(units[index + 1]);
    std::optional<Frame> frame = builder_.build_frame(units[index].nal_units);
    if (!times) builder_.require_keyframe();
    const Ticks duration =
        times && first_times_ ? subtract_timestamps(first_times_->decode_time, times->decode_time) : 0;
    if (!frame || !times) {
      omitted_duration_ += duration > 0 ? duration : frame_duration_;
      continue;
    }
    if (duration > 0) frame_duration_ = duration;
    frame->decode_time = times->decode_time;
    frame->presentation_time = times->presentation_time;
    frame->duration = frame_duration_;
    frames.push_back(*std::move(frame));
  }
  buffer_.remove_bytes(parsed_size);
  return frames;
}

// A frame without timestamps follows the previous one.
std::optional<FrameTimes> VideoParser::take_times(const AccessUnit& unit) {
  if (const std::optional<FrameTimes> times = buffer_.take_times(unit.slice_offset.value())) {
    previous_times_ = times;
  } else if (previous_times_) {
    previous_times_->decode_time += frame_duration_;
    previous_times_->presentation_time += frame_duration_;
  }
  if (!previous_times_) return std::nullopt;
  return decode_times_.complete_times(*previous_times_, frame_duration_);
}

}  // namespace braidcast
