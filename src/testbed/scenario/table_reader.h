#pragma once

#include <toml++/toml.h>

#include <set>
#include <span>

#include "testbed/scenario/scenario.h"

namespace braidcast {

// The closed interval of the valid values of a key.
struct ValueLimits {
  double minimum = 0;
  double maximum = 0;
};

// Reads the keys of one TOML table. Each read_* function leaves `value` unchanged if the key is absent, and throws a
// UserError that names the file, the line, the key and its value if that is invalid.
class TableReader {
 public:
  // `key_prefix` is the table's path, as in "seeders[2].".
  TableReader(const toml::table& table, std::string key_prefix) : table_(table), key_prefix_(std::move(key_prefix)) {}

  void read_value(std::string_view key, ValueLimits limits, double& value);
  void read_value(std::string_view key, ValueLimits limits, int& value);
  void read_value(std::string_view key, ValueLimits limits, ValueRange& value);
  template <typename Value>
  void read_value(std::string_view key, ValueLimits limits, std::optional<Value>& value) {
    if (find_value(key) != nullptr) read_value(key, limits, value.emplace());
  }
  void read_value(std::string_view key, std::uint64_t& value);
  void read_value(std::string_view key, std::string& value);
  // Accepts one string or a list of them.
  void read_value(std::string_view key, std::vector<std::string>& values);
  void read_value(std::string_view key, bool& value);
  // Returns the index of the key's value in `choices`, or 0 if the key is absent.
  std::size_t read_choice(std::string_view key, std::span<const char* const> choices);

  std::optional<TableReader> read_table(std::string_view key);
  std::vector<TableReader> read_table_array(std::string_view key);

  // Marks `key` as known. Returns null if it is absent.
  const toml::node* find_value(std::string_view key);
  void require_keys(std::initializer_list<std::string_view> keys) const;
  // Throws if the table has a key that no call has asked for.
  void reject_unknown_keys() const;
  // Throws "KEY is VALUE; expected EXPECTATION".
  [[noreturn]] void reject_value(std::string_view key, std::string_view expectation) const;

 private:
  const toml::table& table_;
  std::string key_prefix_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace braidcast
