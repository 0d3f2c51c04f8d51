#include "serve/paced_output.h"

#include <utility>

namespace braidcast {
namespace {

// Well under the 20 ms of a shallow uplink queue.
constexpr Duration kBucketDuration = 8ms;
// A driver may call this much later than requested without a loss of tokens.
constexpr Duration kTimerTolerance = 2ms;
// For variation in the delay between the node's clock reading and the wire.
constexpr double kJitterMargin = 0.004;

constexpr double kControlShare = 0.1;
constexpr double kUnauthenticatedShare = 0.02;
// An address with more unauthenticated replies leaves part of that share to the others.
constexpr double kRepliesPerAddressAndSecond = 20;
constexpr std::size_t kReplyBudgetCount = 1024;
// Handshakes cannot be told apart before their token arrives, so they may also use this much of an idle cap.
constexpr double kSpareShare = 0.25;
constexpr Duration kShareBucketDuration = 250ms;

// The owner may send a message to each member of a large pool at once. A later handshake reply than this has been
// requested again.
constexpr Duration kOwnerQueueDuration = 500ms;
constexpr Duration kHandshakeQueueDuration = 50ms;
// On a small cap, even the smallest queue of handshake replies takes seconds to drain.
constexpr Duration kMaxHandshakeDelay = 500ms;
constexpr Duration kStalledHandshakeDelay = 100ms;
// Of one token in a full queue.
constexpr int kMaxOverflowCount = 4;
// What media leaves of the window's headroom, so that it does not block heartbeats and Statuses.
constexpr DataSize kControlHeadroom = kMaxIpMessageSize * 4;
constexpr DataSize kMinQueueSize = kMaxIpPacketSize * 16;

DataSize compute_queued_size(ByteView message) { return {static_cast<std::int64_t>(message.size()) + 48}; }

void set_share(TokenBucket& bucket, TimePoint now, DataRate rate) {
  bucket.set_rate(now, rate, std::max(kMaxIpPacketSize * 2, rate * kShareBucketDuration));
}

}  // namespace

ByteView encode_status_within_limit(Status& status, const MessageKey& key, MessageBuffer& buffer) {
  ByteView message = encode_message(status, key, buffer);
  while (compute_queued_size(message) > kMaxStatusSize && status.holdings && !status.holdings->partial.empty()) {
    status.holdings->partial.pop_back();
    message = encode_message(status, key, buffer);
  }
  return message;
}

void PacedOutput::set_limit(TimePoint now, DataRate limit, DataRate grant_capacity) {
  const DataSize tolerance = limit * kTimerTolerance;
  const DataSize depth = std::max(kMaxIpMessageSize + tolerance, limit * kBucketDuration);
  max_burst_packet_count_ = static_cast<int>((depth - tolerance) / kMaxIpPacketSize);
  // A bucket passes at most its depth plus its rate in 1 s, and a trailing Status may overdraw it. If the process is
  // paused between the clock reading and the system call, one more such batch moves into a later window.
  const DataSize batch_size = depth + kMaxStatusSize;
  bucket_.set_rate(now, limit * (1 - kJitterMargin) - batch_size * 2 / Duration{1s}, depth);
  window_.set_limit(now, limit * (1 - kJitterMargin) - batch_size / Duration{1s});
  set_share(control_bucket_, now, std::max(limit, grant_capacity) * kControlShare);
  set_share(transport_bucket_, now, limit * kControlShare);
  set_share(unauthenticated_bucket_, now, limit * kUnauthenticatedShare);
  unauthenticated_reserve_ = std::max(kMaxIpPacketSize, limit * kUnauthenticatedShare * (kShareBucketDuration / 2));
  set_share(spare_bucket_, now, limit * kSpareShare);
  owner_queue_.max_size = std::max(kMinQueueSize, limit * kOwnerQueueDuration);
  handshake_queue_.max_size = overflow_queue_.max_size = std::max(kMinQueueSize, limit * kHandshakeQueueDuration);
}

TimePoint PacedOutput::get_burst_time(int packet_count) const {
  const DataSize size = kMaxIpPacketSize * packet_count;
  const TimePoint time = std::max(bucket_.get_refill_time(size), window_.get_send_time(size + kControlHeadroom));
  return get_train_time() == kNever ? time : std::max(time, get_train_time());
}

DataSize compute_ip_size(const Burst& burst, int packet_count) {
  const DataSize header_size = burst.destination.get_header_size();
  DataSize size = (DataSize{kPacketSize} + header_size) * packet_count;
  if (!burst.message.empty()) size += DataSize{static_cast<std::int64_t>(burst.message.size())} + header_size;
  return size;
}

DataSize PacedOutput::send_burst(TimePoint now, const Burst& burst, int packet_count) {
  const DataSize size = compute_ip_size(burst, packet_count);
  bucket_.consume_tokens(now, size);
  if (!burst.destination.is_reliable()) window_.add_sent_size(now, size);
  sent_size_ += size;
  output_.send_burst(burst);
  return size;
}

TimePoint PacedOutput::get_control_time() const {
  const TimePoint time = get_message_time();
  return has_media_backlog_ ? std::max(time, control_bucket_.get_refill_time({0})) : time;
}

DataSize PacedOutput::send_control(TimePoint now, const Endpoint& destination, ByteView message) {
  const DataSize size = send_burst(now, {destination, {}, message}, 0);
  if (has_media_backlog_) control_bucket_.consume_tokens(now, size);
  return size;
}

void PacedOutput::send_owner_message(TimePoint now, const Endpoint& destination, ByteView message) {
  window_.advance_time(now);
  if (owner_queue_.messages.empty() && get_message_time() <= now) {
    send_burst(now, {destination, {}, message}, 0);
  } else {
    owner_queue_.push_message(now, destination, message);
  }
}

void PacedOutput::send_handshake_reply(TimePoint now, const Endpoint& destination, ByteView message,
                                       std::uint64_t token_id) {
  window_.advance_time(now);
  if (owner_queue_.messages.empty() && !has_handshake_replies() && get_control_time() <= now) {
    overhead_sizes_.handshake_size += send_control(now, destination, message);
  } else if (can_queue_handshake_reply(token_id)) {
    (handshake_queue_.has_space() ? handshake_queue_ : overflow_queue_)
        .push_message(now, destination, message, token_id);
  }
}

bool PacedOutput::can_queue_handshake_reply(std::uint64_t token_id) const {
  return handshake_queue_.has_space() ||
         (overflow_queue_.has_space() &&
          handshake_queue_.count_messages(token_id) + overflow_queue_.count_messages(token_id) < kMaxOverflowCount);
}

bool PacedOutput::has_stalled_handshake_reply(TimePoint now) const {
  return !handshake_queue_.messages.empty() &&
         now - handshake_queue_.messages.front().queue_time > kStalledHandshakeDelay;
}

void PacedOutput::send_unauthenticated_reply(TimePoint now, const Endpoint& destination, ByteView message) {
  if (!can_send_packet(now) || !unauthenticated_bucket_.has_tokens(now, unauthenticated_reserve_)) return;
  reply_budgets_.resize(kReplyBudgetCount);
  EventBudget& budget = reply_budgets_[compute_reporter_tag(destination) % kReplyBudgetCount];
  if (budget.is_exhausted(now) &&
      !unauthenticated_bucket_.has_tokens(now, DataSize{unauthenticated_reserve_.bytes * 3 / 2}))
    return;
  budget.add_event(now, kRepliesPerAddressAndSecond);
  unauthenticated_bucket_.consume_tokens(now, send_burst(now, {destination, {}, message}, 0));
}

bool PacedOutput::has_budget(TimePoint now, TrafficClass traffic_class) const {
  if (!can_send_packet(now)) return false;
  if (traffic_class == TrafficClass::kAuthenticated)
    return !has_media_backlog_ || transport_bucket_.has_tokens(now, {0});
  const DataSize reserve = traffic_class == TrafficClass::kExcess ? unauthenticated_reserve_ : DataSize{};
  return has_spare_capacity(now) || unauthenticated_bucket_.has_tokens(now, reserve);
}

void PacedOutput::consume_budget(TimePoint now, DataSize size, TrafficClass traffic_class) {
  pace_reliable_size(now, size, traffic_class);
  window_.add_sent_size(now, size);
  if (traffic_class == TrafficClass::kAuthenticated) add_viewer_overhead(size);
}

void PacedOutput::pace_reliable_size(TimePoint now, DataSize size, TrafficClass traffic_class) {
  if (traffic_class != TrafficClass::kAuthenticated) {
    (has_spare_capacity(now) ? spare_bucket_ : unauthenticated_bucket_).consume_tokens(now, size);
  } else if (has_media_backlog_) {
    transport_bucket_.consume_tokens(now, size);
  }
  bucket_.consume_tokens(now, size);
  sent_size_ += size;
}

bool PacedOutput::has_spare_capacity(TimePoint now) const {
  return !has_media_backlog_ && spare_bucket_.has_tokens(now, {0});
}

bool PacedOutput::can_send_packet(TimePoint now) const {
  return bucket_.has_tokens(now, {0}) && window_.has_headroom(kMaxIpMessageSize * 2);
}

void PacedOutput::queue_train(TimePoint send_time, std::vector<QueuedMessage> messages) {
  train_send_time_ = send_time;
  train_ = std::move(messages);
  train_size_ = {};
  for (const QueuedMessage& message : train_) train_size_ += compute_queued_size(message.payload);
}

void PacedOutput::flush_owner_messages(TimePoint now) {
  window_.advance_time(now);
  if (get_train_time() <= now) {
    for (const QueuedMessage& message : std::exchange(train_, {}))
      send_burst(now, {message.destination, {}, message.payload}, 0);
  }
  for (; !owner_queue_.messages.empty() && get_message_time() <= now; owner_queue_.pop_message()) {
    const QueuedMessage& message = owner_queue_.messages.front();
    send_burst(now, {message.destination, {}, message.payload}, 0);
  }
}

void PacedOutput::flush_handshake_replies(TimePoint now) {
  while (has_handshake_replies() && get_control_time() <= now) {
    was_overflow_last_ =
        !overflow_queue_.messages.empty() && (!was_overflow_last_ || handshake_queue_.messages.empty());
    MessageQueue& queue = was_overflow_last_ ? overflow_queue_ : handshake_queue_;
    const QueuedMessage& message = queue.messages.front();
    if (now - message.queue_time <= kMaxHandshakeDelay)
      overhead_sizes_.handshake_size += send_control(now, message.destination, message.payload);
    queue.pop_message();
  }
}

TimePoint PacedOutput::get_queue_timeout() const {
  return std::min({owner_queue_.messages.empty() ? kNever : get_message_time(), get_train_time(),
                   has_handshake_replies() ? get_control_time() : kNever});
}

TimePoint PacedOutput::get_train_time() const {
  return train_.empty()
             ? kNever
             : std::max({train_send_time_, bucket_.get_refill_time(train_size_), window_.get_send_time(train_size_)});
}

// A message of any size then overdraws the bucket by no more than a Status does.
TimePoint PacedOutput::get_message_time() const {
  return std::max(bucket_.get_refill_time(kMaxIpMessageSize - kMaxStatusSize),
                  window_.get_send_time(kMaxIpMessageSize));
}

int PacedOutput::MessageQueue::count_messages(std::uint64_t token_id) const {
  const auto entry = counts_by_token.find(token_id);
  return entry == counts_by_token.end() ? 0 : entry->second;
}

void PacedOutput::MessageQueue::push_message(TimePoint now, const Endpoint& destination, ByteView message,
                                             std::uint64_t token_id) {
  if (!has_space()) return;
  messages.push_back({destination, Bytes(message.begin(), message.end()), now, token_id});
  ++counts_by_token[token_id];
  size += compute_queued_size(message);
}

void PacedOutput::MessageQueue::pop_message() {
  size -= compute_queued_size(messages.front().payload);
  if (--counts_by_token[messages.front().token_id] == 0) counts_by_token.erase(messages.front().token_id);
  messages.pop_front();
}

}  // namespace braidcast
