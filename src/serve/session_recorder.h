#pragma once

#include <absl/container/flat_hash_map.h>

#include "serve/connection.h"
#include "serve/session_record.h"

namespace braidcast {

// A report that shows nothing new is written this rarely. It is lost only if its viewer and its seeder both crash.
inline constexpr Duration kSessionRecordInterval = 2min;

// Keeps the newest QualityReport of each connection, and selects those that go to the session log.
class SessionRecorder {
 public:
  // With a null `sink`, it keeps nothing.
  explicit SessionRecorder(SessionSink* sink) : sink_(sink) {}
  SessionRecorder(const SessionRecorder&) = delete;
  SessionRecorder& operator=(const SessionRecorder&) = delete;
  ~SessionRecorder();

  [[nodiscard]] bool has_sink() const { return sink_ != nullptr; }
  void add_report(TimePoint now, Duration unix_time_offset, const Connection& connection, std::string_view stream_name,
                  const QualityReport& report);
  // For the last report of a connection that has already ended.
  void add_late_record(Duration unix_time, SessionRecord record);
  void remove_connection(TimePoint now, ConnectionId id, ConnectionEnd end);
  // Writes the held reports that no later one has replaced in time. It needs no timeout of its own, because a
  // connection that is in use causes many.
  void write_due_records(TimePoint now);

 private:
  struct Entry {
    SessionRecord record;
    bool is_written = true;
    bool has_new_state = false;     // Since the last write, a period has begun or ended, or playing has begun.
    bool has_new_incident = false;  // The same for a skip or a stall.
    TimePoint report_time = kDistantPast;
    TimePoint write_time = kDistantPast;
    EventBudget write_budget;
  };

  void try_write(TimePoint now, Entry& entry);

  SessionSink* sink_;
  absl::flat_hash_map<ConnectionId, Entry> entries_;
  TimePoint scan_time_ = kDistantPast;
};

}  // namespace braidcast
