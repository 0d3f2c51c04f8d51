// Everything that a server sends passes through one token bucket, which both paces it and keeps the upload cap.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <list>
#include <vector>

#include "common/token_bucket.h"
#include "protocol/messages.h"
#include "protocol/node.h"
#include "protocol/transport_budget.h"
#include "serve/cap_window.h"
#include "serve/event_budget.h"
#include "serve/overhead_estimator.h"

namespace braidcast {

// The largest Status, with its IP and UDP headers.
inline constexpr DataSize kMaxStatusSize{684};
// Omits the last partial segments of the holdings, as far as they would exceed that.
ByteView encode_status_within_limit(Status& status, const MessageKey& key, MessageBuffer& buffer);

// Below this rate, the margin for the bucket's depth would take most of the cap.
inline constexpr DataRate kMinUploadRate = DataRate::from_kbps(100);

// Over UDP. `packet_count` is that of the selections.
DataSize compute_ip_size(const Burst& burst, int packet_count);

struct QueuedMessage {
  Endpoint destination;
  Bytes payload;
  TimePoint queue_time{};
  std::uint64_t token_id = 0;
};

class PacedOutput final : public TransportBudget {
 public:
  explicit PacedOutput(NodeOutput& output) : output_(output) {}

  // From `now`, no 1 s contains more than `limit`. Requires `limit` >= kMinUploadRate.
  // Control messages keep their share of `grant_capacity` under a lower limit.
  void set_limit(TimePoint now, DataRate limit, DataRate grant_capacity = {});

  // A byte stream takes a whole part in one write.
  [[nodiscard]] int get_max_burst_packet_count(bool is_reliable = false) const {
    return std::min(max_burst_packet_count_, is_reliable ? kPacketsPerPart : kMaxBurstPacketCount);
  }
  // When a burst with `packet_count` media packets may be sent. The result may be in the past.
  [[nodiscard]] TimePoint get_burst_time(int packet_count) const;
  // Requires get_burst_time <= `now`. Returns the size in IP bytes.
  DataSize send_burst(TimePoint now, const Burst& burst, int packet_count);

  // Whether the owner can send a full packet now, which no media or queued message needs.
  [[nodiscard]] bool has_spare_rate(TimePoint now) const {
    return !has_media_backlog_ && owner_queue_.messages.empty() && get_burst_time(1) <= now;
  }

  // When a lone Status or a handshake reply may be sent. While media waits, they get only a share of the rate.
  [[nodiscard]] TimePoint get_control_time() const;
  void set_media_backlog(bool has_backlog) { has_media_backlog_ = has_backlog; }
  // Requires get_control_time <= `now`. Returns the size in IP bytes.
  DataSize send_control(TimePoint now, const Endpoint& destination, ByteView message);

  // These two send `message` now or queue it. They drop it if their queue is full, and a reply once it is stale.
  void send_owner_message(TimePoint now, const Endpoint& destination, ByteView message);
  // A token that has few queued replies passes a queue that others have filled.
  void send_handshake_reply(TimePoint now, const Endpoint& destination, ByteView message, std::uint64_t token_id = 0);
  [[nodiscard]] bool can_queue_handshake_reply(std::uint64_t token_id = 0) const;
  // Whether other messages have left no rate for the queued replies for a while.
  [[nodiscard]] bool has_stalled_handshake_reply(TimePoint now) const;
  // Sends `message` now or drops it: anyone can cause such replies, so they have a small budget of their own.
  void send_unauthenticated_reply(TimePoint now, const Endpoint& destination, ByteView message);

  // Sends `messages` back to back, no earlier than `send_time` and before any further media. They replace a train that
  // is still queued, and are not sent while they exceed the size of a burst.
  void queue_train(TimePoint send_time, std::vector<QueuedMessage> messages);

  // Each sends as many queued messages as the rate allows.
  void flush_owner_messages(TimePoint now);
  void flush_handshake_replies(TimePoint now);
  // When the next queued message may be sent, or kNever.
  [[nodiscard]] TimePoint get_queue_timeout() const;

  [[nodiscard]] bool has_budget(TimePoint now, TrafficClass traffic_class) const override;
  void consume_budget(TimePoint now, DataSize size, TrafficClass traffic_class) override;
  void add_burst_overhead(DataSize size) override {
    pace_reliable_overhead(size);
    window_.add_sent_size(bucket_.get_update_time(), size);
    add_viewer_overhead(size);
  }

  // For a reliable transport. Its bytes are paced when they are written, but enter the window when they are sent.
  void pace_reliable_size(TimePoint now, DataSize size, TrafficClass traffic_class);
  void pace_reliable_overhead(DataSize size) {
    bucket_.consume_tokens(bucket_.get_update_time(), size);
    sent_size_ += size;
  }
  CapWindow& get_window() { return window_; }

  [[nodiscard]] DataSize get_sent_size() const { return sent_size_; }
  void add_viewer_overhead(DataSize size) { overhead_sizes_.viewer_size += size; }
  [[nodiscard]] const OverheadSizes& get_overhead_sizes() const { return overhead_sizes_; }

 private:
  struct MessageQueue {
    std::list<QueuedMessage> messages;
    DataSize size;
    DataSize max_size;
    absl::flat_hash_map<std::uint64_t, int> counts_by_token;

    [[nodiscard]] int count_messages(std::uint64_t token_id) const;
    [[nodiscard]] bool has_space() const { return size < max_size; }
    void push_message(TimePoint now, const Endpoint& destination, ByteView message, std::uint64_t token_id = 0);
    void pop_message();
  };

  [[nodiscard]] bool has_spare_capacity(TimePoint now) const;
  // Whether the cap has room for a packet that is not queued.
  [[nodiscard]] bool can_send_packet(TimePoint now) const;
  [[nodiscard]] bool has_handshake_replies() const {
    return !handshake_queue_.messages.empty() || !overflow_queue_.messages.empty();
  }
  [[nodiscard]] TimePoint get_message_time() const;
  [[nodiscard]] TimePoint get_train_time() const;

  NodeOutput& output_;
  TokenBucket bucket_;
  CapWindow window_;
  TokenBucket control_bucket_;
  TokenBucket transport_bucket_;  // For the own packets of authenticated sessions, while media waits.
  TokenBucket unauthenticated_bucket_;
  DataSize unauthenticated_reserve_;        // The level of that bucket below which kExcess gets nothing.
  std::vector<EventBudget> reply_budgets_;  // For unauthenticated replies, by hash of the address.
  TokenBucket spare_bucket_;
  int max_burst_packet_count_ = 1;
  bool has_media_backlog_ = false;
  DataSize sent_size_;
  OverheadSizes overhead_sizes_;
  MessageQueue owner_queue_;
  MessageQueue handshake_queue_;
  MessageQueue overflow_queue_;  // The replies that pass it. The two take turns.
  bool was_overflow_last_ = false;
  std::vector<QueuedMessage> train_;
  DataSize train_size_;
  TimePoint train_send_time_;
};

}  // namespace braidcast
