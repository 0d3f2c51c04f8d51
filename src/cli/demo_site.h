#pragma once

#include <filesystem>
#include <fstream>

#include "common/error.h"
#include "runtime/http/http_server.h"

namespace braidcast {

// Serves the files of `make browser` on a free loopback port, as a broadcaster's web server would.
class DemoSite {
 public:
  DemoSite(const std::string& directory, const std::string& page_config)
      : server_({"--browser-directory", "127.0.0.1"},
                [responses = read_site(directory, page_config)](const HttpRequest& request) {
                  const auto response = responses.find(request.path == "/" ? "/index.html" : request.path);
                  return response == responses.end() ? make_http_error(404, "there is no such file") : response->second;
                }) {}

  [[nodiscard]] std::string get_url() const { return server_.get_url(); }

 private:
  static std::map<std::string, HttpResponse> read_site(const std::string& directory, const std::string& page_config) {
    if (!std::filesystem::exists(directory + "/viewer.wasm")) {
      throw UserError("--browser-directory {} has no viewer.wasm; expected the output of \"make browser\"", directory);
    }
    std::map<std::string, HttpResponse> responses{
        {"/braidcast.json", make_http_response("application/json", page_config)}};
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (!entry.is_regular_file()) continue;
      std::ifstream file(entry.path(), std::ios::binary);
      const std::string name = entry.path().filename();
      responses.emplace('/' + name, make_file_response(name, std::string(std::istreambuf_iterator<char>(file), {})));
    }
    return responses;
  }

  HttpServer server_;
};

}  // namespace braidcast
