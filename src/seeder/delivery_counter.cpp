#include "seeder/delivery_counter.h"

namespace braidcast {
namespace {

// Answers precede media, and anyone who has seen a query can replay it.
constexpr double kAnswerShare = 0.02;
constexpr int kBudgetAnswerCount = 16;

DataSize compute_ip_size(const Datagram& datagram) {
  return DataSize{std::ssize(datagram.payload)} + datagram.source.get_header_size();
}

}  // namespace

DeliveryCounter::DeliveryCounter(const MessageKey& control_key, DataRate upload_cap,
                                 std::span<const Endpoint> publishers, NodeOutput& output)
    : control_key_(control_key), upload_cap_(upload_cap), output_(output) {
  set_publishers(publishers);
}

void DeliveryCounter::set_publishers(std::span<const Endpoint> publishers) {
  std::erase_if(received_sizes_, [&](const auto& entry) { return std::ranges::count(publishers, entry.first) == 0; });
  for (const Endpoint& publisher : publishers) received_sizes_.try_emplace(publisher);
}

void DeliveryCounter::count_datagram(const Datagram& datagram) {
  if (const auto entry = received_sizes_.find(datagram.source); entry != received_sizes_.end())
    entry->second += compute_ip_size(datagram);
}

void DeliveryCounter::answer_query(TimePoint now, const Datagram& datagram, const DeliveryCount& query,
                                   bool is_from_origin) {
  const auto entry = received_sizes_.find(datagram.source);
  if (query.kind != DeliveryCount::Kind::kQuery || entry == received_sizes_.end()) return;
  const DataSize size = compute_ip_size(datagram);
  answer_budget_.set_rate(now, upload_cap_ * kAnswerShare, size * kBudgetAnswerCount);
  if (!answer_budget_.has_tokens(now, size)) return;
  answer_budget_.consume_tokens(now, size);
  MessageBuffer buffer;
  const DeliveryCount answer{DeliveryCount::Kind::kAnswer, query.id, std::min(datagram.arrival_time, now),
                             entry->second};
  output_.send_message(datagram.source, encode_message(answer, control_key_, buffer));

  if (!is_from_origin || now < next_notice_time_) return;
  next_notice_time_ = now + kFastHeartbeatInterval;
  const ByteView notice = encode_message(DeliveryCount{DeliveryCount::Kind::kNotice}, control_key_, buffer);
  for (const auto& [publisher, received_size] : received_sizes_) {
    if (publisher != datagram.source) output_.send_message(publisher, notice);
  }
}

}  // namespace braidcast
