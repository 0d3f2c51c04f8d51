#pragma once

#include "runtime/node_decorator.h"
#include "serve/revocation_exchange.h"

namespace braidcast {

// Lets a publisher keep the revocations too, so that they outlast the replacement of every seeder's machine.
class RevocationReplica final : public NodeDecorator {
 public:
  RevocationReplica(const PublisherKey& key, DataRate upload_cap, RevocationStorage& storage, NodeOutput& output)
      : NodeDecorator(output), exchange_(derive_seeder_key(key), upload_cap, &storage, /*random_seed=*/0, output) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    if (!exchange_.receive_datagram(now, datagram)) NodeDecorator::receive_datagram(now, datagram);
  }
  // The publisher's own timeouts are frequent enough for the retries.
  void process_timeouts(TimePoint now) override {
    exchange_.send_due_messages(now, {}, {});
    NodeDecorator::process_timeouts(now);
  }

 private:
  RevocationExchange exchange_;
};

}  // namespace braidcast
