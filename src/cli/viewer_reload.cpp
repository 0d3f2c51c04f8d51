#include "cli/viewer_reload.h"

#include <filesystem>

#include "cli/key_files.h"
#include "common/error.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

Callback prepare_token_renewal(const ViewerReloadConfig& config) {
  try {
    return [renew_token = config.renew_token, token = read_token_file(config.token_path).token] {
      try {
        renew_token(token);
      } catch (const UserError& error) {
        log_token_renewal({error.what()});
      }
    };
  } catch (const UserError& error) {
    return [event = TokenRenewalEvent{error.what()}] { log_token_renewal(event); };
  }
}

Callback prepare_secret_change(const ViewerReloadConfig& config) {
  try {
    return [set_secrets = config.set_cdn_secrets, secrets = read_cdn_secrets(config.cdn_secret_path)] {
      set_secrets(secrets);
      log_info("reloaded {} secrets of --cdn-secret-file", secrets.size());
    };
  } catch (const UserError&) {
    return [error = std::current_exception()] { std::rethrow_exception(error); };
  }
}

}  // namespace

ReloadFunction make_viewer_reload(const ViewerReloadConfig& config) {
  std::error_code error;
  const bool has_token_file = std::filesystem::is_regular_file(config.token_path, error);
  if (!has_token_file && config.cdn_secret_path.empty()) return {};
  return [=]() -> Callback {
    std::vector<Callback> changes;
    if (has_token_file) changes.push_back(prepare_token_renewal(config));
    if (!config.cdn_secret_path.empty()) changes.push_back(prepare_secret_change(config));
    return [changes] {
      for (const Callback& apply_change : changes) apply_change();
    };
  };
}

void log_token_renewal(const TokenRenewalEvent& event) {
  if (event.error.empty()) return log_info("the seeders have accepted the token of --token-file");
  log_warning("keeping the previous token: {}", event.error);
}

}  // namespace braidcast
