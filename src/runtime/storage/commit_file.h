#pragma once

#include <span>
#include <vector>

#include "protocol/records.h"
#include "runtime/storage/state_file.h"

namespace braidcast {

// Keeps signed commits in a state directory: a publisher's checkpoint, or a seeder's final commits. After a line with
// the format, each line has the wire form of one commit in Base64.
class CommitFile {
 public:
  CommitFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key, std::string name)
      : verifier_(publisher_public_key), file_(directory, publisher_public_key, std::move(name)) {}

  // Omits damaged lines, with a warning.
  [[nodiscard]] std::vector<Commit> load_commits() const;
  void save_commits(std::span<const Commit> commits);

 private:
  Verifier verifier_;
  StateFile file_;
};

}  // namespace braidcast
