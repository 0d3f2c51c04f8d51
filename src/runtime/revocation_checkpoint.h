#pragma once

#include <filesystem>
#include <set>

namespace braidcast {

// What a revocation file held when it was last synced. A hidden file beside it keeps that, because the revocation file
// alone cannot show whether an incomplete line was ever whole.
struct RevocationCheckpoint {
  std::size_t revocation_count = 0;
  std::set<std::size_t> incomplete_line_sizes;  // Such lines were harmless, since no revocation was missing.
};

std::filesystem::path get_checkpoint_path(const std::filesystem::path& revocation_path);
// Returns zeros if there is none, as for the files of version 0.2.0.
RevocationCheckpoint read_checkpoint(const std::filesystem::path& revocation_path);
// A failure is only logged, since the revocations themselves are saved.
void write_checkpoint(const std::filesystem::path& revocation_path, const RevocationCheckpoint& checkpoint);

}  // namespace braidcast
