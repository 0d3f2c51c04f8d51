#include "cli/key_files.h"

#include <fcntl.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <map>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "media/cdn_origin.h"
#include "runtime/config/small_file.h"
#include "runtime/logging/log.h"
#include "runtime/logging/output_check.h"
#include "runtime/storage/directory_sync.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxSecretFileSize = 64 << 10;  // A link with a thousand seeders fits.

std::string read_secret_file(std::string_view option_name, const std::string& path) {
  return read_small_file(path, kMaxSecretFileSize, fmt::format("{} {}", option_name, path));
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

std::atomic<int> deferred_signal = 0;

// Defers termination until its destruction. A signal mask would not cover the log's thread.
class SignalDeferral {
 public:
  SignalDeferral() {
    for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
      handlers_[number] = std::signal(number, [](int received) { deferred_signal = received; });
      if (handlers_[number] == SIG_IGN) std::signal(number, SIG_IGN);
    }
  }
  SignalDeferral(const SignalDeferral&) = delete;
  SignalDeferral& operator=(const SignalDeferral&) = delete;
  ~SignalDeferral() {
    for (const auto& [number, handler] : handlers_) std::signal(number, handler);
    if (deferred_signal != 0) std::raise(deferred_signal);
  }

 private:
  std::map<int, sighandler_t> handlers_;
};

void write_durable_line(const FileDescriptor& file, const std::filesystem::path& path, const std::string& text) {
  try {
    check_system_call(dprintf(file.get(), "%s\n", text.c_str()), "write");
    check_system_call(fsync(file.get()), "fsync");
    sync_parent_directories(path);
  } catch (const std::system_error& error) {
    throw_file_error(error.code().value(), "cannot write " + path.string());
  }
}

}  // namespace

PublisherKey read_publisher_key(const std::string& path) {
  return parse_secret_file("--key", path, parse_publisher_key);
}

StreamKey read_stream_key(const std::string& path) { return parse_secret_file("--key", path, parse_stream_key); }

SeederKey read_seeder_key(const std::string& path) { return parse_secret_file("--key", path, parse_seeder_key); }

IssuerKey read_issuer_key(const std::string& path) { return parse_secret_file("--key", path, parse_issuer_key); }

StreamLink read_token_file(const std::string& path) {
  return parse_secret_file("--token-file", path, parse_stream_link);
}

std::vector<std::string> read_cdn_secrets(const std::string& path) {
  return parse_secret_file("--cdn-secret-file", path, parse_cdn_secrets);
}

void create_secret_files(std::span<const SecretFile> files, const std::filesystem::path& final_path) {
  const SignalDeferral signals;
  std::size_t created_count = 0;
  try {
    // NFS has no RENAME_NOREPLACE, and FAT no hard links.
    if (std::error_code error; exists(symlink_status(final_path, error)))
      throw_file_error(EEXIST, "cannot create " + final_path.string());
    for (const auto& [path, text] : files) {
      const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
      if (!file.is_open()) throw_file_error(errno, "cannot create " + path.string());
      ++created_count;
      write_durable_line(file, path, text);
      if (deferred_signal != 0) throw std::runtime_error("interrupted by a signal");
    }
    if (!final_path.empty()) rename(files.front().path, final_path);
  } catch (const std::runtime_error&) {
    // A partial set would not match the files that were there before, and would block the next attempt.
    for (std::size_t index = 0; index < created_count; ++index) unlink(files[index].path.c_str());
    log_info("no file was changed");
    throw;
  }
  if (!final_path.empty()) sync_parent_directories(final_path);
}

void remove_secret_file(const SecretFile& file) {
  if (std::error_code error; !is_regular_file(file.path, error)) return;
  std::string text = read_secret_file("key file", file.path);
  text.erase(text.find_last_not_of('\0') + 1);  // A power loss can leave zeros.
  if ((file.text + '\n').starts_with(text)) remove(file.path);
}

std::uint64_t generate_identifier() {
  std::uint64_t identifier = 0;
  std::memcpy(&identifier, generate_secret().data(), sizeof identifier);
  return identifier;
}

}  // namespace braidcast
