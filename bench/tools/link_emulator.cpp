// Joins two network namespaces through TUN devices. It shares no code with the product's link model. The devices have
// no offloads, so the kernel splits UDP_SEGMENT and TSO messages first and every decision applies to a single packet.
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <fstream>
#include <map>
#include <random>
#include <unordered_map>

#include "support/clock.h"
#include "support/command.h"
#include "support/sockets.h"
#include "support/test_stream.h"

namespace braidcast::bench {
namespace {

constexpr int kMtu = 1500;
constexpr double kReportIntervalS = 0.25;
constexpr double kMinTimeoutS = 0.001;  // Delivers a burst in few wakeups, and no packet more than this much late.

struct Config {
  std::string server_namespace;
  std::string viewer_namespace;
  std::string device_name = "tun0";
  double loss_percent = 0;
  double loss_burst_packets = 1;
  double rtt_ms = 0;
  double downlink_mbps = 50;
  double uplink_mbps = 5;
  double queue_ms = 100;
  double jitter_ms = 0;
  bool has_link_per_address = false;
  // With `has_link_per_address`, each link draws these between the values above and the following ones.
  double max_loss_percent = 0;
  double max_rtt_ms = 0;
  double max_downlink_mbps = 0;
  std::string downlink_trace;
  double trace_start_s = 0;
  double queue_kb = 750;
  double outage_s = 0;
  double first_outage_time_s = 0;
  double outage_interval_s = INFINITY;
  int seed = 1;
  int tap_descriptor = -1;
};

using Packet = std::vector<std::uint8_t>;

// A drop-tail queue that drains at a piecewise constant rate. The first and the last rate last forever.
class Queue {
 public:
  Queue(double rate_mbps, double queue_ms) : rates_{{0, rate_mbps * 1e6 / 8}}, max_size_(rate_mbps * queue_ms * 125) {}

  // Each line of the trace has a time in seconds and a rate in Mbit/s.
  explicit Queue(const Config& config) : max_size_(config.queue_kb * 1000) {
    std::ifstream file(config.downlink_trace);
    for (double time_s = 0, rate_mbps = 0; file >> time_s >> rate_mbps;)
      rates_[rates_.empty() ? 0 : config.trace_start_s + time_s] = rate_mbps * 1e6 / 8;
    if (rates_.empty() || !file.eof())
      throw std::runtime_error(config.downlink_trace + ": expected lines of a time and a rate");
  }

  // Returns when the packet's last byte leaves, or nothing if the queue drops it.
  std::optional<double> enqueue_packet(double now_s, double size) {
    for (; !departures_.empty() && departures_.front().first <= now_s; departures_.pop_front())
      size_ -= departures_.front().second;
    if (size_ > max_size_) return std::nullopt;
    size_ += size;
    const double start_s = departures_.empty() ? now_s : departures_.back().first;
    return departures_.emplace_back(find_end_time_s(start_s, size), size).first;
  }

 private:
  [[nodiscard]] double find_end_time_s(double time_s, double size) const {
    auto next = rates_.upper_bound(time_s);
    for (; next != rates_.end(); time_s = next++->first) {
      const double capacity = std::prev(next)->second * (next->first - time_s);
      if (size <= capacity) break;
      size -= capacity;
    }
    return time_s + size / std::prev(next)->second;
  }

  std::map<double, double> rates_;  // Bytes per second, by start time.
  double max_size_;
  double size_ = 0;
  std::deque<std::pair<double, double>> departures_;  // The time and the size of each queued packet.
};

// One direction: a Queue, random loss (so a lost packet still uses capacity), then a delay.
// An outage loses every packet that leaves the queue while it lasts.
class Direction {
 public:
  Direction(const Config& config, Queue queue, int seed) : config_(config), queue_(std::move(queue)), random_(seed) {}

  void enqueue_packet(double now_s, const Packet& packet) {
    const std::optional<double> end_s = queue_.enqueue_packet(now_s, static_cast<double>(packet.size()));
    if (!end_s || draw_loss() || is_in_outage(*end_s)) return;
    // A packet also waits for those before it, so jitter does not reorder.
    const double jitter_ms =
        config_.jitter_ms > 0 ? std::uniform_real_distribution(0.0, config_.jitter_ms)(random_) : 0;
    packets_.emplace_back(*end_s + (config_.rtt_ms / 2 + jitter_ms) / 1000, packet);
  }

  std::optional<Packet> dequeue_packet(double now_s) {
    if (get_next_time_s() > now_s) return std::nullopt;
    Packet packet = std::move(packets_.front().second);
    packets_.pop_front();
    return packet;
  }

