#pragma once

#include <functional>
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

  AuditedSeeder(const SeederFactory& create_seeder, const SeederKey& key, SeederRecorder& recorder, NodeOutput& output);
  ~AuditedSeeder() override;

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  void begin_shutdown(TimePoint now) override;

 private:
  class AuditClient;

  void send_burst(const Burst& burst) override;
  void emit_event(Event event) override;

  NodeOutput& output_;
  TimePoint now_{};
  bool is_shutting_down_ = false;
  std::unique_ptr<AuditClient> client_;
  std::unique_ptr<Node> seeder_;
};

}  // namespace braidcast
