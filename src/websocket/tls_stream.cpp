#include "websocket/tls_stream.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <bit>

#include "common/endpoint.h"

namespace braidcast {
namespace {

constexpr ByteArray<5> kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
constexpr ByteArray<5> kKeyUpdateRequest{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_REQUESTED};
// A key update costs as much as hundreds of records, and a peer needs one only after millions.
constexpr std::uint64_t kMaxEarlyKeyUpdateCount = 8;
constexpr std::uint64_t kMinRecordCountPerKeyUpdate = 1024;

std::size_t get_record_size(ByteView prefix) {
  if (prefix.size() < kTlsHeaderSize) return kTlsHeaderSize;
  const std::size_t size = kTlsHeaderSize + read_big_endian(prefix.subspan(3, 2));
  if (prefix[1] != SSL3_VERSION_MAJOR || size > kMaxTlsRecordSize) throw StreamError("the peer does not speak TLS");
  return size;
}

}  // namespace

TlsStream::TlsStream(const TlsCredentials& credentials) : session_(SSL_new(credentials.get()), SSL_free) {
  check_openssl_status(session_ != nullptr);
  SSL_set_app_data(session_.get(), this);
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_accept_state(session_.get());
}

void TlsStream::start_client(const std::string& host, OutputBuffer& output) {
  SSL_set_connect_state(session_.get());
  check_openssl_status(SSL_set1_host(session_.get(), host.c_str()));
  if (!parse_ip_address(host)) check_openssl_status(SSL_set_tlsext_host_name(session_.get(), host.c_str()));
  advance_handshake(output);
}

void TlsStream::record_traffic_secret(const SSL* session, const char* line) {
  const std::string_view text = line;
  const bool is_from_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_from_server && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  Secret secret{};
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, line + text.rfind(' ') + 1, 0) != 1) return;
  auto& stream = *static_cast<TlsStream*>(SSL_get_app_data(session));
  (is_from_server == (SSL_is_server(session) == 1) ? stream.output_records_ : stream.input_records_).emplace(secret);
}

void TlsStream::advance_handshake(OutputBuffer& output) {
  SSL* session = session_.get();
  ERR_clear_error();
  const int status = SSL_get_error(session, SSL_do_handshake(session));
  const MutableByteView flight = output.append_space(BIO_ctrl_pending(SSL_get_wbio(session)));
  BIO_read(SSL_get_wbio(session), flight.data(), static_cast<int>(flight.size()));
  if (status == SSL_ERROR_WANT_READ) return;
  if (status != SSL_ERROR_NONE) {
    const long result = SSL_get_verify_result(session);
    const std::string reason = take_openssl_error();
    throw StreamError(result == X509_V_OK ? reason : reason + ": " + X509_verify_cert_error_string(result));
  }
  if (SSL_version(session) == TLS1_2_VERSION) derive_tls12_keys();
  // See RFC 6066, Section 4.
  if (const int code = SSL_SESSION_get_max_fragment_length(SSL_get_session(session));
      code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096)
    max_content_size_ = std::size_t{256} << code;
  session_.reset();
}

// See RFC 5246, Section 6.3.
void TlsStream::derive_tls12_keys() {
  SSL* session = session_.get();
  ByteArray<SSL_MAX_MASTER_KEY_LENGTH> master_secret{};
  SSL_SESSION_get_master_key(SSL_get_session(session), master_secret.data(), master_secret.size());
  constexpr std::string_view kLabel = "key expansion";
  constexpr std::size_t kRandomSize = SSL3_RANDOM_SIZE;
  ByteArray<kLabel.size() + 2 * kRandomSize> seed{};
  std::ranges::copy(kLabel, seed.begin());
  SSL_get_server_random(session, &seed[kLabel.size()], kRandomSize);
  SSL_get_client_random(session, &seed[kLabel.size() + kRandomSize], kRandomSize);

  std::string digest = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SECRET, master_secret.data(), master_secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SEED, seed.data(), seed.size()), OSSL_PARAM_construct_end()};
  const std::shared_ptr<EVP_KDF> function(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_PRF, nullptr), EVP_KDF_free);
  const std::shared_ptr<EVP_KDF_CTX> context(EVP_KDF_CTX_new(function.get()), EVP_KDF_CTX_free);
  struct KeyBlock {
    std::array<AesBlock, 2> keys;  // The client's, then the server's.
    std::array<ByteArray<4>, 2> salts;
  };
  ByteArray<sizeof(KeyBlock)> bytes{};
  check_openssl_status(EVP_KDF_derive(context.get(), bytes.data(), bytes.size(), parameters.data()));
  const auto block = std::bit_cast<KeyBlock>(bytes);
  for (const int side : {0, 1}) {
    GcmNonce salt{};
    std::ranges::copy(block.salts[side], salt.begin());
    (side == SSL_is_server(session) ? output_records_ : input_records_).emplace(block.keys[side], salt);
  }
}

MutableByteView TlsStream::read_data(MutableByteView& input, OutputBuffer& output) {
  const MutableByteView record = record_reader_.read_unit(input, get_record_size);
  if (record.empty()) return {};
  // OpenSSL gets one record at a time, so it holds none when the handshake ends.
  if (!is_established()) {
    check_openssl_status(BIO_write(SSL_get_rbio(session_.get()), record.data(), static_cast<int>(record.size())));
    advance_handshake(output);
    return {};
  }
  const std::optional<TlsContent> content = input_records_ ? input_records_->read_record(record) : std::nullopt;
  if (!content) throw StreamError("a TLS record is not authentic");
  ++record_count_;
  if (content->type == TlsContentType::kApplicationData) return content->bytes;
  if (content->type != TlsContentType::kHandshake) throw StreamError("the peer has sent a TLS alert");
  receive_handshake_message(content->bytes);
  return {};
}

void TlsStream::receive_handshake_message(ByteView message) {
  if (!input_records_ || !input_records_->is_tls13()) throw StreamError("TLS renegotiation is not supported");
  if (!message.empty() && message[0] == SSL3_MT_NEWSESSION_TICKET) return;
  const bool is_request = std::ranges::equal(message, kKeyUpdateRequest);
  if (!is_request && !std::ranges::equal(message, kKeyUpdate)) throw StreamError("unexpected TLS handshake message");
  if (++key_update_count_ > kMaxEarlyKeyUpdateCount + record_count_ / kMinRecordCountPerKeyUpdate)
    throw StreamError("the peer sends too many TLS key updates");
  input_records_->update_key();
  is_key_update_requested_ |= is_request;
}

void TlsStream::write_data(std::span<const ByteView> pieces, OutputBuffer& output) {
  if (!output_records_) throw StreamError("the TLS handshake has produced no key");
  if (std::exchange(is_key_update_requested_, false) || output_records_->has_reached_record_limit()) {
    if (!output_records_->is_tls13()) throw StreamError("the TLS 1.2 key has reached its record limit");
    output_records_->write_records(TlsContentType::kHandshake, std::array{ByteView(kKeyUpdate)}, max_content_size_,
                                   output);
    output_records_->update_key();
  }
  output_records_->write_records(TlsContentType::kApplicationData, pieces, max_content_size_, output);
}

}  // namespace braidcast
