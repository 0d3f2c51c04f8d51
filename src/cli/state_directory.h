#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

namespace braidcast {

inline void add_state_directory_option(CLI::App& parser, std::string& directory) {
  parser
      .add_option("--state-directory", directory,
                  "Where revocations and a publisher's epoch are saved; default: the directory of --key")
      ->envname("STATE_DIRECTORY")  // systemd sets it.
      ->type_name("DIR");
}

inline std::filesystem::path select_state_directory(const std::string& directory, const std::string& key_path) {
  return directory.empty() ? std::filesystem::path(key_path).parent_path() : std::filesystem::path(directory);
}

}  // namespace braidcast
