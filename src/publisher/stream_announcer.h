#pragma once

#include <map>

#include "protocol/catalog_messages.h"
#include "publisher/seeder_registry.h"
#include "serve/server.h"

namespace braidcast {

// Keeps a named stream in the pool's catalog, by asking the bootstrap seeders for a lease every second. While none
// of them grants one, it also asks registered seeders, because only a grant tells of a key that replaces its own.
class StreamAnnouncer {
 public:
  // `key` is that of a named stream. With an `advertised_endpoint` of port 0, it announces the source address that each
  // seeder sees. `server` sends the messages. It and `output` must outlive the announcer. It keeps `signing_keys` equal
  // to the keys that the pool accepts for the stream.
  StreamAnnouncer(const StreamKey& key, const Secret& entropy, const Endpoint& advertised_endpoint, Server& server,
                  NodeOutput& output, std::shared_ptr<std::vector<PublicKey>> signing_keys);

  void set_seeders(std::span<const Endpoint> seeders);
  // Emits a FinishedEvent if seeders keep refusing the stream while too few are registered to publish.
  void receive_reply(TimePoint now, const Datagram& datagram);
  // Call it periodically.
  void renew_leases(TimePoint now, const SeederRegistry& registry);

 private:
  struct BootstrapSeeder {
    LeaseRequest request;
    bool may_repeat_request = false;  // Once per interval, with a fresh cookie.
    LeaseResult result = LeaseResult::kStaleCookie;
    bool is_substitute = false;  // A registered seeder that is not among the configured ones.
  };

  BootstrapSeeder& add_seeder(const Endpoint& endpoint);
  void update_substitutes(TimePoint now, const Registrations& registrations);
  void send_request(TimePoint now, const Endpoint& seeder, const LeaseRequest& request);
  void update_signing_keys(const StreamCertificate& certificate, bool accepts_replaced_key);
  void record_refusal(TimePoint now, const Endpoint& seeder, const LeaseReply& reply);
  void emit_warning(TimePoint now, std::string message);

  StreamCertificate certificate_;
  StreamCertificate newest_certificate_ = certificate_;  // Its own, or one that replaces that.
  bool accepts_replaced_key_ = true;
  std::shared_ptr<std::vector<PublicKey>> signing_keys_;
  Verifier pool_verifier_;
  Signer signer_;
  MessageKey control_key_;
  MacKey nonce_key_;
  Endpoint advertised_endpoint_;
  Server& server_;
  NodeOutput& output_;
  std::map<Endpoint, BootstrapSeeder> seeders_;
  TimePoint request_time_ = kDistantPast;
  TimePoint silence_start_time_ = kNever;
  TimePoint grant_time_ = kNever;          // Of the latest grant by a configured seeder, or else of the first request.
  TimePoint refusal_start_time_ = kNever;  // Of the uninterrupted refusals during a shortage of seeders.
  TimePoint refusal_time_ = kDistantPast;
  TimePoint warning_time_ = kDistantPast;
  bool lacks_seeders_ = true;
  bool has_lease_ = false;
};

}  // namespace braidcast
