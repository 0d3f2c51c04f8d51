#include <fcntl.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/key_files.h"
#include "common/error.h"
#include "common/file_descriptor.h"
#include "runtime/logging/log.h"
#include "runtime/logging/output_check.h"

namespace braidcast {
namespace {

constexpr std::string_view kKeyName = "publisher.key";
// The publisher's key has this name until the other files are durable, so no stream has used the keys beside it.
constexpr std::string_view kPendingKeyName = "publisher.key.incomplete";

// The texts depend only on `key`.
std::vector<SecretFile> derive_key_files(const std::filesystem::path& directory, const PublisherKey& key) {
  const std::uint64_t token_id = derive_random_seed(key.master_secret, "operator token ID");
  return {{directory / kPendingKeyName, format_key(key)},
          {directory / "seeder.key", format_key(derive_seeder_key(key))},
          {directory / "issuer.key", format_key(derive_issuer_key(key))},
          {directory / "viewer.token", format_key(issue_viewer_token(key, token_id, 0, {""}))}};
}

// Removes what SIGKILL or a power loss has left of an earlier run, and no file of other keys.
void remove_incomplete_keys(const std::filesystem::path& directory) {
  const std::filesystem::path pending_path = directory / kPendingKeyName;
  if (std::error_code error; exists(directory / kKeyName, error)) return;
  remove_secret_file({pending_path, ""});
  if (std::error_code error; !is_regular_file(pending_path, error)) return;
  std::vector<SecretFile> files = derive_key_files(directory, read_publisher_key(pending_path));
  for (; !files.empty(); files.pop_back()) remove_secret_file(files.back());
  log_info("removed the incomplete keys of an interrupted run from {}", directory.string());
}

int generate_keys(const std::filesystem::path& directory) {
  std::error_code error;
  // Whoever can write to the directory can replace the keys.
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::group_write | std::filesystem::perms::others_write,
                                 std::filesystem::perm_options::remove, error);
  }
  if (error) throw_file_error(error.value(), "cannot create directory " + directory.string());
  // The files of a concurrent run are incomplete too. Where flock is unavailable, O_EXCL excludes a second run.
  const FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.is_open() && flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
    remove_incomplete_keys(directory);
  } else if (errno == EWOULDBLOCK) {
    throw UserError("{} is locked by another process; expected one keygen at a time", directory.string());
  }
  create_secret_files(derive_key_files(directory, PublisherKey{generate_secret()}), directory / kKeyName);
  log_info("wrote publisher.key, seeder.key, issuer.key and viewer.token to {}", directory.string());
  return kExitSuccess;
}

}  // namespace

CommandRunner configure_keygen_command(CLI::App& parser) {
  const auto directory = std::make_shared<std::string>();
  parser.add_option("directory", *directory, "Output directory; created if it does not exist")
      ->required()
      ->type_name("DIR");
  parser.footer(
      "Writes publisher.key, seeder.key, issuer.key and viewer.token with mode 0600, and never overwrites a file.\n"
      "The token is an operator's, covers all streams and does not expire; \"braidcast token\" issues those of fans.");
  return [directory] { return generate_keys(*directory); };
}

}  // namespace braidcast
