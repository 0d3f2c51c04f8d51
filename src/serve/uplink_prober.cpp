#include "serve/uplink_prober.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

// While the samples confirm the estimate, trains take this share of it. That is two a second from 4 Mbit/s up.
constexpr double kTrainShare = 0.005;
constexpr Duration kMinInterval = 500ms;
// Otherwise they follow at once, but beyond this many at no more than twice the usual rate.
constexpr int kMaxConsecutiveTrainCount = 16;
// Above the round trip between most seeders. A later answer still counts while its train is remembered.
constexpr Duration kAnswerTimeout = 150ms;
constexpr std::size_t kRememberedTrainCount = 4;

}  // namespace

void UplinkProber::send_train(TimePoint now, std::span<const MemberRecord> members, const Endpoint& own_endpoint) {
  std::vector<Endpoint> peers;
  for (const MemberRecord& member : members) {
    if (member.endpoint != own_endpoint) peers.push_back(member.endpoint);
  }
  if (peers.size() < 2) return schedule_train(now + kAnswerTimeout);
  Endpoint peer = sampled_peer_;
  while (peer == sampled_peer_) peer = peers[random_.draw_index(peers.size())];
  std::erase(peers, peer);
  const Endpoint padding_peer = peers[random_.draw_index(peers.size())];

  if (!trains_.empty() && !trains_.back().is_complete()) estimator_.record_lost_train();
  if (trains_.size() == kRememberedTrainCount) trains_.erase(trains_.begin());
  Train& train = trains_.emplace_back(Train{peer, random_.draw_bits()});
  const DataSize size = std::min(estimator_.get_train_size(), kMaxIpPacketSize * output_.get_max_burst_packet_count());
  const int probe_count = std::max(2, static_cast<int>(std::ceil(size / kMaxIpPacketSize)));
  // Equal sizes: a queue that drops one probe then drops the last too, and other links delay all of them alike.
  const std::size_t payload_size = size.bytes / probe_count - (kMaxIpPacketSize.bytes - kPacketSize);
  std::vector<QueuedMessage> messages;
  for (int index = 0; index < probe_count; ++index) {
    const bool is_padding = index > 0 && index < probe_count - 1;
    const Endpoint& destination = is_padding ? padding_peer : peer;
    const UplinkProbe probe{.kind = is_padding ? UplinkProbe::Kind::kPadding : UplinkProbe::Kind::kRequest,
                            .id = is_padding ? 0 : train.id + (index > 0 ? 1 : 0),
                            .padding_size = payload_size - UplinkProbe::kMinSize};
    MessageBuffer buffer;
    const ByteView message = encode_message(probe, control_key_, buffer);
    messages.emplace_back(destination, Bytes(message.begin(), message.end()));
    if (index > 0) train.size += DataSize{std::ssize(message)} + destination.get_header_size();
  }
  output_.queue_train(now, std::move(messages));
  budget_time_ = std::max(budget_time_, now) + compute_interval() / 2;
  schedule_train(now + kAnswerTimeout);
}

void UplinkProber::receive_probe(TimePoint now, const Endpoint& source, const UplinkProbe& probe) {
  if (probe.kind == UplinkProbe::Kind::kRequest) {
    MessageBuffer buffer;
    const UplinkProbe answer{.kind = UplinkProbe::Kind::kAnswer, .id = probe.id, .arrival_time = now};
    return output_.send_owner_message(now, source, encode_message(answer, control_key_, buffer));
  }
  const auto train = std::ranges::find_if(trains_, [&](const Train& each) { return probe.id - each.id < 2; });
  if (probe.kind != UplinkProbe::Kind::kAnswer || train == trains_.end() || train->is_complete()) return;
  auto& [first_time, last_time] = train->arrival_times;
  (probe.id == train->id ? first_time : last_time) = probe.arrival_time;
  if (!first_time || !last_time || std::exchange(sampled_peer_, train->peer) == train->peer) return;
  const bool is_confirmed = estimator_.add_sample(train->size, *last_time - *first_time);
  schedule_train(is_confirmed ? now + compute_interval() : now);
}

Duration UplinkProber::compute_interval() const {
  return std::max(kMinInterval, kMinTrainSize / (get_rate() * kTrainShare));
}

void UplinkProber::schedule_train(TimePoint time) {
  next_train_time_ = std::max(time, budget_time_ - compute_interval() / 2 * kMaxConsecutiveTrainCount);
}

}  // namespace braidcast
