// Section numbers are those of ITU-T H.222.0.
#include "media/sources/rtmp/ts_muxer.h"

#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

#include "media/sources/rtmp/byte_reader.h"
#include "media/ts/packet.h"

namespace braidcast {
namespace {

// The numbers and the two delays are those of the ffmpeg program, so that its stream can follow this one.
constexpr std::uint16_t kProgramNumber = 1;
constexpr std::uint16_t kPmtPid = 0x1000;
constexpr std::uint16_t kVideoPid = 0x100;
constexpr std::uint16_t kAudioPid = 0x101;
constexpr Ticks kTimestampOffset = 1400ms;
constexpr Ticks kPcrLead = 700ms;

// The PAT repeats within 500 ms (ETSI TR 101 290, Section 5.2.1).
constexpr std::uint32_t kTableIntervalMs = 400;
// A timestamp that goes back by up to this much is jitter, and beyond it a new time base.
constexpr Ticks kMaxRepairedStep = 500ms;
constexpr std::uint64_t kTimestampMask = (std::uint64_t{1} << 33) - 1;
constexpr std::size_t kMaxPayloadSize = kTsPacketSize - TS_HEADER_SIZE;
constexpr std::uint8_t kStuffingByte = 0xFF;

// Flags of the adaptation field (Section 2.4.3.4).
constexpr std::uint8_t kDiscontinuityFlag = 0x80;
constexpr std::uint8_t kRandomAccessFlag = 0x40;
constexpr std::uint8_t kPcrFlag = 0x10;

// By TsMuxer::AudioCodec.
constexpr std::uint8_t kAudioStreamTypes[] = {0, PMT_STREAMTYPE_AUDIO_ADTS, PMT_STREAMTYPE_AUDIO_MPEG1,
                                              PMT_STREAMTYPE_AUDIO_MPEG2};

std::uint64_t add_ticks(std::uint64_t timestamp, Ticks step) { return (timestamp + step.count()) & kTimestampMask; }

std::uint16_t get_pcr_pid(const TsMuxer::Program& program) { return program.has_video ? kVideoPid : kAudioPid; }

Bytes make_pat() {
  Bytes section(PAT_HEADER_SIZE + PAT_PROGRAM_SIZE + PSI_CRC_SIZE);
  pat_init(section.data());
  pat_set_length(section.data(), PAT_PROGRAM_SIZE);
  pat_set_tsid(section.data(), 1);
  psi_set_version(section.data(), 0);
  psi_set_current(section.data());
  std::uint8_t* entry = &section[PAT_HEADER_SIZE];
  patn_init(entry);
  patn_set_program(entry, kProgramNumber);
  patn_set_pid(entry, kPmtPid);
  psi_set_crc(section.data());
  return section;
}

Bytes make_pmt(const TsMuxer::Program& program) {
  const auto audio_index = static_cast<std::size_t>(program.audio_codec);
  std::map<std::uint16_t, std::uint8_t> stream_types;
  if (program.has_video) stream_types[kVideoPid] = PMT_STREAMTYPE_VIDEO_AVC;
  if (program.audio_codec != TsMuxer::AudioCodec::kNone) stream_types[kAudioPid] = kAudioStreamTypes[audio_index];
  Bytes section(PMT_HEADER_SIZE + stream_types.size() * PMT_ES_SIZE + PSI_CRC_SIZE);
  pmt_init(section.data());
  pmt_set_length(section.data(), stream_types.size() * PMT_ES_SIZE);
  pmt_set_program(section.data(), kProgramNumber);
  // Each content has its own version, so a change also shows across connections and publishers.
  psi_set_version(section.data(), 2 * audio_index + (program.has_video ? 1 : 0));
  psi_set_current(section.data());
  pmt_set_pcrpid(section.data(), get_pcr_pid(program));
  pmt_set_desclength(section.data(), 0);
  std::uint8_t* entry = &section[PMT_HEADER_SIZE];
  for (const auto& [pid, stream_type] : stream_types) {
    pmtn_init(entry);
    pmtn_set_streamtype(entry, stream_type);
    pmtn_set_pid(entry, pid);
    pmtn_set_desclength(entry, 0);
    entry += PMT_ES_SIZE;
  }
  psi_set_crc(section.data());
  return section;
}

}  // namespace

Bytes TsMuxer::write_frame(const Program& program, const Frame& frame) {
  Bytes output;
  const std::uint16_t pid = frame.is_video ? kVideoPid : kAudioPid;
  if (frame.continues_picture) {
    write_packets(output, pid, false, {}, frame.data);
    return output;
  }
  Track& track = frame.is_video ? video_ : audio_;
  const bool starts_interval =
      track.timestamp_ms.value_or(frame.timestamp_ms) / kTableIntervalMs != frame.timestamp_ms / kTableIntervalMs;
  if (std::exchange(program_, program) != program || starts_interval || frame.is_entry_point) write_tables(output);

  const Timestamps timestamps = assign_timestamps(track, frame);
  Bytes adaptation_field;
  if (pid == get_pcr_pid(program)) {
    adaptation_field.push_back(kPcrFlag | (frame.is_entry_point ? kRandomAccessFlag : 0) |
                               (timestamps.is_discontinuity ? kDiscontinuityFlag : 0));
    append_integer(adaptation_field, 6, add_ticks(timestamps.decoding, -kPcrLead) << 15 | 0x7E00);  // 6 reserved bits.
  }

  // Stuffing in the last packet tells the segmenter at once that the frame is complete, so an exact fit is avoided.
  Bytes pes(frame.is_video ? PES_HEADER_SIZE_PTSDTS : PES_HEADER_SIZE_PTS);
  const std::size_t adaptation_size = adaptation_field.empty() ? 0 : 1 + adaptation_field.size();
  if ((adaptation_size + pes.size() + frame.data.size()) % kMaxPayloadSize == 0) pes.push_back(kStuffingByte);
  pes_init(pes.data());
  pes_set_streamid(pes.data(), frame.is_video ? PES_STREAM_ID_VIDEO_MPEG : PES_STREAM_ID_AUDIO_MPEG);
  pes_set_length(pes.data(), frame.is_video ? 0 : pes.size() - PES_HEADER_SIZE + frame.data.size());
  pes_set_headerlength(pes.data(), pes.size() - PES_HEADER_SIZE_NOPTS);
  pes_set_pts(pes.data(), timestamps.presentation);
  if (frame.is_video) pes_set_dts(pes.data(), timestamps.decoding);
  append_bytes(pes, frame.data);
  write_packets(output, pid, true, std::move(adaptation_field), pes);
  return output;
}

// Within one time base, decoding times increase strictly and never exceed the presentation times.
TsMuxer::Timestamps TsMuxer::assign_timestamps(Track& track, const Frame& frame) {
  // 2^32 ms are a multiple of 2^33 ticks, so both a wrap and a negative timestamp are continuous.
  const std::uint64_t timestamp = add_ticks(0, kTimestampOffset + std::int64_t{frame.timestamp_ms} * 1ms);
  const Ticks composition_offset = frame.composition_offset_ms * 1ms;
  if (-composition_offset <= kMaxRepairedStep) track.reorder_delay = std::max(track.reorder_delay, -composition_offset);
  Timestamps result{add_ticks(timestamp, -track.reorder_delay), add_ticks(timestamp, composition_offset)};
  if (std::exchange(track.timestamp_ms, frame.timestamp_ms)) {
    const Ticks step = subtract_timestamps(result.decoding, track.decoding_timestamp);
    result.is_discontinuity = step < -kMaxRepairedStep;
    if (step <= 0s && !result.is_discontinuity) result.decoding = add_ticks(track.decoding_timestamp, Ticks{1});
  }
  if (subtract_timestamps(result.presentation, result.decoding) < 0s) result.presentation = result.decoding;
  track.decoding_timestamp = result.decoding;
  return result;
}

void TsMuxer::write_tables(Bytes& output) {
  write_section(output, kPatPid, make_pat());
  write_section(output, kPmtPid, make_pmt(program_.value()));
}

void TsMuxer::write_section(Bytes& output, std::uint16_t pid, ByteView section) {
  Bytes payload{0};  // pointer_field.
  append_bytes(payload, section);
  payload.resize(kMaxPayloadSize, kStuffingByte);
  write_packets(output, pid, true, {}, payload);
}

void TsMuxer::write_packets(Bytes& output, std::uint16_t pid, bool starts_unit, Bytes adaptation_field,
                            ByteView payload) {
  std::uint8_t& counter = continuity_counters_[pid];
  while (!payload.empty()) {
    const std::size_t size =
        std::min(payload.size(), kMaxPayloadSize - (adaptation_field.empty() ? 0 : 1 + adaptation_field.size()));
    ByteArray<TS_HEADER_SIZE> header{};
    ts_init(header.data());
    ts_set_pid(header.data(), pid);
    ts_set_payload(header.data());
    ts_set_cc(header.data(), counter++);
    if (std::exchange(starts_unit, false)) ts_set_unitstart(header.data());
    append_bytes(output, header);
    if (size < kMaxPayloadSize) {
      output.back() |= 0x20;  // adaptation_field_control.
      if (adaptation_field.empty()) adaptation_field.push_back(0);
      adaptation_field.resize(kMaxPayloadSize - size - 1, kStuffingByte);
      output.push_back(static_cast<std::uint8_t>(adaptation_field.size()));
      append_bytes(output, std::exchange(adaptation_field, {}));
    }
    append_bytes(output, payload.first(size));
    payload = payload.subspan(size);
  }
}

}  // namespace braidcast
