// The frames of RFC 9000, Section 19 and RFC 9221, as a server receives them.
#pragma once

#include <algorithm>
#include <optional>
#include <variant>

#include "webtransport/http3_framing.h"

namespace braidcast {

// RFC 9000, Section 20.1.
enum class QuicError : std::uint16_t {
  kNone = 0x00,
  kInternal = 0x01,
  kConnectionRefused = 0x02,
  kFlowControl = 0x03,
  kStreamLimit = 0x04,
  kStreamState = 0x05,
  kFinalSize = 0x06,
  kFrameEncoding = 0x07,
  kTransportParameter = 0x08,
  kConnectionIdLimit = 0x09,
  kProtocolViolation = 0x0A,
  kApplication = 0x0C,
  kCryptoBufferExceeded = 0x0D,
  kAeadLimitReached = 0x0F,
  kVersionNegotiation = 0x11,
  kFirstTlsAlert = 0x100,
  kUnexpectedTlsMessage = 0x10A,
  kMissingTlsExtension = 0x16D,
};

struct QuicFrameType {
  enum : std::uint8_t {
    kPadding = 0x00,
    kPing = 0x01,
    kAck = 0x02,
    kAckWithEcn = 0x03,
    kResetStream = 0x04,
    kStopSending = 0x05,
    kCrypto = 0x06,
    kNewToken = 0x07,
    kStream = 0x08,  // To 0x0F, with the three bits below.
    kMaxData = 0x10,
    kMaxStreamData = 0x11,
    kMaxBidirectionalStreams = 0x12,
    kMaxUnidirectionalStreams = 0x13,
    kDataBlocked = 0x14,
    kStreamDataBlocked = 0x15,
    kBidirectionalStreamsBlocked = 0x16,
    kUnidirectionalStreamsBlocked = 0x17,
    kNewConnectionId = 0x18,
    kRetireConnectionId = 0x19,
    kPathChallenge = 0x1A,
    kPathResponse = 0x1B,
    kTransportClose = 0x1C,
    kApplicationClose = 0x1D,
    kHandshakeDone = 0x1E,
    kDatagram = 0x30,
    kDatagramWithLength = 0x31,
    kAckFrequency = 0xAF,  // draft-ietf-quic-ack-frequency. A server only sends it.
  };
};
inline constexpr std::uint64_t kStreamFinBit = 1;
inline constexpr std::uint64_t kStreamLengthBit = 2;
inline constexpr std::uint64_t kStreamOffsetBit = 4;

struct PaddingFrame {};

struct AckFrame {
  std::int64_t largest_number = 0;
  std::uint64_t encoded_delay = 0;
  ByteView ranges;  // The first range, then the gaps and ranges, all validated.
};

// The newest ranges of an ACK frame, decoded once. What only an older range acknowledges is sent again.
class AckRanges {
 public:
  static constexpr std::size_t kMaxCount = 32;

  explicit AckRanges(const AckFrame& frame);
  [[nodiscard]] bool has_number(std::int64_t number) const;

 private:
  struct Range {
    std::int64_t first;
    std::int64_t last;
  };

  std::size_t count_ = 0;
  std::array<Range, kMaxCount> ranges_;  // Descending.
};

struct CryptoFrame {
  std::uint64_t offset = 0;
  ByteView data;
};

// STREAM, or RESET_STREAM with the final size as `offset`.
struct StreamFrame {
  std::uint64_t stream_id = 0;
  std::uint64_t offset = 0;
  ByteView data;
  bool is_last = false;
  bool is_reset = false;
};

// STOP_SENDING, or a frame of flow control. `stream_id` is 0 if `type` has none.
struct StreamControlFrame {
  std::uint64_t type = 0;
  std::uint64_t stream_id = 0;
  std::uint64_t value = 0;
};

struct NewConnectionIdFrame {
  std::uint64_t sequence = 0;
  std::uint64_t retire_prior_to = 0;
  ByteView id;
};

struct RetireConnectionIdFrame {
  std::uint64_t sequence = 0;
};

// PATH_CHALLENGE or PATH_RESPONSE.
struct PathFrame {
  bool is_response = false;
  ByteView data;
};

struct DatagramFrame {
  ByteView payload;
};

struct PingFrame {};
struct CloseFrame {
  bool is_from_application = false;
};
// NEW_TOKEN or HANDSHAKE_DONE.
struct ServerOnlyFrame {};

using QuicFrame =
    std::variant<PaddingFrame, PingFrame, AckFrame, CryptoFrame, StreamFrame, StreamControlFrame, NewConnectionIdFrame,
                 RetireConnectionIdFrame, PathFrame, DatagramFrame, CloseFrame, ServerOnlyFrame>;

// Removes a frame from the front of `input`, and refers to its bytes. Returns std::nullopt for FRAME_ENCODING_ERROR.
std::optional<QuicFrame> take_quic_frame(ByteView& input);

template <typename... Frames>
bool is_any_frame_of(const QuicFrame& frame) {
  return (std::holds_alternative<Frames>(frame) || ...);
}

// `integers`, of which the first is the type, and then `data`.
Bytes encode_quic_frame(std::initializer_list<std::uint64_t> integers, ByteView data = {});

}  // namespace braidcast
