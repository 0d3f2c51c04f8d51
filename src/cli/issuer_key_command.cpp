#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/key_files.h"

namespace braidcast {

CommandRunner configure_issuer_key_command(CLI::App& parser) {
  const auto key_path = std::make_shared<std::string>();
  const auto output_path = std::make_shared<std::string>();
  parser.add_option("--key", *key_path, "The publisher key")->required()->type_name("FILE");
  parser.add_option("--output", *output_path, "Create this file with mode 0600")->required()->type_name("FILE");
  parser.footer("The result equals the issuer.key that \"braidcast keygen\" writes. No server needs a change.");
  return [=] {
    create_secret_file(*output_path, format_key(derive_issuer_key(read_publisher_key(*key_path))));
    return kExitSuccess;
  };
}

}  // namespace braidcast
