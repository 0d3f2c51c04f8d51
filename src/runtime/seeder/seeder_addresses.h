// Keeps a seeder's own address and its publishers' addresses current.
#pragma once

#include "runtime/address/host_resolver.h"
#include "runtime/address/interface_addresses.h"
#include "runtime/host/node_host.h"
#include "seeder/seeder.h"

namespace braidcast {

// The HOST:PORT texts from which a SeederConfig's endpoints were resolved.
struct SeederAddressNames {
  std::vector<std::string> publishers;
  std::vector<std::string> advertised;  // At most one.
  std::vector<std::string> peers;
};

struct AdvertisementInputs {
  Endpoint local_endpoint;
  Endpoint configured_endpoint;  // --advertise, or port 0.
  std::vector<Endpoint> publishers;
  std::vector<InterfaceAddress> interface_addresses;
  std::string_view publisher_option = "--publisher";  // The option that lists `publishers`.
};

struct Advertisement {
  Endpoint endpoint;  // As SeederConfig::advertised_endpoint.
  std::optional<LogEvent> explanation;
};

Advertisement choose_advertisement(const AdvertisementInputs& inputs);

class SeederAddressUpdater {
 public:
  // Construct it before the loop of `host` runs, so that the first heartbeat has the advertised address.
  SeederAddressUpdater(NodeHost& host, Seeder& seeder, const SeederConfig& config, const SeederAddressNames& names);

  // Takes the publishers and the peers. `config` has publishers exactly if the first one had.
  void replace_addresses(const SeederConfig& config, const SeederAddressNames& names);

 private:
  void set_publishers(std::vector<Endpoint> publishers);
  void set_configured_endpoint(const std::vector<Endpoint>& endpoints);
  void poll_interfaces();
  void update_advertisement();

  NodeHost& host_;
  Seeder& seeder_;
  AdvertisementInputs inputs_;
  std::string logged_message_;
  std::future<std::vector<InterfaceAddress>> pending_addresses_;
  Timer timer_;
  HostResolver publisher_resolver_;
  HostResolver advertised_resolver_;
  HostResolver peer_resolver_;
};

}  // namespace braidcast
