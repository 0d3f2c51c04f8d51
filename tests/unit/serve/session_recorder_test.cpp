#include "serve/session_recorder.h"

#include <gmock/gmock.h>

namespace braidcast {
namespace {

class SessionRecorderTest : public testing::Test, public SessionSink {
 public:
  void add_record(const SessionRecord& record) override { records_.push_back(record); }

 protected:
  void send_reports(Duration duration, Duration interval, const auto& change_report) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += interval) {
      report_.age_ms += interval / 1ms;
      change_report();
      recorder_.add_report(now_, 0s, connection_, "league/a", report_);
      recorder_.write_due_records(now_);
    }
  }

  std::vector<SessionRecord> records_;
  SessionRecorder recorder_{this};
  const Connection connection_{.id = 1};
  QualityReport report_;
  TimePoint now_{};
};

TEST_F(SessionRecorderTest, SteadyViewerCostsOneRecordPerIntervalAndATimeoutLosesNothing) {
  send_reports(5 * kSessionRecordInterval, 2s, [&] { report_.played_segments += 2; });
  EXPECT_EQ(records_.size(), 5);
  recorder_.remove_connection(now_, connection_.id, ConnectionEnd::kTimeout);
  EXPECT_EQ(records_.back().report, report_);
  EXPECT_EQ(records_.back().end, ConnectionEnd::kTimeout);
}

TEST_F(SessionRecorderTest, SkipsAreWrittenEveryTenSeconds) {
  send_reports(60s, 2s, [&] { ++report_.skipped_segments; });
  EXPECT_EQ(records_.size(), 6);
}

TEST_F(SessionRecorderTest, HeldReportIsWrittenWhenReportsStopAndALaterEndIsNotItsOwn) {
  send_reports(40s, 2s, [&] { report_.played_segments += 2; });
  for (const TimePoint end_time = now_ + 8s; now_ <= end_time; now_ += 100ms) recorder_.write_due_records(now_);
  ASSERT_EQ(records_.size(), 2);
  EXPECT_EQ(records_.back().report, report_);
  recorder_.write_due_records(now_ += 1min);
  recorder_.remove_connection(now_, connection_.id, ConnectionEnd::kTimeout);
  EXPECT_EQ(records_.size(), 2);
}

TEST_F(SessionRecorderTest, ViewerCannotFloodTheLog) {
  send_reports(10s, 1ms, [&] { ++report_.session_id; });
  EXPECT_THAT(records_.size(), testing::AllOf(testing::Ge(30), testing::Le(35)));
}

}  // namespace
}  // namespace braidcast
