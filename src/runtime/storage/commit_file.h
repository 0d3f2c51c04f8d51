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
  CommitFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key, std::string name,
             StreamNumber stream = kDefaultStream)
      : verifier_(publisher_public_key, nullptr, stream), file_(directory, publisher_public_key, std::move(name)) {}

  // Omits damaged lines, with a warning. With `includes_other_streams`, the caller must verify their commits.
  [[nodiscard]] std::vector<Commit> load_commits(bool includes_other_streams = false) const;
  void save_commits(std::span<const Commit> commits);

 private:
  Verifier verifier_;
  StateFile file_;
};

}  // namespace braidcast
