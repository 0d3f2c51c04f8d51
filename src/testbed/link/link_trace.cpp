#include "testbed/link/link_trace.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "common/assert.h"
#include "common/error.h"

namespace braidcast {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kMahimahiPacketBytes = 1500;
constexpr double kMaxDurationSeconds = 30 * 86'400;
constexpr double kMaxRateMbps = 1e6;
constexpr std::size_t kMaxQuotedSize = 60;

struct Row {
  std::size_t column_count = 0;  // 0 if the line is not one or two numbers.
  double time = 0;
  double rate_mbps = 0;
};

Row parse_row(std::string_view line) {
  Row row;
  for (const absl::string_view field :
       absl::StrSplit(absl::string_view(line.data(), line.size()), absl::ByAnyChar(" \t,;\""), absl::SkipEmpty())) {
    double& value = row.column_count == 0 ? row.time : row.rate_mbps;
    if (++row.column_count > 2 || !absl::SimpleAtod(field, &value) || !std::isfinite(value)) return {};
  }
  return row;
}

class TraceBuilder {
 public:
  // Returns what was expected instead of `row`, or null if it is valid.
  const char* add_row(const Row& row) {
    if (row.column_count == 0) return "a time in ms, or a time in s and a rate in Mbit/s";
    if (first_.column_count == 0) first_ = last_ = row;
    if (row.column_count != first_.column_count) return "as many columns as on the lines before it";
    if (row.time < last_.time) return "a time that does not decrease";
    if (row.column_count == 1) {
      if (row.time < 0 || row.time > kMaxDurationSeconds * 1000 || row.time != std::floor(row.time))
        return "a whole number of milliseconds, from 0 to 30 days";
      if (row.time > last_.time) finish_millisecond();
      ++packet_count_;
    } else {
      if (row.time - first_.time > kMaxDurationSeconds) return "a time in s within 30 days of the first";
      if (row.rate_mbps < 0 || row.rate_mbps > kMaxRateMbps) return "a rate from 0 to 1000000 Mbit/s";
      const LinkTime time = std::chrono::round<Duration>(Seconds{row.time - first_.time});
      if (const Seconds duration = time - trace_.get_duration(); duration > 0s)
        trace_.add_period(time, DataRate::from_mbps(last_.rate_mbps).bytes_per_second * duration.count());
    }
    last_ = row;
    return nullptr;
  }

  LinkTrace finish_trace() {
    if (packet_count_ > 0) finish_millisecond();
    return std::move(trace_);
  }

 private:
  void finish_millisecond() {
    const LinkTime time = 1ms * static_cast<std::int64_t>(last_.time);
    if (time > trace_.get_duration()) trace_.add_period(time, 0);
    trace_.add_period(time + 1ms, std::exchange(packet_count_, 0) * kMahimahiPacketBytes);
  }

  LinkTrace trace_;
  Row first_;
  Row last_;
  int packet_count_ = 0;  // In the millisecond of `last_`.
};

// What spreadsheets write after "#" for a value that they cannot compute. Such a row is damaged data.
constexpr std::array kCellErrors{"DIV/0!", "N/A",    "NAME?",  "NULL!", "NUM!",
                                 "REF!",   "VALUE!", "SPILL!", "CALC!", "ERROR!"};

// Removes the first line from `text`, and returns it without its comment.
std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  if (text.starts_with('\r')) text.remove_prefix(1);
  if (text.starts_with('\n')) text.remove_prefix(1);
  const std::size_t comment_start = line.find('#');
  const auto starts_comment = [&](std::string_view name) { return line.substr(comment_start + 1).starts_with(name); };
  const bool has_comment = comment_start != std::string_view::npos && std::ranges::none_of(kCellErrors, starts_comment);
  return has_comment ? line.substr(0, comment_start) : line;
}

}  // namespace

void LinkTrace::add_period(LinkTime end_time, double byte_count) {
  BRAIDCAST_ASSERT(end_time > get_duration() && byte_count >= 0);
  peak_rate_ = std::max(peak_rate_, DataRate{byte_count / Seconds{end_time - get_duration()}.count()});
  points_.push_back({end_time, points_.back().position + byte_count});
}

DataRate LinkTrace::compute_mean_rate(LinkTime start_time, LinkTime end_time) const {
  return DataRate{(find_position(end_time) - find_position(start_time)) / Seconds{end_time - start_time}.count()};
}

double LinkTrace::find_position(LinkTime time) const {
  const std::int64_t iteration = time / get_duration() - (time % get_duration() < 0ns ? 1 : 0);
  time -= get_duration() * iteration;
  const auto end = std::ranges::upper_bound(points_, time, {}, &Point::time);
  const Point& start = *std::prev(end);
  return static_cast<double>(iteration) * points_.back().position +
         std::lerp(start.position, end->position, Seconds{time - start.time} / (end->time - start.time));
}

LinkTime LinkTrace::find_time(double position) const {
  const double total = points_.back().position;
  const double iteration = std::ceil(position / total) - 1;
  if ((std::abs(iteration) + 1) * Seconds{get_duration()} >= kLinkNever / 2) return kLinkNever;
  position = std::clamp(position - iteration * total, std::numeric_limits<double>::min(), total);
  const auto end = std::ranges::lower_bound(points_, position, {}, &Point::position);
  const Point& start = *std::prev(end);
  const double fraction = (position - start.position) / (end->position - start.position);
  return get_duration() * static_cast<std::int64_t>(iteration) + start.time +
         std::chrono::round<LinkTime>((end->time - start.time) * fraction);
}

LinkTrace parse_link_trace(std::string_view text, std::string_view source_name) {
  if (text.find('\0') != std::string_view::npos)
    throw UserError("{} has zero bytes, as in UTF-16 or a compressed file; expected UTF-8 text", source_name);
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  TraceBuilder builder;
  bool is_first_row = true;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_line(text);
    const std::size_t start = line.find_first_not_of(" \t,;\"");
    if (start == std::string_view::npos) continue;
    if (std::exchange(is_first_row, false) && absl::ascii_isalpha(line[start])) continue;  // The names of the columns.
    if (const char* expectation = builder.add_row(parse_row(line))) {
      throw UserError("{}:{}: the line is \"{}\"; expected {}", source_name, line_number,
                      line.substr(0, kMaxQuotedSize), expectation);
    }
  }
  LinkTrace trace = builder.finish_trace();
  if (trace.get_duration() == 0ns || trace.find_position(trace.get_duration()) < 1)
    throw UserError("{} carries no data; expected a rate above 0 before the time of its last line", source_name);
  return trace;
}

}  // namespace braidcast
