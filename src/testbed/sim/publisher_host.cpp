#include "testbed/sim/publisher_host.h"

namespace braidcast {

std::unique_ptr<Node> PublisherHost::start_node(const Secret& entropy) {
  const SourceStream& source = get_context().collector.get_config(get_profile().stream_index).source;
  const int index = get_profile().group_index;
  feed_ = create_input(source, {index, get_true_time(), get_profile().cpu.core_count == 0});
  recorder_.emplace(get_context().collector, index, feed_->get_log(), get_profile().stream_index);
  PublisherConfig config = make_publisher_config(get_context().world, get_index(), source, state_);
  config.entropy = entropy;
  config.seeders = make_simulated_endpoints(get_context().world.list_peer_seeders());
  config.unix_time_offset = get_clock().get_unix_time_offset() + get_context().options.publisher_clock_leads.at(index);
  std::unique_ptr<Node> node = wrap_node(
      [&](NodeOutput& output) {
        auto publisher = std::make_unique<Publisher>(config, output);
        publisher_ = publisher.get();
        return publisher;
      },
      *this);
  schedule_next_input();
  return node;
}

void PublisherHost::finish_record(TrueTime /*planned_end_time*/) {
  recorder_->finish_record();
  publisher_ = nullptr;
}

void PublisherHost::schedule_next_input() {
  const std::optional<Duration> time = feed_->get_next_time();
  if (time && publisher_ != nullptr) set_action_time(*time);
}

void PublisherHost::run_action() {
  const bool has_lost_feed = get_context().faults.get_condition(get_index()).has_lost_feed;
  feed_->deliver_input(get_true_time(), has_lost_feed, read_clock(), *publisher_);
  schedule_next_input();
}

}  // namespace braidcast
