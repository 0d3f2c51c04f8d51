// What a viewer's process reads again after SIGHUP.
#pragma once

#include "protocol/events.h"
#include "protocol/keys.h"
#include "runtime/host/reloader.h"

namespace braidcast {

struct ViewerReloadConfig {
  std::string token_path;                               // Ignored unless it is a regular file.
  std::function<void(const ViewerToken&)> renew_token;  // May throw UserError.
  std::string cdn_secret_path;                          // Empty for none.
  std::function<void(const std::vector<std::string>&)> set_cdn_secrets;
};

// An error in one file does not prevent the reload of the other. The result is empty if there is no file to read.
ReloadFunction make_viewer_reload(const ViewerReloadConfig& config);
void log_token_renewal(const TokenRenewalEvent& event);

}  // namespace braidcast
