#pragma once

#include <httplib.h>

#include <filesystem>

#include "common/error.h"

namespace braidcast {

// Serves the files of `make browser` on a free loopback port, as a broadcaster's web server would.
class DemoSite {
 public:
  DemoSite(const std::string& directory, const std::string& page_config) {
    if (!std::filesystem::exists(directory + "/viewer.wasm")) {
      throw UserError("--browser-directory {} has no viewer.wasm; expected the output of \"make browser\"", directory);
    }
    server_.set_mount_point("/", directory);
    server_.set_keep_alive_timeout(1);  // An idle connection delays the exit by this many seconds.
    server_.Get("/braidcast.json", [page_config](const httplib::Request&, httplib::Response& response) {
      response.set_content(page_config, "application/json");
    });
    port_ = server_.bind_to_any_port("127.0.0.1");
    if (port_ < 0) throw UserError("cannot listen on a TCP port of 127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();  // Before that, `stop` has no effect.
  }
  ~DemoSite() { server_.stop(); }

  [[nodiscard]] std::string get_url() const { return fmt::format("http://127.0.0.1:{}/", port_); }

 private:
  httplib::Server server_;
  int port_ = 0;
  std::jthread thread_;
};

}  // namespace braidcast
