// The frames of RFC 6455, Section 5, whose binary messages hold datagrams with a size prefix.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "websocket/stream_buffers.h"

namespace braidcast {

inline constexpr std::size_t kDatagramPrefixSize = 2;

enum class Opcode : std::uint8_t { kContinuation = 0, kBinary = 2, kClose = 8, kPing = 9, kPong = 10 };

using MaskingKey = ByteArray<4>;
using FrameHeader = absl::InlinedVector<std::uint8_t, 14>;

// Of a frame that ends its message.
FrameHeader encode_frame_header(Opcode opcode, std::size_t payload_size, const std::optional<MaskingKey>& masking_key);
// Rotates `masking_key` to where the next bytes continue.
void apply_mask(MutableByteView bytes, MaskingKey& masking_key);

// A datagram, with Opcode::kBinary, or the payload of a control frame.
struct FrameItem {
  Opcode opcode = Opcode::kBinary;
  ByteView payload;
};

// Holds at most one datagram, however long a message is.
class FrameReader {
 public:
  // A client masks its frames, and a server does not.
  explicit FrameReader(bool expects_mask) : expects_mask_(expects_mask) {}

  // Removes the next item from `input`, or returns nothing after taking all of it. The result is valid until the next
  // call. Throws StreamError.
  std::optional<FrameItem> read_item(MutableByteView& input);

 private:
  // That of a control frame includes the payload.
  [[nodiscard]] std::size_t get_header_size(ByteView prefix) const;
  std::optional<FrameItem> start_frame(MutableByteView header);

  bool expects_mask_;
  bool is_final_frame_ = true;
  MaskingKey masking_key_{};
  std::uint64_t unread_size_ = 0;  // Of the frame's payload, after `payload_`.
  MutableByteView payload_;        // Unmasked bytes of the current input.
  UnitReader header_reader_;
  UnitReader datagram_reader_;
};

}  // namespace braidcast
