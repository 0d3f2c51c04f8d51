// Builds small transport streams, for the cases that ffmpeg does not produce.
#pragma once

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

#include <algorithm>
#include <map>

#include "common/time.h"
#include "media/ts/packet.h"

namespace braidcast {

inline const Bytes kSps{0, 0, 0, 1, 0x67, 0x42, 0x11, 0x22};
inline const Bytes kPps{0, 0, 0, 1, 0x68, 0xCE, 0x11, 0x22};
inline const Bytes kIdrSlice{0, 0, 1, 0x65, 0x88, 0x11, 0x22};
inline const Bytes kPredictedSlice{0, 0, 1, 0x41, 0x9A, 0x11, 0x22};

inline Bytes join_bytes(std::initializer_list<ByteView> pieces) {
  Bytes bytes;
  for (const ByteView piece : pieces) append_bytes(bytes, piece);
  return bytes;
}

// One program with H.264 and, by default, AAC. Each function returns whole packets.
struct StreamBuilder {
  std::uint16_t pmt_pid = 0x40;
  std::uint16_t video_pid = 0x41;
  std::uint16_t audio_pid = 0x42;
  int audio_stream_count = 1;
  std::uint8_t audio_stream_type = PMT_STREAMTYPE_AUDIO_ADTS;
  bool has_video = true;
  std::uint16_t pcr_pid = kNullPid;
  std::map<std::uint16_t, std::uint8_t> counters;

  Bytes build_packets(std::uint16_t pid, ByteView payload, bool starts_unit = true) {
    Bytes packets;
    for (; !payload.empty(); starts_unit = false) {
      ByteArray<kTsPacketSize> packet{};
      packet.fill(0xFF);
      ts_init(packet.data());
      ts_set_pid(packet.data(), pid);
      ts_set_payload(packet.data());
      ts_set_cc(packet.data(), counters[pid]++);
      if (starts_unit) ts_set_unitstart(packet.data());
      const std::size_t size = std::min<std::size_t>(payload.size(), kTsPacketSize - TS_HEADER_SIZE);
      const std::size_t header_size = kTsPacketSize - size;
      if (header_size > TS_HEADER_SIZE) ts_set_adaptation(packet.data(), header_size - TS_HEADER_SIZE - 1);
      std::copy_n(payload.begin(), size, &packet[header_size]);
      payload = payload.subspan(size);
      append_bytes(packets, packet);
    }
    return packets;
  }

  Bytes build_tables() {
    ByteArray<PSI_MAX_SIZE> pat{};
    pat_init(pat.data());
    pat_set_length(pat.data(), PAT_PROGRAM_SIZE);
    patn_set_program(&pat[PAT_HEADER_SIZE], 1);
    patn_set_pid(&pat[PAT_HEADER_SIZE], pmt_pid);

    ByteArray<PSI_MAX_SIZE> pmt{};
    pmt_init(pmt.data());
    const int stream_count = audio_stream_count + (has_video ? 1 : 0);
    pmt_set_length(pmt.data(), stream_count * PMT_ES_SIZE);
    pmt_set_program(pmt.data(), 1);
    pmt_set_pcrpid(pmt.data(), pcr_pid);
    for (int index = 0; index < stream_count; ++index) {
      std::uint8_t* entry = &pmt[PMT_HEADER_SIZE + index * PMT_ES_SIZE];
      const bool is_video = index == audio_stream_count;
      pmtn_set_streamtype(entry, is_video ? PMT_STREAMTYPE_VIDEO_AVC : audio_stream_type);
      pmtn_set_pid(entry, is_video ? video_pid : audio_pid + index);
    }
    return join_bytes({build_section(PAT_PID, pat.data()), build_section(pmt_pid, pmt.data())});
  }

  Bytes build_section(std::uint16_t pid, std::uint8_t* section) {
    psi_set_current(section);
    psi_set_crc(section);
    const ByteView body(section, PSI_HEADER_SIZE + psi_get_length(section));
    return build_packets(pid, join_bytes({Bytes{0}, body}));
  }

  Bytes build_pes(std::uint16_t pid, Duration timestamp, ByteView data) {
    Bytes pes(PES_HEADER_SIZE_PTS);
    pes_init(pes.data());
    pes_set_streamid(pes.data(), pid == video_pid ? PES_STREAM_ID_VIDEO_MPEG : PES_STREAM_ID_AUDIO_MPEG);
    pes_set_headerlength(pes.data(), 0);
    pes_set_pts(pes.data(), timestamp.count() * 9 / 100);
    append_bytes(pes, data);
    return build_packets(pid, pes);
  }

  Bytes build_frame(Duration timestamp, bool is_keyframe, std::size_t size = 600) {
    Bytes data = is_keyframe ? join_bytes({kSps, kPps, kIdrSlice}) : kPredictedSlice;
    data.resize(size, 0x55);
    return build_pes(video_pid, timestamp, data);
  }

  // One second at 25 frames per second.
  Bytes build_second(Duration timestamp, bool starts_with_keyframe) {
    Bytes packets = build_tables();
    for (int index = 0; index < 25; ++index) {
      append_bytes(packets, build_frame(timestamp + index * 40ms, starts_with_keyframe && index == 0));
    }
    return packets;
  }
};

}  // namespace braidcast
