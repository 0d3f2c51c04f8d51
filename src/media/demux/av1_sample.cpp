// Section numbers are those of the AV1 Bitstream and Decoding Process Specification.
#include "media/demux/av1_sample.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/demux/bit_stream.h"
#include "media/ts/packet.h"

namespace braidcast {
namespace {

// Section 6.2.2.
constexpr int kSequenceHeaderType = 1;
constexpr int kTemporalDelimiterType = 2;
constexpr int kFrameHeaderType = 3;
constexpr int kMetadataType = 5;
constexpr int kFrameType = 6;
constexpr int kPaddingType = 15;
constexpr std::uint8_t kExtensionFlag = 0x04;
constexpr std::uint8_t kSizeFlag = 0x02;
constexpr std::size_t kMaxSizeFieldSize = 8;

// Section 5.3.
struct Obu {
  int type = 0;
  Bytes header;
  Bytes payload;

  explicit Obu(ByteView unit) : type(unit[0] >> 3 & 0xF) {
    int zero_count = 0;
    for (const std::uint8_t byte : unit) {
      if (zero_count < 2 || byte != 3) payload.push_back(byte);
      zero_count = byte == 0 ? zero_count + 1 : 0;
    }
    std::size_t offset = std::min<std::size_t>((unit[0] & kExtensionFlag) != 0 ? 2 : 1, payload.size());
    header.assign(payload.begin(), payload.begin() + static_cast<std::ptrdiff_t>(offset));
    header[0] |= kSizeFlag;
    if ((unit[0] & kSizeFlag) != 0) {
      std::uint64_t size = 0;
      for (std::size_t index = 0; index < kMaxSizeFieldSize && offset < payload.size(); ++index) {
        size |= std::uint64_t{payload[offset] & 0x7FU} << 7 * index;
        if (payload[offset++] < 0x80) break;
      }
      // Up to two last bytes of zero look like padding before the next start code.
      payload.resize(std::min<std::uint64_t>(offset + size, payload.size() + 2));
    }
    payload.erase(payload.begin(), payload.begin() + static_cast<std::ptrdiff_t>(offset));
  }

