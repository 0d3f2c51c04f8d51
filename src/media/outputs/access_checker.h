#pragma once

#include <deque>
#include <functional>

#include "protocol/cdn_access.h"
#include "protocol/node.h"

namespace braidcast {

// Asks the seeders whether CDN credentials are valid. It performs no I/O and reads no clock.
class AccessChecker {
 public:
  using SendFunction = std::function<void(const Endpoint& destination, ByteView message)>;

  struct Outcome {
    bool is_final = false;
    std::optional<AccessResult> result;  // A final outcome has none if no seeder answered.
    bool lacks_scope_proof = false;      // The seeders accept the credential, but it proves no secret of the stream.
  };

  static constexpr Duration kTimeout = 800ms;

  // `token` is an operator's. `entropy` is fresh for each process.
  AccessChecker(const ViewerToken& token, const Secret& entropy, SendFunction send_datagram);

  void set_token(const ViewerToken& token);
  // It ignores WebSocket destinations, since queries are UDP datagrams. An empty list keeps the previous one, because a
  // viewer has no senders between two streams.
  void set_seeders(std::vector<Endpoint> seeders);
  [[nodiscard]] bool has_seeders() const { return !seeders_.empty(); }
  [[nodiscard]] bool covers_stream(std::string_view name) const { return token_.credential.claims.covers_stream(name); }
  // Returns the ID for poll_check.
  std::uint64_t begin_check(TimePoint now, const ProvenCdnCredential& proven, std::string stream_name);
  // Sends the queries that are due. Call it every few milliseconds until the outcome is final.
  Outcome poll_check(TimePoint now, std::uint64_t check_id);
  void receive_datagram(const Datagram& datagram);

 private:
  struct Check {
    CdnCredential credential;
    bool has_scope_proof = false;
    std::string stream_name;
    TimePoint deadline;
    TimePoint query_time;  // Of the next query.
    std::size_t query_count = 0;
    Outcome outcome;
    Endpoint answer_source;
  };

  Check* find_check(std::uint64_t check_id);

  ViewerToken token_;  // The origin's.
  MessageKey key_;
  SendFunction send_datagram_;
  std::vector<Endpoint> seeders_;
  std::deque<Check> checks_;
  std::uint64_t first_check_id_;  // IDs are the nonces. They start at random, so that an old answer matches none.
};

}  // namespace braidcast
