// The recorders of the publisher and of a seeder. Each observes one process: a restart takes a new recorder. The driver
// reports all that crosses the node's boundary, at non-decreasing times.
#pragma once

#include <deque>

#include "protocol/node.h"
#include "testbed/check/input_log.h"
#include "testbed/check/record_collector.h"

namespace braidcast {

// The IP bytes of all datagrams of `burst`.
DataSize compute_burst_ip_size(const Burst& burst);

class PublisherRecorder {
 public:
  // `input_log` must outlive the recorder, and have each input before the publisher does.
  PublisherRecorder(RecordCollector& collector, int index, const InputLog& input_log, int stream_index = 0)
      : collector_(collector), input_log_(input_log), record_{.index = index, .stream_index = stream_index} {}

  // Returns whether `burst` has shown for the first time which media a segment holds.
  bool record_sent(const Burst& burst);
  void record_event(TrueTime time, const Event& event);

  [[nodiscard]] PublisherRecord get_record() const;
  // Adds the record to the collector.
  void finish_record() { collector_.get_records().publishers.push_back(get_record()); }

 private:
  struct ObservedSegment : InputLog::Observation {
    bool has_sample = false;
  };

  bool sample_segment(const Part& part);
  // Of the first byte of a live segment, in true time.
  [[nodiscard]] Duration compute_arrival_time(const Commit& commit) const;
  // Returns its offset in the source, or an upper bound if none of its bytes was seen.
  std::int64_t locate_segment(NumberedSegmentRecord& segment, std::int64_t end_offset) const;

  RecordCollector& collector_;
  const InputLog& input_log_;
  PublisherRecord record_;
  const SourceStream& source_ = collector_.get_config(record_.stream_index).source;
  absl::flat_hash_map<SegmentNumber, ObservedSegment> observations_;  // Of each segment that it numbered.
};

class SeederRecorder {
 public:
  SeederRecorder(RecordCollector& collector, const SeederProfile& profile, TrueTime start_time);

  void record_received(const Datagram& datagram, bool is_from_other_site = false);
  // `peer_group` is the destination's viewer group index, kServerPeerGroup or kUnknownViewerPeerGroup.
  void record_sent(TrueTime time, const Burst& burst, int peer_group);
  void record_event(TrueTime time, const Event& event);
  // By the packets that it received; 0 if none was of the last part.
  [[nodiscard]] int get_part_count(StreamNumber stream, SegmentNumber segment) const;
  // From AuditedSeeder. A failed audit voids the claim from its start.
  void record_audit(StreamNumber stream, SegmentNumber segment, bool is_served);

  // Returns the record as if the process ended at `time`.
  [[nodiscard]] SeederRecord get_record(TrueTime time) const;
  // Adds the record to the collector.
  void finish_record(TrueTime time) { collector_.get_records().seeders.push_back(get_record(time)); }

 private:
  struct ReceivedSegment {
    std::vector<PacketMask> missing_packets;  // By part index.
    std::uint64_t last_part_mask = 0;  // Parts that a packet called the last: one, unless a header was corrupted.
  };
  struct SentBurst {
    TrueTime time{};
    DataSize size;
  };

  RecordCollector& collector_;
  SeederRecord record_;
  std::map<StreamNumber, std::map<SegmentNumber, ReceivedSegment>> received_segments_;
  std::deque<SentBurst> sliding_window_;
  DataSize sliding_window_size_;
  TrueTime next_violation_time_ = TrueTime::min();
  std::vector<std::int64_t> sent_bytes_by_second_;
};

}  // namespace braidcast
