#include "audience/audience_report.h"

#include <gmock/gmock.h>
#include <zlib.h>

#include "audience/session_parser.h"
#include "common/error.h"
#include "common/random.h"
#include "protocol/reported_skip_reason.h"
#include "runtime/logging/session_log.h"
#include "testbed/report/file_io.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::int64_t kStartTimeMs = 1'800'000'000'000;
const std::string kSamplePath = BRAIDCAST_SOURCE_DIRECTORY "/tests/fixtures/session_logs/two_sessions.jsonl";

// Of a session that began at `start_s`, started to play 1 s later, and has the token ID `session_id`.
SessionRecord make_record(std::uint64_t session_id, int start_s, std::uint32_t age_s, std::uint32_t skip_count = 0) {
  return {.unix_time_ms = kStartTimeMs + (start_s + std::int64_t{age_s}) * 1000,
          .token_id = session_id,
          .report = {.session_id = session_id,
                     .age_ms = age_s * 1000,
                     .startup_ms = 1000,
                     .played_segments = age_s - skip_count,
                     .played_ms = (age_s - skip_count) * 1000,
                     .skipped_segments = skip_count}};
}

AudienceJson make_report(const std::vector<SessionRecord>& records, std::optional<std::uint64_t> token_id = {}) {
  SessionTable table;
  for (const SessionRecord& record : records) table.add_record(record);
  return make_audience_report({std::move(table).extract_sessions()}, token_id);
}

std::string make_path() {
  return testing::TempDir() + testing::UnitTest::GetInstance()->current_test_info()->name() + std::to_string(getpid());
}

TEST(AudienceReportTest, StoredLogHasTheExpectedFigures) {
  const AudienceJson report = make_audience_report(read_session_logs({kSamplePath, kSamplePath}, 2));
  EXPECT_EQ(report["unique_tokens"], 2);
  EXPECT_EQ(report["peak_viewers"], 1);
  EXPECT_EQ(report["sessions"], 2);
  EXPECT_EQ(report["sessions_without_playback"], 1);
  EXPECT_EQ(report["viewer_minutes"], 57 / 60.0);
  EXPECT_EQ(report["skipped_segments"], 3);
  EXPECT_EQ(report["streams"]["league/a"]["stall_ms"], 400);
  EXPECT_EQ(report["transports"]["webtransport"]["played_segments"], 1);
  EXPECT_EQ(report["transports"]["webtransport"]["startup_ms"]["p50"], 800);
  EXPECT_EQ(report["transports"]["websocket"]["played_segments"], 56);
  EXPECT_EQ(report["transports"]["websocket"]["startup_ms"]["p50"], nullptr);
  EXPECT_EQ(report["transports"]["websocket"]["mean_rtt_ms"], 70);
}

TEST(AudienceReportTest, OrderAndCopiesOfRecordsChangeNothing) {
  Random random(1);
  std::vector<SessionRecord> records;
  std::vector<int> viewer_counts(300);
  std::uint64_t expected_skip_count = 0;
  for (int index = 0; index < 200; ++index) {
    const std::uint64_t session_id = random.draw_bits();
    const auto start_s = static_cast<int>(random.draw_index(100));
    std::uint32_t age_s = 1;
    std::uint32_t skip_count = 0;
    for (std::uint32_t period = 0; period == 0 || (random.draw_bernoulli(0.7) && age_s < 150); ++period) {
      age_s += 2 + random.draw_index(20);
      skip_count += random.draw_index(2);
      QualityReport& report = records.emplace_back(make_record(session_id, start_s, age_s, skip_count)).report;
      report.period = period / 2;
      report.transport = static_cast<SessionTransport>(report.period % 3);
    }
    expected_skip_count += skip_count;
    for (std::uint32_t second = 1; second < age_s; ++second) ++viewer_counts[start_s + second];
  }
  const AudienceJson expected = make_report(records);
  EXPECT_EQ(expected["skipped_segments"], expected_skip_count);
  EXPECT_EQ(expected["peak_viewers"], std::ranges::max(viewer_counts));
  EXPECT_EQ(expected["sessions"], 200);

  for (int index = 0; index < 1000; ++index) {
    records.push_back(SessionRecord(records[random.draw_index(records.size())]));
    std::swap(records.back(), records[random.draw_index(records.size())]);
  }
  EXPECT_EQ(make_report(records), expected);
}

