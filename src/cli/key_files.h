// Key and token files. No error message contains a secret.
#pragma once

#include <array>
#include <filesystem>
#include <span>

#include "runtime/address/stream_link.h"

namespace braidcast {

// Each throws a UserError that names the option and the path.
PublisherKey read_publisher_key(const std::string& path);
StreamKey read_stream_key(const std::string& path);  // Also accepts a publisher key.
SeederKey read_seeder_key(const std::string& path);
IssuerKey read_issuer_key(const std::string& path);  // Also derives it from a publisher key.
StreamLink read_token_file(const std::string& path);
std::vector<std::string> read_cdn_secrets(const std::string& path);

struct SecretFile {
  std::filesystem::path path;
  std::string text;  // Without the final newline.
};
// Creates all `files` with mode 0600, or none if a signal ends the process. Throws, and leaves none, if one exists or
// cannot be written. With a `final_path`, which must not exist either, it then renames the first file to that.
void create_secret_files(std::span<const SecretFile> files, const std::filesystem::path& final_path = {});
inline void create_secret_file(const std::filesystem::path& path, std::string text) {
  create_secret_files(std::array{SecretFile{path, std::move(text)}});
}
// Removes the file only if it has `file.text`, or what an interrupted write leaves of it.
void remove_secret_file(const SecretFile& file);

// A random token ID or nonce.
std::uint64_t generate_identifier();

}  // namespace braidcast
