#pragma once

#include <map>
#include <optional>

#include "common/bytes.h"
#include "media/ts/timeline.h"

namespace braidcast {

// Writes one program of MPEG-TS, with one PES packet for each frame, so that no frame waits for another.
//
// Apart from continuity counters, the packets depend only on recent frames. Connections that carry the same frames
// therefore have equal payloads from a keyframe on, which is how a copy is recognized.
class TsMuxer {
 public:
  enum class AudioCodec : std::uint8_t { kNone, kAac, kMpeg1, kMpeg2 };

  struct Program {
    bool has_video = false;
    AudioCodec audio_codec = AudioCodec::kNone;

    bool operator==(const Program&) const = default;
  };

  struct Frame {
    bool is_video = false;
    std::uint32_t timestamp_ms = 0;  // The decoding time. It may wrap, repeat and decrease.
    std::int32_t composition_offset_ms = 0;
    Bytes data;
    bool is_entry_point = false;
    bool continues_picture = false;  // It extends the previous PES packet of the video.
  };

  static constexpr std::size_t kMaxAudioFrameSize = 65'000;  // It must fit PES_packet_length.

  // `program` must list the track of `frame`.
  Bytes write_frame(const Program& program, const Frame& frame);

 private:
  struct Track {
    std::optional<std::uint32_t> timestamp_ms;  // Of the previous frame.
    std::uint64_t decoding_timestamp = 0;       // The same, as written.
    Ticks reorder_delay{};                      // The most that a presentation time has preceded its decoding time.
  };
  struct Timestamps {
    std::uint64_t decoding = 0;
    std::uint64_t presentation = 0;
    bool is_discontinuity = false;
  };

  static Timestamps assign_timestamps(Track& track, const Frame& frame);
  void write_tables(Bytes& output);
  void write_section(Bytes& output, std::uint16_t pid, ByteView section);
  // `adaptation_field` lacks its length, and is for the first packet. That of the last packet fills it.
  void write_packets(Bytes& output, std::uint16_t pid, bool starts_unit, Bytes adaptation_field, ByteView payload);

  std::optional<Program> program_;
  Track video_;
  Track audio_;
  std::map<std::uint16_t, std::uint8_t> continuity_counters_;  // By PID.
};

}  // namespace braidcast
