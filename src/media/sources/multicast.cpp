#include "media/sources/multicast.h"

#include <absl/strings/str_split.h>
#include <net/if.h>
#include <netinet/in.h>

#include <set>

#include "common/error.h"
#include "common/file_descriptor.h"

namespace braidcast {

bool is_multicast_address(const ResolvedAddress& address) {
  if (address.storage.ss_family == AF_INET) {
    return IN_MULTICAST(ntohl(reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr.s_addr));
  }
  return IN6_IS_ADDR_MULTICAST(&reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr);
}

namespace {

// libsrt calls the option source, and ffmpeg sources.
std::vector<ResolvedAddress> resolve_sources(const InputUrl& url, const ResolvedAddress& group) {
  const std::string list = url.find_option("source").value_or("") + ',' + url.find_option("sources").value_or("");
  const std::set<std::string> hosts = absl::StrSplit(list, absl::ByAnyChar(",[]"), absl::SkipEmpty());
  std::vector<ResolvedAddress> sources;
  for (const std::string& host : hosts) {
    const ResolvedAddress& source = sources.emplace_back(url.resolve_host(host));
    if (!is_multicast_address(group) || is_multicast_address(source) || source.size != group.size) {
      throw UserError(
          "input {} has the source \"{}\"; expected a unicast source and a multicast group of one IP version",
          url.display_name, host);
    }
  }
  return sources;
}

// Returns 0 to leave the choice to the routing table.
int find_interface_index(const InputUrl& url, const ResolvedAddress& group) {
  const std::optional<std::string> name = url.find_option("interface");
  if (!name) {
    const auto& ipv6_group = reinterpret_cast<const sockaddr_in6&>(group.storage);
    return group.storage.ss_family == AF_INET6 ? static_cast<int>(ipv6_group.sin6_scope_id) : 0;
  }
  const auto index = static_cast<int>(if_nametoindex(name->c_str()));
  if (index == 0) throw UserError("input {} has interface=\"{}\", which does not exist", url.display_name, *name);
  return index;
}

}  // namespace

void configure_multicast(int socket, const InputUrl& url, const ResolvedAddress& address) {
  const auto set_option = [&](int level, int name, const auto& value) {
    if (setsockopt(socket, level, name, &value, sizeof(value)) != 0) {
      throw UserError("cannot join the multicast group of input {}: {}{}", url.display_name, format_errno(),
                      errno == ENODEV ? "; add ?interface=NAME, or a route to the group" : "");
    }
  };
  const bool is_ipv6 = address.storage.ss_family == AF_INET6;
  // By default, Linux delivers what any socket of the machine has joined, on any interface (ip(7)).
  set_option(IPPROTO_IP, IP_MULTICAST_ALL, 0);
  if (is_ipv6) set_option(IPPROTO_IPV6, IPV6_MULTICAST_ALL, 0);
  const std::vector<ResolvedAddress> sources = resolve_sources(url, address);
  if (!is_multicast_address(address)) return;

  set_option(SOL_SOCKET, SO_REUSEADDR, 1);  // A standby publisher or a monitor may receive the same group.
  const int interface_index = find_interface_index(url, address);
  // An IPv6 membership does not filter by interface.
  if (is_ipv6 && interface_index != 0) set_option(SOL_SOCKET, SO_BINDTOIFINDEX, interface_index);
  const int level = is_ipv6 ? int{IPPROTO_IPV6} : int{IPPROTO_IP};
  const auto index = static_cast<std::uint32_t>(interface_index);
  if (sources.empty()) set_option(level, MCAST_JOIN_GROUP, group_req{index, address.storage});
  for (const ResolvedAddress& source : sources) {
    set_option(level, MCAST_JOIN_SOURCE_GROUP, group_source_req{index, address.storage, source.storage});
  }
}

}  // namespace braidcast
