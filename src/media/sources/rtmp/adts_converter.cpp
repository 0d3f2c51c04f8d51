// Section and table numbers are those of ISO/IEC 14496-3.
#include "media/sources/rtmp/adts_converter.h"

#include <bitstream/mpeg/aac.h>

#include <algorithm>

#include "media/demux/bit_stream.h"
#include "media/ts/packet.h"

namespace braidcast {
namespace {

constexpr std::uint32_t kMaxAdtsObjectType = 4;
constexpr std::uint32_t kSbrObjectType = 5;
constexpr std::uint32_t kParametricStereoObjectType = 29;
constexpr std::uint32_t kProgramConfigElementId = 5;
// A larger one is a frame with a damaged packet type, and the format still applies.
constexpr std::size_t kMaxConfigSize = 64;
constexpr std::size_t kMaxAdtsFrameSize = 8191;
constexpr std::uint8_t kMpeg2Flag = 0x08;
constexpr std::uint16_t kVariableRateFullness = 0x7FF;
// Table 1.18.
constexpr std::uint32_t kFrequencies[] = {96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                          22050, 16000, 12000, 11025, 8000,  7350};

std::uint32_t read_object_type(BitReader& reader) {
  const std::uint32_t type = reader.read_bits(5);
  return type == 31 ? 32 + reader.read_bits(6) : type;
}

// Returns the size of kFrequencies or more if the frequency is not among them.
std::size_t read_frequency_index(BitReader& reader) {
  const std::uint32_t index = reader.read_bits(4);
  return index == 15 ? std::ranges::find(kFrequencies, reader.read_bits(24)) - kFrequencies : index;
}

// Section 4.4.1.1. The element's comment is omitted.
Bytes copy_program_config(BitReader& reader) {
  BitWriter writer;
  const auto copy_bits = [&](int count) {
    const std::uint32_t value = reader.read_bits(count);
    writer.write_bits(count, value);
    return value;
  };
  writer.write_bits(3, kProgramConfigElementId);
  copy_bits(10);
  std::uint32_t list_bit_count = 0;
  // For front, side, back, LFE, data and coupling elements: the bits of their count, and of each entry.
  for (const auto& [count_size, entry_size] : {std::pair(4, 5), {4, 5}, {4, 5}, {2, 4}, {3, 4}, {4, 5}})
    list_bit_count += copy_bits(count_size) * entry_size;
  for (const int mixdown_size : {4, 4, 3}) copy_bits(copy_bits(1) != 0 ? mixdown_size : 0);
  for (; list_bit_count > 0; --list_bit_count) copy_bits(1);
  Bytes element = writer.take_bytes();
  element.push_back(0);
  return element;
}

}  // namespace

// Section 1.6.2.1.
void AdtsConverter::read_sequence_header(ByteView header) {
  if (header.size() > kMaxConfigSize) throw MalformedInputError("its AudioSpecificConfig has {} bytes", header.size());
  format_.reset();
  BitReader reader(header);
  std::uint32_t object_type = read_object_type(reader);
  const std::size_t frequency_index = read_frequency_index(reader);
  const std::uint32_t channel_configuration = reader.read_bits(4);
  // ADTS describes the core of HE-AAC, and a decoder finds the extension in the frames.
  if (object_type == kSbrObjectType || object_type == kParametricStereoObjectType) {
    read_frequency_index(reader);
    object_type = read_object_type(reader);
  }
  const bool has_short_frames = reader.read_flag();
  if (reader.read_flag()) reader.read_bits(14);  // coreCoderDelay.
  reader.read_flag();
  Bytes program_config = channel_configuration == 0 ? copy_program_config(reader) : Bytes{};
  if (object_type > kMaxAdtsObjectType)
    throw UserError("its AAC has the object type {}; expected AAC-LC, HE-AAC, Main, SSR or LTP", object_type);
  if (!reader.is_valid() || object_type == 0) throw MalformedInputError("its AudioSpecificConfig is incomplete");
  if (frequency_index >= std::size(kFrequencies))
    throw UserError("its AAC has a sampling rate that MPEG-TS cannot signal; expected one such as 48000 Hz");
  if (channel_configuration > 7)
    throw UserError("its AAC has the channel configuration {}; expected 0 to 7", channel_configuration);
  if (has_short_frames) throw UserError("its AAC has frames of 960 samples; expected 1024");
  format_ = Format{static_cast<std::uint8_t>(object_type), static_cast<std::uint8_t>(frequency_index),
                   static_cast<std::uint8_t>(channel_configuration), std::move(program_config)};
}

Bytes AdtsConverter::convert_frame(ByteView frame) const {
  // Some encoders put ADTS into FLV. As a raw frame, its first bits would be the end of that frame.
  if (frame.size() > ADTS_HEADER_SIZE && frame[0] == 0xFF && (frame[1] & 0xF6) == 0xF0)
    return {frame.begin(), frame.end()};
  if (!format_) throw MalformedInputError("no valid AAC sequence header precedes it");
  Bytes output(ADTS_HEADER_SIZE);
  append_bytes(output, format_->program_config);
  append_bytes(output, frame);
  if (output.size() > kMaxAdtsFrameSize)
    throw MalformedInputError("it has {} bytes; expected at most {}", output.size(), kMaxAdtsFrameSize);
  adts_set_sync(output.data());
  output[1] &= ~kMpeg2Flag;
  adts_set_profile(output.data(), format_->object_type - 1);
  adts_set_sampling_freq(output.data(), format_->frequency_index);
  adts_set_channels(output.data(), format_->channel_configuration);
  adts_set_length(output.data(), output.size());
  adts_set_fullness(output.data(), kVariableRateFullness);
  return output;
}

}  // namespace braidcast
