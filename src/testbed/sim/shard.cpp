#include "testbed/sim/shard.h"

#include "testbed/sim/publisher_host.h"
#include "testbed/sim/seeder_host.h"
#include "testbed/sim/viewer_host.h"

namespace braidcast {
namespace {

// In trains. Each goes to another host, whose state is rarely in the cache.
constexpr std::size_t kPrefetchDistance = 4;

std::unique_ptr<Host> create_host(ShardContext& context, NodeIndex node) {
  switch (context.world.get_node(node).role) {
    case NodeRole::kPublisher:
      return std::make_unique<PublisherHost>(context, node);
    case NodeRole::kSeeder:
      return std::make_unique<SeederHost>(context, node);
    default:
      return std::make_unique<ViewerHost>(context, node);
  }
}

}  // namespace

Shard::Shard(const SharedContext& shared, int shard_index)
    : context_{shared, shard_index,
               RecordCollector(make_check_configs(shared.world, StreamTime{kStreamStartUnixTime}))} {
  const int server_shard_count = shared.network.get_server_shard_count();
  const NodeRange viewers = shared.world.get_viewers();
  first_node_ = is_server_shard() ? shard_index : viewers.begin + shard_index - server_shard_count;
  node_stride_ = is_server_shard() ? server_shard_count : shared.network.get_shard_count() - server_shard_count;
  for (NodeIndex node = first_node_; node < (is_server_shard() ? viewers.begin : viewers.end); node += node_stride_) {
    hosts_.push_back(create_host(context_, node));
    due_times_.push_back(hosts_.back()->get_next_time());
  }
}

void Shard::receive_trains(int first_shard, int end_shard, std::int64_t step) {
  const bool tracks_arrivals = is_server_shard();
  for (int source_shard = first_shard; source_shard < end_shard; ++source_shard) {
    Mailbox& mailbox = context_.network.get_mailbox(source_shard, context_.shard_index, step - 1);
    if (mailbox.trains.empty()) continue;
    const auto get_ingress = [&](std::size_t train_index) -> Ingress& {
      const PacketTrain& train = mailbox.trains[std::min(train_index, mailbox.trains.size() - 1)];
      return hosts_[get_host_index(train.destination)]->get_ingress();
    };
    const std::uint8_t* message = mailbox.messages.data();
    for (std::size_t index = 0; index < mailbox.trains.size(); ++index) {
      __builtin_prefetch(&get_ingress(index + 2 * kPrefetchDistance));
      get_ingress(index + kPrefetchDistance).prefetch_free_slot();
      const PacketTrain& train = mailbox.trains[index];
      get_ingress(index).add_train(train, {message, train.message_size});
      message += train.message_size;
      if (!tracks_arrivals) continue;
      LinkTime& due_time = due_times_[get_host_index(train.destination)];
      due_time = std::min(due_time, train.get_next_time());
    }
    mailbox.trains.clear();
    mailbox.messages.clear();
  }
}

void Shard::run_server_steps(const Window& window, LinkTime begin, LinkTime end) {
  const int server_shard_count = context_.network.get_server_shard_count();
  if (begin == window.begin)
    receive_trains(server_shard_count, context_.network.get_shard_count(), context_.window_step);
  for (; begin < end; begin += kMinOneWayDelay, ++context_.server_step) {
    receive_trains(0, server_shard_count, context_.server_step);
    const LinkTime step_end = std::min(begin + kMinOneWayDelay, end);
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      if (due_times_[index] >= step_end) continue;
      hosts_[index]->run_until(step_end);
      due_times_[index] = hosts_[index]->get_next_time();
    }
  }
  if (end == window.end) ++context_.window_step;
}

// A viewer with lookahead d has all of its input up to the window's begin plus d, and its output is needed only d after
// that. It therefore runs about once per round trip, for a whole round trip, while its state is in the cache.
void Shard::run_viewer_window(const Window& window) {
  receive_trains(0, context_.network.get_server_shard_count(), context_.window_step);
  const LinkTime due_end = window.end == window.stop_time ? kLinkNever : window.next_end;
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    if (due_times_[index] >= due_end) continue;
    const Duration lookahead = context_.network.get_lookahead(first_node_ + index * node_stride_);
    const LinkTime horizon = std::min(window.begin + lookahead, window.stop_time);
    hosts_[index]->get_ingress().prefetch_trains();
    hosts_[index]->run_until(horizon);
    due_times_[index] = horizon + lookahead;
  }
  ++context_.window_step;
}

DepartureShift Shard::apply_fault(const FaultChange& change) {
  const std::size_t index = get_host_index(change.node);
  due_times_[index] = change.time;
  return hosts_[index]->apply_fault(change);
}

void Shard::shift_trains(NodeIndex source, const DepartureShift& shift) {
  for (int source_shard = 0; source_shard < context_.network.get_shard_count(); ++source_shard) {
    for (const int step : {0, 1}) {
      for (PacketTrain& train : context_.network.get_mailbox(source_shard, context_.shard_index, step).trains) {
        if (train.source == source) train.shift_departures(shift);
      }
    }
  }
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    hosts_[index]->get_ingress().shift_trains(source, shift);
    if (is_server_shard()) due_times_[index] = std::min(due_times_[index], hosts_[index]->get_next_time());
  }
}

void Shard::release_parts(LinkTime last_arrival_time) {
  absl::erase_if(context_.retained_parts,
                 [&](const auto& entry) { return entry.second.last_arrival_time < last_arrival_time; });
}

void Shard::finish_run() {
  for (const std::unique_ptr<Host>& host : hosts_) host->finish_run();
}

}  // namespace braidcast
