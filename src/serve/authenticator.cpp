#include "serve/authenticator.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

// Per period: 20,000 short connections a second, in 9 MiB. Beyond it, viewers cannot open connections. One token
// can open only half of them.
constexpr std::size_t kMaxRetiredIdCount = 600'000;
// Later expiry times would overflow a TimePoint.
constexpr std::uint64_t kMaxExpiryUnixSeconds = 1'000'000'000'000;

std::int64_t get_period(TimePoint now) { return (now - kDistantPast) / kWelcomeLifetime; }

bool may_fetch_stream(const Claims& claims, const SeederKey& stream_key) {
  return claims.role == Claims::Role::kSeeder || claims.covers_stream(stream_key.get_stream_name());
}

}  // namespace

// Only this process computes and verifies cookies, so the host's byte order is sufficient.
std::uint64_t compute_cookie(const MacKey& key, std::int64_t period, const Endpoint& source, std::uint64_t value,
                             const Claims& claims) {
  const auto address = std::bit_cast<std::array<std::uint64_t, 2>>(source.address);
  const std::uint64_t port_and_role =
      source.port | static_cast<std::uint64_t>(claims.role) << 16 | static_cast<std::uint64_t>(source.transport) << 24;
  const std::array words{address[0], address[1],      port_and_role,       static_cast<std::uint64_t>(period),
                         value,      claims.token_id, claims.expiry_unix_s};
  return compute_mac(key, std::bit_cast<ByteArray<sizeof(words)>>(words));
}

Authenticator::Authenticator(const ServerConfig& config)
    : config_(config),
      connection_id_key_(derive_mac_key(config.entropy, "server connection id")),
      address_token_key_(derive_mac_key(config.entropy, "server address token")) {}

std::variant<MessageKey, Refusal::Reason> Authenticator::verify_hello(TimePoint now, const Datagram& datagram,
                                                                      const Hello& hello,
                                                                      const SeederKey* stream_key) const {
  if (hello.version != kProtocolVersion) return Refusal::Reason::kUnsupportedVersion;
  // A viewer has one secret for all streams, so only a valid token learns which of them exist.
  Credential credential = derive_credential(stream_key != nullptr ? *stream_key : config_.key, hello.claims);
  credential.stream = peek_stream(datagram.payload).value_or(kDefaultStream);
  const MessageKey key = derive_handshake_key(credential);
  if (!verify_mac(datagram.payload, key)) return Refusal::Reason::kWrongCredential;
  if (get_expiry_time(hello.claims) <= now) return Refusal::Reason::kExpiredToken;
  if (hello.claims.role == Claims::Role::kViewer && !config_.accepts_viewers) return Refusal::Reason::kWrongRole;
  if (hello.stream_list_cursor) {
    // A stream key derives a seeder's credential with any scopes.
    if (hello.claims.role != Claims::Role::kViewer) return Refusal::Reason::kWrongRole;
    return key;
  }
  if (stream_key == nullptr) return Refusal::Reason::kUnknownStream;
  if (!may_fetch_stream(hello.claims, *stream_key)) return Refusal::Reason::kStreamNotInToken;
  return key;
}

bool Authenticator::verify_rebinding(TimePoint now, ConnectionId id, const ConnectionRebinding& rebinding,
                                     const SeederKey& stream_key) const {
  const Claims& claims = rebinding.claims;
  return claims.role == Claims::Role::kViewer && get_expiry_time(claims) > now &&
         may_fetch_stream(claims, stream_key) &&
         rebinding.proof == compute_rebinding_proof(derive_credential(stream_key, claims), id);
}

ConnectionId Authenticator::create_connection_id(TimePoint now, const Endpoint& source, const Hello& hello) const {
  return compute_connection_id(get_period(now), source, {hello.nonce, hello.claims});
}

std::optional<MessageKey> Authenticator::verify_opening(TimePoint now, const Datagram& datagram, ConnectionId id,
                                                        const ConnectionOpening& opening, const SeederKey& stream_key) {
  expire_retired_ids(now);
  if (id != compute_connection_id(period_, datagram.source, opening) &&
      id != compute_connection_id(period_ - 1, datagram.source, opening)) {
    return std::nullopt;
  }
  if (retired_ids_.contains(id) || previous_retired_ids_.contains(id)) return std::nullopt;
  if (opening.claims.role == Claims::Role::kViewer && retired_ids_.size() >= kMaxRetiredIdCount) return std::nullopt;
  if (get_expiry_time(opening.claims) <= now || !may_fetch_stream(opening.claims, stream_key)) return std::nullopt;
  const MessageKey key = derive_connection_key(derive_credential(stream_key, opening.claims), opening.nonce, id);
  if (!verify_mac(datagram.payload, key)) return std::nullopt;
  std::uint32_t& opening_count = opening_counts_[opening.claims.token_id % opening_counts_.size()];
  if (opening.claims.role == Claims::Role::kViewer && ++opening_count > kMaxRetiredIdCount / 2) return std::nullopt;
  return key;
}

void Authenticator::retire_connection_id(TimePoint now, TimePoint open_time, ConnectionId id) {
  expire_retired_ids(now);
  if (get_period(open_time) == period_) retired_ids_.insert(id);
  if (get_period(open_time) == period_ - 1) previous_retired_ids_.insert(id);
}

std::uint64_t Authenticator::create_address_token(TimePoint now, const Endpoint& source, ConnectionId id) const {
  return compute_cookie(address_token_key_, get_period(now), source, id);
}

bool Authenticator::verify_address_token(TimePoint now, const Endpoint& source, ConnectionId id,
                                         std::uint64_t token) const {
  return token == create_address_token(now, source, id) ||
         token == create_address_token(now - kWelcomeLifetime, source, id);
}

TimePoint Authenticator::get_expiry_time(const Claims& claims) const {
  if (claims.expiry_unix_s == 0 || claims.expiry_unix_s > kMaxExpiryUnixSeconds) return kNever;
  return TimePoint{std::chrono::seconds{claims.expiry_unix_s} - config_.unix_time_offset};
}

ConnectionId Authenticator::compute_connection_id(std::int64_t period, const Endpoint& source,
                                                  const ConnectionOpening& opening) const {
  // The role selects the receive queue, and the low byte the thread.
  return compute_cookie(connection_id_key_, period, source, opening.nonce, opening.claims) << 9 |
         static_cast<ConnectionId>(opening.claims.role) << 8 | (opening.nonce & 0xFF);
}

void Authenticator::expire_retired_ids(TimePoint now) {
  const std::int64_t period = get_period(now);
  if (period == period_) return;
  previous_retired_ids_ = {};
  if (period == period_ + 1) previous_retired_ids_.swap(retired_ids_);
  retired_ids_ = {};
  opening_counts_ = {};
  period_ = period;
}

}  // namespace braidcast
