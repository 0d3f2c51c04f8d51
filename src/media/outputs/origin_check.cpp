#include "media/outputs/origin_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "common/error.h"
#include "runtime/http/http_message.h"

namespace braidcast {
namespace {

constexpr const char* kRemedy = "; behind a proxy, give the page's address to braidcast watch with --http-public-url";

std::string get_machine_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::string remove_port(const std::string& authority) { return authority.substr(0, authority.find(':')); }

bool contains_name(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::any_of(names, [&](const std::string& entry) { return absl::EqualsIgnoreCase(entry, name); });
}

}  // namespace

OriginCheck::OriginCheck(const std::string& listening_host, const std::vector<std::string>& public_urls)
    : host_names_{"localhost", listening_host, get_machine_name(), get_machine_name() + ".local"} {
  for (const std::string& text : public_urls) {
    const std::optional<HttpUrl> url = parse_http_url(text);
    if (!url) throw UserError("--http-public-url is \"{}\"; expected a URL such as https://tv.example.com/", text);
    host_names_.push_back(remove_port(url->authority));
    public_origins_.push_back(url->scheme + "://" + url->authority);
  }
}

std::string OriginCheck::check_request(const RequestOrigin& request) const {
  // Every browser sends a Host.
  if (!request.host.empty() && !is_trusted_host(request.host)) {
    return fmt::format(
        "the Host header is not an IP address, localhost, this machine's name or the name given to --http{}", kRemedy);
  }
  // A proxy may replace the Host, but only the browser sets Sec-Fetch-Site. It omits it on plain HTTP, except on
  // loopback.
  const bool is_own_origin = request.origin.empty() || request.fetch_site == "same-origin" ||
                             absl::EqualsIgnoreCase(request.origin, "http://" + request.host) ||
                             contains_name(public_origins_, request.origin);
  const bool has_other_site = request.fetch_site == "cross-site" || request.fetch_site == "same-site";
  if (!is_own_origin || (has_other_site && !request.is_page_navigation)) {
    return fmt::format("the request comes from a page of another origin{}", kRemedy);
  }
  return {};
}

bool OriginCheck::is_trusted_host(const std::string& header) const {
  in6_addr address{};
  if (header.starts_with('['))
    return inet_pton(AF_INET6, header.substr(1, header.find(']') - 1).c_str(), &address) == 1;
  const std::string host = remove_port(header);
  return inet_pton(AF_INET, host.c_str(), &address) == 1 || contains_name(host_names_, host);
}

}  // namespace braidcast
