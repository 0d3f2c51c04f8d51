// The record protection of an established TLS connection, with AES-128-GCM: RFC 8446, Section 5, and RFC 5288.
#pragma once

#include <optional>

#include "protocol/crypto.h"
#include "websocket/stream_buffers.h"
#include "webtransport/aes_ciphers.h"

namespace braidcast {

inline constexpr std::size_t kTlsHeaderSize = 5;
inline constexpr std::size_t kMaxTlsContentSize = 16'384;
inline constexpr std::size_t kMaxTlsRecordSize = kTlsHeaderSize + kMaxTlsContentSize + 256;

enum class TlsContentType : std::uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

struct TlsContent {
  TlsContentType type;
  MutableByteView bytes;
};

// One direction of a connection.
class TlsRecords {
 public:
  // For TLS 1.3, before the first record under `traffic_secret`.
  explicit TlsRecords(const Secret& traffic_secret);
  // For TLS 1.2, after the Finished message.
  TlsRecords(const AesBlock& key, const GcmNonce& salt) : cipher_(key), base_nonce_(salt), sequence_(1) {}

  // Appends the concatenation of `pieces`, in records of up to `max_content_size`.
  void write_records(TlsContentType type, std::span<const ByteView> pieces, std::size_t max_content_size,
                     OutputBuffer& output);
  // Decrypts a whole record in place. Returns nothing unless it is authentic.
  std::optional<TlsContent> read_record(MutableByteView record);

  [[nodiscard]] bool is_tls13() const { return traffic_secret_.has_value(); }
  // See RFC 8446, Section 5.5.
  [[nodiscard]] bool has_reached_record_limit() const { return sequence_ >= 1 << 24; }
  // Requires TLS 1.3. See RFC 8446, Section 7.2.
  void update_key();

 private:
  [[nodiscard]] GcmNonce make_nonce(std::uint64_t counter) const;
  [[nodiscard]] ByteArray<13> make_tls12_associated_data(ByteView record, std::size_t content_size) const;

  AesGcm cipher_;
  GcmNonce base_nonce_;
  std::uint64_t sequence_ = 0;
  std::optional<Secret> traffic_secret_;
};

}  // namespace braidcast
