#include "runtime/logging/log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <regex>

#include "runtime/logging/background_writer.h"

namespace braidcast {
namespace {

// About 10,000 lines. Further lines are discarded and counted.
constexpr std::size_t kMaxQueuedSize = 1 << 20;
// A stalled reader must not prevent the exit.
constexpr Duration kFlushTimeout = 2s;

class BackgroundSink : public spdlog::sinks::base_sink<std::mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {  // NOLINT(readability-identifier-naming)
    if (discarded_count_ > 0) {
      const std::string notice =
          fmt::format("{} log lines were discarded; standard error was not read\n", discarded_count_);
      if (writer_.queue_record(notice)) discarded_count_ = 0;
    }
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (!writer_.queue_record({line.data(), line.size()})) ++discarded_count_;
  }

  void flush_() override { writer_.wait_until_written(kFlushTimeout); }  // NOLINT(readability-identifier-naming)

 private:
  BackgroundWriter writer_{FileDescriptor(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO)), kMaxQueuedSize};
  std::uint64_t discarded_count_ = 0;
};

// Not spdlog's default logger, which writes to standard output and belongs to an embedding application.
// Like the patterns below it is never destroyed, because that application may exit while a viewer logs.
std::shared_ptr<spdlog::logger>& get_logger() {
  static auto& logger =
      *new auto(std::make_shared<spdlog::logger>("braidcast", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  return logger;
}

}  // namespace

std::string sanitize_log_message(std::string_view message) {
  // Bounded repetition, because std::regex recurses once per character. The longest key has 156.
  static const auto& kSecretPattern = *new std::regex(R"((braidcast-[a-z]{1,16}-v[0-9]{1,4}\.)[-\w]{16,2048})");
  // What a space or a line break has split off a key: a long word outside a path, with many letters of both cases.
  static const auto& kFragmentPattern = *new std::regex(
      R"((^|[ "]|\\[nrt])(?=(?:[-_a-z0-9]{0,64}[A-Z]){5})(?=(?:[-_A-Z0-9]{0,64}[a-z]){5})[-\w]{20,512}(?![-\w./]))");
  std::string text;
  for (const char character : message) {
    text += absl::ascii_iscntrl(character) ? absl::CHexEscape({&character, 1}) : std::string{character};
  }
  return std::regex_replace(std::regex_replace(text, kSecretPattern, "$1[redacted]"), kFragmentPattern, "$1[redacted]");
}

void start_logging(std::string_view name) {
  auto logger = std::make_shared<spdlog::logger>(std::string(name), std::make_shared<BackgroundSink>());
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
  get_logger() = std::move(logger);
}

void flush_log() { get_logger()->flush(); }

void write_log(LogLevel level, std::string_view message) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  get_logger()->log(kLevels.at(static_cast<std::size_t>(level)), "{}", sanitize_log_message(message));
}

}  // namespace braidcast
