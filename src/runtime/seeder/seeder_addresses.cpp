#include "runtime/seeder/seeder_addresses.h"

#include <fmt/core.h>

namespace braidcast {
namespace {

constexpr Duration kInterfacePollInterval = 1s;

// Debian maps a machine's own name to 127.0.1.1, so any other loopback address is probably unintended.
bool is_localhost(const Endpoint& endpoint) {
  return !endpoint.is_ipv4() || endpoint.address == Endpoint::from_ipv4(INADDR_LOOPBACK, 0).address;
}

LogEvent explain_loopback(LogEvent::Level level, const std::string& cause) {
  return {level, fmt::format("only viewers and seeders on this machine can reach this seeder: {}", cause)};
}

Advertisement advertise_option(std::string_view option_name, const Endpoint& endpoint) {
  if (!is_loopback_address(endpoint)) return {endpoint};
  return {endpoint,
          explain_loopback(is_localhost(endpoint) ? LogEvent::Level::kInfo : LogEvent::Level::kWarning,
                           fmt::format("{} is the loopback address {}", option_name, format_endpoint(endpoint)))};
}

}  // namespace

Advertisement choose_advertisement(const AdvertisementInputs& inputs) {
  const auto& [local, configured, publishers, interface_addresses, option] = inputs;
  const bool is_address_configured = configured.port != 0 && !is_wildcard_address(configured);
  Advertisement result{{.port = configured.port != 0 ? configured.port : local.port}};
  if (is_address_configured) {
    result = advertise_option("--advertise", configured);
  } else if (!is_wildcard_address(local)) {
    if (configured.port == 0) result = advertise_option("--listen", local);
  } else if (std::ranges::any_of(publishers, is_loopback_address)) {
    // That publisher would list the source address of the heartbeats, which is loopback too.
    if (const auto external = select_external_address(interface_addresses, !local.is_ipv4())) {
      result.endpoint.address = external->address;
      result.explanation = {LogEvent::Level::kInfo,
                            fmt::format("advertising {}, because {} is on loopback; set --advertise if "
                                        "viewers reach this machine at another address, as behind a NAT",
                                        format_endpoint(result.endpoint), option)};
    } else {
      result.explanation = explain_loopback(
          LogEvent::Level::kWarning,
          fmt::format("{} is on loopback and --listen covers no other address; set --advertise", option));
    }
  }
  if (!is_wildcard_address(local) && !is_loopback_address(local) && !interface_addresses.empty() &&
      std::ranges::count(interface_addresses, Endpoint{local.address}, &InterfaceAddress::endpoint) == 0) {
    result.explanation = {LogEvent::Level::kWarning,
                          fmt::format("--listen {} is not an address of any active interface; --listen [::]:{} follows "
                                      "address changes",
                                      format_endpoint(local), local.port)};
  }
  return result;
}

SeederAddressUpdater::SeederAddressUpdater(NodeHost& host, Seeder& seeder, const SeederConfig& config,
                                           const SeederAddressNames& names)
    : host_(host),
      seeder_(seeder),
      inputs_{host.get_socket()->get_local_endpoint(), config.advertised_endpoint, config.publishers},
      timer_(host.get_loop(), [this] { poll_interfaces(); }),
      // Periodic, so that a standby that has moved is known before it is needed.
      publisher_resolver_(host.get_loop(), {.addresses = names.publishers,
                                            .is_isolated = [&seeder] { return !seeder.get_statistics().is_registered; },
                                            .handle_endpoints = [this](const auto& list) { set_publishers(list); },
                                            .is_periodic = true}),
      advertised_resolver_(host.get_loop(),
                           {.addresses = names.advertised,
                            .is_isolated = [] { return false; },
                            .handle_endpoints = [this](const auto& list) { set_configured_endpoint(list); },
                            .is_periodic = true}),
      peer_resolver_(host.get_loop(), {.addresses = names.peers,
                                       .is_isolated = [&seeder] { return !seeder.get_statistics().is_accepting; },
                                       .handle_endpoints = [&seeder](const auto& list) { seeder.set_peers(list); },
                                       .is_periodic = true}) {
  // Publishers reach a bootstrap peer at the same kind of address as seeders do.
  if (config.publishers.empty())
    std::tie(inputs_.publishers, inputs_.publisher_option) = std::pair(config.peers, "--peers");
  // The list waits for the kernel's RTNL lock, at times for many seconds, so only a seeder that needs it waits.
  if (is_wildcard_address(inputs_.local_endpoint) && std::ranges::any_of(inputs_.publishers, is_loopback_address)) {
    inputs_.interface_addresses = list_interface_addresses();
  }
  update_advertisement();
  poll_interfaces();
}

void SeederAddressUpdater::replace_addresses(const SeederConfig& config, const SeederAddressNames& names) {
  publisher_resolver_.set_addresses(names.publishers);
  peer_resolver_.set_addresses(names.peers);
  seeder_.set_peers(config.peers);
  if (config.publishers.empty()) inputs_.publishers = config.peers;
  set_publishers(config.publishers);
}

void SeederAddressUpdater::poll_interfaces() {
  if (has_result(pending_addresses_)) {
    // An empty list is a failure, as for lack of descriptors.
    if (auto addresses = pending_addresses_.get(); !addresses.empty())
      inputs_.interface_addresses = std::move(addresses);
    update_advertisement();
  }
  if (!pending_addresses_.valid()) pending_addresses_ = start_detached_task(list_interface_addresses);
  timer_.set_deadline(read_clock() + kInterfacePollInterval);
}

void SeederAddressUpdater::set_publishers(std::vector<Endpoint> publishers) {
  std::erase_if(publishers, [&](const Endpoint& each) { return !can_send_to(inputs_.local_endpoint, each); });
  if (publishers.empty()) return;
  inputs_.publishers = std::move(publishers);
  host_.call_node([&](TimePoint now) { seeder_.set_publishers(now, inputs_.publishers); });
  update_advertisement();
}

void SeederAddressUpdater::set_configured_endpoint(const std::vector<Endpoint>& endpoints) {
  // A name server may rotate the addresses of a name.
  if (std::ranges::count(endpoints, inputs_.configured_endpoint) == 0) inputs_.configured_endpoint = endpoints.front();
  update_advertisement();
}

void SeederAddressUpdater::update_advertisement() {
  const auto [endpoint, explanation] = choose_advertisement(inputs_);
  seeder_.set_advertised_endpoint(endpoint);
  if (explanation && explanation->message != logged_message_) host_.emit_event(*explanation);
  logged_message_ = explanation ? explanation->message : "";
}

}  // namespace braidcast
