// Nodes with any configuration on lossless links or a model of TCP, in virtual time, for what a scenario cannot
// express. Each node has a port of one address. Each segment begins with the label of its publisher, so tests judge by
// the bytes.
#pragma once

#include <map>
#include <set>

#include "publisher/publisher.h"
#include "seeder/seeder.h"
#include "sim/support/tcp_link_model.h"
#include "viewer/viewer.h"

namespace braidcast {

class NodeNetwork {
 public:
  // What the latest process on a port has emitted.
  struct Observations {
    std::string played_labels;  // One for each segment.
    int skipped_count = 0;
    int congestion_count = 0;  // Of those skips.
    Duration skipped_duration{};
    std::vector<GapEvent> gaps;
    int published_count = 0;
    int sent_message_count = 0;  // A burst counts once.
    int received_message_count = 0;
    std::string log;
    std::vector<StreamListEvent> stream_lists;
    std::vector<std::string> renewal_errors;  // One for each TokenRenewalEvent.
    std::optional<std::string> exit_error;
  };

  static constexpr Duration kUnixTimeOffset = 1'800'000'000s;
  static inline const PublisherKey kKey{Secret{7}};

  static Endpoint make_endpoint(int port) { return Endpoint::from_ipv4(0x0A000001, static_cast<std::uint16_t>(port)); }
  static WebSocketUrl make_websocket_url(int port) { return {"10.0.0.1", static_cast<std::uint16_t>(port)}; }
  static std::vector<Endpoint> make_endpoints(const std::vector<int>& ports);

  // Each replaces the process on `port`, and sets the entropy. A server's `unix_time_offset` is its clock error.
  void start_publisher(int port, char label, PublisherConfig config = {.key = kKey});
  // Also sets the key, and a default cap.
  Seeder& start_seeder(int port, SeederConfig config);
  Viewer& start_viewer(int port, const std::vector<int>& seeder_ports,
                       const ViewerToken& token = issue_viewer_token(kKey, 1, 0));
  // Its seeders need `make_websocket_url(port)`. Returns its link.
  TcpLinkModel& start_websocket_viewer(int port, const std::vector<int>& seeder_ports, const TcpLinkProfile& link,
                                       std::uint64_t random_seed, int live_delay_ms = 4000);
  // Precedes start_publisher. `duration` is a multiple of 25 ms.
  void set_segment_duration(Duration duration) { segment_duration_ = duration; }
  void set_segment_size(std::size_t size) { segment_size_ = size; }
  // For one publisher. A size of 0 pauses its encoder. Call it at a whole second.
  void set_segment_size(int port, std::size_t size) { hosts_.at(port).segment_size = size; }
  // In segments.
  void set_keyframe_interval(int segment_count) { keyframe_interval_ = segment_count; }
  void kill_node(int port) { hosts_.at(port).node.reset(); }
  // At the end of the publisher's open segment.
  void end_input(int port) { hosts_.at(port).is_input_ending = true; }
  void block_link(int first_port, int second_port) { blocked_links_.insert(std::minmax(first_port, second_port)); }
  void unblock_link(int first_port, int second_port) { blocked_links_.erase(std::minmax(first_port, second_port)); }
  void advance_time(Duration duration);

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] const Observations& get_observations(int port) const { return hosts_.at(port).observations; }

 private:
  struct Host : NodeOutput {
    Host(NodeNetwork& owner, int own_port) : network(owner), port(own_port) {}
    void send_burst(const Burst& burst) override;
    void emit_event(Event event) override;
    [[nodiscard]] bool is_running() const { return node && !observations.exit_error; }

    NodeNetwork& network;
    int port;
    Observations observations;
    char label = 0;  // 0 without input.
    bool is_input_ending = false;
    int chunk_count = 0;
    std::optional<std::size_t> segment_size;
    std::optional<TcpLinkModel> tcp_link;
    std::unique_ptr<Node> node;
  };
  struct RoutedDatagram {
    int source_port = 0;
    int destination_port = 0;
    Bytes payload;
    Transport transport = Transport::kDatagram;
  };

  Host& replace_host(int port);
  Secret draw_entropy();
  void ingest_chunk(Host& host);

  TimePoint now_{};
  int start_count_ = 0;
  std::set<std::pair<int, int>> blocked_links_;
  std::size_t segment_size_ = 18'800;
  Duration segment_duration_ = 1s;
  int keyframe_interval_ = 1;
  std::multimap<TimePoint, RoutedDatagram> in_flight_;  // By arrival time.
  std::map<int, Host> hosts_;
};

}  // namespace braidcast
