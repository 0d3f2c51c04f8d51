#pragma once

#include "seeder/seeder.h"
#include "testbed/check/server_recorders.h"
#include "testbed/sim/host.h"

namespace braidcast {

class SeederHost final : public Host {
 public:
  SeederHost(ShardContext& context, NodeIndex index) : Host(context, index, -kWarmUpDuration) {}

 private:
  std::unique_ptr<Node> start_node(const Secret& entropy) override;
  void finish_record(TrueTime /*planned_end_time*/) override { recorder_->finish_record(get_true_time()); }
  void record_received(const Datagram& datagram) override;
  void record_sent(const Burst& burst) override;
  void record_event(const Event& event) override { recorder_->record_event(get_true_time(), event); }
  // Tells a seeder with a finite CPU how busy it is, as ServingThreads does.
  void run_action() override;
  [[nodiscard]] double get_handshake_share() const override {
    return seeder_ != nullptr ? seeder_->get_server().get_handshake_share(read_clock()) : 1;
  }

  std::optional<SeederRecorder> recorder_;
  Seeder* seeder_ = nullptr;  // Null if a test replaced it.
};

}  // namespace braidcast
