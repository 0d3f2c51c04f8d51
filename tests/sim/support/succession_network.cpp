#include "sim/support/succession_network.h"

#include <fmt/core.h>

#include <cstring>

#include "seeder/seeder.h"
#include "support/sample_segment.h"
#include "viewer/viewer.h"

namespace braidcast {
namespace {

constexpr Duration kStepDuration = 10ms;  // Also the delay of each link.
constexpr TimePoint kOrigin{1h};
constexpr Duration kStartTime = -5s;
constexpr DataRate kUploadCap = DataRate::from_mbps(100);
constexpr Duration kUnixTimeOffset{sample::kEpoch};
constexpr Duration kSegmentTimeout = 1250ms;
// A frame is one transport packet that starts a unit.
constexpr std::size_t kFrameSize = 188;
constexpr std::size_t kHeaderSize = 4;

std::optional<InputFile> describe_file(const PublisherPlan& plan) {
  if (plan.kind != InputKind::kFile) return std::nullopt;
  const std::uint64_t size = kFrameSize * (plan.input_duration / kFrameDuration);
  return InputFile{(size << 32) + (plan.loop_duration / kFrameDuration << 8) + plan.encoder + 1, size};
}

// Does what Input and PublishSession do for a publisher.
class ScriptedInput {
 public:
  ScriptedInput(const PublisherPlan& plan, Duration keyframe_interval)
      : plan_(plan), keyframe_interval_(keyframe_interval) {
    if (plan.kind != InputKind::kFile)
      position_ = std::max<Duration>(plan.start_time - plan.lag, 0s) / kFrameDuration * kFrameDuration;
  }

  void deliver_input(TimePoint now, Publisher& publisher) {
    if (plan_.kind == InputKind::kFile) return deliver_file(now, publisher);
    is_reading_ |= plan_.kind == InputKind::kNetwork || publisher.is_ready();
    while (is_reading_ && position_ < plan_.input_duration && kOrigin + plan_.lag + position_ <= now)
      deliver_frame(now, kOrigin + plan_.lag + position_, publisher);
    if (segment_position_ && now >= kOrigin + plan_.lag + *segment_position_ + kSegmentTimeout)
      finish_segment(now, publisher);
  }

 private:
  void deliver_file(TimePoint now, Publisher& publisher) {
    for (Duration batch_end_position{};;) {
      const ReadRequest request = publisher.get_read_request(now);
      if (request.seek_offset) {
        publisher.restart_input();
        position_ = batch_end_position = std::min(
            kFrameDuration * static_cast<std::int64_t>(*request.seek_offset / kFrameSize), plan_.input_duration);
        segment_position_.reset();
        if (has_ended()) publisher.finish_segment(now, {.is_end_of_stream = true}, 0s);
        continue;
      }
      if (position_ >= plan_.input_duration) return;
      if (position_ >= batch_end_position) {
        if (request.is_paused) return;
        if ((request.unpaced_duration == 0s || plan_.is_read_in_batches) && now < next_frame_time_) return;
        if (plan_.is_read_in_batches)
          batch_end_position = segment_position_.value_or(position_) + request.unpaced_duration;
      }
      next_frame_time_ = now + kFrameDuration;
      deliver_frame(now, now, publisher);
    }
  }

