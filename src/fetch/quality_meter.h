#pragma once

#include <optional>

#include "common/random.h"
#include "fetch/fetch_state.h"
#include "protocol/node.h"
#include "protocol/quality_report.h"

namespace braidcast {

// Whether `path` has an open connection to a seeder with a session log.
bool takes_reports(const Path& path);

// Measures a viewer's session from the events of its playout, which it passes on, and makes its QualityReports.
class QualityMeter final : public NodeOutput {
 public:
  // `has_sessions` is as in ViewerConfig.
  QualityMeter(std::uint64_t random_seed, bool has_sessions, NodeOutput& output);

  // Dates the following events. The first call begins the session.
  void advance_time(TimePoint now) {
    now_ = now;
    if (session_.start_time == kNever) session_.start_time = now;
  }
  void restart_session(TimePoint now);
  // For a change of the token.
  void begin_period();
  void set_transport(Transport transport);
  // For a seeder's answer. The wait for a stream that has not begun is no part of the startup time.
  void record_stream_state(bool has_begun);
  // See Viewer::report_stall.
  void add_player_stall(Duration duration, bool is_continuation);
  // See Viewer::report_dropped_segment.
  void add_dropped_segment(Duration duration, std::string_view reason);
  // For the refusal that ends the viewer.
  void record_final_refusal(Refusal::Reason reason);

  // Returns a report if one is due and `path` is the sender that gets them. It stays with that sender while
  // `is_usable` holds for it, because each change costs lines in two session logs.
  std::optional<QualityReport> take_due_report(TimePoint now, const Path& path, const FetchState& state,
                                               bool (*is_usable)(TimePoint, const Path&));
  // For a report that is sent now.
  QualityReport take_report(TimePoint now);
  [[nodiscard]] TimePoint get_report_time() const { return session_.report_time; }
  [[nodiscard]] bool has_unreported_skip() const {
    return session_.report.skipped_segments != session_.reported_skip_count;
  }
  // Replaces a recipient that no longer takes reports. Returns false if none of `paths` does.
  bool select_final_recipient(const Paths& paths);
  [[nodiscard]] bool is_recipient(const Path& path) const { return path.get_endpoint() == session_.recipient; }
  // Returns none unless the sender of `path` takes reports.
  [[nodiscard]] std::optional<QualityReport> make_final_report(TimePoint now, const Path& path) const;
  [[nodiscard]] QualityReport make_final_report(TimePoint now) const;

  void send_burst(const Burst& burst) override { output_.send_burst(burst); }
  void emit_event(Event event) override;

 private:
  struct Stalls {
    std::uint32_t count = 0;
    Duration duration{};
  };
  struct LinkSums {
    double sample_count = 0;
    double loss = 0;
    double rtt_ms = 0;
  };
  struct Session {
    QualityReport report;  // Without the fields that make_report derives.
    TimePoint start_time = kNever;
    TimePoint report_time = kDistantPast;
    std::uint32_t reported_skip_count = 0;
    Endpoint recipient;
    bool awaits_stream = false;
    bool has_stream_begun = false;
    Duration played_duration{};
    Duration skipped_duration{};
    TimePoint buffer_end_time = kNever;  // When a player would run out of the contiguous media so far.
    Stalls estimated_stalls;
    Stalls player_stalls;
    LinkSums link_sums;  // Of the period.
  };

  void record_played(const PlayedEvent& event);
  void record_skip(std::uint8_t reason, int segment_count, Duration duration);
  void sample_link(const PathList& senders);
  [[nodiscard]] QualityReport make_report(TimePoint now) const;

  NodeOutput& output_;
  Random random_;
  SessionTransport datagram_transport_;
  SessionTransport transport_ = datagram_transport_;
  TimePoint now_{};
  Session session_;
};

}  // namespace braidcast
