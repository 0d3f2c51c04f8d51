#include "testbed/lab/record_columns.h"

#include <utility>

#include "common/error.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

constexpr std::size_t kColumnCount = 34;
constexpr std::size_t kMaxVarintSize = 10;

// Both coders take a field's number and the one that predicts it. They return what the field holds afterwards, and set
// `value` to its original number.
struct ColumnWriter {
  std::uint64_t code_number(std::size_t column, std::uint64_t& value, std::uint64_t base) {
    ByteArray<kMaxVarintSize> buffer;
    WireWriter writer(buffer);
    writer.write_delta(value, base);
    columns.at(column).append(buffer.begin(), buffer.begin() + std::ssize(writer.get_written()));
    return 0;
  }

  std::vector<std::string> columns{kColumnCount};
};

struct ColumnReader {
  std::uint64_t code_number(std::size_t column, std::uint64_t& value, std::uint64_t base) {
    return value = readers.at(column).read_delta(base);
  }

  std::vector<WireReader> readers;
};

template <typename Coder>
class ViewerCoder {
 public:
  explicit ViewerCoder(Coder& coder) : coder_(coder) {}

  void code_viewer(ViewerRecord& viewer) {
    for (KnownSegment& known : viewer.known_segments) {
      code_sequences(0, known.segment);
      code_segment_time(1, known.learn_time);
    }
    for (SkipRecord& skip : viewer.skips) {
      code_sequences(2, skip.segment, skip.duration, skip.previous_played_segment, skip.reason);
      code_segment_time(6, skip.report_time);
    }
    for (SegmentRun& run : viewer.played_runs) code_sequences(7, run.first, run.count);
    for (GapRecord& gap : viewer.gaps) code_sequences(9, gap.segment, gap.previous_played_segment);
    for (TraceSample& sample : viewer.trace) code_sequences(11, sample.start_time, sample.packet_count);
    for (SenderSpan& span : viewer.sender_spans) code_span(span);
  }

 private:
  void code_span(SenderSpan& span) {
    code_sequences(13, span.last_time, span.sender.port);
    code_field(15, span.first_time, previous_[13]);
    if (span.reassign_time != kNoRecordTime) code_field(16, span.reassign_time, previous_[13]);
    code_field(17, span.packet_count, 0);
    for (std::size_t index = 0; index < span.sender.address.size(); ++index)
      code_field(18 + index, span.sender.address[index], 0);
  }

  void code_segment_time(std::size_t column, RecordTime& time) {
    previous_[column] += kDefaultSegmentDuration / RecordTime{1};
    code_sequences(column, time);
  }

  // Each field has its own column from `column` on, and is predicted by its previous value.
  template <typename... Fields>
  void code_sequences(std::size_t column, Fields&... fields) {
    ((previous_[column] = code_field(column, fields, previous_[column]), ++column), ...);
  }

  // Returns the original number.
  template <typename Field>
  std::uint64_t code_field(std::size_t column, Field& field, std::uint64_t base) {
    if constexpr (std::is_scalar_v<Field>) {
      auto value = static_cast<std::uint64_t>(field);
      field = static_cast<Field>(coder_.code_number(column, value, base));
      return value;
    } else {
      auto count = field.count();
      const std::uint64_t value = code_field(column, count, base);
      field = Field{count};
      return value;
    }
  }

  Coder& coder_;
  std::array<std::uint64_t, kColumnCount> previous_{};
};

}  // namespace

std::vector<std::string> extract_columns(std::vector<ViewerRecord>& viewers) {
  ColumnWriter writer;
  ViewerCoder coder(writer);
  for (ViewerRecord& viewer : viewers) coder.code_viewer(viewer);
  return std::move(writer.columns);
}

void restore_columns(const std::vector<std::string>& columns, std::vector<ViewerRecord>& viewers) {
  if (columns.size() != kColumnCount)
    throw UserError("the records have {} columns; expected {}", columns.size(), kColumnCount);
  ColumnReader reader;
  for (const std::string& column : columns) reader.readers.emplace_back(view_bytes(column));
  ViewerCoder coder(reader);
  for (ViewerRecord& viewer : viewers) coder.code_viewer(viewer);
  for (WireReader& column : reader.readers) {
    if (!column.is_complete()) throw UserError("a column of the records does not match the viewers' lists");
  }
}

}  // namespace braidcast