  void append_to(Bytes& output) const {
    append_bytes(output, header);
    std::size_t size = payload.size();
    for (; size >= 0x80; size >>= 7) output.push_back(0x80 | (size & 0x7F));
    output.push_back(size);
    append_bytes(output, payload);
  }
};

// Section 5.5.1, from timing_info_present_flag to the last operating point. Returns the first one's level and tier.
std::array<std::uint32_t, 2> read_operating_points(BitReader& bits) {
  int delay_bit_count = 0;  // 0 without a decoder model.
  if (bits.read_flag()) {
    bits.read_bits(64);
    if (bits.read_flag()) {
      int zero_count = 0;
      while (zero_count < 32 && !bits.read_flag()) ++zero_count;
      bits.read_bits(zero_count % 32);
    }
    if (bits.read_flag()) {
      delay_bit_count = static_cast<int>(bits.read_bits(5)) + 1;
      bits.read_bits(32 + 5 + 5);
    }
  }
  const bool has_display_delays = bits.read_flag();
  std::array<std::uint32_t, 2> first{};
  for (std::uint32_t index = 0, count = bits.read_bits(5) + 1; index < count; ++index) {
    bits.read_bits(12);
    const std::uint32_t level = bits.read_bits(5);
    const std::uint32_t tier = bits.read_bits(level > 7 ? 1 : 0);
    if (index == 0) first = {level, tier};
    if (delay_bit_count > 0 && bits.read_flag()) bits.read_bits(2 * delay_bit_count + 1);
    if (has_display_delays && bits.read_flag()) bits.read_bits(4);
  }
  return first;
}

// Section 5.5.1, from frame_id_numbers_present_flag to enable_restoration.
void skip_coding_tools(BitReader& bits) {
  if (bits.read_flag()) bits.read_bits(4 + 3);
  bits.read_bits(7);
  const bool has_order_hints = bits.read_flag();
  if (has_order_hints) bits.read_bits(2);
  const bool chooses_screen_tools = bits.read_flag();
  const bool allows_screen_tools = chooses_screen_tools || bits.read_flag();
  if (allows_screen_tools && !bits.read_flag()) bits.read_flag();
  bits.read_bits(has_order_hints ? 3 + 3 : 3);
}

// Section 5.5.2. Returns the third byte of the configuration box, without its tier.
std::uint8_t read_color_configuration(BitReader& bits, std::uint32_t profile) {
  constexpr std::uint32_t kRgbDescription = 0x010D00;
  const std::uint32_t is_deep = bits.read_bits(1);
  const std::uint32_t has_12_bits = bits.read_bits(profile == 2 ? static_cast<int>(is_deep) : 0);
  const std::uint32_t is_monochrome = bits.read_bits(profile == 1 ? 0 : 1);
  const bool is_rgb = bits.read_flag() && bits.read_bits(24) == kRgbDescription;
  std::uint32_t subsampling = is_monochrome != 0 ? 3 : 0;  // The horizontal flag, then the vertical one.
  std::uint32_t sample_position = 0;
  if (is_monochrome == 0 && !is_rgb) {
    bits.read_flag();
    if (profile != 1) subsampling = profile == 0 ? 3 : 2;
    if (has_12_bits != 0) subsampling = bits.read_flag() ? 2 + bits.read_bits(1) : 0;
    if (subsampling == 3) sample_position = bits.read_bits(2);
  }
  return is_deep << 6 | has_12_bits << 5 | is_monochrome << 4 | subsampling << 2 | sample_position;
}

// AV1 Codec ISO Media File Format Binding, Sections 2.3 and 5. Returns null for an invalid header or a still picture.
std::shared_ptr<const TrackFormat> make_av1_format(const Obu& sequence_header) {
  BitReader bits(sequence_header.payload);
  const std::uint32_t profile = bits.read_bits(3);
  if (bits.read_bits(2) != 0 || profile > 2) return nullptr;
  const auto [level, tier] = read_operating_points(bits);
  const int width_bit_count = static_cast<int>(bits.read_bits(4)) + 1;
  const int height_bit_count = static_cast<int>(bits.read_bits(4)) + 1;
  TrackFormat format{.width = bits.read_bits(width_bit_count) + 1, .height = bits.read_bits(height_bit_count) + 1};
  skip_coding_tools(bits);
  const std::uint8_t color = read_color_configuration(bits, profile);
  if (!bits.is_valid()) return nullptr;
  format.codec =
      fmt::format("av01.{}.{:02}{}.{:02}", profile, level, tier != 0 ? 'H' : 'M', 8 + 2 * std::popcount(color & 0x60U));
  BitWriter box;
  box.write_bits(8, 0x81).write_bits(3, profile).write_bits(5, level).write_bits(8, tier << 7 | color).write_bits(8, 0);
  format.configuration = box.take_bytes();
  sequence_header.append_to(format.configuration);
  return std::make_shared<const TrackFormat>(std::move(format));
}

}  // namespace

NalRole classify_av1_unit(ByteView unit) {
  constexpr std::size_t kMaxStartSize = 16;
  const Obu obu(unit.first(std::min(unit.size(), kMaxStartSize)));
  if (obu.type == kSequenceHeaderType || obu.type == kTemporalDelimiterType || obu.type == kMetadataType)
    return NalRole::kPrefix;
  const bool is_upper_layer = obu.header.size() > 1 && (obu.header[1] & 0x18) != 0;  // By its spatial_id.
  if ((obu.type != kFrameHeaderType && obu.type != kFrameType) || is_upper_layer || obu.payload.empty())
    return NalRole::kContinuation;
  // Section 5.9.2: show_existing_frame, two bits of frame_type, and show_frame.
  return (obu.payload[0] & 0x90) != 0 ? NalRole::kFirstSlice : NalRole::kPrefix;
}

Frame build_av1_frame(const std::vector<ByteView>& units) {
  Frame frame;
  std::shared_ptr<const TrackFormat> format;
  for (const ByteView unit : units) {
    const Obu obu(unit);
    if (obu.type == kSequenceHeaderType) format = make_av1_format(obu);
    if (format && classify_av1_unit(unit) == NalRole::kFirstSlice && obu.payload[0] >> 5 == 0) frame.format = format;
    if (obu.type != kTemporalDelimiterType && obu.type != kPaddingType) obu.append_to(frame.data);
  }
  frame.is_keyframe = frame.format != nullptr;
  return frame;
}

}  // namespace braidcast