TEST(AudienceReportTest, FanReportTellsAStreamFaultFromALossyLinkAndARevocation) {
  std::vector<SessionRecord> records;
  for (std::uint64_t id = 1; id <= 10; ++id) {
    records.push_back(make_record(id, 0, 100, 2));
    records.push_back(make_record(id, 0, 400, id == 7 ? 5 : 2));
  }
  records.push_back(make_record(7, 0, 300, 5));
  records.back().report.loss_ppm = 200'000;
  records.push_back(make_record(7, 0, 398, 5));
  records.back().end = ConnectionEnd::kRevokedToken;

  const AudienceJson report = make_report(records, 7);
  EXPECT_EQ(report["unique_tokens"], 1);
  EXPECT_EQ(report["skipped_segments"], 5);
  const AudienceJson& session = report["fan"]["sessions"].at(0);
  ASSERT_EQ(session["incidents"].size(), 2);
  EXPECT_EQ(session["incidents"][0]["cause"], "stream");
  EXPECT_EQ(session["incidents"][0]["other_affected_viewers"], 9);
  EXPECT_EQ(session["incidents"][1]["cause"], "link");
  EXPECT_EQ(session["incidents"][1]["skipped_segments"], 3);
  EXPECT_EQ(session["end"], "revoked");
  EXPECT_THAT(format_audience_summary(report), HasSubstr("08:05:00 UTC: 3 skipped"));
  EXPECT_THAT(format_audience_summary(make_report(records, 99)), HasSubstr("no session of this token"));
}

TEST(AudienceReportTest, DenialEndsASessionOnlyIfThatDidNotContinue) {
  std::vector<SessionRecord> records{make_record(1, 0, 60), make_record(1, 0, 63)};
  records[0].end = ConnectionEnd::kExpiredToken;
  records[0].end_delay_ms = 2000;
  records[1].report.is_final = true;
  EXPECT_THAT(format_audience_summary(make_report(records, 1)), HasSubstr("08:01:02 UTC: the token expired"));
  records[1] = make_record(1, 0, 75);
  records[1].report.is_final = true;
  EXPECT_EQ(make_report(records, 1)["fan"]["sessions"].at(0)["end"], "left");
}

TEST(AudienceReportTest, DenialOfAnEarlierTokenDoesNotEndARenewedSession) {
  for (const ConnectionEnd denial : {ConnectionEnd::kRevokedToken, ConnectionEnd::kExpiredToken}) {
    std::vector<SessionRecord> records{make_record(1, 0, 60), make_record(1, 0, 62)};
    records[0].end = denial;
    records[1].token_id = 2;
    records[1].report.period = 1;
    records[1].report.is_final = true;
    EXPECT_EQ(make_report(records, 2)["fan"]["sessions"].at(0)["end"], "left");
  }
}

TEST(AudienceReportTest, DeviceIsTheCauseOnlyForAReasonOfTheDevice) {
  for (const auto& [reason, cause] : {std::pair("late", "unknown"), std::pair("", "unknown"),
                                      std::pair("suspended", "device"), std::pair("player_stalled", "device")}) {
    SessionRecord record = make_record(1, 0, 60, 5);
    record.report.last_skip_reason = parse_reported_skip_reason(reason);
    std::string line;
    format_session_record(record, line);
    std::vector<SessionRecord> records;
    parse_session_records(line, [&](const SessionRecord& each) { records.push_back(each); });
    const AudienceJson incident = make_report(records, 1)["fan"]["sessions"].at(0)["incidents"].at(0);
    EXPECT_EQ(incident["cause"], cause) << reason;
    EXPECT_EQ(incident["skip_reason"], *reason != '\0' ? AudienceJson(reason) : AudienceJson());
  }
}

