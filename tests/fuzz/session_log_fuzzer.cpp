// A session log, and the reports of its records.
#include "audience/audience_report.h"
#include "audience/session_parser.h"
#include "fuzz/fuzz_support.h"
#include "runtime/logging/session_log.h"

namespace braidcast {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::string lines(view_text(data, size));
  SessionTable table;
  std::optional<std::uint64_t> token_id;
  parse_session_records(lines, [&](const SessionRecord& record) {
    std::string line;
    format_session_record(record, line);
    assert_invariant(parse_session_records(line, [](const SessionRecord&) {}) == 0, "a record has a valid line");
    table.add_record(record);
    token_id = record.token_id;
  });
  if (!token_id) return 0;
  const SessionLogs logs{std::move(table).extract_sessions()};
  const AudienceJson report = make_audience_report(logs, size % 2 == 0 ? token_id : std::nullopt);
  assert_invariant(report["peak_viewers"] <= report["sessions"], "no session counts as two viewers");
  assert_invariant(format_audience_page(report).find("<script") == std::string::npos, "text stays text");
  return 0;
}

}  // namespace braidcast
