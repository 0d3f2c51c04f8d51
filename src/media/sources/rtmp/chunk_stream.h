// The chunk stream, which splits and interleaves RTMP's messages (RTMP Specification 1.0, Section 5.3).
#pragma once

#include <map>
#include <optional>

#include "media/sources/rtmp/byte_reader.h"

namespace braidcast {

// Sections 5.4, 6.2 and 7.1. FLV's tags have the same types.
enum class RtmpType : std::uint8_t {
  kSetChunkSize = 1,
  kAbort = 2,
  kAcknowledgement = 3,
  kUserControl = 4,
  kWindowSize = 5,
  kPeerBandwidth = 6,
  kAudio = 8,
  kVideo = 9,
  kAmf3Command = 17,
  kData = 18,
  kCommand = 20,
  kAggregate = 22,
};

struct RtmpMessage {
  RtmpType type{};
  std::uint32_t timestamp_ms = 0;  // It wraps.
  Bytes body;
};

// Appends `body` in chunks of the initial size, with the timestamp 0.
void append_chunks(Bytes& output, RtmpType type, std::uint8_t stream_id, ByteView body);

class ChunkReader {
 public:
  void append_data(ByteView data);
  // Returns the next whole message, and itself applies those that control the chunk stream. Throws MalformedInputError.
  std::optional<RtmpMessage> take_message();

 private:
  struct ChunkStream {
    RtmpType type{};
    std::uint32_t timestamp_ms = 0;
    std::uint32_t timestamp_field = 0;  // Of the latest header: a delta, or in a full header the timestamp.
    bool has_extended_timestamp = false;
    std::size_t message_size = 0;
  };

  // Returns false if the header is incomplete, and then consumes nothing.
  bool read_chunk_header();
  // For a chunk of type 3 after a header with an extended timestamp. `data` follows its basic header. Returns
  // std::nullopt if that is too short to tell.
  std::optional<bool> detect_repeated_timestamp(const ChunkStream& stream, ByteView data, bool starts_message);
  Bytes take_body(std::uint32_t chunk_stream_id);

  Bytes input_;
  std::size_t input_offset_ = 0;
  std::size_t chunk_size_ = 128;
  std::map<std::uint32_t, ChunkStream> streams_;  // By chunk stream ID.
  std::map<std::uint32_t, Bytes> bodies_;         // The same, for unfinished messages.
  std::size_t buffered_size_ = 0;                 // Of bodies_.
  std::optional<std::uint32_t> open_stream_id_;   // Of the chunk whose payload is being read.
  std::size_t missing_size_ = 0;                  // Of that payload.
  std::optional<bool> repeats_extended_timestamp_;
};

}  // namespace braidcast
