#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/key_files.h"
#include "runtime/log.h"
#include "runtime/output_check.h"

namespace braidcast {
namespace {

int generate_keys(const std::filesystem::path& directory) {
  const PublisherKey key{generate_secret()};
  const std::vector<SecretFile> files{
      {directory / "publisher.key", format_key(key)},
      {directory / "seeder.key", format_key(derive_seeder_key(key))},
      {directory / "issuer.key", format_key(derive_issuer_key(key))},
      {directory / "viewer.token", format_key(issue_viewer_token(key, generate_identifier(), 0))}};

  std::error_code error;
  // Whoever can write to the directory can replace the keys.
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::group_write | std::filesystem::perms::others_write,
                                 std::filesystem::perm_options::remove, error);
  }
  if (error) throw_file_error(error.value(), "cannot create directory " + directory.string());
  create_secret_files(files);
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
      "The token is an operator's and does not expire; \"braidcast token\" issues those of fans.");
  return [directory] { return generate_keys(*directory); };
}

}  // namespace braidcast
