// One side of a TLS connection. Performs no I/O. OpenSSL does the handshake and is then freed, as with kernel TLS; see
// journal/websocket-transport.md.
#pragma once

#include "websocket/stream_error.h"
#include "websocket/tls_credentials.h"
#include "websocket/tls_records.h"

struct ssl_st;  // NOLINT(readability-identifier-naming)

namespace braidcast {

class TlsStream {
 public:
  // Is a server until start_client.
  explicit TlsStream(const TlsCredentials& credentials);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  void start_client(const std::string& host, OutputBuffer& output);
  [[nodiscard]] bool is_established() const { return session_ == nullptr; }

  // Removes up to one record from `input`, and returns its application data, which is valid until the next call.
  // Throws StreamError.
  MutableByteView read_data(MutableByteView& input, OutputBuffer& output);
  // Requires is_established. Throws StreamError.
  void write_data(std::span<const ByteView> pieces, OutputBuffer& output);

  // OpenSSL reveals the secrets of TLS 1.3 only to a key log callback.
  static void record_traffic_secret(const ssl_st* session, const char* line);

 private:
  void advance_handshake(OutputBuffer& output);
  void derive_tls12_keys();
  void receive_handshake_message(ByteView message);

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> session_;
  UnitReader record_reader_;
  std::size_t max_content_size_ = kMaxTlsContentSize;
  bool is_key_update_requested_ = false;
  std::uint64_t key_update_count_ = 0;  // Of the peer.
  std::uint64_t record_count_ = 0;      // Of the peer, since the handshake.
  std::optional<TlsRecords> input_records_;
  std::optional<TlsRecords> output_records_;
};

}  // namespace braidcast
