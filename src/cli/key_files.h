// Key and token files. No error message contains a secret.
#pragma once

#include <filesystem>

#include "runtime/stream_link.h"

namespace braidcast {

// Each throws a UserError that names the option and the path.
PublisherKey read_publisher_key(const std::string& path);
SeederKey read_seeder_key(const std::string& path);
IssuerKey read_issuer_key(const std::string& path);  // Also derives it from a publisher key.
StreamLink read_token_file(const std::string& path);
std::vector<std::string> read_cdn_secrets(const std::string& path);

// Creates `path` with mode 0600 and one line of `text`. Throws UserError if it exists or cannot be written.
void create_secret_file(const std::filesystem::path& path, const std::string& text);

// A random token ID or nonce.
std::uint64_t generate_identifier();

}  // namespace braidcast
