#pragma once

#include <map>

#include "webtransport/http3_acceptor.h"
#include "webtransport/reassembly_buffer.h"
#include "webtransport/reliable_frames.h"
#include "webtransport/transport_parameters.h"

namespace braidcast {

// A server's QUIC streams and their flow control: RFC 9000, Sections 2 to 4. They carry only HTTP/3's setup.
class QuicStreams {
 public:
  explicit QuicStreams(ReliableFrames& output) : output_(output) {}

  void set_limits(const StreamLimits& limits) { limits_ = limits; }
  // Sets `delivery` if the frame continues or ends its stream.
  QuicError receive_data(const StreamFrame& frame, std::optional<StreamData>& delivery);
  QuicError receive_control_frame(const StreamControlFrame& frame);

  // Returns std::nullopt if the peer allows no further stream.
  std::optional<std::int64_t> open_unidirectional_stream();
  // `data` fits a packet. Returns false if the peer's flow control blocks these few bytes.
  [[nodiscard]] bool write_data(const StreamData& data);

 private:
  struct Stream {
    ReassemblyBuffer input;
    std::uint64_t received_size = 0;  // The highest offset.
    std::uint64_t sent_size = 0;
    std::uint64_t max_sent_size = 0;  // From MAX_STREAM_DATA.
    bool has_final_size = false;
    bool has_input_ended = false;
    bool has_output_ended = false;
  };

  // Checks that the peer may refer to its own direction of the stream, or else to the server's.
  [[nodiscard]] QuicError check_stream_id(std::uint64_t stream_id, bool is_peer_direction) const;

  ReliableFrames& output_;
  StreamLimits limits_;
  std::map<std::uint64_t, Stream> streams_;
  std::uint64_t received_size_ = 0;
  std::uint64_t sent_size_ = 0;
  std::uint64_t opened_count_ = 0;
};

}  // namespace braidcast