TEST(AudienceReportTest, CongestionOverWebSocketIsNoEvidenceOfASlowLink) {
  for (const auto& [transport, rtt_ms, cause] : {std::tuple(SessionTransport::kUdp, 50, "link"),
                                                 {SessionTransport::kWebTransport, 50, "link"},
                                                 {SessionTransport::kWebSocket, 50, "unknown"},
                                                 {SessionTransport::kWebSocket, 900, "link"}}) {
    SessionRecord record = make_record(1, 0, 60, 5);
    record.report.last_skip_reason = parse_reported_skip_reason("congestion");
    record.report.transport = transport;
    record.report.rtt_ms = rtt_ms;
    const AudienceJson fan = make_report({record}, 1)["fan"];
    EXPECT_EQ(fan["sessions"].at(0)["incidents"].at(0)["cause"], cause);
    EXPECT_THAT(fan["findings"].dump(), Not(HasSubstr("slower than the stream")));
  }
}

TEST(AudienceReportTest, PageEscapesText) {
  SessionRecord record = make_record(1, 0, 10);
  record.stream_name = "<script>";
  const std::string page = format_audience_page(make_report({record, make_record(2, 0, 10)}, 1));
  EXPECT_THAT(page, HasSubstr("&lt;script&gt;"));
  EXPECT_THAT(page, Not(HasSubstr("<script")));
}

TEST(AudienceReportTest, EmptyLogGivesZeros) {
  const AudienceJson report = make_audience_report(read_session_logs({"/dev/null"}, 1));
  EXPECT_EQ(report["peak_viewers"], 0);
  EXPECT_THAT(format_audience_page(report), HasSubstr("From 0 records"));
}

TEST(SessionParserTest, ParsingInvertsFormatting) {
  std::string lines = read_file(kSamplePath);
  std::string formatted_lines;
  EXPECT_EQ(parse_session_records(lines, [&](const auto& record) { format_session_record(record, formatted_lines); }),
            0);
  EXPECT_EQ(formatted_lines, read_file(kSamplePath));
}

TEST(SessionParserTest, EveryTruncationKeepsTheWholeLinesAndInventsNoRecord) {
  const std::string text = read_file(kSamplePath);
  for (std::size_t size = 0; size <= text.size(); ++size) {
    std::string lines = text.substr(0, size) + std::string(size % 3, '\0') + "\n" + text;
    int record_count = 0;
    EXPECT_LE(parse_session_records(lines, [&](const SessionRecord&) { ++record_count; }), 1);
    EXPECT_EQ(record_count, std::ranges::count(text.substr(0, size), '}') + 3) << size;
  }
}

TEST(SessionParserTest, InvalidValuesAreDamageAndUnknownFieldsAreNot) {
  const auto count_damage = [](const std::string& member) {
    std::string line = R"({"session":"00000000000000a1","time_ms":1,"token_id":"0000000000000007","transport":"udp",)" +
                       member + "}\r\n";
    return parse_session_records(line.insert(0, "\xEF\xBB\xBF"), [](const SessionRecord&) {});
  };
  for (const char* member : {R"("later":1.5)", R"("later":"x")", R"("end":"later")"})
    EXPECT_EQ(count_damage(member), 0);
  for (const char* member : {R"("age_ms":-1)", R"("age_ms":4294967296)", R"("age_ms":"1")", R"("stream":"<b>")",
                             R"("token_id":"7")", R"("later":{"age_ms":1})", R"("address":"x:1")"}) {
    EXPECT_EQ(count_damage(member), 1) << member;
  }
}

TEST(LogReaderTest, ReadsLinesAcrossChunksOfAPlainOrCompressedFile) {
  std::string lines;
  for (std::uint64_t id = 0; id < 20'000; ++id)
    format_session_record(make_record(Random(id).draw_bits(), 0, 60), lines);
  for (const char* mode : {"wT", "w1"}) {
    gzFile file = gzopen(make_path().c_str(), mode);
    gzputs(file, (lines + R"({"session":"00)").c_str());
    gzclose(file);
    const SessionLogs logs = read_session_logs({make_path()}, 3);
    EXPECT_EQ(logs.sessions.periods.size(), 20'000);
    EXPECT_EQ(logs.damaged_line_count, 1);
  }
  std::filesystem::remove(make_path());
}

TEST(LogReaderTest, RefusesAMissingFileADirectoryAndOtherData) {
  for (const char* path : {"/missing", "/docs", "/README.md"})
    EXPECT_THROW(read_session_logs({kSamplePath, BRAIDCAST_SOURCE_DIRECTORY + std::string(path)}, 2), UserError)
        << path;
}

}  // namespace
}  // namespace braidcast