  void deliver_frame(TimePoint now, TimePoint arrival_time, Publisher& publisher) {
    if (position_ >= plan_.feed_loss_time && position_ < plan_.feed_return_time) {
      position_ += kFrameDuration;
      if (position_ < plan_.feed_return_time || !plan_.is_feed_loss_detected) return;
      const Duration duration = plan_.feed_return_time - plan_.feed_loss_time;
      return publisher.add_input_gap(now, {duration, duration, duration});
    }
    // Like the segmenter, it shares no cut with other inputs before its first keyframe.
    if (segment_position_ &&
        (position_ % keyframe_interval_ == 0s || position_ - *segment_position_ == plan_.segment_duration))
      finish_segment(now, publisher);
    segment_position_ = segment_position_.value_or(position_);
    const SourceFrame frame{
        position_ < plan_.intro_duration ? 0 : plan_.encoder,
        static_cast<std::int32_t>((position_ - plan_.encoder_start_position) % plan_.loop_duration / kFrameDuration)};
    ByteArray<kFrameSize> packet{0x47, 0x40};
    std::memcpy(&packet[kHeaderSize], &frame, sizeof(frame));
    if (!plan_.flow.empty()) publisher.set_input_transport(true, 0s, plan_.flow);
    if (plan_.is_rtp) publisher.record_datagram(arrival_time, position_.count());
    publisher.append_media(now, arrival_time, packet);
    position_ += kFrameDuration;
    if (has_ended()) finish_segment(now, publisher);
  }

  void finish_segment(TimePoint now, Publisher& publisher) {
    const Duration position = std::exchange(segment_position_, std::nullopt).value();
    const Duration duration =
        (position < plan_.feed_loss_time ? std::min(position_, plan_.feed_loss_time) : position_) - position;
    const Duration clock_origin = position < plan_.timestamp_reset_position ? 0s : plan_.timestamp_reset_position;
    const Duration timestamp =
        kFirstTimestamp + plan_.timestamp_offset + (position - clock_origin) % plan_.loop_duration + duration;
    publisher.finish_segment(
        now, {.starts_with_keyframe = position % keyframe_interval_ == 0s, .is_end_of_stream = has_ended()}, duration,
        static_cast<MediaTimestamp>(timestamp * 90 / 1ms));
  }

  [[nodiscard]] bool has_ended() const {
    return plan_.kind != InputKind::kNetwork && position_ >= plan_.input_duration;
  }

  PublisherPlan plan_;
  Duration keyframe_interval_;
  Duration position_{};                       // Of the next frame.
  std::optional<Duration> segment_position_;  // Of the open segment.
  TimePoint next_frame_time_{};
  bool is_reading_ = false;
};

// The hosts are the publishers, then the seeders, then the viewer.
class SuccessionNetwork {
 public:
  explicit SuccessionNetwork(const SuccessionPlan& plan) : plan_(plan) {
    while (hosts_.size() <= plan.publishers.size() + plan_.seeder_count) hosts_.emplace_back(*this, hosts_.size());
    hosts_.back().node =
        std::make_unique<Viewer>(ViewerConfig{.token = token_,
                                              .bootstrap_seeders = {make_endpoint(plan.publishers.size())},
                                              .live_delay = plan.viewer_live_delay,
                                              .signature_cache = &signature_cache_,
                                              .outlives_stream = plan.viewer_outlives_stream},
                                 hosts_.back());
    static_cast<Viewer&>(*hosts_.back().node).set_recorded_commit(plan.recorded_commit);
  }

  SuccessionResult run_plan() {
    for (; time_ < plan_.duration; time_ += kStepDuration) {
      const TimePoint now = kOrigin + time_;
      hosts_.back().is_paused = time_ < plan_.viewer_start_time;
      for (std::size_t index = 0; index < plan_.publishers.size(); ++index) update_publisher(hosts_[index]);
      for (std::size_t index = 0; index < plan_.seeder_count; ++index)
        update_seeder(hosts_[plan_.publishers.size() + index]);
      for (Packet& packet : std::exchange(in_flight_, {})) {
        if (time_ < packet.send_time + get_link_delay(packet.source) + get_link_delay(packet.destination)) {
          in_flight_.push_back(std::move(packet));
          continue;
        }
        if (is_disconnected(packet.source) || is_disconnected(packet.destination) || crosses_split(packet)) continue;
        if (const Host& host = hosts_.at(packet.destination.port - 1); host.node && !host.is_paused)
          host.node->receive_datagram(now, {packet.source, packet.payload, nullptr, now});
      }
      for (Host& host : hosts_) {
        if (host.node && !host.is_paused && host.node->get_next_timeout() <= now) host.node->process_timeouts(now);
        if (host.has_finished) host.node.reset();
      }
    }
    return result_;
  }

