#pragma once

#include <memory>

#include "protocol/node.h"
#include "testbed/check/record_collector.h"
#include "testbed/check/request_meter.h"

namespace braidcast {

// Observes one viewer from its join to its end. The driver reports all that crosses the node's boundary, at
// non-decreasing times. Memory grows with skips and sender changes, not with played segments.
class ViewerRecorder {
 public:
  ViewerRecorder(RecordCollector& collector, const ViewerProfile& profile, TrueTime join_time);

  void record_received(TrueTime time, const Datagram& datagram);
  void record_sent(TrueTime time, const Burst& burst);
  void record_event(TrueTime time, const Event& event);

  // Counts IP bytes on their way to the viewer, before its link drops any. Needed with kUnknownViewerPeerGroup only.
  void add_offered_size(DataSize size) { totals_.offered_bytes += size.bytes; }
  // The mean rate of one TCP flow on the viewer's link while it watched.
  void set_tcp_flow_rate(DataRate rate) { tcp_flow_rate_ = rate; }

  // Returns the record as if the viewer ended at `time`.
  [[nodiscard]] ViewerRecord get_record(TrueTime time) const;
  // Adds the record to the collector. After a crash, `planned_end_time` is when the viewer would have exited, or when
  // it restarts with a new recorder; otherwise it equals `time`.
  void finish_record(TrueTime time, TrueTime planned_end_time);
  // Finishes the record, and returns the recorder of the next stream. That one continues the check of the upload caps,
  // and ignores what is still arriving of other streams.
  [[nodiscard]] std::unique_ptr<ViewerRecorder> switch_stream(TrueTime time, const ViewerProfile& profile,
                                                              StreamNumber stream);

 private:
  void record_media(RecordTime time, const Endpoint& sender);
  void record_existence(RecordTime time, SegmentNumber segment);
  void record_clock(TrueTime time, ByteView payload);
  PlayedContentRecord& record_content(TrueTime time, const Segment& segment);
  void record_preroll(TrueTime time, const Segment& segment);
  [[nodiscard]] bool continues_preroll(const std::optional<MediaRange>& media) const;
  void record_play(TrueTime time, const Segment& segment);
  void record_stall(TrueTime time, const MediaRange& media, Duration buffer_duration);
  void extend_played_runs(RecordTime time, SegmentNumber segment);
  [[nodiscard]] SegmentNumber get_last_played_segment() const;

  RecordCollector& collector_;
  const CheckConfig& config_;
  GroupTotals& totals_;
  std::int64_t received_bytes_ = 0;
  std::vector<SenderSpan> open_spans_;  // The latest sender first.
  ViewerRecord record_;
  std::unique_ptr<RequestMeter> request_meter_;
  std::optional<StreamNumber> stream_;    // Set after a switch.
  SegmentNumber last_named_segment_ = 0;  // Most datagrams repeat it.
  SegmentNumber clock_epoch_ = 0;
  StreamTime clock_origin_{};  // What that epoch's clock read at true time 0, by the least delayed recent reading.
  TrueTime clock_reading_time_{};
  std::optional<MediaRange> preroll_media_;  // Of the last preroll segment, if a player can decode it.
  std::optional<std::uint64_t> played_encoder_;
  Duration player_delay_{};  // From media time to presentation, in a player with a 200 ms buffer.
  Duration ingest_delay_{};  // From media time to the signed ingest time, of the last played segment.
  Duration stall_duration_{};
  int active_sender_count_ = 0;
  int added_sender_count_ = 0;
  int removed_sender_count_ = 0;
  double active_sender_seconds_ = 0;
  TrueTime last_sender_change_time_{};
  DataRate tcp_flow_rate_;
};

}  // namespace braidcast
