#include "media/ts/program_tracker.h"

#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr std::uint8_t kStuffingByte = 0xFF;
constexpr std::uint8_t kRegistrationTag = 0x05;
// A section of 1,024 bytes needs 6 packets; the rest allows for adaptation fields.
constexpr std::size_t kMaxTableSize = 16 * kTsPacketSize;

struct Codec {  // NOLINT(clang-analyzer-optin.performance.Padding): the optional fields come last.
  std::uint8_t stream_type;
  StreamKind kind;
  std::string_view name;
  // For private data, the descriptor that identifies the codec, and the start of its body.
  std::uint8_t descriptor_tag = 0;
  std::string_view descriptor_prefix = {};
};

// ITU-T H.222.0, Table 2-34; ETSI EN 300 468, Annex D; ATSC A/52, Annex A.
constexpr Codec kCodecs[] = {
    {PMT_STREAMTYPE_VIDEO_MPEG1, StreamKind::kMpeg2Video, "MPEG-1 video"},
    {PMT_STREAMTYPE_VIDEO_MPEG2, StreamKind::kMpeg2Video, "MPEG-2 video"},
    {PMT_STREAMTYPE_VIDEO_AVC, StreamKind::kH264Video, "H.264"},
    {PMT_STREAMTYPE_VIDEO_HEVC, StreamKind::kHevcVideo, "HEVC"},
    {PMT_STREAMTYPE_VIDEO_MPEG4, StreamKind::kOtherVideo, "MPEG-4 Visual"},
    {PMT_STREAMTYPE_VIDEO_AVS, StreamKind::kOtherVideo, "AVS"},
    {0x21, StreamKind::kOtherVideo, "JPEG 2000"},
    {0x33, StreamKind::kOtherVideo, "VVC"},
    {0xEA, StreamKind::kOtherVideo, "VC-1"},
    {PMT_STREAMTYPE_PRIVATE_PES, StreamKind::kOtherVideo, "AV1", kRegistrationTag, "AV01"},
    {PMT_STREAMTYPE_AUDIO_MPEG1, StreamKind::kAudio, "MPEG audio"},
    {PMT_STREAMTYPE_AUDIO_MPEG2, StreamKind::kAudio, "MPEG audio"},
    {PMT_STREAMTYPE_AUDIO_ADTS, StreamKind::kAudio, "AAC"},
    {PMT_STREAMTYPE_AUDIO_LATM, StreamKind::kAudio, "AAC LATM"},
    {PMT_STREAMTYPE_ATSC_A52, StreamKind::kAudio, "AC-3"},
    {PMT_STREAMTYPE_ATSC_A52E, StreamKind::kAudio, "E-AC-3"},
    {PMT_STREAMTYPE_PRIVATE_PES, StreamKind::kAudio, "AC-3", 0x6A},
    {PMT_STREAMTYPE_PRIVATE_PES, StreamKind::kAudio, "E-AC-3", 0x7A},
    {PMT_STREAMTYPE_PRIVATE_PES, StreamKind::kAudio, "Opus", kRegistrationTag, "Opus"},
};

bool has_descriptor(std::uint8_t* descriptors, const Codec& codec) {
  for (std::uint16_t index = 0; const std::uint8_t* descriptor = descs_get_desc(descriptors, index); ++index) {
    const std::string_view body(reinterpret_cast<const char*>(descriptor) + DESC_HEADER_SIZE,
                                desc_get_length(descriptor));
    if (desc_get_tag(descriptor) == codec.descriptor_tag && body.starts_with(codec.descriptor_prefix)) return true;
  }
  return false;
}

ElementaryStream parse_stream(std::uint8_t* entry) {
  for (const Codec& codec : kCodecs) {
    if (codec.stream_type == pmtn_get_streamtype(entry) &&
        (codec.descriptor_tag == 0 || has_descriptor(pmtn_get_descs(entry), codec))) {
      return {pmtn_get_pid(entry), codec.kind, codec.name};
    }
  }
  return {pmtn_get_pid(entry), StreamKind::kOther, "data"};
}

int get_boundary_priority(const ElementaryStream& stream) {
  return stream.is_video() ? 2 : static_cast<int>(stream.kind == StreamKind::kAudio);
}

}  // namespace

bool ProgramTracker::read_packet(TsPacket packet) {
  const auto entry = buffers_.find(packet.get_pid());
  ByteView payload = packet.get_payload();
  if (entry == buffers_.end() || payload.empty()) return false;
  SectionBuffer& buffer = entry->second;

  if (packet.starts_unit()) {
    const std::size_t start_offset = std::min<std::size_t>(1 + payload[0], payload.size());  // After pointer_field.
    if (!buffer.sections.empty()) {
      append_bytes(buffer.packets, packet.get_bytes());
      append_payload(entry->first, buffer, payload.first(start_offset).subspan(1));
    }
    buffer.sections.clear();
    buffer.packets.clear();
    payload = payload.subspan(start_offset);
  } else if (buffer.sections.empty() || buffer.packets.size() >= kMaxTableSize) {
    return false;
  }
  append_bytes(buffer.packets, packet.get_bytes());
  append_payload(entry->first, buffer, payload);
  return select_program();
}