  [[nodiscard]] double get_next_time_s() const { return packets_.empty() ? INFINITY : packets_.front().first; }

 private:
  [[nodiscard]] bool is_in_outage(double time_s) const {
    return time_s >= config_.first_outage_time_s &&
           std::fmod(time_s - config_.first_outage_time_s, config_.outage_interval_s) < config_.outage_s;
  }

  // A Gilbert model with the configured mean loss and mean run length. A run length of 1 means independent loss.
  bool draw_loss() {
    double probability = config_.loss_percent / 100;
    if (config_.loss_burst_packets > 1) {
      const double exit_probability = 1 / config_.loss_burst_packets;
      probability = was_lost_ ? 1 - exit_probability : exit_probability * probability / (1 - probability);
    }
    return was_lost_ = std::bernoulli_distribution(probability)(random_);
  }

  Config config_;
  Queue queue_;
  std::mt19937_64 random_;
  bool was_lost_ = false;
  std::deque<std::pair<double, Packet>> packets_;
};

struct Link {
  Direction downlink;
  Direction uplink;
};

// One link, or one for each address in the viewer's namespace.
class LinkTable {
 public:
  explicit LinkTable(const Config& config) : config_(config), random_(config.seed) {}

  Link& find_or_add_link(in_addr_t viewer_address) {
    const auto [entry, is_new] = indexes_.try_emplace(config_.has_link_per_address ? viewer_address : 0, links_.size());
    if (is_new) {
      const Config config = config_.has_link_per_address ? draw_config() : config_;
      const Queue queue = config.downlink_trace.empty() ? Queue(config.downlink_mbps, config.queue_ms) : Queue(config);
      links_.push_back({{config, queue, 2 * config.seed},
                        {config, Queue(config.uplink_mbps, config.queue_ms), 2 * config.seed + 1}});
    }
    return links_[entry->second];
  }

  std::deque<Link>& get_links() { return links_; }

 private:
  Config draw_config() {
    const auto draw_value = [this](double minimum, double maximum) {
      return maximum > minimum ? std::uniform_real_distribution(minimum, maximum)(random_) : minimum;
    };
    Config config = config_;
    config.loss_percent = draw_value(config.loss_percent, config.max_loss_percent);
    config.rtt_ms = draw_value(config.rtt_ms, config.max_rtt_ms);
    config.downlink_mbps = draw_value(config.downlink_mbps, config.max_downlink_mbps);
    config.seed = std::uniform_int_distribution(0, INT32_MAX / 4)(random_);
    return config;
  }

