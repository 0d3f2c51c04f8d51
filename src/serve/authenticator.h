// Checks credentials and validates addresses. Its only state is the IDs of recently closed connections.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <variant>

#include "protocol/messages.h"
#include "protocol/node.h"
#include "serve/server_config.h"

namespace braidcast {

// A value that only the holder of `key` can compute.
std::uint64_t compute_cookie(const MacKey& key, std::int64_t period, const Endpoint& source, std::uint64_t value,
                             const Claims& claims = {});

class Authenticator {
 public:
  explicit Authenticator(const ServerConfig& config);

  // `datagram` is the encoded `hello`. Returns the handshake key, or why the Hello is refused. `stream_key` is that of
  // the stream that it names, or null if the server lacks that stream.
  [[nodiscard]] std::variant<MessageKey, Refusal::Reason> verify_hello(TimePoint now, const Datagram& datagram,
                                                                       const Hello& hello,
                                                                       const SeederKey* stream_key) const;
  // Whether `rebinding` proves a viewer's token that has not expired and covers the stream of `stream_key`.
  [[nodiscard]] bool verify_rebinding(TimePoint now, ConnectionId id, const ConnectionRebinding& rebinding,
                                      const SeederKey& stream_key) const;
  [[nodiscard]] ConnectionId create_connection_id(TimePoint now, const Endpoint& source, const Hello& hello) const;

  // `datagram` is an encoded Request for `id`. Returns the connection key if it may open that connection.
  [[nodiscard]] std::optional<MessageKey> verify_opening(TimePoint now, const Datagram& datagram, ConnectionId id,
                                                         const ConnectionOpening& opening, const SeederKey& stream_key);
  // Makes verify_opening reject `id`, so that a recorded opening cannot be replayed.
  void retire_connection_id(TimePoint now, TimePoint open_time, ConnectionId id);

  [[nodiscard]] std::uint64_t create_address_token(TimePoint now, const Endpoint& source, ConnectionId id) const;
  [[nodiscard]] bool verify_address_token(TimePoint now, const Endpoint& source, ConnectionId id,
                                          std::uint64_t token) const;

  [[nodiscard]] const SeederKey& get_key() const { return config_.key; }
  // In the node's time, or kNever.
  [[nodiscard]] TimePoint get_expiry_time(const Claims& claims) const;
  [[nodiscard]] Duration get_unix_time_offset() const { return config_.unix_time_offset; }
  void set_unix_time_offset(Duration offset) { config_.unix_time_offset = offset; }

 private:
  // Cookies are valid in the period of their creation and in the next.
  [[nodiscard]] ConnectionId compute_connection_id(std::int64_t period, const Endpoint& source,
                                                   const ConnectionOpening& opening) const;
  void expire_retired_ids(TimePoint now);

  ServerConfig config_;
  MacKey connection_id_key_;
  MacKey address_token_key_;
  std::int64_t period_ = 0;
  std::array<std::uint32_t, 256> opening_counts_{};         // Of viewers in `period_`, by the low byte of the token ID.
  absl::flat_hash_set<ConnectionId> retired_ids_;           // Opened in `period_`.
  absl::flat_hash_set<ConnectionId> previous_retired_ids_;  // Opened in the period before.
};

}  // namespace braidcast
