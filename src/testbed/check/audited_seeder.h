#pragma once

#include <functional>
#include <map>
#include <memory>

#include "protocol/keys.h"
#include "testbed/check/server_recorders.h"

namespace braidcast {

// Decorates a seeder with a client that tests its claims. It requests one packet of each segment that the seeder
// reported as stored, at some age within the window, and tells `recorder` whether the seeder served it. The audit's
// datagrams do not reach `output`; everything else passes through unchanged.
class AuditedSeeder : public Node, private NodeOutput {
 public:
  using SeederFactory = std::function<std::unique_ptr<Node>(NodeOutput&)>;

  // `keys` has that of each stream.
  AuditedSeeder(const SeederFactory& create_seeder, std::span<const SeederKey> keys, SeederRecorder& recorder,
                NodeOutput& output);
  ~AuditedSeeder() override;

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  void begin_shutdown(TimePoint now) override;

 private:
  class AuditClient;

  void send_burst(const Burst& burst) override;
  void emit_event(Event event) override;
  void update_audit_timeout();

  NodeOutput& output_;
  TimePoint now_{};
  bool is_shutting_down_ = false;
  std::map<StreamNumber, std::unique_ptr<AuditClient>> clients_;
  TimePoint audit_timeout_ = kNever;  // The earliest of the clients.
  std::unique_ptr<Node> seeder_;
};

}  // namespace braidcast
