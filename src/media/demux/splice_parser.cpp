#include "media/demux/splice_parser.h"

#include <bitstream/mpeg/psi/psi.h>

#include <algorithm>

#include "media/demux/bit_stream.h"

namespace braidcast {
namespace {

constexpr std::uint8_t kTableId = 0xFC;
constexpr std::uint8_t kInsertCommand = 5;
constexpr std::uint8_t kTimeSignalCommand = 6;

Ticks read_ticks(BitReader& bits) {
  const Ticks high_bit = bits.read_bits(1);
  return high_bit << 32 | bits.read_bits(32);
}

// Section 9.8.1.
std::optional<Ticks> read_splice_time(BitReader& bits) {
  const bool is_specified = bits.read_bits(7) >> 6 != 0;
  if (is_specified) return read_ticks(bits);
  bits.read_bits(1);
  return std::nullopt;
}

// Section 9.7.3. In component mode, the time is that of the first component.
void read_insert_command(BitReader& bits, SpliceCue& cue) {
  cue.event_id = bits.read_bits(32);
  cue.is_canceled = bits.read_bits(8) >= 0x80;
  if (cue.is_canceled) return;
  const std::uint32_t flags = bits.read_bits(8);
  cue.is_out_of_network = (flags & 0x80) != 0;
  const bool is_program_splice = (flags & 0x40) != 0;
  for (std::uint32_t count = is_program_splice ? 1 : bits.read_bits(8); count > 0; --count) {
    if (!is_program_splice) bits.read_bits(8);
    const std::optional<Ticks> time = (flags & 0x10) != 0 ? std::nullopt : read_splice_time(bits);
    if (!cue.time) cue.time = time;
  }
  if ((flags & 0x20) == 0) return;
  bits.read_bits(7);
  cue.duration = read_ticks(bits);
}

// Section 9.6. The validators of biTStream refuse the command length 0xFFF, which encoders may send.
std::optional<SpliceCue> parse_section(ByteView section) {
  if (section.size() < PSI_HEADER_SIZE + PSI_CRC_SIZE || !psi_check_crc(section.data())) return std::nullopt;
  BitReader bits(section.subspan(PSI_HEADER_SIZE));
  if (bits.read_bits(8 + 1) != 0) return std::nullopt;  // Another version, or encrypted.
  bits.read_bits(6);
  const Ticks adjustment = read_ticks(bits);
  bits.read_bits(8 + 12 + 12);
  SpliceCue cue{{section.begin(), section.end()}, static_cast<std::uint8_t>(bits.read_bits(8))};
  if (cue.command_type == kInsertCommand) read_insert_command(bits, cue);
  if (cue.command_type == kTimeSignalCommand) cue.time = read_splice_time(bits);
  if (cue.time) *cue.time += adjustment;
  return bits.is_valid() && cue.command_type != 0 ? std::optional(std::move(cue)) : std::nullopt;
}

}  // namespace

void SpliceParser::read_packet(TsPacket packet, std::vector<SpliceCue>& cues) {
  ByteView payload = packet.get_payload();
  if (payload.empty() || (!packet.starts_unit() && sections_.empty())) return;
  if (packet.starts_unit()) {
    const std::size_t start_offset = std::min<std::size_t>(1 + payload[0], payload.size());  // After pointer_field.
    if (!sections_.empty()) append_payload(payload.first(start_offset).subspan(1), cues);
    sections_.clear();
    payload = payload.subspan(start_offset);
  }
  append_payload(payload, cues);
}

void SpliceParser::append_payload(ByteView payload, std::vector<SpliceCue>& cues) {
  append_bytes(sections_, payload);
  while (!sections_.empty() && sections_[0] == kTableId) {
    if (sections_.size() < PSI_HEADER_SIZE) return;
    const std::size_t size = PSI_HEADER_SIZE + psi_get_length(sections_.data());
    if (size > sections_.size()) return;
    if (std::optional<SpliceCue> cue = parse_section(ByteView(sections_).first(size))) cues.push_back(*std::move(cue));
    sections_.erase(sections_.begin(), sections_.begin() + static_cast<std::ptrdiff_t>(size));
  }
  sections_.clear();
}

}  // namespace braidcast
