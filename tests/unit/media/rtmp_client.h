// The bytes that an RTMP encoder sends.
#pragma once

#include <bit>

#include "media/sources/rtmp/amf.h"
#include "media/sources/rtmp/chunk_stream.h"
#include "media/ts/packet.h"

namespace braidcast {

inline constexpr const char* kRtmpPath = "live/key";
inline constexpr std::uint16_t kVideoPid = 0x100;
inline constexpr std::uint16_t kAudioPid = 0x101;

// The handshake and the commands up to `publish`.
inline Bytes make_rtmp_opening(const std::string& application = "live", const std::string& stream_key = "key") {
  constexpr std::size_t kHandshakeSize = 1536;
  Bytes output(1 + 2 * kHandshakeSize);
  output[0] = 3;
  append_chunks(output, RtmpType::kCommand, 0, encode_amf_values({"connect", 1.0, AmfObject{{"app", application}}}));
  append_chunks(output, RtmpType::kCommand, 0, encode_amf_values({"createStream", 2.0, AmfScalar{}}));
  append_chunks(output, RtmpType::kCommand, 1, encode_amf_values({"publish", 3.0, AmfScalar{}, stream_key, "live"}));
  return output;
}

// Splits messages into chunks, each with the shortest header that the specification permits.
class ChunkWriter {
 public:
  // `chunk_stream_id` is that of the audio, and the video has the next.
  ChunkWriter(std::size_t chunk_size, bool repeats_extended_timestamp, std::uint32_t chunk_stream_id = 4)
      : chunk_size_(chunk_size), repeats_extended_timestamp_(repeats_extended_timestamp), first_id_(chunk_stream_id) {}

  // The opening, and the chunk size.
  [[nodiscard]] Bytes write_opening() const {
    Bytes output = make_rtmp_opening();
    Bytes size;
    append_integer(size, 4, chunk_size_);
    append_chunks(output, RtmpType::kSetChunkSize, 0, size);
    return output;
  }

  Bytes write_message(const RtmpMessage& message) {
    constexpr std::uint32_t kExtendedMarker = 0xFFFFFF;
    const std::uint32_t id = first_id_ + (message.type == RtmpType::kVideo ? 1 : 0);
    const auto previous = previous_headers_.find(id);
    Header header{message.type, message.body.size(), message.timestamp_ms, message.timestamp_ms};
    int chunk_type = 0;
    if (previous != previous_headers_.end() && message.timestamp_ms >= previous->second.timestamp_ms) {
      header.field -= previous->second.timestamp_ms;
      chunk_type = header.type == previous->second.type && header.size == previous->second.size ? 2 : 1;
      if (chunk_type == 2 && header.field == previous->second.field && header.field < kExtendedMarker) chunk_type = 3;
    }
    previous_headers_[id] = header;

    Bytes output;
    append_basic_header(output, chunk_type, id);
    if (chunk_type < 3) append_integer(output, 3, std::min(header.field, kExtendedMarker));
    if (chunk_type < 2) append_integer(output, 4, header.size << 8 | static_cast<std::size_t>(header.type));
    if (chunk_type < 1) append_integer(output, 4, 1 << 24);
    for (std::size_t offset = 0; offset == 0 || offset < header.size; offset += chunk_size_) {
      if (offset > 0) append_basic_header(output, 3, id);
      if (header.field >= kExtendedMarker && (offset == 0 || repeats_extended_timestamp_))
        append_integer(output, 4, header.field);
      append_bytes(output, ByteView(message.body).subspan(offset, std::min(chunk_size_, header.size - offset)));
    }
    return output;
  }

 private:
  struct Header {
    RtmpType type{};
    std::size_t size = 0;
    std::uint32_t timestamp_ms = 0;
    std::uint32_t field = 0;
  };

  static void append_basic_header(Bytes& output, int chunk_type, std::uint32_t id) {
    output.push_back(chunk_type << 6 | (id < 64 ? id : id < 320 ? 0 : 1));
    if (id >= 64) output.push_back(id - 64);
    if (id >= 320) output.push_back((id - 64) >> 8);
  }

  std::size_t chunk_size_;
  bool repeats_extended_timestamp_;
  std::uint32_t first_id_;
  std::map<std::uint32_t, Header> previous_headers_;
};

// A tag as it stands in an FLV file or an aggregate message.
inline void append_flv_tag(Bytes& output, const RtmpMessage& tag) {
  append_integer(output, 4, static_cast<std::size_t>(tag.type) << 24 | tag.body.size());
  append_integer(output, 4, std::rotl(tag.timestamp_ms, 8));
  append_integer(output, 3, 0);
  append_bytes(output, tag.body);
  append_integer(output, 4, 11 + tag.body.size());
}

// Headers and frames that are valid for a remuxer, but not for a decoder.
inline const Bytes kAacHeaderTag{0xAF, 0, 0x11, 0x90};
inline const Bytes kAvcHeaderTag{0x17, 0,    0,  0, 0,  1,    66, 0, 30, 0xFF, 0xE1, 0,
                                 5,    0x67, 66, 0, 30, 0x80, 1,  0, 2,  0x68, 0xC0};

inline RtmpMessage make_audio_tag(std::uint32_t timestamp_ms) {
  return {RtmpType::kAudio, timestamp_ms, {0xAF, 1, 0x21, 0}};
}

inline RtmpMessage make_video_tag(std::uint32_t timestamp_ms, bool is_keyframe, std::size_t size = 100) {
  Bytes body{static_cast<std::uint8_t>(is_keyframe ? 0x17 : 0x27), 1, 0, 0, 0};
  append_integer(body, 4, size);
  append_integer(body, 2, is_keyframe ? 0x6588 : 0x0198);
  body.resize(body.size() + size - 2, 0xAA);
  return {RtmpType::kVideo, timestamp_ms, std::move(body)};
}

}  // namespace braidcast