 private:
  struct Packet {
    Endpoint source;
    Endpoint destination;
    Bytes payload;
    Duration send_time{};
  };

  struct Host : NodeOutput {
    Host(SuccessionNetwork& owner, std::size_t host_index) : network(owner), index(host_index) {}

    void send_burst(const Burst& burst) override {
      const auto send_payload = [&](ByteView payload) {
        network.in_flight_.push_back(
            {make_endpoint(index), burst.destination, {payload.begin(), payload.end()}, network.time_});
      };
      for (const PacketSelection& selection : burst.selections) {
        for (PacketMask mask = selection.packets; mask != 0; mask &= mask - 1)
          send_payload(selection.part->get_packets(std::countr_zero(mask)));
      }
      if (!burst.message.empty()) send_payload(burst.message);
    }
    void emit_event(Event event) override { network.record_event(*this, event); }

    SuccessionNetwork& network;
    std::size_t index;
    std::unique_ptr<Node> node;
    std::optional<ScriptedInput> input;
    std::vector<Commit> final_commits;
    bool has_finished = false;
    bool is_paused = false;
  };

  static Endpoint make_endpoint(std::size_t index) { return Endpoint::from_ipv4(0x0A000001, index + 1); }
  [[nodiscard]] bool is_due(Duration time) const { return time_ >= time && time_ - kStepDuration < time; }
  [[nodiscard]] Duration get_link_delay(const Endpoint& endpoint) const {
    return endpoint.port > plan_.publishers.size() ? 0s : plan_.publishers[endpoint.port - 1].link_delay;
  }
  [[nodiscard]] bool is_disconnected(const Endpoint& endpoint) const {
    if (endpoint.port > plan_.publishers.size()) return false;
    const PublisherPlan& plan = plan_.publishers[endpoint.port - 1];
    return time_ >= plan.disconnect_time && time_ < plan.reconnect_time;
  }

  [[nodiscard]] bool crosses_split(const Packet& packet) const {
    return time_ >= plan_.split_start_time && time_ < plan_.split_end_time &&
           (plan_.does_split_include_viewer || std::max(packet.source.port, packet.destination.port) < hosts_.size()) &&
           packet.source.port % 2 != packet.destination.port % 2;
  }

  void update_publisher(Host& host) {
    const PublisherPlan& plan = plan_.publishers[host.index];
    if (is_due(plan.start_time)) {
      host.node = std::make_unique<Publisher>(
          PublisherConfig{.key = sample::kPublisherKey,
                          .entropy = {++start_count_},
                          .unix_time_offset = kUnixTimeOffset + plan.wall_clock_lead,
                          .is_standby = plan.is_standby,
                          .live_delay = plan_.publisher_live_delay,
                          .segment_duration = plan.segment_duration,
                          .is_input_finite = plan.kind != InputKind::kNetwork,
                          .file = describe_file(plan),
                          .feed_delay = plan.feed_delay,
                          .broadcast_id = plan.broadcast_id,
                          .saved_epoch = plan.has_saved_epoch ? saved_epoch_ : 0,
                          .save_epoch = [this](SegmentNumber epoch) { saved_epoch_ = epoch; },
                          .checkpoint = plan.has_saved_epoch ? checkpoint_ : std::nullopt,
                          .save_checkpoint = [this](const Commit& commit) { checkpoint_ = commit; }},
          host);
      host.input.emplace(plan, plan_.keyframe_interval);
    }
    if (is_due(plan.kill_time)) host.node.reset();
    if (!host.node) return;
    if (is_due(plan.shutdown_time)) host.node->begin_shutdown(kOrigin + time_);
    host.input.value().deliver_input(kOrigin + time_, static_cast<Publisher&>(*host.node));
  }

