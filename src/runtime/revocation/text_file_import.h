#pragma once

#include <filesystem>

#include "runtime/revocation/revocation_table.h"

namespace braidcast {

// Adds the revocations in a text file of version 0.2.0 or 0.3.0, if it exists, and changes no file. Throws UserError if
// it is unreadable, damaged or detectably truncated. An interrupted write is no damage, because it was never confirmed.
void import_text_file(const std::filesystem::path& path, const Verifier& verifier, RevocationsByHash& revocations);

}  // namespace braidcast
