#pragma once

#include "webtransport/http3_framing.h"

namespace braidcast {

inline constexpr const char* kWebTransportPath = "/braidcast";
// For a client that needs QuicConnection::limit_coalescing.
inline constexpr const char* kLimitedCoalescingPath = "/braidcast?limit-coalescing";

// RFC 9114, Section 8.1, RFC 9204, Section 6, and RFC 9297, Section 5.2.
enum class Http3Error : std::uint16_t {
  kDatagram = 0x33,
  kNoError = 0x100,
  kStreamCreation = 0x103,
  kClosedCriticalStream = 0x104,
  kFrameUnexpected = 0x105,
  kFrame = 0x106,
  kId = 0x108,
  kSettings = 0x109,
  kMissingSettings = 0x10A,
  kDecompressionFailed = 0x200,
  kEncoderStream = 0x201,
  kDecoderStream = 0x202,
};

struct StreamData {
  std::int64_t stream_id = 0;
  Bytes bytes;
  bool is_last = false;
};

// The server side of an HTTP/3 connection that carries one WebTransport session with datagrams only. It buffers
// incomplete frames, so QUIC's flow control must bound its input.
class Http3Acceptor {
 public:
  // Returns the responses that are now due.
  std::vector<StreamData> receive_stream_data(std::int64_t stream_id, ByteView bytes, bool is_last);
  // Returns the payload of a QUIC datagram if that belongs to the session.
  std::optional<ByteView> receive_datagram(ByteView datagram);

  // The stream of the accepted CONNECT request.
  [[nodiscard]] std::optional<std::int64_t> get_session_id() const { return session_id_; }
  [[nodiscard]] bool limits_coalescing() const { return limits_coalescing_; }
  // Set once the connection must be closed, with kNoError if the client has ended the session.
  [[nodiscard]] std::optional<Http3Error> get_close_reason() const { return close_reason_; }

 private:
  struct Stream {
    enum class State : std::uint8_t { kNew, kControl, kEncoder, kDecoder, kHasRequest, kIgnored };

    State state = State::kNew;
    Bytes input;
    bool requests_session = false;

    [[nodiscard]] bool is_critical() const {
      return state == State::kControl || state == State::kEncoder || state == State::kDecoder;
    }
  };

  void read_unidirectional_stream(Stream& stream, ByteView& input);
  void read_stream_type(Stream& stream, std::uint64_t type);
  void read_qpack_instructions(const Stream& stream, ByteView instructions);
  void read_control_frame(const Http3Frame& frame);
  void read_settings(ByteView payload);
  void read_request_stream(Stream& stream, ByteView& input);
  std::vector<StreamData> answer_requests();

  std::map<std::int64_t, Stream> streams_;
  std::uint64_t max_push_id_ = 0;
  std::uint64_t goaway_id_ = UINT64_MAX;
  bool has_settings_ = false;
  bool allows_datagrams_ = false;
  bool limits_coalescing_ = false;
  std::optional<std::int64_t> session_id_;
  std::optional<Http3Error> close_reason_;
};

}  // namespace braidcast
