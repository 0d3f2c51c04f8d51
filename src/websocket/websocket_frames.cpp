#include "websocket/websocket_frames.h"

#include "protocol/messages.h"
#include "websocket/stream_error.h"

namespace braidcast {
namespace {

constexpr std::uint8_t kFinalBit = 0x80;
constexpr std::uint8_t kMaskBit = 0x80;
constexpr std::uint8_t kSizeCode16 = 126;
constexpr std::uint8_t kSizeCode64 = 127;
constexpr std::size_t kMinHeaderSize = 2;

// Includes the reserved bits, which no extension has defined.
Opcode get_opcode(ByteView header) { return static_cast<Opcode>(header[0] & ~kFinalBit); }
std::uint8_t get_size_code(ByteView header) { return header[1] & ~kMaskBit; }
bool is_control_opcode(Opcode opcode) { return opcode >= Opcode::kClose && opcode <= Opcode::kPong; }

std::size_t count_size_bytes(std::uint8_t size_code) {
  if (size_code < kSizeCode16) return 0;
  return size_code == kSizeCode16 ? 2 : 8;
}

std::size_t get_prefixed_datagram_size(ByteView prefix) {
  if (prefix.size() < kDatagramPrefixSize) return kDatagramPrefixSize;
  const std::size_t size = read_big_endian(prefix.first(kDatagramPrefixSize));
  if (size == 0 || size > std::max<std::size_t>(sizeof(MessageBuffer), kPacketSize))
    throw StreamError("a datagram is empty or too long");
  return kDatagramPrefixSize + size;
}

}  // namespace

FrameHeader encode_frame_header(Opcode opcode, std::size_t payload_size, const std::optional<MaskingKey>& masking_key) {
  auto size_code = static_cast<std::uint8_t>(std::min<std::size_t>(payload_size, kSizeCode16));
  if (payload_size > UINT16_MAX) size_code = kSizeCode64;
  FrameHeader header(kMinHeaderSize + count_size_bytes(size_code));
  header[0] = kFinalBit | static_cast<std::uint8_t>(opcode);
  header[1] = size_code | (masking_key ? kMaskBit : 0);
  write_big_endian(payload_size, MutableByteView(header).subspan(kMinHeaderSize));
  if (masking_key) header.insert(header.end(), masking_key->begin(), masking_key->end());
  return header;
}

void apply_mask(MutableByteView bytes, MaskingKey& masking_key) {
  const MaskingKey key = masking_key;
  for (std::size_t index = 0; index < bytes.size(); ++index) bytes[index] ^= key[index % key.size()];
  std::ranges::rotate_copy(key, key.begin() + bytes.size() % key.size(), masking_key.begin());
}

std::size_t FrameReader::get_header_size(ByteView prefix) const {
  if (prefix.size() < kMinHeaderSize) return kMinHeaderSize;
  if (((prefix[1] & kMaskBit) != 0) != expects_mask_) throw StreamError("a frame has the wrong mask bit");
  const std::size_t size = kMinHeaderSize + (expects_mask_ ? sizeof(MaskingKey) : 0);
  if (is_control_opcode(get_opcode(prefix))) {
    if ((prefix[0] & kFinalBit) == 0 || get_size_code(prefix) >= kSizeCode16)
      throw StreamError("a control frame is fragmented or too long");
    return size + get_size_code(prefix);
  }
  if (get_opcode(prefix) != (is_final_frame_ ? Opcode::kBinary : Opcode::kContinuation))
    throw StreamError("a frame is not part of a binary message");
  return size + count_size_bytes(get_size_code(prefix));
}

std::optional<FrameItem> FrameReader::start_frame(MutableByteView header) {
  MutableByteView fields = header.subspan(kMinHeaderSize);
  const ByteView size_bytes = take_prefix(fields, count_size_bytes(get_size_code(header)));
  if (expects_mask_) std::ranges::copy(take_prefix(fields, sizeof(MaskingKey)), masking_key_.begin());
  if (is_control_opcode(get_opcode(header))) {
    apply_mask(fields, masking_key_);
    return FrameItem{get_opcode(header), fields};
  }
  is_final_frame_ = (header[0] & kFinalBit) != 0;
  unread_size_ = size_bytes.empty() ? get_size_code(header) : read_big_endian(size_bytes);
  return std::nullopt;
}

std::optional<FrameItem> FrameReader::read_item(MutableByteView& input) {
  while (true) {
    if (const ByteView datagram = datagram_reader_.read_unit(payload_, get_prefixed_datagram_size); !datagram.empty())
      return FrameItem{Opcode::kBinary, datagram.subspan(kDatagramPrefixSize)};
    if (unread_size_ > 0) {
      if (input.empty()) return std::nullopt;
      payload_ = take_prefix(input, unread_size_);
      unread_size_ -= payload_.size();
      if (expects_mask_) apply_mask(payload_, masking_key_);
      continue;
    }
    if (is_final_frame_ && datagram_reader_.has_partial_unit()) throw StreamError("a message ends within a datagram");
    const MutableByteView header =
        header_reader_.read_unit(input, [&](ByteView prefix) { return get_header_size(prefix); });
    if (header.empty()) return std::nullopt;
    if (const auto item = start_frame(header)) return item;
  }
}

}  // namespace braidcast
