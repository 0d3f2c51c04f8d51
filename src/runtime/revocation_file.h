#pragma once

#include <filesystem>
#include <thread>

#include "runtime/event_loop.h"
#include "serve/revocation_log.h"

namespace braidcast {

// Saves revocations on its own thread, as lines of hex digits. Several processes may share the file, which is created
// with the first revocation.
class RevocationFile final : public RevocationStorage {
 public:
  RevocationFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key);
  ~RevocationFile() override;

  // Warns of damaged lines. Throws UserError if the file exists and cannot be read.
  std::vector<Revocation> load_revocations() override;
  void save_revocation(const Revocation& revocation) override;
  [[nodiscard]] std::size_t get_saved_count() const override { return saved_count_; }

 private:
  void write_pending_lines();

  std::filesystem::path path_;
  PublicKey publisher_public_key_;
  std::atomic<std::size_t> saved_count_ = 0;
  // Only `thread_` uses the next four while it runs.
  std::string pending_lines_;
  bool has_failed_ = false;
  EventLoop loop_;
  Timer timer_{loop_, [this] { write_pending_lines(); }};
  std::thread thread_;  // Started on demand, so that it inherits the role's signal mask.
};

}  // namespace braidcast
