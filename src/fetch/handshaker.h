#pragma once

#include "protocol/control_messages.h"
#include "protocol/node.h"

namespace braidcast {

inline constexpr Duration kHelloTimeResolution = 64us;  // A Hello's time is rounded down to it.

// The result of a handshake. Until it expires, it opens a connection whose first request can already carry jobs.
struct ConnectionOffer {
  Endpoint endpoint;
  std::uint64_t nonce = 0;
  ConnectionId connection_id = 0;
  TimePoint hello_time = kDistantPast;
  Duration rtt{};
  DataRate upload_cap;
  DataRate available_rate;
  ServerLoad load;
  ClockReading clock;
  SegmentNumber published_segment = 0;  // The newest that the seeder held.
  ProcessId process_id = 0;
  bool logs_sessions = false;

  // Leaves time to retransmit the opening request.
  [[nodiscard]] bool is_valid(TimePoint now) const { return now - hello_time < kWelcomeLifetime - 5s; }
};

// Sends Hellos and authenticates the replies. It keeps no state per Hello: the nonce holds the send time and a MAC.
class Handshaker {
 public:
  Handshaker(const Credential& credential, const Secret& entropy, NodeOutput& output);

  void set_credential(const Credential& credential);

  void send_hello(TimePoint now, const Endpoint& endpoint, int member_count, bool is_playing,
                  std::uint16_t probe_cycle_size = 0) const;
  void send_stream_list_query(TimePoint now, const Endpoint& endpoint, const std::string& cursor) const;
  // Sets the claims of `epoch_report`.
  void send_epoch_report(const Endpoint& endpoint, EpochReport epoch_report) const;
  [[nodiscard]] std::optional<ConnectionOffer> accept_welcome(TimePoint now, const Datagram& datagram,
                                                              const Welcome& welcome) const;
  // When the recent Hello with `nonce` was sent to `endpoint`, if there was one.
  [[nodiscard]] std::optional<TimePoint> find_hello_time(TimePoint now, const Endpoint& endpoint,
                                                         std::uint64_t nonce) const;

  // Whether `refusal` answers a Hello that was sent to `source`.
  [[nodiscard]] bool is_own_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal) const;
  // Whether a seeder of this pool wrote the Welcome or Notice in `payload`, at whatever time.
  [[nodiscard]] bool is_authentic(ByteView payload) const { return verify_mac(payload, handshake_key_); }

  void start_session(TimePoint now) {
    session_start_time_ = now;
    start_time_ = std::min(start_time_, now);
  }
  // For a viewer that has moved to another token, whose latest viewer it now is. Its first session may still follow.
  void restart_viewer_age(TimePoint now) { start_time_ = start_time_ == kNever ? kNever : now; }
  // From now on, the viewer waits for capacity whenever it is not playing.
  void record_waiting() { has_waited_ = true; }
  // Seeders shed the viewers with the lowest age first.
  [[nodiscard]] Duration get_session_age(TimePoint now) const { return now - std::min(now, session_start_time_); }
  // Since the first session with this token. A token's limit keeps the viewers with the lowest.
  [[nodiscard]] Duration get_viewer_age(TimePoint now) const { return now - std::min(now, start_time_); }

 private:
  [[nodiscard]] std::uint64_t compute_nonce(const Endpoint& endpoint, std::int64_t tick) const;
  [[nodiscard]] std::uint32_t compute_refusal_token(const Endpoint& endpoint) const;

  Claims claims_;
  MessageKey handshake_key_;
  MacKey nonce_key_;
  NodeOutput& output_;
  TimePoint session_start_time_ = kNever;
  TimePoint start_time_ = kNever;
  bool has_waited_ = false;
};

}  // namespace braidcast
