#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/key_files.h"
#include "common/error.h"
#include "runtime/revocation/revocation_store.h"

namespace braidcast {
namespace {

struct CheckOptions {
  std::string key_path;
  std::string file_path;
};

}  // namespace

CommandRunner configure_check_revocations_command(CLI::App& parser) {
  const auto options = std::make_shared<CheckOptions>();
  parser.add_option("file", options->file_path, "A revocation file or its backup")->required()->type_name("FILE");
  parser.add_option("--key", options->key_path, "The seeder key")->required()->type_name("FILE");
  parser.footer("Exits with status 0 if a server with these keys would load FILE, and otherwise with status 2.");
  return [options] {
    RevocationStore store(options->file_path, read_seeder_key(options->key_path).publisher_public_key);
    try {
      store.check_main_file();
    } catch (const SqliteError& error) {
      throw UserError("{}: {}; expected an intact revocation file of the keys of --key", options->file_path,
                      error.what());
    }
    return kExitSuccess;
  };
}

}  // namespace braidcast
