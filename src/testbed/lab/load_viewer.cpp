#include "testbed/lab/load_viewer.h"

namespace braidcast {

LoadViewer::LoadViewer(NodeOutput& output, const Config& config)
    : RecordedNode(output, config.start_time),
      config_(config),
      random_(config.random_seed),
      switch_time_(config.streams.draw_switch_time(read_clock(), random_)),
      recorder_(std::make_unique<ViewerRecorder>(config.collector, config.profile, read_true_time())) {}

void LoadViewer::attach_node(Node& node) {
  viewer_ = &dynamic_cast<Viewer&>(node);
  RecordedNode::attach_node(node);
}

// The packet's part may have become complete while the emulated link delayed it.
void LoadViewer::receive_datagram(TimePoint now, const Datagram& datagram) {
  RecordedNode::receive_datagram(now, config_.cache ? config_.cache->share_packet(datagram) : datagram);
}

void LoadViewer::process_timeouts(TimePoint now) {
  if (now >= switch_time_) switch_stream(now);
  RecordedNode::process_timeouts(now);
}

TimePoint LoadViewer::get_next_timeout() const { return std::min(switch_time_, RecordedNode::get_next_timeout()); }

void LoadViewer::switch_stream(TimePoint now) {
  switch_time_ = config_.streams.draw_switch_time(now, random_);
  const std::optional<int> index = config_.streams.draw_stream_index(random_, config_.profile.stream_index);
  if (!index) return;
  const ViewerToken& token = config_.streams.get_tokens()[*index];
  config_.profile.stream_index = *index;
  config_.profile.follows_switch = true;
  recorder_ = recorder_->switch_stream(begin_input(now), config_.profile, token.credential.stream);
  viewer_->switch_stream(now, token.stream_name);
}

void LoadViewer::record_event(TrueTime time, const Event& event) {
  recorder_->record_event(time, event);
  if (const auto* played = std::get_if<PlayedEvent>(&event); played && played->segment.commit.flags.is_end_of_stream)
    config_.streams.record_end(config_.profile.stream_index);
  if (const auto* finished = std::get_if<FinishedEvent>(&event)) {
    switch_time_ = kNever;
    recorder_->finish_record(time,
                             finished->error.empty() ? time : std::max(time, config_.end_time - config_.start_time));
  }
}

}  // namespace braidcast
