#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "protocol/keys.h"

namespace braidcast {

// The file NAME-FINGERPRINT.txt in a state directory, which its own thread replaces atomically and durably. A failure
// is retried, and only a warning, because the running stream does not depend on it. The destructor completes the last
// write.
class StateFile {
 public:
  // `should_replace` is optional. The thread calls it before it replaces the file, under a lock of the directory.
  StateFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key, std::string name,
            std::function<bool(const std::string&)> should_replace = {});

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  void save_text(std::string text);

 private:
  void run_thread(const std::stop_token& stop);
  void write_text(const std::string& text) const;

  std::string name_;
  std::filesystem::path path_;
  std::function<bool(const std::string&)> should_replace_;
  std::mutex mutex_;  // For the next two.
  std::condition_variable_any change_;
  std::optional<std::string> unsaved_text_;
  std::jthread thread_;
};

}  // namespace braidcast
