#include "testbed/sim/publisher_host.h"

namespace braidcast {

PublisherHost::PublisherHost(ShardContext& context, NodeIndex index)
    : Host(context, index, -kWarmUpDuration), stream_(context.world) {}

std::unique_ptr<Node> PublisherHost::start_node(const Secret& entropy) {
  recorder_.emplace(get_context().collector, static_cast<int>(get_index()));
  const Duration clock_lead = get_context().options.publisher_clock_leads.at(get_index());
  const PublisherConfig config{.key = get_context().world.derive_publisher_key(),
                               .entropy = entropy,
                               .upload_cap = get_profile().upload_cap,
                               .unix_time_offset = get_clock().get_unix_time_offset() + clock_lead,
                               .is_standby = get_index() > 0,
                               .live_delay = get_context().world.get_live_delay()};
  std::unique_ptr<Node> node = wrap_node(
      [&](NodeOutput& output) {
        auto publisher = std::make_unique<Publisher>(config, output);
        publisher_ = publisher.get();
        return publisher;
      },
      *this);
  stream_.seek_to_time(get_true_time());
  schedule_next_chunk();
  return node;
}

void PublisherHost::finish_record(TrueTime /*planned_end_time*/) {
  recorder_->finish_record();
  publisher_ = nullptr;
}

void PublisherHost::schedule_next_chunk() {
  const std::optional<Duration> time = stream_.get_next_chunk_time();
  if (time && publisher_ != nullptr) set_action_time(*time);
}

// After a pause, the open segment's chunks are overdue and follow at once. The segments that started during the pause
// are not part of the stream.
void PublisherHost::run_action() {
  const bool is_overdue = *stream_.get_next_chunk_time() < get_true_time();
  const StreamChunk chunk = stream_.read_chunk();
  if (chunk.starts_segment && is_overdue) {
    stream_.seek_to_time(get_true_time());
    return schedule_next_chunk();
  }
  if (chunk.starts_segment) {
    recorder_->record_source_segment(get_true_time(), stream_.generate_segment(chunk.segment_index));
  }
  if (!chunk.media.empty()) publisher_->append_media(read_clock(), read_clock(), chunk.media);
  if (chunk.finish_flags) publisher_->finish_segment(read_clock(), *chunk.finish_flags);
  schedule_next_chunk();
}

}  // namespace braidcast
