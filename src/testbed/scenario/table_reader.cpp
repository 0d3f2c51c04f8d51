#include "testbed/scenario/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "common/error.h"

namespace braidcast {
namespace {

std::string format_location(const toml::source_region& source) {
  return fmt::format("{}:{}", source.path ? *source.path : "scenario", source.begin.line);
}

std::string format_value(const toml::node& node) {
  if (node.is_table()) return "a table";
  // toml++ prints 0.1 with 17 digits.
  if (const auto* number = node.as_floating_point()) return fmt::format("{}", number->get());
  if (const auto* text = node.as_string()) return fmt::format("{:?}", text->get());
  if (const auto* array = node.as_array()) {
    std::vector<std::string> elements;
    for (const toml::node& element : *array) elements.push_back(format_value(element));
    return fmt::format("[{}]", fmt::join(elements, ", "));
  }
  std::ostringstream stream;
  stream << toml::toml_formatter(node);
  return stream.str();
}

// Returns std::nullopt for NaN too.
std::optional<double> parse_number(const toml::node& node, ValueLimits limits) {
  const std::optional<double> number = node.is_number() ? node.value<double>() : std::nullopt;
  if (number && *number >= limits.minimum && *number <= limits.maximum) return number;
  return std::nullopt;
}

}  // namespace

const toml::node* TableReader::find_value(std::string_view key) {
  known_keys_.emplace(key);
  return table_.get(key);
}

void TableReader::read_value(std::string_view key, ValueLimits limits, double& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  const std::optional<double> number = parse_number(*node, limits);
  if (!number) reject_value(key, fmt::format("a number from {} to {}", limits.minimum, limits.maximum));
  value = *number;
}

void TableReader::read_value(std::string_view key, ValueLimits limits, int& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  const std::optional<double> number = node->is_integer() ? parse_number(*node, limits) : std::nullopt;
  if (!number) reject_value(key, fmt::format("an integer from {} to {}", limits.minimum, limits.maximum));
  value = static_cast<int>(*number);
}

void TableReader::read_value(std::string_view key, ValueLimits limits, ValueRange& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  const toml::array* array = node->as_array();
  const bool is_pair = array != nullptr && array->size() == 2;
  const std::optional<double> low = parse_number(is_pair ? array->front() : *node, limits);
  const std::optional<double> high = parse_number(is_pair ? array->back() : *node, limits);
  if (!low || !high || *low > *high) {
    reject_value(
        key, fmt::format("a number or an ascending pair [low, high], from {} to {}", limits.minimum, limits.maximum));
  }
  value = {*low, *high};
}

void TableReader::read_value(std::string_view key, std::uint64_t& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  if (!node->is_integer() || node->as_integer()->get() < 0) reject_value(key, "an integer of at least 0");
  value = node->as_integer()->get();
}

void TableReader::read_value(std::string_view key, std::string& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  if (!node->is_string() || node->as_string()->get().empty()) reject_value(key, "a string that is not empty");
  value = node->as_string()->get();
}

void TableReader::read_value(std::string_view key, std::vector<std::string>& values) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  values.clear();
  if (const toml::array* array = node->as_array()) {
    for (const toml::node& element : *array) values.push_back(element.value_or(std::string{}));
  } else {
    values.push_back(node->value_or(std::string{}));
  }
  if (values.empty() || std::ranges::any_of(values, &std::string::empty))
    reject_value(key, "a string or a list of strings, none of them empty");
}

void TableReader::read_value(std::string_view key, bool& value) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) reject_value(key, "true or false");
  value = node->as_boolean()->get();
}

std::size_t TableReader::read_choice(std::string_view key, std::span<const char* const> choices) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return 0;
  const auto choice = std::ranges::find(choices, node->value_or(std::string_view{}));
  if (choice == choices.end()) reject_value(key, fmt::format("one of \"{}\"", fmt::join(choices, "\", \"")));
  return choice - choices.begin();
}

std::optional<TableReader> TableReader::read_table(std::string_view key) {
  const toml::node* node = find_value(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_table()) reject_value(key, fmt::format("one table, written [{}]", key));
  return TableReader(*node->as_table(), fmt::format("{}.", key));
}

std::vector<TableReader> TableReader::read_table_array(std::string_view key) {
  std::vector<TableReader> readers;
  const toml::node* node = find_value(key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return readers;
  if (!node->is_array_of_tables()) reject_value(key, fmt::format("tables written [[{}]]", key));
  for (const toml::node& element : *node->as_array()) {
    readers.emplace_back(*element.as_table(), fmt::format("{}[{}].", key, readers.size()));
  }
  return readers;
}

void TableReader::require_keys(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (!table_.contains(key))
      throw UserError("{}: {}{} is missing", format_location(table_.source()), key_prefix_, key);
  }
}

void TableReader::reject_unknown_keys() const {
  for (const auto& [key, node] : table_) {
    if (known_keys_.contains(key.str())) continue;
    throw UserError("{}: unknown key {}{}; expected one of {}", format_location(node.source()), key_prefix_, key.str(),
                    fmt::join(known_keys_, ", "));
  }
}

void TableReader::reject_value(std::string_view key, std::string_view expectation) const {
  const toml::node& node = table_.at(key);
  throw UserError("{}: {}{} is {}; expected {}", format_location(node.source()), key_prefix_, key, format_value(node),
                  expectation);
}

}  // namespace braidcast