  void update_seeder(Host& host) {
    if (plan_.is_outage_pause && host.node) {
      host.is_paused = time_ >= plan_.outage_start_time && time_ < plan_.outage_end_time;
      return;
    }
    if (is_due(plan_.outage_start_time)) host.node.reset();
    if (!is_due(kStartTime) && !is_due(plan_.outage_end_time)) return;
    std::vector<Endpoint> publishers;
    while (publishers.size() < plan_.publishers.size()) publishers.push_back(make_endpoint(publishers.size()));
    if (host.index % 2 == 1) std::ranges::reverse(publishers);
    const auto save_commits = [&](std::span<const Commit> commits) {
      if (plan_.do_seeders_keep_state) host.final_commits.assign(commits.begin(), commits.end());
    };
    host.node = std::make_unique<Seeder>(SeederConfig{.key = derive_seeder_key(sample::kPublisherKey),
                                                      .entropy = {++start_count_},
                                                      .publishers = publishers,
                                                      .upload_cap = kUploadCap,
                                                      .unix_time_offset = kUnixTimeOffset,
                                                      .signature_cache = &signature_cache_,
                                                      .final_commit_storage = {host.final_commits, save_commits}},
                                         host);
  }

  void record_event(Host& host, const Event& event) {
    const bool is_publisher = host.index < plan_.publishers.size();
    if (const auto* played = std::get_if<PlayedEvent>(&event)) {
      Bytes media;
      decrypt_segment(played->segment, token_.content_secret, media);
      for (std::size_t offset = kHeaderSize; offset < media.size(); offset += kFrameSize) {
        SourceFrame frame;
        std::memcpy(&frame, &media[offset], sizeof(frame));
        result_.played_frames.push_back({frame, std::exchange(skipped_duration_, {}), time_});
      }
    } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
      skipped_duration_ += skipped->duration;
      result_.skipped_duration += skipped->duration;
      result_.log += fmt::format("{} ms, viewer: skipped {} ms of segment {}, reason {}\n", time_ / 1ms,
                                 skipped->duration / 1ms, skipped->segment, static_cast<int>(skipped->reason));
    } else if (const auto* gap = std::get_if<GapEvent>(&event)) {
      result_.gaps.push_back(*gap);
    } else if (const auto* published = std::get_if<PublishedEvent>(&event)) {
      result_.commits.push_back(published->commit);
      result_.commit_encoders.push_back(plan_.publishers.at(host.index).encoder);
    } else if (const auto* finished = std::get_if<FinishedEvent>(&event)) {
      host.has_finished = true;
      result_.has_viewer_finished |= &host == &hosts_.back();
      if (is_publisher)
        result_.exits[host.index] = {time_, finished->error, static_cast<Publisher&>(*host.node).get_input_outcome()};
    } else if (const auto* log = std::get_if<LogEvent>(&event); log != nullptr && is_publisher) {
      result_.log += fmt::format("{} ms, publisher {}: {}\n", time_ / 1ms, host.index, log->message);
    }
  }

  const SuccessionPlan& plan_;
  ViewerToken token_ = issue_viewer_token(sample::kPublisherKey, 1, 0);
  SignatureCache signature_cache_;
  Duration time_ = kStartTime;
  std::uint8_t start_count_ = 0;
  SegmentNumber saved_epoch_ = 0;
  std::optional<Commit> checkpoint_;
  std::vector<Packet> in_flight_;
  SuccessionResult result_;
  Duration skipped_duration_{};
  std::deque<Host> hosts_;
};

}  // namespace

SuccessionResult simulate_succession(const SuccessionPlan& plan) { return SuccessionNetwork(plan).run_plan(); }

Duration sum_played_duration(const SuccessionResult& result, std::uint32_t encoder) {
  return kFrameDuration *
         std::ranges::count(result.played_frames, encoder, [](const auto& each) { return each.frame.encoder; });
}

Duration sum_published_duration(const SuccessionResult& result) {
  Duration duration{};
  for (const Commit& commit : result.commits) duration += commit.duration;
  return duration;
}

}  // namespace braidcast
