#include "cli/key_files.h"

#include <fcntl.h>

#include <cstring>
#include <fstream>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "media/cdn_origin.h"
#include "runtime/directory_sync.h"
#include "runtime/output_check.h"

namespace braidcast {
namespace {

// A link with a thousand seeders fits. The limit stops a video or a device from being read as a key.
constexpr std::size_t kMaxSecretFileSize = 64 << 10;

std::string read_secret_file(std::string_view option_name, const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxSecretFileSize, '\0');
  text.resize(file.read(text.data(), kMaxSecretFileSize).gcount());
  if (!file.is_open() || file.bad())
    throw UserError("{} {}: cannot read the file: {}", option_name, path, format_errno());
  if (!file.eof()) {
    throw UserError("{} {}: the file has {} bytes or more; expected one line", option_name, path, kMaxSecretFileSize);
  }
  return text;
}

template <typename Value>
Value parse_secret_file(std::string_view option_name, const std::string& path, Value (*parse_text)(std::string_view)) {
  const std::string text = read_secret_file(option_name, path);
  try {
    return parse_text(text);
  } catch (const UserError& error) {
    throw UserError("{} {}: {}", option_name, path, error.what());
  }
}

}  // namespace

PublisherKey read_publisher_key(const std::string& path) {
  return parse_secret_file("--key", path, parse_publisher_key);
}

SeederKey read_seeder_key(const std::string& path) { return parse_secret_file("--key", path, parse_seeder_key); }

IssuerKey read_issuer_key(const std::string& path) { return parse_secret_file("--key", path, parse_issuer_key); }

StreamLink read_token_file(const std::string& path) {
  return parse_secret_file("--token-file", path, parse_stream_link);
}

std::vector<std::string> read_cdn_secrets(const std::string& path) {
  return parse_secret_file("--cdn-secret-file", path, parse_cdn_secrets);
}

void create_secret_file(const std::filesystem::path& path, const std::string& text) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) throw_file_error(errno, "cannot create " + path.string());
  try {
    check_system_call(dprintf(file.get(), "%s\n", text.c_str()), "write");
    check_system_call(fsync(file.get()), "fsync");
    sync_parent_directories(path);
  } catch (const std::system_error& error) {
    unlink(path.c_str());
    throw_file_error(error.code().value(), "cannot write " + path.string());
  }
}

std::uint64_t generate_identifier() {
  std::uint64_t identifier = 0;
  std::memcpy(&identifier, generate_secret().data(), sizeof identifier);
  return identifier;
}

}  // namespace braidcast
