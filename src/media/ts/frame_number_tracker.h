#pragma once

#include <optional>

#include "media/ts/h264_sequence.h"

namespace braidcast {

// What the coded video shows about the pictures between two frames.
enum class PictureLoss : std::uint8_t { kUnknown, kNone, kCertain };

// Follows H.264's frame_num, which counts coded reference pictures (ITU-T H.264, Section 7.4.3). A frame that the
// encoder never coded leaves no gap in it, and one that was lost afterwards does.
class FrameNumberTracker {
 public:
  // `prefix` is the start of the next access unit, up to its first slice header. The timestamps leave time for
  // `max_missing_count` frames before it.
  PictureLoss read_frame(ByteView prefix, std::int64_t max_missing_count);
  // Adds data that follows that prefix in its PES packet.
  void append_data(ByteView data);
  void record_loss() { frame_number_.reset(); }

 private:
  PictureLoss read_slice(ByteView unit, const H264Sequence& sequence, std::int64_t max_missing_count);

  std::optional<H264Sequence> sequence_;
  std::optional<std::uint32_t> frame_number_;  // Of the previous picture.
  bool is_reference_ = false;                  // The same.
  Bytes remainder_;                            // What append_data has added since.
  bool has_non_reference_pictures_ = false;
};

}  // namespace braidcast
