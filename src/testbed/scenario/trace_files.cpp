#include "testbed/scenario/trace_files.h"

#include "common/error.h"
#include "testbed/report/file_io.h"
#include "testbed/scenario/table_reader.h"

namespace braidcast {
namespace {

constexpr std::uintmax_t kMaxFileSize = 256 << 20;
constexpr double kDefaultQueueKb = 750;
constexpr double kUnlimitedMbps = 1e6;

}  // namespace

void read_trace_settings(TableReader& reader, ViewerGroup& group) {
  const toml::node* value = reader.find_value("downlink_trace");
  if (value == nullptr) {
    for (const char* key : {"trace_offset_s", "queue_kb"}) {
      if (reader.find_value(key) != nullptr) reader.reject_value(key, "downlink_trace beside it");
    }
    return;
  }
  const auto add_name = [&](const toml::node& node) {
    if (group.downlink_traces.emplace_back(node.value_or(std::string_view{})).empty())
      reader.reject_value("downlink_trace", "a file name or a list of file names");
  };
  if (const toml::array* names = value->as_array(); names != nullptr && !names->empty()) {
    for (const toml::node& name : *names) add_name(name);
  } else {
    add_name(*value);
  }
  reader.read_value("trace_offset_s", {0, kMaxScenarioDurationSeconds}, group.trace_offset_s);
  if (reader.find_value("queue_ms") == nullptr) group.queue_kb = ValueRange{kDefaultQueueKb};
  reader.read_value("queue_kb", {0, 1e6}, group.queue_kb);
  if (reader.find_value("downlink_mbps") == nullptr) group.downlink_mbps = ValueRange{kUnlimitedMbps};
}

std::map<std::string, std::string> read_trace_files(const Scenario& scenario, const std::filesystem::path& directory) {
  std::map<std::string, std::string> texts;
  for (const ViewerGroup& group : scenario.viewers) {
    for (const std::string& name : group.downlink_traces) {
      if (texts.contains(name)) continue;
      const std::filesystem::path path = directory / name;
      std::error_code error;
      const std::uintmax_t size = std::filesystem::file_size(path, error);
      if (error) throw UserError("cannot read downlink_trace {}: {}", path.string(), error.message());
      if (size > kMaxFileSize)
        throw UserError("downlink_trace {} has {} bytes; expected at most {}", path.string(), size, kMaxFileSize);
      texts[name] = read_file(path);
    }
  }
  return texts;
}

LinkTraces parse_trace_files(const std::map<std::string, std::string>& texts) {
  LinkTraces traces;
  for (const auto& [name, text] : texts) traces[name] = std::make_shared<LinkTrace>(parse_link_trace(text, name));
  return traces;
}

}  // namespace braidcast
