#pragma once

#include "testbed/check/viewer_recorder.h"
#include "testbed/lab/load_streams.h"
#include "testbed/lab/recorded_node.h"
#include "testbed/lab/verified_part_cache.h"
#include "viewer/viewer.h"

namespace braidcast {

// Shows a recorder all that crosses the boundary of one viewer of `load`, and makes that viewer switch streams.
class LoadViewer : public RecordedNode {
 public:
  struct Config {
    RecordCollector& collector;
    LoadStreams& streams;
    VerifiedPartCache* cache = nullptr;  // Optional.
    ViewerProfile profile;
    TimePoint start_time;  // Of the run.
    TimePoint end_time;
    std::uint64_t random_seed = 0;
  };

  LoadViewer(NodeOutput& output, const Config& config);

  // `node` is a Viewer.
  void attach_node(Node& node) override;
  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;

 private:
  void switch_stream(TimePoint now);
  void record_received(TrueTime time, const Datagram& datagram) override { recorder_->record_received(time, datagram); }
  void record_sent(TrueTime time, const Burst& burst) override { recorder_->record_sent(time, burst); }
  void record_event(TrueTime time, const Event& event) override;

  Config config_;
  Random random_;
  TimePoint switch_time_;
  std::unique_ptr<ViewerRecorder> recorder_;
  Viewer* viewer_ = nullptr;
};

}  // namespace braidcast
