// A minimal protocol client, for what viewers cannot measure: one seeder's join rate and its lateness in sending.
#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <random>

#include "protocol/messages.h"
#include "support/clock.h"
#include "support/command.h"
#include "support/sockets.h"

namespace braidcast::bench {
namespace {

constexpr int kJoinSocketCount = 2000;
constexpr int kLatenessSocketCount = 20;
constexpr double kJobsPerS = 400;
constexpr int kJobPacketCount = 2;
constexpr Duration kSendDelay = 50ms;
constexpr Duration kDeadlineDelay = 2500ms;  // As late as a viewer's, so that the probe's jobs get no priority.
constexpr double kDrainTimeS = 1;
constexpr double kProbePollIntervalS = 0.0002;

struct Config {
  std::string token_path;
  std::string host;
  int port = 0;
  double join_rate = 0;
  Window window;
};

// One socket, and the newest connection that it has opened.
struct Client {
  int descriptor = -1;
  std::optional<MessageKey> key;
  Request request;
  SegmentNumber edge_segment = 0;
  JobId next_job_id = 0;
  std::map<JobId, double> due_times_s;
};

class Probe {
 public:
  explicit Probe(const Config& config)
      : config_(config), clients_(is_joining() ? kJoinSocketCount : kLatenessSocketCount) {
    std::ifstream file(config.token_path);
    credential_ = parse_viewer_token(std::string(std::istreambuf_iterator<char>(file), {})).credential;
    handshake_key_ = derive_handshake_key(credential_);
    for (std::size_t index = 0; index < clients_.size(); ++index) {
      clients_[index].descriptor = open_connected_socket(SOCK_DGRAM, make_address(config.host, config.port));
      poller_.add_descriptor(clients_[index].descriptor, index);
    }
  }

  void run_measurement() {
    if (!is_joining()) std::ranges::for_each(clients_, [&](const Client& client) { send_hello(client); });
    const double rate = is_joining() ? config_.join_rate : kJobsPerS;
    while (get_time_s() < config_.window.end_s + kDrainTimeS) {
      const double now_s = get_time_s();
      for (; sent_count_ < (std::min(now_s, config_.window.end_s) - config_.window.start_s) * rate; ++sent_count_) {
        Client& client = clients_[sent_count_ % clients_.size()];
        is_joining() ? send_hello(client) : send_job(client);
      }
      for (const epoll_event& event : poller_.poll_events()) receive_datagrams(clients_[event.data.u32]);
      sleep_until_s(now_s + (is_joining() ? kPollIntervalS : kProbePollIntervalS));
    }
    print_result();
  }

 private:
  [[nodiscard]] bool is_joining() const { return config_.join_rate > 0; }

  void send_hello(const Client& client) {
    const Hello hello{.nonce = random_(), .claims = credential_.claims, .member_count = kMaxWelcomeMemberCount};
    write_atomically(client.descriptor, encode_message(hello, handshake_key_, buffer_));
  }

  void send_request(Client& client) {
    if (!client.key) throw std::runtime_error("the seeder did not answer a Hello");
    ++client.request.sequence;
    write_atomically(client.descriptor, encode_message(client.request, *client.key, buffer_));
  }

  void send_job(Client& client) {
    client.request.jobs = {{.id = client.next_job_id++,
                            .segment = client.edge_segment - 1,
                            .packets = make_prefix_mask(kJobPacketCount),
                            .send_delay = kSendDelay,
                            .deadline_delay = kDeadlineDelay}};
    client.request.needs_status = false;
    client.due_times_s[client.request.jobs[0].id] = get_time_s() + to_seconds(kSendDelay);
    send_request(client);
  }

  void receive_datagrams(Client& client) {
    MessageBuffer payload;
    for (ssize_t size = 0; (size = recv(client.descriptor, payload.data(), payload.size(), MSG_DONTWAIT)) > 0;) {
      const ByteView view = ByteView(payload).first(size);
      if (const auto welcome = decode_message<Welcome>(view)) open_connection(client, *welcome);
      if (const auto status = decode_message<Status>(view)) handle_status(client, *status);
    }
  }

  void open_connection(Client& client, const Welcome& welcome) {
    client.key = derive_connection_key(credential_, welcome.nonce, welcome.connection_id);
    client.request.connection_id = welcome.connection_id;
    client.request.sequence = 0;
    client.request.opening = ConnectionOpening{welcome.nonce, credential_.claims};
    client.request.desired_rate = DataRate::from_kbps(500);
    client.request.needs_status = true;
    client.request.is_playing = !is_joining();
    client.request.session_age =
        is_joining() ? 0s : 60s;  // A new session would have a lower priority than the viewers.
    send_request(client);
  }

  void handle_status(Client& client, const Status& status) {
    if (status.sequence == 1 && status.committed_rate > DataRate{}) ++joined_count_;
    if (!status.omits_edge) client.edge_segment = status.edge.segment;
    for (const JobId id : status.sent_jobs) {
      if (const auto job = client.due_times_s.extract(id)) lateness_s_.push_back(get_time_s() - job.mapped());
    }
  }

  void print_result() {
    if (is_joining()) {
      fmt::print("{{\"attempted joins\": {}, \"completed joins\": {}}}\n", sent_count_, joined_count_);
      return;
    }
    const std::size_t unanswered_count = sent_count_ - lateness_s_.size();
    lateness_s_.resize(sent_count_, to_seconds(kDeadlineDelay));
    std::ranges::sort(lateness_s_);
    fmt::print(R"({{"probe jobs": {}, "unanswered": {})", sent_count_, unanswered_count);
    for (const double percentile : {50.0, 99.0, 99.9, 100.0}) {
      const auto index = static_cast<std::size_t>(percentile / 100 * (sent_count_ - 1));
      fmt::print(R"(, "p{:g} ms": {:.1f})", percentile, lateness_s_.at(index) * 1000);
    }
    fmt::print("}}\n");
  }

  Config config_;
  Credential credential_;
  MessageKey handshake_key_{};
  std::vector<Client> clients_;
  Poller poller_;
  MessageBuffer buffer_{};
  std::mt19937_64 random_{std::random_device()()};
  int sent_count_ = 0;
  int joined_count_ = 0;
  std::vector<double> lateness_s_;
};

}  // namespace
}  // namespace braidcast::bench

using namespace braidcast::bench;

int main(int argc, char** argv) {
  Config config;
  return run_command(argc, argv, "Opens connections at a fixed rate, or times the jobs of a few connections.",
                     {{"--token-file", &config.token_path, "Viewer token"},
                      {"--host", &config.host, "Address of the seeder"},
                      {"--port", &config.port, "Port of the seeder"},
                      {"--join-rate", &config.join_rate, "Joins per second, or 0 to measure lateness"},
                      {"--window-start-s", &config.window.start_s, "Monotonic time of the first join or job"},
                      {"--window-end-s", &config.window.end_s, "Monotonic time of the last"}},
                     [&] { Probe(config).run_measurement(); });
}
