// A publisher, its standby, four seeders and a viewer in virtual time, whose datagrams pass through a filter.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "fuzz/fuzz_support.h"
#include "publisher/publisher.h"
#include "seeder/seeder.h"
#include "support/sample_segment.h"
#include "viewer/viewer.h"

namespace braidcast {

struct RoutedDatagram {
  int source_index = 0;
  int destination_index = 0;
  Bytes payload;
};

// Asserts what must hold whatever the nodes receive: the contract of Node, and that the viewer plays only the source's
// bytes, in order.
class FuzzedNetwork {
 public:
  static constexpr int kNodeCount = 7;
  static constexpr int kPublisherIndex = 0;

  // `filter_datagram` gets each datagram that a node sends, and may pass it to queue_datagram.
  explicit FuzzedNetwork(std::function<void(RoutedDatagram)> filter_datagram)
      : filter_datagram_(std::move(filter_datagram)) {
    for (int index = 0; index < kNodeCount; ++index) {
      hosts_.emplace_back(*this, index);
      restart_node(index);
    }
  }

  void queue_datagram(Duration delay, RoutedDatagram datagram) {
    in_flight_.emplace(now_ + delay, std::move(datagram));
  }

  // Call these three only between steps.
  void restart_node(int index) {
    Host& host = hosts_.at(index);
    const Secret entropy{static_cast<std::uint8_t>(index), ++host.start_count};
    host.node.reset();
    if (index == kPublisherIndex || index == kStandbyIndex) {
      host.is_segment_open = false;
      host.node = std::make_unique<Publisher>(
          PublisherConfig{sample::kPublisherKey, entropy, kUploadCap, kUnixTimeOffset, index == kStandbyIndex}, host);
    } else if (index == kViewerIndex) {
      last_played_segment_ = 0;
      host.node = std::make_unique<Viewer>(ViewerConfig{.token = kToken,
                                                        .entropy = entropy,
                                                        .bootstrap_seeders = {make_endpoint(1)},
                                                        .live_delay = kLiveDelay,
                                                        .signature_cache = &signature_cache},
                                           host);
    } else {
      host.node = std::make_unique<Seeder>(
          SeederConfig{.key = kSeederKey,
                       .entropy = entropy,
                       .publishers = {make_endpoint(kPublisherIndex), make_endpoint(kStandbyIndex)},
                       .upload_cap = kUploadCap,
                       .unix_time_offset = kUnixTimeOffset,
                       .signature_cache = &signature_cache},
          host);
    }
  }
  void shut_down_node(int index) { hosts_.at(index).node->begin_shutdown(now_); }
  void suspend_nodes(Duration duration) { now_ += duration; }

  void run_step() {
    now_ += kStepDuration;
    if (now_ >= next_input_time_) ingest_media();
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      const RoutedDatagram datagram = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      hosts_.at(datagram.destination_index)
          .node->receive_datagram(now_, {make_endpoint(datagram.source_index), datagram.payload});
    }
    for (Host& host : hosts_) {
      if (host.node->get_next_timeout() > now_) continue;
      host.node->process_timeouts(now_);
      assert_invariant(host.node->get_next_timeout() > now_, "no timeout is due after process_timeouts");
    }
  }

  [[nodiscard]] std::size_t count_played_epochs() const { return played_epochs_.size(); }

  static constexpr Duration kStepDuration = 10ms;
  static inline const SeederKey kSeederKey = derive_seeder_key(sample::kPublisherKey);

 private:
  static constexpr int kStandbyIndex = kNodeCount - 2;
  static constexpr int kChunkCount = 5;  // Per segment.
  static constexpr int kViewerIndex = kNodeCount - 1;
  static constexpr Duration kLiveDelay = 2s;
  static constexpr Duration kUnixTimeOffset{sample::kEpoch};
  static constexpr DataRate kUploadCap = DataRate::from_mbps(100);
  static inline const ViewerToken kToken = issue_viewer_token(sample::kPublisherKey, 1, 0);
  static inline const Bytes kMedia = sample::generate_media(kChunkCount * kPacketMediaSize);
  static inline SignatureCache signature_cache;

  struct Host : NodeOutput {
    Host(FuzzedNetwork& owner, int node_index) : network(owner), index(node_index) {}
    void send_burst(const Burst& burst) override { network.route_burst(index, burst); }
    void emit_event(Event event) override {
      if (const auto* played = std::get_if<PlayedEvent>(&event)) network.check_segment(played->segment);
    }

    FuzzedNetwork& network;
    int index;
    std::uint8_t start_count = 0;
    bool is_segment_open = false;
    std::unique_ptr<Node> node;
  };

  static Endpoint make_endpoint(int index) { return Endpoint::from_ipv4(0x0A000001, index + 1); }

  // Both publishers receive the same multicast feed, whose bytes loop.
  void ingest_media() {
    constexpr MediaTimestamp kTicksPerSegment = 90'000;
    const std::size_t offset = chunk_index_ % kChunkCount * kPacketMediaSize;
    for (const int index : {kPublisherIndex, kStandbyIndex}) {
      Host& host = hosts_[index];
      auto& publisher = static_cast<Publisher&>(*host.node);
      publisher.set_input_transport(true, 0s, "multicast");
      if (offset == 0 && std::exchange(host.is_segment_open, true))
        publisher.finish_segment(now_, {.starts_with_keyframe = true}, 1s,
                                 chunk_index_ / kChunkCount * kTicksPerSegment);
      if (host.is_segment_open) publisher.append_media(now_, now_, ByteView(kMedia).subspan(offset, kPacketMediaSize));
    }
    ++chunk_index_;
    next_input_time_ = now_ + Duration{1s} / kChunkCount;
  }

  void route_burst(int source_index, const Burst& burst) {
    const auto route_payload = [&](ByteView payload) {
      assert_invariant(payload.size() <= kPacketSize, "a datagram fits the minimum MTU");
      const int index = burst.destination.port - 1;
      if (index < 0 || index >= kNodeCount || burst.destination != make_endpoint(index)) return;
      filter_datagram_({source_index, index, Bytes(payload.begin(), payload.end())});
    };
    int packet_count = 0;
    for (const PacketSelection& selection : burst.selections) {
      assert_invariant((selection.packets & ~make_prefix_mask(selection.part->get_packet_count())) == 0,
                       "a burst selects only packets that exist");
      for (PacketMask mask = selection.packets; mask != 0; mask &= mask - 1, ++packet_count) {
        route_payload(selection.part->get_packets(std::countr_zero(mask)));
      }
    }
    assert_invariant(packet_count <= kMaxBurstPacketCount, "a burst fits one UDP_SEGMENT message");
    if (!burst.message.empty()) route_payload(burst.message);
  }

  void check_segment(const Segment& segment) {
    Bytes media;
    decrypt_segment(segment, kToken.content_secret, media);
    assert_invariant(media == kMedia, "a played segment equals the source");
    assert_invariant(segment.commit.descriptor.segment > last_played_segment_, "segments are played in order");
    last_played_segment_ = segment.commit.descriptor.segment;
    played_epochs_.insert(segment.commit.descriptor.epoch);
  }

  std::function<void(RoutedDatagram)> filter_datagram_;
  TimePoint now_{1h};
  TimePoint next_input_time_{};
  int chunk_index_ = 0;
  SegmentNumber last_played_segment_ = 0;
  std::set<SegmentNumber> played_epochs_;
  std::multimap<TimePoint, RoutedDatagram> in_flight_;
  std::deque<Host> hosts_;
};

}  // namespace braidcast
