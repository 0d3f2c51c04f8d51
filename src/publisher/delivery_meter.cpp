#include "publisher/delivery_meter.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr DataSize kMinSampleSize = kMaxIpPacketSize * 8;
// A path that delivers less drops media at any rate, as behind a small MTU.
constexpr double kMinRatio = 0.02;

}  // namespace

void DeliveryMeter::send_burst(const Burst& burst) {
  output_.send_burst(burst);
  if (recipients_.empty()) return;
  const DataSize header_size = burst.destination.get_header_size();
  DataSize size = burst.message.empty() ? DataSize{} : DataSize{std::ssize(burst.message)} + header_size;
  for (const PacketSelection& selection : burst.selections)
    size += (DataSize{kPacketSize} + header_size) * std::popcount(selection.packets);
  if (final_query_time_ == kNever) total_size_ += size;
  if (const auto entry = recipients_.find(burst.destination); entry != recipients_.end())
    entry->second.sent_size += size;
}

void DeliveryMeter::begin_measurement(std::span<const Endpoint> seeders, TimePoint start_time, TimePoint end_time) {
  start_time_ = start_time;
  end_time_ = end_time;
  first_query_time_ = final_query_time_ = kNever;
  total_size_ = {};
  recipients_.clear();
  for (const Endpoint& seeder : seeders) recipients_.try_emplace(seeder);
}

std::optional<UplinkProbe> DeliveryMeter::make_query(TimePoint now, const Endpoint& seeder) {
  auto& [sent_size, queries] = recipients_.at(seeder);
  first_query_time_ = std::min(first_query_time_, now);
  if (now >= end_time_) final_query_time_ = std::min(final_query_time_, now);
  if (now > final_query_time_ && queries.size() < 2) return std::nullopt;
  if (!queries.empty() && sent_size - queries.front().sent_size < kMinSampleSize) return std::nullopt;
  return UplinkProbe{.kind = UplinkProbe::Kind::kRequest,
                     .id = queries.emplace_back(Query{random_.draw_bits(), now, sent_size}).id};
}

void DeliveryMeter::receive_answer(const Endpoint& source, const UplinkProbe& answer) {
  const auto entry = recipients_.find(source);
  if (entry == recipients_.end()) return;
  const auto query = std::ranges::find(entry->second.queries, answer.id, &Query::id);
  if (query != entry->second.queries.end()) query->answer = answer;
}

bool DeliveryMeter::has_final_answers() const {
  int balance = 0;
  for (const auto& [seeder, recipient] : recipients_) {
    const auto is_final = [&](const Query& query) { return query.answer && query.send_time >= end_time_; };
    if (recipient.queries.size() > 1) balance += std::ranges::any_of(recipient.queries, is_final) ? 1 : -1;
  }
  return balance >= 0;
}

std::optional<double> DeliveryMeter::compute_ratio(const Recipient& recipient) const {
  const Query* first = nullptr;
  const Query* last = nullptr;
  for (const Query& query : recipient.queries) {
    if (query.answer && (last == nullptr || last->send_time < end_time_)) last = &query;
  }
  if (last == nullptr) return std::nullopt;
  for (const Query& query : recipient.queries) {
    if (query.answer && last->sent_size - query.sent_size >= kMinSampleSize &&
        (first == nullptr || first->send_time < start_time_)) {
      first = &query;
    }
  }
  if (first == nullptr) return std::nullopt;
  const DataSize size = last->answer.value().received_size - first->answer.value().received_size;
  if (size < DataSize{}) return std::nullopt;  // The seeder has restarted.
  // A queue that grows delivers the bytes over a longer time.
  const Duration duration = last->answer.value().arrival_time - first->answer.value().arrival_time;
  return std::min(size / (last->sent_size - first->sent_size), 1.0) /
         std::max(to_seconds(duration) / to_seconds(last->send_time - first->send_time), 1.0);
}

std::optional<DeliverySample> DeliveryMeter::compute_sample() const {
  DataSize sent_size;
  double delivered_size = 0;
  std::vector<double> ratios;
  for (const auto& [seeder, recipient] : recipients_) {
    const std::optional<double> ratio = compute_ratio(recipient);
    if (!ratio) continue;
    sent_size += recipient.sent_size;
    delivered_size += static_cast<double>(recipient.sent_size.bytes) * *ratio;
    if (*ratio >= kMinRatio) ratios.push_back(*ratio);
  }
  if (sent_size == DataSize{}) return std::nullopt;
  std::ranges::sort(ratios, std::greater{});
  const double ratio = delivered_size / static_cast<double>(sent_size.bytes);
  const DataRate total_rate = total_size_ / (final_query_time_ - first_query_time_);
  return DeliverySample{total_rate * ratio, ratio, ratios.empty() ? 0 : ratios[ratios.size() / 4]};
}

}  // namespace braidcast
