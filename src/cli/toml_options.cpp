#include "cli/toml_options.h"

#include <CLI/CLI.hpp>

#include "common/error.h"
#include "runtime/config/small_file.h"
#include "runtime/config/toml_parser.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxConfigSize = 1 << 20;  // A list of ten thousand seeders fits.

std::string format_value(std::string_view key, const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return fmt::format("{}", integer->get());
  if (const auto* number = node.as_floating_point()) return fmt::format("{}", number->get());
  if (const auto* flag = node.as_boolean()) return fmt::format("{}", flag->get());
  throw UserError("--config: key \"{}\" has an unsupported type; expected a string, number, boolean or array of them",
                  key);
}

// The command line takes precedence over the file's alternatives to `option` too.
void remove_excluded_entries(CLI::Option& option, std::vector<CLI::ConfigItem>& entries) {
  if (option.empty() || option.get_excludes().empty()) return;
  option.run_callback();  // Clears an option whose value turns it off.
  if (option.empty()) return;
  for (const CLI::Option* excluded : option.get_excludes()) {
    if (std::erase_if(entries, [&](const CLI::ConfigItem& item) { return excluded->check_lname(item.name); }) > 0)
      log_info("--config: {} overrides key \"{}\"", option.get_name(), excluded->get_single_name());
  }
}

// CLI11's own reader implements only a subset of TOML.
class TomlReader : public CLI::ConfigTOML {
 public:
  explicit TomlReader(CLI::App& parser) : parser_(parser) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override {
    toml::table table;
    try {
      table = parse_toml(read_small_stream(input, kMaxConfigSize, "--config"));
    } catch (const toml::parse_error& error) {
      throw UserError("--config: line {} is not valid TOML: {}", error.source().begin.line, error.description());
    }
    std::vector<CLI::ConfigItem> entries;
    for (const auto& [key, node] : table) {
      CLI::ConfigItem item;
      item.name = key.str();
      std::ranges::replace(item.name, '_', '-');
      const CLI::Option* option = parser_.get_option_no_throw("--" + item.name);
      if (option == nullptr || !option->get_configurable()) {
        throw UserError("--config: key \"{}\" is unknown; expected a long option of {}", key.str(), parser_.get_name());
      }
      if (const toml::array* elements = node.as_array()) {
        for (const toml::node& element : *elements) item.inputs.push_back(format_value(key, element));
      } else {
        item.inputs.push_back(format_value(key, node));
      }
      if (option->empty()) entries.push_back(std::move(item));
    }
    for (CLI::Option* option : parser_.get_options()) remove_excluded_entries(*option, entries);
    return entries;
  }

 private:
  CLI::App& parser_;
};

}  // namespace

void add_config_option(CLI::App& parser) {
  parser.config_formatter(std::make_shared<TomlReader>(parser));
  parser.set_config("--config", "", "TOML file of long option names and values; the command line takes precedence")
      ->check([](const std::string& path) { return path.empty() ? "the value is empty; expected a file" : ""; })
      ->type_name("FILE");
}

}  // namespace braidcast
