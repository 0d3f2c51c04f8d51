#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/key_files.h"
#include "cli/role_options.h"
#include "cli/stream_options.h"

namespace braidcast {

CommandRunner configure_issuer_key_command(CLI::App& parser) {
  const auto key_path = std::make_shared<std::string>();
  const auto output_path = std::make_shared<std::string>();
  parser.add_option("--key", *key_path, "The publisher key")->required()->type_name("FILE");
  parser.add_option("--output", *output_path, "Create this file with mode 0600")->required()->type_name("FILE");
  const auto streams = std::make_shared<std::vector<std::string>>(1, "*");
  add_stream_prefixes_option(parser, *streams, "Cover only the streams with these names and below them; default: all");
  const auto issuer_id = std::make_shared<int>(0);
  add_number_option<int>(parser, "--issuer-id", *issuer_id, 0, kMaxIssuerId,
                         "A number by which revoke withdraws this key with its tokens; that of keygen has 0");
  parser.footer(
      "Without options, the result equals the issuer.key that \"braidcast keygen\" writes. No server needs a "
      "change.");
  return [=] {
    create_secret_file(*output_path,
                       format_key(derive_issuer_key(read_publisher_key(*key_path), parse_stream_prefixes(*streams),
                                                    static_cast<IssuerId>(*issuer_id))));
    return kExitSuccess;
  };
}

}  // namespace braidcast
