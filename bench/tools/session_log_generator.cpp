// Writes the session logs of a synthetic match, to time `audience-report`. It prints the true totals as JSON.
// Usage: session_log_generator DIRECTORY FAN_COUNT MINUTES
#include <fmt/core.h>

#include <fstream>
#include <vector>

#include "common/random.h"
#include "runtime/logging/session_log.h"
#include "serve/session_recorder.h"

namespace braidcast {
namespace {

constexpr std::size_t kSeederCount = 240;
constexpr std::uint64_t kStreamCount = 50;
constexpr std::int64_t kStartTimeMs = 1'800'000'000'000;
constexpr int kFinalRecordCount = 6;  // One for each sender.

class MatchWriter {
 public:
  explicit MatchWriter(const std::string& directory) {
    for (std::size_t index = 0; index < kSeederCount; ++index)
      files_.emplace_back(fmt::format("{}/seeder{}.jsonl", directory, index)).exceptions(std::ios::failbit);
  }

  // A fifth of the fans have a link that skips, and a report goes to another seeder after a tenth of the intervals.
  void write_session(std::uint32_t duration_s) {
    const bool has_poor_link = random_.draw_fraction() < 0.2;
    const std::uint64_t stream = random_.draw_fraction() < 0.6 ? 0 : random_.draw_bits() % kStreamCount;
    SessionRecord record{.token_id = random_.draw_bits(), .stream_name = fmt::format("league/match{}", stream)};
    QualityReport& report = record.report;
    const double transport = random_.draw_fraction();
    report = {.session_id = random_.draw_bits(),
              .transport = transport < 0.6   ? SessionTransport::kWebTransport
                           : transport < 0.9 ? SessionTransport::kWebSocket
                                             : SessionTransport::kUdp};
    const std::int64_t start_time_ms = kStartTimeMs + draw_count(600'000);
    const auto write_record = [&] {
      record.unix_time_ms = start_time_ms + report.age_ms;
      line_.clear();
      format_session_record(record, line_);
      files_[seeder_index_] << line_;
    };
    write_record();
    report.startup_ms = 600 + draw_count(700) + draw_count(has_poor_link ? 4000 : 700);
    report.mean_loss_ppm = report.loss_ppm = draw_count(has_poor_link ? 90'000 : 9000);
    report.mean_rtt_ms = report.rtt_ms = 10 + draw_count(has_poor_link ? 300 : 60);
    constexpr auto kIntervalS = static_cast<std::uint32_t>(kSessionRecordInterval / 1s);
    for (std::uint32_t elapsed_s = 1; elapsed_s <= duration_s; elapsed_s += kIntervalS) {
      report.age_ms = report.startup_ms + elapsed_s * 1000;
      if (has_poor_link && elapsed_s > 1 && random_.draw_fraction() < 0.2) ++report.skipped_segments;
      report.skipped_ms = report.skipped_segments * 1000;
      report.played_segments = elapsed_s - report.skipped_segments;
      report.played_ms = report.played_segments * 1000;
      write_record();
      if (random_.draw_fraction() > 0.1) continue;
      seeder_index_ = draw_count(kSeederCount);
      write_record();
    }
    report.is_final = true;
    for (int index = 0; index < kFinalRecordCount; ++index, seeder_index_ = draw_count(kSeederCount)) write_record();
    played_count += report.played_segments;
    skipped_count += report.skipped_segments;
  }

  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;

 private:
  std::uint32_t draw_count(std::uint32_t limit) { return static_cast<std::uint32_t>(random_.draw_bits() % limit); }

  Random random_{1};
  std::vector<std::ofstream> files_;
  std::size_t seeder_index_ = 0;
  std::string line_;
};

}  // namespace
}  // namespace braidcast

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) throw std::invalid_argument("usage: session_log_generator DIRECTORY FAN_COUNT MINUTES");
  braidcast::MatchWriter writer(arguments[1]);
  const int fan_count = std::stoi(arguments[2]);
  for (int index = 0; index < fan_count; ++index) writer.write_session(std::stoi(arguments[3]) * 60 + 1);
  fmt::print(R"({{"unique_tokens": {}, "played_segments": {}, "skipped_segments": {}}})"
             "\n",
             fan_count, writer.played_count, writer.skipped_count);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
