#include "serve/uplink_prober.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace braidcast {
namespace {

// While the samples confirm the estimate, trains and their answers take about this share of it.
constexpr double kTrainShare = 0.005;
constexpr Duration kMinInterval = 250ms;
// Otherwise they follow at once, but beyond about this many at no more than twice that share.
constexpr int kBudgetTrainCount = 8;
constexpr DataSize kMinProbeSize{UplinkProbe::kMinSize + (kMaxIpPacketSize.bytes - kPacketSize)};
// Of the size that the estimator asks for, in turn, while it is unconfirmed. Their ratios are far from those of a few
// whole milliseconds.
constexpr std::array<std::int64_t, 3> kSizePercentages{100, 88, 77};
// Answers precede media, and anyone who has seen a request can replay it.
constexpr double kAnswerShare = 0.05;
constexpr int kBudgetAnswerCount = 128;
// Above the round trip between most seeders. A later answer still counts while its train is remembered.
constexpr Duration kAnswerTimeout = 150ms;
constexpr std::size_t kRememberedTrainCount = 4;
constexpr Duration kLossWindow = 10s;  // A link that drops 3% of its packets loses two trains in this time.
// An overloaded link drops nearly every train, unless a pause first makes room in its queue: here for a packet and a
// probe at 0.5 Mbit/s. One lost train is more likely random loss, and if pauses do not help, the peers have failed.
constexpr Duration kMediaPause = 30ms;
// While copies wait, each pause delays their restoration, and random loss often takes two trains. This suffices from
// 3 Mbit/s.
constexpr Duration kFirstMediaPause = 5ms;
constexpr int kMinPausedLossCount = 2;
constexpr int kMaxPausedLossCount = 4;

}  // namespace

void UplinkProber::send_train(TimePoint now, std::span<const MemberRecord> members, const Endpoint& own_endpoint,
                              bool has_waiting_copies) {
  std::vector<Endpoint> peers;
  for (const MemberRecord& member : members) {
    if (member.endpoint != own_endpoint) peers.push_back(member.endpoint);
  }
  if (peers.size() < 2) return schedule_train(now + kAnswerTimeout);
  Endpoint peer = sampled_peer_;
  while (peer == sampled_peer_) peer = peers[random_.draw_index(peers.size())];
  std::erase(peers, peer);
  const Endpoint padding_peer = peers[random_.draw_index(peers.size())];

  // A lost train may have overflowed the link's queue.
  const bool was_lost = !trains_.empty() && !trains_.back().is_complete();
  lost_count_ = was_lost ? lost_count_ + 1 : 0;
  pauses_media_ = was_lost ? lost_count_ >= kMinPausedLossCount && lost_count_ <= kMaxPausedLossCount
                           : pauses_media_ && !estimator_.is_confirmed();
  if (trains_.size() == kRememberedTrainCount) {
    if (!trains_.front().is_complete()) loss_expiry_time_ = now + kLossWindow;
    trains_.erase(trains_.begin());
  }
  Train& train =
      trains_.emplace_back(Train{peer, compute_mac(id_key_, std::bit_cast<ByteArray<8>>(random_.draw_bits()))});
  const DataSize max_size = kMaxIpPacketSize * (was_lost ? 1 : output_.get_max_burst_packet_count());
  const std::int64_t size_percent =
      estimator_.is_confirmed() ? 100 : kSizePercentages[sample_count_ % kSizePercentages.size()];
  const DataSize size{
      std::max(std::min(estimator_.get_train_size(), max_size).bytes * size_percent / 100, kMinProbeSize.bytes * 2)};
  const int probe_count = std::max(2, static_cast<int>(std::ceil(size / kMaxIpPacketSize)));
  // Equal sizes: a queue that drops one probe then drops the last too, and other links delay all of them alike.
  const std::size_t padding_size = size.bytes / probe_count - kMinProbeSize.bytes;
  std::vector<QueuedMessage> messages;
  for (int index = 0; index < probe_count; ++index) {
    const bool is_padding = index > 0 && index < probe_count - 1;
    const Endpoint& destination = is_padding ? padding_peer : peer;
    const UplinkProbe probe{.kind = is_padding ? UplinkProbe::Kind::kPadding : UplinkProbe::Kind::kRequest,
                            .id = is_padding ? 0 : train.id + (index > 0 ? 1 : 0),
                            .padding_size = padding_size};
    MessageBuffer buffer;
    const ByteView message = encode_message(probe, control_key_, buffer);
    messages.push_back({destination, Bytes(message.begin(), message.end())});
    if (index > 0) train.size += DataSize{std::ssize(message)} + destination.get_header_size();
  }
  const Duration pause = has_waiting_copies && lost_count_ == kMinPausedLossCount ? kFirstMediaPause : kMediaPause;
  output_.queue_train(pauses_media_ ? now + pause : now, std::move(messages));
  charge_budget(now, size + kMinProbeSize * 2);
  schedule_train(now + kAnswerTimeout);
}

void UplinkProber::receive_probe(TimePoint now, const Datagram& datagram, const UplinkProbe& probe) {
  if (probe.kind == UplinkProbe::Kind::kRequest) return send_answer(now, datagram, probe.id, control_key_);
  const auto train = std::ranges::find_if(trains_, [&](const Train& each) { return probe.id - each.id < 2; });
  if (probe.kind != UplinkProbe::Kind::kAnswer || train == trains_.end() || train->is_complete()) return;
  auto& [first_time, last_time] = train->arrival_times;
  (probe.id == train->id ? first_time : last_time) = probe.arrival_time;
  if (!first_time || !last_time || std::exchange(sampled_peer_, train->peer) == train->peer) return;
  ++sample_count_;
  estimator_.add_sample(train->size, *last_time - *first_time, train->peer);
  const Duration interval = std::max(kMinInterval, kMinProbeSize * 4 / (get_rate() * kTrainShare));
  schedule_train(estimator_.is_confirmed() ? now + interval : now);
}

void UplinkProber::send_answer(TimePoint now, const Datagram& request, std::uint64_t id, const MessageKey& key,
                               DataSize received_size) {
  answer_budget_.set_rate(now, get_rate() * kAnswerShare, kMinProbeSize * kBudgetAnswerCount);
  if (!answer_budget_.has_tokens(now, kMinProbeSize)) return;
  answer_budget_.consume_tokens(now, kMinProbeSize);
  MessageBuffer buffer;
  const UplinkProbe answer{.kind = UplinkProbe::Kind::kAnswer,
                           .id = id,
                           .arrival_time = std::min(request.arrival_time, now),
                           .received_size = received_size};
  output_.send_owner_message(now, request.source, encode_message(answer, key, buffer));
}

void UplinkProber::charge_budget(TimePoint now, DataSize size) {
  const DataRate rate = get_rate() * (2 * kTrainShare);
  budget_.set_rate(now, rate, std::max(rate * kMinInterval, kMaxIpPacketSize) * kBudgetTrainCount);
  budget_.consume_tokens(now, size);
}

void UplinkProber::schedule_train(TimePoint time) { next_train_time_ = std::max(time, budget_.get_refill_time({0})); }

}  // namespace braidcast
