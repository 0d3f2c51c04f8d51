#pragma once

#include <filesystem>
#include <map>

namespace braidcast {

// What a revocation file held when it was last synced. A hidden file beside it keeps that, because the revocation file
// alone cannot show whether an incomplete line was ever whole.
struct RevocationCheckpoint {
  std::size_t revocation_count = 0;
  // For the size of each incomplete line, `revocation_count` when it was first read. An interrupted write follows that
  // many revocations, so a copy with the line and fewer of them is truncated. For a line that was rewritten by then, at
  // most the revocations up to its rewrite.
  std::map<std::size_t, std::size_t> required_counts;
};

std::filesystem::path get_checkpoint_path(const std::filesystem::path& revocation_path);
// Returns zeros if there is none, as for the files of version 0.2.0.
RevocationCheckpoint read_checkpoint(const std::filesystem::path& revocation_path);
// A file without a count, as a copy to a full volume leaves it, is no checkpoint.
bool has_checkpoint(const std::filesystem::path& revocation_path);
// Creates one with a count of 0 if there is none. write_checkpoint reports a failure.
void create_checkpoint(const std::filesystem::path& revocation_path);
// A failure is only logged, since the revocations themselves are saved.
void write_checkpoint(const std::filesystem::path& revocation_path, const RevocationCheckpoint& checkpoint);

}  // namespace braidcast
