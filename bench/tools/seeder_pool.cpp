// Hosts many production seeders in one process, to load a publisher with their control traffic. They relay heartbeats
// for each other, but fetch media only from the publisher, because copies for a whole pool would fill the machine.
#include <deque>
#include <fstream>

#include "runtime/address/socket_address.h"
#include "runtime/host/node_host.h"
#include "runtime/loop/clock.h"
#include "seeder/seeder.h"
#include "support/command.h"

namespace braidcast::bench {
namespace {

constexpr DataRate kUploadCap = DataRate::from_mbps(400);

struct Config {
  std::string key_path;
  std::string publisher_address;
  std::string standby_address;
  int seeder_count = 1;
};

class PeerHelloFilter : public NodeDecorator {
 public:
  PeerHelloFilter(NodeOutput& output, const std::vector<Endpoint>& publishers)
      : NodeDecorator(output), publishers_(publishers) {}

  void send_burst(const Burst& burst) override {
    if (std::ranges::count(publishers_, burst.destination) > 0 || !decode_message<Hello>(burst.message))
      NodeDecorator::send_burst(burst);
  }

 private:
  std::vector<Endpoint> publishers_;
};

void run_seeders(const Config& config) {
  std::string key_text;
  std::ifstream(config.key_path) >> key_text;
  SignatureCache signature_cache;
  SeederConfig seeder{.key = parse_seeder_key(key_text),
                      .publishers = {resolve_endpoint("--publisher", config.publisher_address),
                                     resolve_endpoint("--standby", config.standby_address)},
                      .upload_cap = kUploadCap,
                      .unix_time_offset = read_unix_time_offset(),
                      .signature_cache = &signature_cache};
  const NodeHostConfig host{
      .socket = {.local_endpoint = Endpoint::from_ipv4(0, 0)},
      .make_decorator = [&](NodeHost& output) { return std::make_unique<PeerHelloFilter>(output, seeder.publishers); }};

  raise_descriptor_limit(config.seeder_count);
  EventLoop loop(kBusyPollInterval);
  std::deque<HostedNode<Seeder>> seeders;
  for (int index = 0; index < config.seeder_count; ++index) {
    seeder.entropy = generate_secret();
    seeders.emplace_back(loop, host, seeder);
  }
  loop.run_until_stopped();
}

}  // namespace
}  // namespace braidcast::bench

using namespace braidcast::bench;

int main(int argc, char** argv) {
  Config config;
  return run_command(argc, argv, "Runs seeders that register with two publishers, until it is killed.",
                     {{"--key", &config.key_path, "File of the seeder key"},
                      {"--publisher", &config.publisher_address, "HOST:PORT of the publisher"},
                      {"--standby", &config.standby_address, "HOST:PORT of the standby"},
                      {"--seeders", &config.seeder_count, "Number of seeders"}},
                     [&] { run_seeders(config); });
}
