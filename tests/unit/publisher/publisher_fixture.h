#pragma once

#include <gmock/gmock.h>

#include "publisher/publisher.h"
#include "support/control_output.h"
#include "support/sample_segment.h"

namespace braidcast {

// A publisher, and scripted seeders whose heartbeats arrive without delay.
class PublisherTest : public testing::Test {
 protected:
  explicit PublisherTest(const PublisherConfig& config = {}) : publisher_(complete_config(config), output_) {}

  static PublisherConfig complete_config(PublisherConfig config) {
    config.key = sample::kPublisherKey;
    config.unix_time_offset = Duration{sample::kEpoch};
    return config;
  }
  static Endpoint get_address(std::size_t index) { return Endpoint::from_ipv4(0x0A000001 + index, 7000); }

  void add_seeders(int count) {
    for (; count > 0; --count)
      seeders_.push_back({.session_id = seeders_.size() + 1,
                          .upload_cap = DataRate::from_mbps(100),
                          .process_token = seeders_.size() + 1});
  }

  void start_pool(int seeder_count) {
    add_seeders(seeder_count);
    advance_time(1s);
    ASSERT_TRUE(publisher_.is_ready());
  }

  template <typename Message>
  void deliver_message(const Endpoint& source, const Message& message) {
    MessageBuffer buffer;
    publisher_.receive_datagram(now_, {source, encode_message(message, key_, buffer), nullptr, now_ - socket_delay_});
  }

  HeartbeatReply send_heartbeat(std::size_t index) {
    Heartbeat& heartbeat = seeders_[index];
    ++heartbeat.sequence;
    deliver_message(get_address(index), heartbeat);
    HeartbeatReply reply = take_reply();
    heartbeat.cookie = reply.cookie;
    heartbeat.epoch = std::max(heartbeat.epoch, reply.clock.epoch);
    if (reply.newest_commit) heartbeat.newest_commit_segment = reply.newest_commit->descriptor.segment;
    return reply;
  }

  HeartbeatReply take_reply() { return output_.take_messages<HeartbeatReply>().at(0).second; }

  void advance_time(Duration duration, bool has_input = false) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 50ms;
      publisher_.process_timeouts(now_);
      if (has_input) ingest_segment();
      for (std::size_t index = 0; index < seeders_.size(); ++index) send_heartbeat(index);
    }
  }

  // Returns the number of the latest segment that had one.
  SegmentNumber ingest_segment(SegmentFlags flags = {}) {
    publisher_.append_media(now_, now_, media_);
    publisher_.finish_segment(now_, flags, 1s);
    const auto events = output_.get_events<IngestStartedEvent>();
    return events.empty() ? 0 : events.back().descriptor.segment;
  }

  void acknowledge_segment(std::size_t index, SegmentNumber segment) {
    seeders_[index].acknowledgements.add_segment(segment);
    send_heartbeat(index);
  }

  void acknowledge_by_all(SegmentNumber segment) {
    for (std::size_t index = 0; index < seeders_.size(); ++index) acknowledge_segment(index, segment);
  }

  void report_activity(PublisherActivity activity) {
    for (Heartbeat& heartbeat : seeders_) heartbeat.activity = activity;
  }

  static EpochRecord make_epoch_record(SegmentNumber epoch, const PublisherKey& key = sample::kPublisherKey) {
    EpochRecord record{epoch};
    sign_record(record, derive_signer(key));
    return record;
  }

  [[nodiscard]] SegmentNumber get_epoch() const { return publisher_.get_statistics().epoch; }
  [[nodiscard]] std::vector<PublishedEvent> get_published() const { return output_.get_events<PublishedEvent>(); }

  const Bytes media_ = sample::generate_media(1000);
  MessageKey key_ = derive_control_key(derive_seeder_key(sample::kPublisherKey));
  TimePoint now_{};
  Duration socket_delay_{};  // Of each datagram.
  ControlOutput output_;
  Publisher publisher_;
  std::vector<Heartbeat> seeders_;
};

}  // namespace braidcast
