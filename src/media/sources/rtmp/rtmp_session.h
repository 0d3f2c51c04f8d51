#pragma once

#include <functional>

#include "media/sources/rtmp/amf.h"
#include "media/sources/rtmp/chunk_stream.h"
#include "protocol/crypto.h"

namespace braidcast {

class StreamKeyError : public UserError {
 public:
  using UserError::UserError;
};

// The server's side of one RTMP connection, which can only publish. Performs no I/O and reads no clock.
class RtmpSession {
 public:
  using TagHandler = std::function<void(const RtmpMessage&)>;

  // `path` is APP/STREAM_KEY.
  explicit RtmpSession(const std::string& path);

  // Calls `handle_tag` with each audio, video and data message that follows an accepted `publish`. Throws
  // StreamKeyError or MalformedInputError, after which only take_output may be called.
  void receive_data(ByteView data, const TagHandler& handle_tag);
  Bytes take_output() { return std::exchange(output_, {}); }
  [[nodiscard]] bool is_publishing() const { return state_ == State::kPublishing; }

 private:
  // In the order of their occurrence.
  enum class State : std::uint8_t { kAwaitingHandshake, kAwaitingEcho, kAwaitingPublish, kPublishing };

  // Returns what follows the handshake in `data`.
  ByteView read_handshake(ByteView data);
  void handle_message(const RtmpMessage& message, const TagHandler& handle_tag);
  void handle_command(ByteReader reader);
  void start_publishing(const std::string& stream_key);
  void send_control(RtmpType type, std::size_t size, std::uint64_t value);
  void send_command(std::uint8_t stream_id, const std::vector<AmfValue>& values);

  Sha256Digest path_digest_;
  State state_ = State::kAwaitingHandshake;
  Bytes handshake_;
  ChunkReader chunk_reader_;
  std::string application_;
  std::uint64_t received_size_ = 0;
  std::uint64_t acknowledged_size_ = 0;
  std::uint32_t window_size_;
  Bytes output_;
};

}  // namespace braidcast