bool ProgramTracker::set_active_pids(const std::set<std::uint16_t>& active_pids) {
  std::set<std::uint16_t> pids;
  for (const auto& [number, program] : programs_) {
    for (const ElementaryStream& stream : program.streams) pids.insert(stream.pid);
  }
  if (std::erase_if(pids, [&](std::uint16_t pid) { return active_pids.contains(pid); }) == 0) return false;
  silent_pids_ = std::move(pids);
  return select_program();
}

bool ProgramTracker::add_active_pid(std::uint16_t pid) { return silent_pids_.erase(pid) > 0 && select_program(); }

bool ProgramTracker::select_program() {
  const auto get_rank = [&](const ElementaryStream& stream) {
    return std::pair(!silent_pids_.contains(stream.pid), get_boundary_priority(stream));
  };
  Program* best = nullptr;
  std::optional<ElementaryStream> preferred;
  for (auto& [number, program] : programs_) {
    for (const ElementaryStream& stream : program.streams) {
      if (!preferred || get_boundary_priority(stream) > get_boundary_priority(*preferred)) preferred = stream;
      if (best != nullptr && get_rank(stream) <= get_rank(best->boundary_stream)) continue;
      best = &program;
      best->boundary_stream = stream;
    }
  }
  if (best == nullptr) return false;
  silent_stream_ = preferred == best->boundary_stream ? std::nullopt : preferred;
  if (*best == selected_program_) return false;
  selected_program_ = *best;
  return true;
}

bool ProgramTracker::lists_stream(const ElementaryStream& stream) const {
  return std::ranges::any_of(programs_,
                             [&](const auto& entry) { return std::ranges::count(entry.second.streams, stream) > 0; });
}

Bytes ProgramTracker::get_table_packets() const {
  Bytes packets;
  for (const auto& [pid, buffer] : buffers_) append_bytes(packets, buffer.valid_packets);
  return packets;
}

void ProgramTracker::append_payload(std::uint16_t pid, SectionBuffer& buffer, ByteView payload) {
  Bytes& sections = buffer.sections;
  append_bytes(sections, payload);
  while (sections.size() >= PSI_HEADER_SIZE && sections[0] != kStuffingByte) {
    const std::size_t size = PSI_HEADER_SIZE + psi_get_length(sections.data());
    if (size > sections.size()) return;
    if (size >= PSI_HEADER_SIZE_SYNTAX1 + PSI_CRC_SIZE && size <= PSI_HEADER_SIZE + PSI_MAX_SIZE &&
        psi_check_crc(sections.data()) && psi_get_current(sections.data())) {
      // biTStream's validators follow length fields of up to 4,095 before they check them.
      ByteArray<2 * PSI_PRIVATE_MAX_SIZE> section{};
      std::copy_n(sections.begin(), size, section.begin());
      if (pid == PAT_PID ? parse_pat(section.data()) : parse_pmt(pid, section.data())) {
        buffer.valid_packets = buffer.packets;
      }
    }
    sections.erase(sections.begin(), sections.begin() + static_cast<std::ptrdiff_t>(size));
  }
  if (!sections.empty() && sections[0] == kStuffingByte) sections.clear();
}

// Reads only the first section, which holds up to 253 programs.
bool ProgramTracker::parse_pat(std::uint8_t* section) {
  if (!pat_validate(section) || psi_get_section(section) != 0) return false;
  std::map<std::uint16_t, std::uint16_t> pmt_pids;
  for (std::uint8_t index = 0; const std::uint8_t* entry = pat_get_program(section, index); ++index) {
    // Program 0 is the network information table.
    if (patn_get_program(entry) != 0) pmt_pids[patn_get_program(entry)] = patn_get_pid(entry);
  }
  if (pmt_pids != pmt_pids_) {
    pmt_pids_ = std::move(pmt_pids);
    std::erase_if(programs_, [&](const auto& entry) { return !pmt_pids_.contains(entry.first); });
    std::erase_if(buffers_, [](const auto& entry) { return entry.first != PAT_PID; });
    for (const auto& [number, pid] : pmt_pids_) buffers_[pid];
  }
  return true;
}

bool ProgramTracker::parse_pmt(std::uint16_t pid, std::uint8_t* section) {
  if (!pmt_validate(section) || !pmt_pids_.contains(pmt_get_program(section))) return false;
  Program program{.number = pmt_get_program(section), .pmt_pid = pid, .pcr_pid = pmt_get_pcrpid(section)};
  for (std::uint8_t index = 0; std::uint8_t* entry = pmt_get_es(section, index); ++index) {
    program.streams.push_back(parse_stream(entry));
    program.pmt_entries.emplace_back(entry, entry + PMT_ES_SIZE + pmtn_get_desclength(entry));
  }
  if (program.streams.empty()) return false;
  programs_[program.number] = program;
  return true;
}

}  // namespace braidcast
