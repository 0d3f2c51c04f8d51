#include "media/sources/rtmp/chunk_stream.h"

#include <algorithm>

#include "media/ts/packet.h"

namespace braidcast {
namespace {

constexpr std::size_t kInitialChunkSize = 128;
constexpr std::uint32_t kExtendedTimestampMarker = 0xFFFFFF;
constexpr std::uint32_t kHeaderlessChunkType = 3;
constexpr std::size_t kMessageHeaderSizes[] = {11, 7, 3, 0};  // By chunk type.
constexpr std::size_t kMaxChunkStreamCount = 256;             // Encoders use under 10.
constexpr std::size_t kMaxBufferedSize = 32 << 20;            // Two messages of the largest size.

}  // namespace

void append_chunks(Bytes& output, RtmpType type, std::uint8_t stream_id, ByteView body) {
  const std::uint8_t chunk_stream_id = type <= RtmpType::kPeerBandwidth ? 2 : 3;
  output.push_back(chunk_stream_id);
  append_integer(output, 3, 0);
  append_integer(output, 3, body.size());
  output.insert(output.end(), {static_cast<std::uint8_t>(type), stream_id, 0, 0, 0});  // The ID is little-endian.
  for (std::size_t offset = 0; offset < body.size(); offset += kInitialChunkSize) {
    if (offset > 0) output.push_back(kHeaderlessChunkType << 6 | chunk_stream_id);
    append_bytes(output, body.subspan(offset, std::min(kInitialChunkSize, body.size() - offset)));
  }
}

void ChunkReader::append_data(ByteView data) {
  input_.erase(input_.begin(), input_.begin() + static_cast<std::ptrdiff_t>(std::exchange(input_offset_, 0)));
  append_bytes(input_, data);
}

std::optional<RtmpMessage> ChunkReader::take_message() {
  while (open_stream_id_ || read_chunk_header()) {
    const std::uint32_t id = open_stream_id_.value();
    const std::size_t size = std::min(missing_size_, input_.size() - input_offset_);
    buffered_size_ += size;
    if (buffered_size_ > kMaxBufferedSize)
      throw MalformedInputError("its unfinished RTMP messages have over {} bytes", kMaxBufferedSize);
    Bytes& body = bodies_[id];
    append_bytes(body, ByteView(input_).subspan(input_offset_, size));
    input_offset_ += size;
    missing_size_ -= size;
    if (missing_size_ > 0) break;
    open_stream_id_.reset();
    const ChunkStream& stream = streams_.at(id);
    if (body.size() < stream.message_size) continue;

    RtmpMessage message{stream.type, stream.timestamp_ms, take_body(id)};
    if (message.type == RtmpType::kAbort) {
      take_body(ByteReader(message.body).read_integer(4));
    } else if (message.type == RtmpType::kSetChunkSize) {
      chunk_size_ = ByteReader(message.body).read_integer(4) & INT32_MAX;
      if (chunk_size_ == 0) throw MalformedInputError("its RTMP chunk size is 0");
    } else {
      return message;
    }
  }
  return std::nullopt;
}

bool ChunkReader::read_chunk_header() {
  ByteReader reader(ByteView(input_).subspan(input_offset_));
  if (reader.is_empty()) return false;
  const std::uint32_t first_byte = reader.read_integer(1);
  const std::uint32_t chunk_type = first_byte >> 6;
  std::uint32_t id = first_byte & 0x3F;
  const std::size_t id_size = id < 2 ? id + 1 : 0;
  if (reader.get_rest().size() < id_size + kMessageHeaderSizes[chunk_type]) return false;
  if (id_size > 0) id = 64 + reader.read_integer(1);
  if (id_size > 1) id += reader.read_integer(1) << 8;

  // librtmp begins a chunk stream with a header of type 1, which is then relative to 0.
  const bool is_known = streams_.contains(id);
  if (!is_known && chunk_type > 1) throw MalformedInputError("RTMP chunk stream {} begins without a header", id);
  if (!is_known && streams_.size() == kMaxChunkStreamCount)
    throw MalformedInputError("it uses over {} RTMP chunk streams", kMaxChunkStreamCount);
  ChunkStream stream = is_known ? streams_.at(id) : ChunkStream{};
  const bool starts_message = !bodies_.contains(id);
  if (chunk_type < kHeaderlessChunkType) {
    stream.timestamp_field = reader.read_integer(3);
    stream.has_extended_timestamp = stream.timestamp_field == kExtendedTimestampMarker;
  }
  if (chunk_type < 2) {
    const std::size_t size = reader.read_integer(3);
    if (!starts_message && size != stream.message_size)
      throw MalformedInputError("RTMP chunk stream {} begins a message within another", id);
    stream.message_size = size;
    stream.type = static_cast<RtmpType>(reader.read_integer(1));
  }
  if (chunk_type == 0) reader.read_bytes(4);  // The message stream ID. An encoder publishes only one.
  if (stream.has_extended_timestamp) {
    const std::optional<bool> has_field =
        chunk_type < kHeaderlessChunkType ? true : detect_repeated_timestamp(stream, reader.get_rest(), starts_message);
    if (!has_field || (*has_field && reader.get_rest().size() < 4)) return false;
    const std::uint32_t value = *has_field ? reader.read_integer(4) : stream.timestamp_field;
    if (starts_message) stream.timestamp_field = value;
  }
  if (starts_message) stream.timestamp_ms = (chunk_type == 0 ? 0 : stream.timestamp_ms) + stream.timestamp_field;

  streams_[id] = stream;
  input_offset_ = input_.size() - reader.get_rest().size();
  open_stream_id_ = id;
  missing_size_ = std::min(chunk_size_, stream.message_size - bodies_[id].size());
  return true;
}

// The specification of 2012 repeats the field (Section 5.3.1.3), and that of 2009 forbids it. The first continuation
// chunk shows which one the encoder follows.
std::optional<bool> ChunkReader::detect_repeated_timestamp(const ChunkStream& stream, ByteView data,
                                                           bool starts_message) {
  if (repeats_extended_timestamp_ || starts_message) return repeats_extended_timestamp_.value_or(true);
  const std::size_t size = std::min<std::size_t>(data.size(), 4);
  const auto is_prefix_of = [&](std::uint64_t value) {
    return ByteReader(data).read_integer(size) == value >> 8 * (4 - size);
  };
  const bool is_match = is_prefix_of(stream.timestamp_field) || is_prefix_of(stream.timestamp_ms);
  if (!is_match || size == 4) repeats_extended_timestamp_ = is_match;
  return repeats_extended_timestamp_;
}

Bytes ChunkReader::take_body(std::uint32_t chunk_stream_id) {
  auto node = bodies_.extract(chunk_stream_id);
  if (node.empty()) return {};
  buffered_size_ -= node.mapped().size();
  return std::move(node.mapped());
}

}  // namespace braidcast
