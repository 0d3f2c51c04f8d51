#pragma once

#include "runtime/storage/sqlite_connection.h"
#include "serve/revocation_log.h"

namespace braidcast {

// Blocking access to the SQLite file of a state directory. Each call opens the file anew, because a backup may have
// replaced it. They throw SqliteError, also for a truncated file, or std::system_error.

// Checks the whole file, but no signature.
std::vector<Revocation> read_revocation_table(const std::filesystem::path& path);

// Makes `revocations` durable. It creates a missing file, and leaves a truncated or foreign one unchanged.
using RevocationsByHash = absl::btree_map<std::uint64_t, RevocationPointer>;
void complete_revocation_table(const std::filesystem::path& path, const RevocationsByHash& revocations);

}  // namespace braidcast
