#include "websocket/tls_records.h"

#include <sodium.h>

#include "protocol/wire.h"

namespace braidcast {
namespace {

constexpr std::size_t kExplicitNonceSize = 8;  // Only in TLS 1.2.
constexpr std::uint16_t kRecordVersion = 0x0303;

// HKDF-Expand-Label of RFC 8446, Section 7.1, for an empty context and one block of output.
template <std::size_t kSize>
ByteArray<kSize> expand_label(const Secret& secret, std::string_view label) {
  ByteArray<32> buffer{};
  WireWriter input(buffer);
  input.write_bytes(ByteArray<3>{0, kSize, static_cast<std::uint8_t>(label.size())});
  input.write_bytes(view_bytes(label));
  input.write_bytes(ByteArray<2>{0, 1});
  ByteArray<crypto_auth_hmacsha256_BYTES> block{};
  crypto_auth_hmacsha256(block.data(), buffer.data(), input.get_written().size(), secret.data());
  ByteArray<kSize> result{};
  std::copy_n(block.begin(), kSize, result.begin());
  return result;
}

}  // namespace

TlsRecords::TlsRecords(const Secret& traffic_secret)
    : cipher_(expand_label<sizeof(AesBlock)>(traffic_secret, "tls13 key")),
      base_nonce_(expand_label<sizeof(GcmNonce)>(traffic_secret, "tls13 iv")),
      traffic_secret_(traffic_secret) {}

void TlsRecords::update_key() {
  if (traffic_secret_) *this = TlsRecords(expand_label<sizeof(Secret)>(*traffic_secret_, "tls13 traffic upd"));
}

GcmNonce TlsRecords::make_nonce(std::uint64_t counter) const {
  GcmNonce nonce{};
  write_big_endian(counter, nonce);
  std::ranges::transform(nonce, base_nonce_, nonce.begin(), std::bit_xor());
  return nonce;
}

ByteArray<13> TlsRecords::make_tls12_associated_data(ByteView record, std::size_t content_size) const {
  ByteArray<13> data{};
  write_big_endian(sequence_, std::span(data).first(8));
  std::copy_n(record.begin(), 3, data.begin() + 8);
  write_big_endian(content_size, std::span(data).last(2));
  return data;
}

void TlsRecords::write_records(TlsContentType type, std::span<const ByteView> pieces, std::size_t max_content_size,
                               OutputBuffer& output) {
  std::size_t remaining_size = 0;
  for (const ByteView piece : pieces) remaining_size += piece.size();
  const std::size_t prefix_size = kTlsHeaderSize + (is_tls13() ? 0 : kExplicitNonceSize);
  for (ByteView piece; remaining_size > 0; ++sequence_) {
    const std::size_t content_size = std::min(remaining_size, max_content_size);
    remaining_size -= content_size;
    const std::size_t plaintext_size = content_size + (is_tls13() ? 1 : 0);
    const MutableByteView record = output.append_space(prefix_size + plaintext_size + kGcmTagSize);
    record[0] = static_cast<std::uint8_t>(is_tls13() ? TlsContentType::kApplicationData : type);
    write_big_endian(kRecordVersion, record.subspan(1, 2));
    write_big_endian(record.size() - kTlsHeaderSize, record.subspan(3, 2));

    // One record fits the L1 cache, so it is gathered and then encrypted in place.
    const MutableByteView plaintext = record.subspan(prefix_size, plaintext_size);
    for (MutableByteView space = plaintext.first(content_size); !space.empty();) {
      if (piece.empty()) piece = take_prefix(pieces, 1).front();
      const ByteView bytes = take_prefix(piece, space.size());
      std::copy_n(bytes.data(), bytes.size(), take_prefix(space, bytes.size()).data());
    }
    if (is_tls13()) {
      plaintext.back() = static_cast<std::uint8_t>(type);
      cipher_.encrypt_message(make_nonce(sequence_), record.first(kTlsHeaderSize), plaintext, plaintext.data());
    } else {
      write_big_endian(sequence_, record.subspan(kTlsHeaderSize, kExplicitNonceSize));
      cipher_.encrypt_message(make_nonce(sequence_), make_tls12_associated_data(record, content_size), plaintext,
                              plaintext.data());
    }
  }
}

std::optional<TlsContent> TlsRecords::read_record(MutableByteView record) {
  const std::size_t prefix_size = kTlsHeaderSize + (is_tls13() ? 0 : kExplicitNonceSize);
  if (record.size() < prefix_size + kGcmTagSize) return std::nullopt;
  const MutableByteView message = record.subspan(prefix_size);
  MutableByteView plaintext = message.first(message.size() - kGcmTagSize);
  const bool is_authentic =
      is_tls13()
          ? cipher_.decrypt_message(make_nonce(sequence_), record.first(kTlsHeaderSize), message, message.data())
          : cipher_.decrypt_message(make_nonce(read_big_endian(record.subspan(kTlsHeaderSize, kExplicitNonceSize))),
                                    make_tls12_associated_data(record, plaintext.size()), message, message.data());
  if (!is_authentic) return std::nullopt;
  ++sequence_;
  if (!is_tls13()) return TlsContent{TlsContentType{record[0]}, plaintext};
  while (!plaintext.empty() && plaintext.back() == 0) plaintext = plaintext.first(plaintext.size() - 1);
  if (plaintext.empty()) return std::nullopt;
  return TlsContent{TlsContentType{plaintext.back()}, plaintext.first(plaintext.size() - 1)};
}

}  // namespace braidcast
