#pragma once

#include "fetch/handshaker.h"
#include "viewer/refusal_monitor.h"

namespace braidcast {

// Asks seeders in turn for the streams of one token, until it has all pages or they refuse that token.
class StreamQuery {
 public:
  // `entropy` must be fresh, so that no other Handshaker accepts the replies. Unless `first_name` is empty, the list
  // begins there, `credential` names that stream, and seeders refuse a token that is revoked for it.
  StreamQuery(const Credential& credential, std::string first_name, const Secret& entropy, std::size_t bootstrap_count,
              NodeOutput& output, AddressFormatter format_address = format_endpoint)
      : claims_(credential.claims),
        handshaker_(credential, entropy, output),
        refusals_(credential.claims, bootstrap_count, std::move(format_address)),
        cursor_(std::move(first_name)) {}

  // Handles StreamList and Refusal.
  void receive_datagram(TimePoint now, const Datagram& datagram);
  // `seeders` are in the order in which to ask them.
  void process_timeouts(TimePoint now, std::span<const Endpoint> seeders);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  void send_query(TimePoint now, const Endpoint& seeder) const {
    handshaker_.send_stream_list_query(now, seeder, cursor_);
  }

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] const StreamListEvent& get_result() const { return result_; }

 private:
  [[nodiscard]] bool is_valid_page(const StreamList& list) const;

  Claims claims_;
  Handshaker handshaker_;
  RefusalMonitor refusals_;
  std::string cursor_;
  StreamListEvent result_;
  int attempt_count_ = 0;
  TimePoint next_timeout_ = kDistantPast;
  bool is_finished_ = false;
};

}  // namespace braidcast
