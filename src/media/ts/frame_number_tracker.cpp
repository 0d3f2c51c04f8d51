#include "media/ts/frame_number_tracker.h"

#include <bitstream/mpeg/h264.h>

#include <algorithm>
#include <utility>

#include "media/ts/keyframe_detector.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxSliceStartSize = 16;  // Up to the end of frame_num.
constexpr std::size_t kMaxRemainderSize = 4 << 20;

// Whether a slice in `data` has first_mb_in_slice 0.
bool has_picture_start(ByteView data) {
  while (!data.empty()) {
    const ByteView unit = take_unit(data);
    const std::uint8_t type = unit.size() < 2 ? 0 : h264nalst_get_type(unit[0]);
    if ((type == H264NAL_TYPE_IDR || type == H264NAL_TYPE_NONIDR) && (unit[1] & 0x80) != 0) return true;
  }
  return false;
}

}  // namespace

PictureLoss FrameNumberTracker::read_frame(ByteView prefix, std::int64_t max_missing_count) {
  while (!prefix.empty()) {
    const ByteView unit = take_unit(prefix);
    const std::uint8_t type = unit.empty() ? 0 : h264nalst_get_type(unit[0]);
    if (type == H264NAL_TYPE_SPS) {
      NalBits bits(unit.subspan(1));
      sequence_ = read_h264_sequence(bits);
      if (!bits.is_valid() || sequence_->allows_frame_number_gaps) sequence_.reset();
    }
    if (sequence_ && (type == H264NAL_TYPE_IDR || type == H264NAL_TYPE_NONIDR)) {
      const PictureLoss loss = read_slice(unit, *sequence_, max_missing_count);
      // A PES packet may have several pictures.
      const bool is_explained = loss == PictureLoss::kCertain && has_picture_start(remainder_);
      remainder_.assign(unit.begin(), unit.end());
      append_data(prefix);
      return is_explained ? PictureLoss::kUnknown : loss;
    }
  }
  frame_number_.reset();
  return PictureLoss::kUnknown;
}

void FrameNumberTracker::append_data(ByteView data) {
  if (frame_number_ && remainder_.size() < kMaxRemainderSize) append_bytes(remainder_, data);
}

PictureLoss FrameNumberTracker::read_slice(ByteView unit, const H264Sequence& sequence,
                                           std::int64_t max_missing_count) {
  NalBits bits(unit.first(std::min(unit.size(), kMaxSliceStartSize)).subspan(1));
  bits.skip_codes(3);  // first_mb_in_slice, slice_type and pic_parameter_set_id.
  const std::uint32_t number = sequence.read_frame_number(bits);
  const auto previous_number = std::exchange(frame_number_, bits.is_valid() ? std::optional(number) : std::nullopt);
  const bool was_reference = std::exchange(is_reference_, h264nalst_get_ref(unit[0]) != 0);
  has_non_reference_pictures_ |= !is_reference_;
  // An IDR picture resets the number.
  if (!previous_number || !frame_number_ || h264nalst_get_type(unit[0]) == H264NAL_TYPE_IDR) {
    return PictureLoss::kUnknown;
  }
  // The step is 0 between the two fields of a frame.
  const std::uint32_t step = (number - *previous_number) % (1U << sequence.frame_number_bit_count);
  if (step > (was_reference ? 1 : 0)) {
    // A splice also moves the number. 1 follows a memory management operation, and ffmpeg's -stream_loop, which omits
    // an IDR picture.
    return max_missing_count > 0 && number != 1 ? PictureLoss::kCertain : PictureLoss::kUnknown;
  }
  const bool may_lack_idr_picture = number <= max_missing_count;
  return has_non_reference_pictures_ || step == 0 || may_lack_idr_picture ? PictureLoss::kUnknown : PictureLoss::kNone;
}

}  // namespace braidcast
