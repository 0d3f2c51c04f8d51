#include "testbed/sim/publisher_host.h"

namespace braidcast {

std::unique_ptr<Node> PublisherHost::start_node(const Secret& entropy) {
  feed_.emplace(
      get_context().collector.get_config().source,
      PublisherFeed::Settings{static_cast<int>(get_index()), get_true_time(), get_profile().cpu.core_count == 0});
  recorder_.emplace(get_context().collector, static_cast<int>(get_index()), feed_->get_log());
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
