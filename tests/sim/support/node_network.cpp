#include "sim/support/node_network.h"

#include <bit>

namespace braidcast {
namespace {

constexpr Duration kStepDuration = 5ms;  // Also the delay of each link.
constexpr DataSize kTcpHeaderSize{46};   // A packet's share of the headers of IP, TCP and TLS.
constexpr int kChunksPerSegment = 5;

}  // namespace

std::vector<Endpoint> NodeNetwork::make_endpoints(const std::vector<int>& ports) {
  std::vector<Endpoint> endpoints;
  std::ranges::transform(ports, std::back_inserter(endpoints), make_endpoint);
  return endpoints;
}

void NodeNetwork::start_publisher(int port, char label, PublisherConfig config) {
  Host& host = replace_host(port);
  host.label = label;
  config.entropy = draw_entropy();
  config.unix_time_offset += kUnixTimeOffset;
  config.segment_duration = segment_duration_;
  host.node = std::make_unique<Publisher>(config, host);
}

Seeder& NodeNetwork::start_seeder(int port, SeederConfig config) {
  Host& host = replace_host(port);
  config.key = derive_seeder_key(kKey);
  config.entropy = draw_entropy();
  config.unix_time_offset += kUnixTimeOffset;
  if (config.upload_cap == DataRate{}) config.upload_cap = DataRate::from_mbps(1000);
  host.node = std::make_unique<Seeder>(config, host);
  return static_cast<Seeder&>(*host.node);
}

Viewer& NodeNetwork::start_viewer(int port, const std::vector<int>& seeder_ports, const ViewerToken& token) {
  Host& host = replace_host(port);
  host.node = std::make_unique<Viewer>(
      ViewerConfig{.token = token, .entropy = draw_entropy(), .bootstrap_seeders = make_endpoints(seeder_ports)}, host);
  return static_cast<Viewer&>(*host.node);
}

TcpLinkModel& NodeNetwork::start_websocket_viewer(int port, const std::vector<int>& seeder_ports,
                                                  const TcpLinkProfile& link, std::uint64_t random_seed,
                                                  int live_delay_ms) {
  Host& host = replace_host(port);
  ViewerConfig config{.token = issue_viewer_token(kKey, 1, 0), .entropy = draw_entropy()};
  set_live_delay(config, live_delay_ms);
  config.has_sessions = true;
  config.transport = Transport::kWebSocket;
  std::ranges::transform(seeder_ports, std::back_inserter(config.websocket_urls), make_websocket_url);
  host.node = std::make_unique<Viewer>(config, host);
  return host.tcp_link.emplace(link, random_seed);
}

void NodeNetwork::advance_time(Duration duration) {
  for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStepDuration) {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      const RoutedDatagram datagram = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      Endpoint source = make_endpoint(datagram.source_port);
      source.transport = datagram.transport;
      const auto entry = hosts_.find(datagram.destination_port);
      if (entry != hosts_.end() && entry->second.is_running())
        entry->second.node->receive_datagram(now_, {source, datagram.payload});
    }
    for (auto& [port, host] : hosts_) {
      if (!host.is_running()) continue;
      if (host.label != 0 && now_.time_since_epoch() % (segment_duration_ / kChunksPerSegment) == 0s)
        ingest_chunk(host);
      if (host.node->get_next_timeout() <= now_) host.node->process_timeouts(now_);
    }
  }
}

NodeNetwork::Host& NodeNetwork::replace_host(int port) {
  hosts_.erase(port);
  return hosts_.try_emplace(port, *this, port).first->second;
}

Secret NodeNetwork::draw_entropy() { return derive_secret(Secret{}, std::to_string(++start_count_)); }

void NodeNetwork::ingest_chunk(Host& host) {
  auto& publisher = static_cast<Publisher&>(*host.node);
  const bool is_boundary = now_.time_since_epoch() % segment_duration_ == 0s;
  if (host.chunk_count == 0 && !is_boundary) return;
  if (host.chunk_count++ > 0 && is_boundary) {
    // Each label has its own encoder clock. A feed without timestamps would be an endless still picture.
    const auto timestamp = static_cast<MediaTimestamp>((now_.time_since_epoch() + host.label * 1min) * 90 / 1ms);
    const bool has_keyframe = (host.chunk_count / kChunksPerSegment - 1) % keyframe_interval_ == 0;
    publisher.finish_segment(now_, {.starts_with_keyframe = has_keyframe, .is_end_of_stream = host.is_input_ending},
                             segment_duration_, timestamp);
    if (host.is_input_ending) host.label = 0;
  }
  if (host.segment_size == 0) host.chunk_count = 0;
  if (host.label == 0 || host.segment_size == 0) return;
  // The time makes each chunk unique, and the feeds with one label identical.
  std::string chunk(host.segment_size.value_or(segment_size_) / kChunksPerSegment, host.label);
  std::ranges::copy(std::to_string(now_.time_since_epoch().count()), chunk.begin() + 1);
  publisher.append_media(now_, now_, view_bytes(chunk));
}

void NodeNetwork::Host::send_burst(const Burst& burst) {
  const int destination_port = burst.destination.port;
  if (network.blocked_links_.contains(std::minmax(port, destination_port))) return;
  ++observations.sent_message_count;
  if (const auto destination = network.hosts_.find(destination_port); destination != network.hosts_.end())
    ++destination->second.observations.received_message_count;
  const auto send_payload = [&](ByteView payload) {
    TimePoint arrival_time = network.now_ + kStepDuration;
    if (burst.destination.is_reliable()) {
      const bool is_downlink = !tcp_link;
      TcpLinkModel& link = (is_downlink ? network.hosts_.at(destination_port).tcp_link : tcp_link).value();
      arrival_time = link.transmit_datagram(network.now_, is_downlink ? port : destination_port, is_downlink,
                                            DataSize{std::ssize(payload)} + kTcpHeaderSize);
    }
    network.in_flight_.emplace(
        arrival_time,
        RoutedDatagram{port, destination_port, Bytes(payload.begin(), payload.end()), burst.destination.transport});
  };
  for (const PacketSelection& selection : burst.selections) {
    for (PacketMask mask = selection.packets; mask != 0; mask &= mask - 1)
      send_payload(selection.part->get_packets(std::countr_zero(mask)));
  }
  if (!burst.message.empty()) send_payload(burst.message);
}

void NodeNetwork::Host::emit_event(Event event) {
  if (const auto* played = std::get_if<PlayedEvent>(&event)) {
    Bytes media;
    decrypt_segment(played->segment, static_cast<Viewer&>(*node).get_token().content_secret, media);
    if (!media.empty()) observations.played_labels += static_cast<char>(media.front());
  }
  if (const auto* list = std::get_if<StreamListEvent>(&event)) observations.stream_lists.push_back(*list);
  if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event))
    observations.renewal_errors.push_back(renewal->error);
  if (const auto* entry = std::get_if<LogEvent>(&event)) observations.log += entry->message + '\n';
  if (const auto* finished = std::get_if<FinishedEvent>(&event)) observations.exit_error = finished->error;
  if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
    ++observations.skipped_count;
    observations.congestion_count += skipped->reason == SkipReason::kCongestion ? 1 : 0;
    observations.skipped_duration += skipped->duration;
  }
  if (const auto* gap = std::get_if<GapEvent>(&event)) observations.gaps.push_back(*gap);
  observations.published_count += std::holds_alternative<PublishedEvent>(event) ? 1 : 0;
}

}  // namespace braidcast
