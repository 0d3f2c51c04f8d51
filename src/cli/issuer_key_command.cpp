#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/key_files.h"
#include "cli/stream_options.h"

namespace braidcast {

CommandRunner configure_issuer_key_command(CLI::App& parser) {
  const auto key_path = std::make_shared<std::string>();
  const auto output_path = std::make_shared<std::string>();
  parser.add_option("--key", *key_path, "The publisher key")->required()->type_name("FILE");
  parser.add_option("--output", *output_path, "Create this file with mode 0600")->required()->type_name("FILE");
  const auto streams = std::make_shared<std::vector<std::string>>(1, "*");
  add_stream_prefixes_option(parser, *streams, "Cover only the streams with these names and below them; default: all");
  parser.footer(
      "Without --streams, the result equals the issuer.key that \"braidcast keygen\" writes. No server needs a "
      "change.");
  return [=] {
    create_secret_file(*output_path,
                       format_key(derive_issuer_key(read_publisher_key(*key_path), parse_stream_prefixes(*streams))));
    return kExitSuccess;
  };
}

}  // namespace braidcast
