#pragma once

#include "protocol/control_messages.h"

namespace braidcast {

// Bounds the signature checks that viewers can cause.
inline constexpr Duration kMinEpochReportInterval = 10ms;

// How far the stream has advanced, according to the publisher's signatures alone.
struct StreamPosition {
  SegmentNumber epoch = 0;  // The highest.
  SegmentNumber previous_epoch_last_segment = 0;
  SegmentNumber next_segment = 0;           // The lowest of `epoch` above all that are known to have begun.
  std::optional<EpochRecord> epoch_record;  // May be that of a lower epoch.
  std::optional<Commit> newest_commit;
  std::optional<IngestRecord> ingest_record;  // That of the highest segment.
  SegmentNumber earlier_segment = 0;          // See Heartbeat. It alone is not verified.
  TimePoint next_epoch_report_time = kDistantPast;

  // Each takes verified input.
  void observe_epoch_record(const EpochRecord& record);
  void observe_ingest_record(const IngestRecord& record);
  void observe_commit(const Commit& commit);

  // Whether `epoch_report` would raise the epoch now, if its MAC and its signatures are valid.
  [[nodiscard]] bool needs_epoch_report(TimePoint now, const EpochReport& epoch_report) const;
  // Takes an authenticated epoch report that it needs, and verifies its records. Returns whether it has raised the
  // epoch.
  bool accept_epoch_report(TimePoint now, const EpochReport& epoch_report, const Verifier& verifier);

  // Returns 0 if there is none.
  [[nodiscard]] SegmentNumber get_newest_published_segment() const;
  [[nodiscard]] SegmentNumber get_newest_commit_segment() const;
  [[nodiscard]] Duration get_target_duration() const {
    return newest_commit ? newest_commit->descriptor.target_duration : kDefaultSegmentDuration;
  }
  [[nodiscard]] SegmentNumber count_segments(Duration duration) const { return duration / get_target_duration(); }
  [[nodiscard]] bool has_stream_ended() const;
  // Sets the signed records that prove `epoch` and the newest commit to a publisher. With `includes_open_segment`, also
  // that of the newest segment, if it is unpublished.
  void add_evidence(Heartbeat& heartbeat, bool includes_open_segment) const;

 private:
  void observe_descriptor(const SegmentDescriptor& descriptor);
  void observe_epoch(SegmentNumber observed_epoch, SegmentNumber previous_segment);
};

}  // namespace braidcast
