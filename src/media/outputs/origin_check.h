#pragma once

#include <string>
#include <vector>

namespace braidcast {

// The request headers that show where a browser's request comes from. Absent ones are empty.
struct RequestOrigin {
  std::string host;
  std::string origin;
  std::string fetch_site;
  bool is_page_navigation = false;  // A top-level GET of the player page, which any link may open.
};

// Keeps the pages of other sites from reading the stream.
class OriginCheck {
 public:
  // `public_urls` are the page's addresses behind a proxy. Throws UserError if one is not a URL.
  OriginCheck(const std::string& listening_host, const std::vector<std::string>& public_urls);

  // Returns why a request is refused, or an empty string. The Host must be an IP address or a known name, because any
  // other name may be an attacker's that resolves to this machine (DNS rebinding).
  [[nodiscard]] std::string check_request(const RequestOrigin& request) const;

 private:
  [[nodiscard]] bool is_trusted_host(const std::string& header) const;

  std::vector<std::string> host_names_;
  std::vector<std::string> public_origins_;
};

}  // namespace braidcast