  Config config_;
  std::mt19937_64 random_;
  std::deque<Link> links_;
  std::unordered_map<in_addr_t, std::size_t> indexes_;
};

const iphdr& get_header(const Packet& packet) { return *reinterpret_cast<const iphdr*>(packet.data()); }

int attach_device(const std::string& namespace_name, const std::string& device_name) {
  const int namespace_descriptor = check_call(open(("/run/netns/" + namespace_name).c_str(), O_RDONLY), "open netns");
  check_call(setns(namespace_descriptor, CLONE_NEWNET), "setns");
  const int descriptor = check_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "open /dev/net/tun");
  ifreq request{};
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_call(ioctl(descriptor, TUNSETIFF, &request), "TUNSETIFF");
  return descriptor;
}

bool read_packet(int descriptor, Packet& packet) {
  packet.resize(kMtu);
  const ssize_t size = read(descriptor, packet.data(), packet.size());
  packet.resize(std::max<ssize_t>(size, 0));
  return size > 0;
}

// SRT and RIST datagrams end with whole TS packets. Copies those to `descriptor`.
void tap_media(int descriptor, std::span<const std::uint8_t> packet) {
  std::size_t size = 0;
  while (size + kTsPacketSize <= packet.size() &&
         identify_packet(packet.last(size + kTsPacketSize).first(kTsPacketSize))) {
    size += kTsPacketSize;
  }
  if (size > 0) write_atomically(descriptor, packet.last(size));
}

void print_counters(double now_s, const std::map<in_addr_t, std::int64_t>& sent_sizes, std::int64_t uplink_size) {
  std::vector<std::string> entries;
  entries.reserve(sent_sizes.size());
  for (const auto& [address, size] : sent_sizes)
    entries.push_back(fmt::format("\"{}\": {}", inet_ntoa({address}), size));
  fmt::print("{{\"time_s\": {}, \"uplink_bytes\": {}, \"sent_bytes\": {{{}}}}}\n", now_s, uplink_size,
             fmt::join(entries, ", "));
  std::fflush(stdout);
}

void forward_packets(const Config& config) {
  const int server = attach_device(config.server_namespace, config.device_name);
  const int viewer = attach_device(config.viewer_namespace, config.device_name);
  LinkTable table(config);
  std::map<in_addr_t, std::int64_t> sent_sizes;  // By source address, before any drop.
  std::int64_t uplink_size = 0;
  double report_time_s = 0;
  Packet packet;
  while (true) {
    const double now_s = get_time_s();
    while (read_packet(server, packet)) {
      sent_sizes[get_header(packet).saddr] += std::ssize(packet);
      table.find_or_add_link(get_header(packet).daddr).downlink.enqueue_packet(now_s, packet);
    }
    while (read_packet(viewer, packet)) {
      uplink_size += std::ssize(packet);
      table.find_or_add_link(get_header(packet).saddr).uplink.enqueue_packet(now_s, packet);
    }
    double next_time_s = INFINITY;
    for (auto& [downlink, uplink] : table.get_links()) {
      while (const std::optional<Packet> due_packet = downlink.dequeue_packet(now_s)) {
        write_atomically(viewer, *due_packet);
        if (config.tap_descriptor >= 0) tap_media(config.tap_descriptor, *due_packet);
      }
      while (const std::optional<Packet> due_packet = uplink.dequeue_packet(now_s))
        write_atomically(server, *due_packet);
      next_time_s = std::min({next_time_s, downlink.get_next_time_s(), uplink.get_next_time_s()});
    }
    if (now_s >= report_time_s) {
      print_counters(now_s, sent_sizes, uplink_size);
      report_time_s = now_s + kReportIntervalS;
    }
    if (config.has_link_per_address) sleep_until_s(now_s + kPollIntervalS);  // Instead of a wakeup for each packet.
    const double wakeup_time_s = std::min(report_time_s, next_time_s);
    const timespec timeout{.tv_nsec = std::lround(std::max(kMinTimeoutS, wakeup_time_s - get_time_s()) * 1e9)};
    std::array<pollfd, 2> descriptors{{{server, POLLIN}, {viewer, POLLIN}}};
    ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
  }
}

}  // namespace
}  // namespace braidcast::bench

using namespace braidcast::bench;

int main(int argc, char** argv) {
  Config config;
  return run_command(argc, argv, "Forwards IPv4 between the TUN devices of two namespaces, and prints byte counters.",
                     {{"--server-namespace", &config.server_namespace, "Name of the senders' namespace"},
                      {"--viewer-namespace", &config.viewer_namespace, "Name of the viewer's namespace"},
                      {"--device", &config.device_name, "Name of the device in both namespaces"},
                      {"--loss-percent", &config.loss_percent, "Random loss in each direction"},
                      {"--loss-burst-packets", &config.loss_burst_packets, "Mean run length of that loss"},
                      {"--rtt-ms", &config.rtt_ms, "Round trip without queueing"},
                      {"--downlink-mbps", &config.downlink_mbps, "Rate toward the viewer"},
                      {"--uplink-mbps", &config.uplink_mbps, "Rate from the viewer"},
                      {"--queue-ms", &config.queue_ms, "Drop-tail queue in each direction"},
                      {"--jitter-ms", &config.jitter_ms, "Longest further delay in each direction"},
                      {"--link-per-address", &config.has_link_per_address, "Each viewer address has its own link"},
                      {"--max-loss-percent", &config.max_loss_percent, "Each link draws its loss up to this"},
                      {"--max-rtt-ms", &config.max_rtt_ms, "Each link draws its round trip up to this"},
                      {"--max-downlink-mbps", &config.max_downlink_mbps, "Each link draws its rate up to this"},
                      {"--downlink-trace", &config.downlink_trace, "File of times and rates for the downlink"},
                      {"--trace-start-s", &config.trace_start_s, "The trace's time 0 on the monotonic clock"},
                      {"--queue-kb", &config.queue_kb, "Drop-tail queue of a downlink with a trace"},
                      {"--outage-s", &config.outage_s, "Duration of each total outage of both directions"},
                      {"--first-outage-time-s", &config.first_outage_time_s, "On the monotonic clock"},
                      {"--outage-interval-s", &config.outage_interval_s, "From the start of one outage to the next"},
                      {"--seed", &config.seed, "Seed of the loss"},
                      {"--tap-descriptor", &config.tap_descriptor, "Receives the TS packets that reach the viewer"}},
                     [&] { forward_packets(config); });
}
