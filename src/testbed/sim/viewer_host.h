#pragma once

#include "testbed/check/viewer_recorder.h"
#include "testbed/sim/host.h"
#include "viewer/viewer.h"

namespace braidcast {

// Runs a viewer from its join time to its exit time, apart from its absence. Each switch of streams begins another
// record.
class ViewerHost final : public Host {
 public:
  ViewerHost(ShardContext& context, NodeIndex index) : Host(context, index, context.world.get_node(index).join_time) {}

  // Null unless the production viewer is running.
  [[nodiscard]] const Viewer* get_viewer() const { return viewer_; }

 private:
  std::unique_ptr<Node> start_node(const Secret& entropy) override;
  void finish_record(TrueTime planned_end_time) override;
  void record_received(const Datagram& datagram) override { recorder_->record_received(get_true_time(), datagram); }
  void record_sent(const Burst& burst) override;
  void record_event(const Event& event) override;
  void run_action() override;
  void schedule_action();
  void record_tcp_flow_rate(TrueTime end_time);

  std::unique_ptr<ViewerRecorder> recorder_;
  Viewer* viewer_ = nullptr;
  TrueTime start_time_{};
  TrueTime exit_time_{};    // Of the running process.
  TrueTime switch_time_{};  // Of the next switch.
};

}  // namespace braidcast
