#pragma once

#include <map>
#include <set>

#include "webtransport/client_ack_policy.h"
#include "webtransport/tls_context.h"
#include "webtransport/tunnel.h"

namespace braidcast {

// Stands in for a browser in tests and under load. It opens a session to each destination, and holds the latest
// datagram until that is ready. It delivers an empty datagram when a session ends. It does not check certificates:
// every message inside is authenticated.
class WebTransportClient : public Tunnel {
 public:
  explicit WebTransportClient(TunnelOutput& output, ClientProfile profile = ClientProfile::kGeneric);
  ~WebTransportClient() override;

  void receive_packet(TimePoint now, const Datagram& packet) override;
  [[nodiscard]] bool has_peer(const Endpoint& /*destination*/) const override { return true; }
  void send_burst(TimePoint now, const Burst& burst) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;

  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }

 private:
  class Session;

  [[nodiscard]] bool can_start_handshake(TimePoint now, const Endpoint& peer) const;

  TunnelOutput& output_;
  ClientProfile profile_;
  TlsContext tls_;
  std::map<Endpoint, std::unique_ptr<Session>> sessions_;
  std::set<Endpoint> ended_peers_;
  bool has_contact_ = false;  // An open session has received a packet since one last ended.
};

}  // namespace braidcast
