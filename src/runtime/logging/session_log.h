#pragma once

#include <memory>
#include <thread>

#include "serve/session_record.h"

namespace braidcast {

// Appends one JSON object and a line end. docs/audience.md lists the fields.
void format_session_record(const SessionRecord& record, std::string& output);

struct SessionLogSettings {
  std::string path;  // Empty for no log.
  bool has_addresses = false;
};

// The --session-log file. Its own thread formats and writes the records, and reopens the path after a rotation or an
// error. Records that it cannot queue or write are dropped, and later ones restate their totals.
class SessionLog final : public SessionSink {
 public:
  // More than the final reports of the viewers of a seeder with 40 Gbit/s, which may all leave at once. About 9 MB.
  static constexpr std::size_t kMaxQueuedCount = 1 << 16;

  // Throws UserError if the file cannot be opened, or holds other data.
  explicit SessionLog(SessionLogSettings settings);
  // Waits up to 5 s for the queued records.
  ~SessionLog() override;

  void add_record(const SessionRecord& record) override;

  [[nodiscard]] std::uint64_t get_written_count() const;
  [[nodiscard]] std::uint64_t get_dropped_count() const;

 private:
  class Writer;

  std::shared_ptr<Writer> writer_;  // Its thread outlives this object if a write blocks.
  std::thread thread_;
};

}  // namespace braidcast
