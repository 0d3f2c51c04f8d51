#include "webtransport/quic_frames.h"

#include <algorithm>
#include <functional>

namespace braidcast {
namespace {

constexpr std::uint64_t kMaxOffset = (std::uint64_t{1} << 62) - 1;
constexpr std::uint64_t kMaxStreamCount = std::uint64_t{1} << 60;
constexpr std::size_t kMaxIdSize = 20;
constexpr std::size_t kResetTokenSize = 16;
constexpr std::size_t kPathDataSize = 8;

// After a failed read, the values are meaningless but stay within the input.
class FrameReader {
 public:
  explicit FrameReader(ByteView input) : input_(input) {}

  // Never returns std::nullopt. The type saves its caller a copy.
  std::optional<QuicFrame> read_frame() {
    const std::uint64_t type = read_integer();
    switch (type) {
      case QuicFrameType::kPadding:
        read_bytes(std::ranges::find_if(input_, [](std::uint8_t byte) { return byte != 0; }) - input_.begin());
        return PaddingFrame{};
      case QuicFrameType::kPing:
        return PingFrame{};
      case QuicFrameType::kAck:
      case QuicFrameType::kAckWithEcn:
        return read_ack(type);
      case QuicFrameType::kResetStream: {
        const std::uint64_t stream_id = read_integer();
        read_integer();
        return StreamFrame{.stream_id = stream_id, .offset = read_integer(), .is_last = true, .is_reset = true};
      }
      case QuicFrameType::kCrypto:
        return CryptoFrame{read_integer(), read_bytes(read_integer())};
      case QuicFrameType::kNewToken:
      case QuicFrameType::kHandshakeDone:
        return ServerOnlyFrame{};
      case QuicFrameType::kStopSending:
      case QuicFrameType::kMaxStreamData:
      case QuicFrameType::kStreamDataBlocked:
        return StreamControlFrame{type, read_integer(), read_integer()};
      case QuicFrameType::kMaxData:
      case QuicFrameType::kDataBlocked:
        return StreamControlFrame{type, 0, read_integer()};
      case QuicFrameType::kMaxBidirectionalStreams:
      case QuicFrameType::kMaxUnidirectionalStreams:
      case QuicFrameType::kBidirectionalStreamsBlocked:
      case QuicFrameType::kUnidirectionalStreamsBlocked:
        return StreamControlFrame{type, 0, read_integer(kMaxStreamCount)};
      case QuicFrameType::kNewConnectionId:
        return read_new_connection_id();
      case QuicFrameType::kRetireConnectionId:
        return RetireConnectionIdFrame{read_integer()};
      case QuicFrameType::kPathChallenge:
      case QuicFrameType::kPathResponse:
        return PathFrame{type == QuicFrameType::kPathResponse, read_bytes(kPathDataSize)};
      case QuicFrameType::kTransportClose:
        read_integer();
        [[fallthrough]];
      case QuicFrameType::kApplicationClose:
        read_integer();
        read_bytes(read_integer());
        return CloseFrame{type == QuicFrameType::kApplicationClose};
      case QuicFrameType::kDatagram:
        return DatagramFrame{read_bytes(input_.size())};
      case QuicFrameType::kDatagramWithLength:
        return DatagramFrame{read_bytes(read_integer())};
      default:
        is_valid_ &= (type & ~(kStreamFinBit | kStreamLengthBit | kStreamOffsetBit)) == QuicFrameType::kStream;
        return read_stream(type);
    }
  }

  [[nodiscard]] ByteView get_remaining_input() const { return input_; }
  [[nodiscard]] bool is_valid() const { return is_valid_; }

 private:
  std::uint64_t read_integer(std::uint64_t max_value = kMaxOffset) {
    const std::optional<std::uint64_t> value = take_quic_integer(input_);
    if (value && *value <= max_value) return *value;
    is_valid_ = false;
    return 0;
  }

  ByteView read_bytes(std::uint64_t size) {
    is_valid_ &= size <= input_.size();
    const ByteView bytes = input_.first(is_valid_ ? size : 0);
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  AckFrame read_ack(std::uint64_t type) {
    AckFrame frame{static_cast<std::int64_t>(read_integer()), read_integer()};
    std::uint64_t range_count = read_integer();
    const ByteView start = input_;
    std::uint64_t smallest_number = frame.largest_number - read_integer(frame.largest_number);
    for (; range_count > 0 && is_valid_; --range_count) {
      const std::uint64_t gap = read_integer();
      const std::uint64_t distance = gap + 2 + read_integer();
      is_valid_ &= distance <= smallest_number;
      smallest_number -= distance;
    }
    frame.ranges = start.first(start.size() - input_.size());
    for (int index = 0; type == QuicFrameType::kAckWithEcn && index < 3; ++index) read_integer();
    return frame;
  }

  StreamFrame read_stream(std::uint64_t type) {
    StreamFrame frame{.stream_id = read_integer(), .is_last = (type & kStreamFinBit) != 0};
    if ((type & kStreamOffsetBit) != 0) frame.offset = read_integer();
    frame.data = read_bytes((type & kStreamLengthBit) != 0 ? read_integer() : input_.size());
    is_valid_ &= frame.offset + frame.data.size() <= kMaxOffset;
    return frame;
  }

  NewConnectionIdFrame read_new_connection_id() {
    NewConnectionIdFrame frame{.sequence = read_integer()};
    frame.retire_prior_to = read_integer(frame.sequence);
    const ByteView size = read_bytes(1);
    frame.id = read_bytes(size.empty() ? 0 : size[0]);
    is_valid_ &= !frame.id.empty() && frame.id.size() <= kMaxIdSize;
    read_bytes(kResetTokenSize);
    return frame;
  }

  ByteView input_;
  bool is_valid_ = true;
};

}  // namespace

AckRanges::AckRanges(const AckFrame& frame) {
  ByteView input = frame.ranges;
  for (std::int64_t last = frame.largest_number; count_ < kMaxCount;) {
    const std::int64_t first = last - static_cast<std::int64_t>(*take_quic_integer(input));
    ranges_[count_++] = {first, last};
    if (input.empty()) break;
    last = first - static_cast<std::int64_t>(*take_quic_integer(input)) - 2;
  }
}

bool AckRanges::has_number(std::int64_t number) const {
  const std::span ranges = std::span(ranges_).first(count_);
  const auto range = std::ranges::lower_bound(ranges, number, std::greater{}, &Range::first);
  return range != ranges.end() && number <= range->last;
}

[[gnu::flatten]] std::optional<QuicFrame> take_quic_frame(ByteView& input) {
  FrameReader reader(input);
  std::optional<QuicFrame> frame = reader.read_frame();
  if (!reader.is_valid()) frame.reset();
  input = reader.get_remaining_input();
  return frame;
}

Bytes encode_quic_frame(std::initializer_list<std::uint64_t> integers, ByteView data) {
  Bytes frame;
  frame.reserve(2 * integers.size() + data.size());
  for (const std::uint64_t value : integers) append_quic_integer(frame, value);
  frame.insert(frame.end(), data.begin(), data.end());
  return frame;
}

}  // namespace braidcast
