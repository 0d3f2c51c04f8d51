#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>
#include <map>
#include <optional>

#include "cli/command.h"
#include "cli/toml_options.h"
#include "common/error.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

struct Command {
  const char* name;
  CommandConfigurator* configure;
  std::string_view description;
};

constexpr Command kCommands[] = {
#define BRAIDCAST_COMMAND(name, configure, description) {name, configure, description},
#include "cli/commands.inc"
#undef BRAIDCAST_COMMAND
};

struct Invocation {
  std::string name;
  int argument_count = 0;
  const char* const* arguments = nullptr;
  std::map<std::string, std::vector<std::string>> values;  // By option name, including those from --config.
};

// It is never destroyed, because the thread of a reload can outlive main.
Invocation& get_invocation() {
  static auto* const invocation = new Invocation;
  return *invocation;
}

// Returns the exit status if --help or --version ends the program.
std::optional<int> parse_arguments(CLI::App& parser, int argument_count, const char* const* arguments) {
  parser.get_formatter()->column_width(34);
  parser.set_version_flag("--version", "braidcast " BRAIDCAST_VERSION);
  try {
    parser.parse(argument_count, arguments);
    return std::nullopt;
  } catch (const CLI::Success& request) {
    return parser.exit(request);
  } catch (const CLI::ParseError& error) {
    throw UserError("{}; see \"{} --help\"", error.what(), parser.get_name());
  }
}

int run_command(const Command& command, int argument_count, const char* const* arguments) {
  // A parser of its own, because CLI11 2.1 reads no configuration file for a subcommand.
  CLI::App parser(std::string(command.description), fmt::format("braidcast {}", command.name));
  const CommandRunner run = command.configure(parser);
  add_config_option(parser);
  const std::optional<int> status = parse_arguments(parser, argument_count, arguments);
  if (status) return *status;
  get_invocation() = {parser.get_name(), argument_count, arguments};
  for (const CLI::Option* option : parser.get_options())
    get_invocation().values[option->get_name()] = option->results();
  return run();
}

int run_without_command(int argument_count, const char* const* arguments) {
  CLI::App parser("Live video that each viewer pulls from several seeders at once", "braidcast");
  parser.footer("Run \"braidcast COMMAND --help\" for the options of a command.");
  for (const Command& command : kCommands) {
    if (command.description.empty()) continue;
    parser.add_subcommand(command.name, std::string(command.description))->group("Commands");
  }
  parser.get_formatter()->label("SUBCOMMAND", "COMMAND");
  parser.allow_extras();
  if (const std::optional<int> status = parse_arguments(parser, argument_count, arguments)) return *status;
  if (argument_count > 1) throw UserError("\"{}\" is not a command; see \"braidcast --help\"", arguments[1]);
  std::cerr << parser.help();
  return kExitUsageError;
}

}  // namespace

void parse_command_again(const std::function<void(CLI::App&)>& add_options,
                         const std::set<std::string>& reloadable_names) {
  const Invocation& invocation = get_invocation();
  // A pipe would now be empty.
  for (const std::string& path : invocation.values.at("--config")) {
    if (!std::filesystem::is_regular_file(path)) throw UserError("--config {} is not a regular file", path);
  }
  CLI::App parser("", invocation.name);
  add_options(parser);
  add_config_option(parser);
  parse_arguments(parser, invocation.argument_count, invocation.arguments);
  for (const CLI::Option* option : parser.get_options()) {
    if (option->results() != invocation.values.at(option->get_name()) && !reloadable_names.contains(option->get_name()))
      log_warning("{} has changed, which takes a restart", option->get_name());
  }
}

int run_command_line(int argument_count, const char* const* arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // Writers report EPIPE instead.
  std::signal(SIGXFSZ, SIG_IGN);  // And EFBIG.
  const std::string_view name = argument_count > 1 ? arguments[1] : "";
  const Command* command = std::ranges::find(kCommands, name, &Command::name);
  const bool is_command = command != std::end(kCommands);
  start_logging(is_command ? name : "braidcast");

  int status = kExitFailure;
  try {
    status = is_command ? run_command(*command, argument_count - 1, arguments + 1)
                        : run_without_command(argument_count, arguments);
  } catch (const UserError& error) {
    log_error("{}", error.what());
    status = kExitUsageError;
  } catch (const std::exception& error) {
    log_error("{}", error.what());
  }
  flush_log();
  return status;
}

}  // namespace braidcast
