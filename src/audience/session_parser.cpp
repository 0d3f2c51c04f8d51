#include "audience/session_parser.h"

#include <rapidjson/reader.h>

#include <algorithm>
#include <charconv>

#include "protocol/reported_skip_reason.h"
#include "protocol/stream_names.h"

namespace braidcast {
namespace {

constexpr std::uint64_t kMaxUnixTimeMs = 32'503'680'000'000;  // The year 3000.

std::optional<std::uint8_t> find_name(const auto& names, std::string_view text) {
  const auto name = std::ranges::find(names, text);
  return name == names.end() ? std::nullopt : std::optional(static_cast<std::uint8_t>(name - names.begin()));
}

std::optional<Endpoint> parse_endpoint(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return std::nullopt;
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const auto address = parse_ip_address(std::string(host));
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), port);
  if (!address || error != std::errc{} || end != text.end() || port == 0) return std::nullopt;
  return Endpoint{*address, port};
}

// A SAX handler for one flat object. A value of the wrong type for a known field is an error.
// NOLINTBEGIN(readability-identifier-naming): RapidJSON names the methods.
class RecordHandler : public rapidjson::BaseReaderHandler<rapidjson::UTF8<>, RecordHandler> {
 public:
  bool StartObject() { return !std::exchange(is_in_object_, true); }
  static bool EndObject(rapidjson::SizeType /*member_count*/) { return true; }
  static bool StartArray() { return false; }
  bool Key(const char* text, rapidjson::SizeType size, bool /*is_copy*/) {
    key_ = {text, size};
    return true;
  }
  [[nodiscard]] bool Default() const { return find_field() == nullptr; }
  bool Uint(unsigned value) { return Uint64(value); }
  bool Uint64(std::uint64_t value) {
    if (key_ == "time_ms") {
      record.unix_time_ms = static_cast<std::int64_t>(value);
      return has_time_ = value <= kMaxUnixTimeMs;
    }
    if (key_ == "end_delay_ms") {
      record.end_delay_ms = static_cast<std::uint32_t>(value);
      return value <= UINT32_MAX;
    }
    const QualityField* field = find_field();
    if (field != nullptr) record.report.*field->member = static_cast<std::uint32_t>(value);
    return field == nullptr || value <= UINT32_MAX;
  }
  bool String(const char* data, rapidjson::SizeType size, bool /*is_copy*/) {
    const std::string_view text(data, size);
    QualityReport& report = record.report;
    if (key_ == "session") return has_session_ = assign_value(report.session_id, parse_hex_id(text));
    if (key_ == "token_id") return has_token_ = assign_value(record.token_id, parse_hex_id(text));
    if (key_ == "transport")
      return has_transport_ = assign_value(report.transport, find_name(kSessionTransportNames, text));
    if (key_ == "stream") return is_valid_stream_name(record.stream_name = text);
    if (key_ == "address") return assign_value(record.address, parse_endpoint(text));
    if (key_ == "last_skip_reason") report.last_skip_reason = parse_reported_skip_reason(text);
    if (key_ == "end") {
      report.is_final = text == "left";
      record.end = ConnectionEnd{find_name(kConnectionEndNames, text).value_or(0)};
    }
    return Default();
  }

  [[nodiscard]] bool is_complete() const { return has_session_ && has_time_ && has_token_ && has_transport_; }

  // A seeder omits a reason that it does not know.
  SessionRecord record{.report = {.last_skip_reason = kUnknownSkipReason}};

 private:
  template <typename Value>
  static bool assign_value(Value& target, const auto& value) {
    if (value) target = static_cast<Value>(*value);
    return value.has_value();
  }
  [[nodiscard]] const QualityField* find_field() const {
    const auto* field = std::ranges::find(kQualityFields, key_, &QualityField::name);
    return field == kQualityFields.end() ? nullptr : field;
  }

  std::string_view key_;
  bool is_in_object_ = false;
  bool has_session_ = false;
  bool has_time_ = false;
  bool has_token_ = false;
  bool has_transport_ = false;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace

std::optional<std::uint64_t> parse_hex_id(std::string_view text) {
  std::uint64_t id = 0;
  if (text.size() != 16 || std::from_chars(text.begin(), text.end(), id, 16).ptr != text.end()) return std::nullopt;
  return id;
}

std::uint64_t parse_session_records(std::string& lines, const std::function<void(const SessionRecord&)>& add_record) {
  using namespace std::string_view_literals;  // NOLINT(google-build-using-namespace)
  // A power loss can leave zeros in a file, and an editor a byte order mark.
  constexpr std::string_view kIgnoredPrefixBytes = "\0 \t\r\xEF\xBB\xBF"sv;
  rapidjson::Reader reader;
  std::uint64_t damaged_count = 0;
  for (std::size_t end = 0, begin = 0; begin < lines.size(); begin = end + 1) {
    end = std::min(lines.find('\n', begin), lines.size());
    begin = std::min(lines.find_first_not_of(kIgnoredPrefixBytes, begin), end);
    if (begin == end) continue;
    lines[end] = '\0';
    rapidjson::InsituStringStream stream(&lines[begin]);
    RecordHandler handler;
    if (!reader.Parse<rapidjson::kParseInsituFlag>(stream, handler).IsError() && handler.is_complete()) {
      add_record(handler.record);
    } else {
      ++damaged_count;
    }
  }
  return damaged_count;
}

}  // namespace braidcast
