// What the recorders observe at the boundaries of nodes. Records are plain data: check_promises takes them from any
// number of threads, processes and machines, and its result does not depend on their order.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/events.h"
#include "testbed/check/media_range.h"

namespace braidcast {

// The true clock: the time since the start of the scenario's stream. It is negative before that.
using TrueTime = Duration;
// The same in the resolution of stored records.
using RecordTime = std::chrono::duration<std::int32_t, std::milli>;
inline constexpr RecordTime kNoRecordTime{1'000'000'000};  // Later than any run, with room for arithmetic.

constexpr RecordTime to_record_time(TrueTime time) {
  return std::chrono::floor<RecordTime>(std::min<TrueTime>(time, kNoRecordTime));
}

enum class Promise : std::uint8_t { kIntegrity, kDeadline, kReplication, kUploadCap, kLiveEdge, kRecovery };
inline constexpr std::array kPromiseNames{"integrity",  "deadline",  "replication",
                                          "upload_cap", "live_edge", "recovery"};

struct Violation {
  RecordTime time{};
  Promise promise = Promise::kIntegrity;
  std::string detail;
  std::string impossibility;  // A proof that no protocol could have kept the promise, or empty.

  auto operator<=>(const Violation&) const = default;
};

// Counts all violations and keeps the earliest of each promise.
struct ViolationLog {
  static constexpr std::size_t kMaxExampleCount = 10;  // Per promise.

  std::array<std::int64_t, kPromiseNames.size()> counts{};
  std::array<std::int64_t, kPromiseNames.size()> impossible_counts{};  // Those of `counts` that have an impossibility.
  std::vector<Violation> examples;                                     // Sorted.

  void add_violation(Promise promise, RecordTime time, std::string detail, std::string impossibility = {});
  void add_log(const ViolationLog& other);
};

// One segment to which a publisher gave a number.
struct NumberedSegmentRecord {
  SegmentNumber segment = 0;
  SegmentNumber epoch = 0;
  SegmentNumber previous_epoch_last_segment = 0;
  // By the bytes that the publisher sent; empty if it sent none of the source's. Until the segment is published, it is
  // taken to end with the encoder's segment.
  MediaRange media;
  RecordTime publish_time = kNoRecordTime;
  Sha256Digest media_sha256{};
  std::int64_t size_bytes = 0;
  RecordTime number_time{};         // When it got its number.
  RecordTime signed_ingest_time{};  // It counts only for a file.
};

// One publisher process, from its start to its end.
struct PublisherRecord {
  std::vector<NumberedSegmentRecord> segments;
  std::int64_t sent_bytes = 0;
  int index = 0;                           // 0 for the primary, 1 for the standby.
  RecordTime finish_time = kNoRecordTime;  // When it exited by itself, as at the end of the stream.
  std::vector<MediaRange> input_ranges;    // What the testbed fed to it. None has a hole.
  int stream_index = 0;
};

struct SeederProfile {
  int index = 0;  // Among all seeders. A restarted seeder keeps it.
  int group_index = 0;
  Endpoint endpoint;
  DataRate upload_cap;
  DataRate uplink_rate;
  float loss = 0;    // Of its link, from 0 to 1.
  RecordTime rtt{};  // Its link's part of each round trip.
};

// A seeder received every packet of the segment, claimed to hold it, and failed no audit of it.
struct HoldingRecord {
  SegmentNumber segment = 0;
  RecordTime start_time{};
  RecordTime end_time = kNoRecordTime;
  int stream_index = 0;
};

// One seeder process, from its start to its end.
struct SeederRecord {
  SeederProfile profile;
  RecordTime start_time{};
  RecordTime end_time{};
  std::vector<HoldingRecord> holdings;
  std::int64_t audit_count = 0;
  std::int64_t refuted_claim_count = 0;
  std::vector<std::uint32_t> sent_kilobytes;  // To everyone, in each whole second of the true clock from 0.
  std::map<int, std::int64_t> sent_bytes_by_peer_group;
  std::map<int, std::int64_t> remote_packet_counts;  // The media packets from other sites, by stream index.
};

// Peer groups besides the indexes of the viewer groups.
inline constexpr int kServerPeerGroup = -1;
inline constexpr int kUnknownViewerPeerGroup = -2;  // Split among the groups by their viewers' offered bytes.

struct ViewerProfile {
  int index = 0;  // Among all viewers. A restarted viewer keeps it.
  int group_index = 0;
  DataRate downlink_rate;
  float loss = 0;    // Of its link and a mean path, from 0 to 1.
  RecordTime rtt{};  // Of its link and a mean path.
  int tcp_flow_count = 0;
  float path_loss = 0;  // This and the next are those of the mean path alone.
  RecordTime path_rtt{};
  int stream_index = 0;  // Each switch begins another record.
  bool follows_switch = false;
  bool releases_early = false;  // Its player presents the first segment at its deadline.
};

// Consecutive segment numbers.
struct SegmentRun {
  SegmentNumber first = 0;
  std::uint32_t count = 0;
};

// The first datagram that named this segment to a viewer. A run of played segments has one entry, for its first segment
// and with the earliest time of any.
struct KnownSegment {
  SegmentNumber segment = 0;
  RecordTime learn_time{};
};

struct SkipRecord {
  SegmentNumber segment = 0;
  RecordTime report_time{};
  SkipReason reason = SkipReason::kIncomplete;
  Duration duration{};
  SegmentNumber previous_played_segment = 0;
};

// A GapEvent.
struct GapRecord {
  SegmentNumber segment = 0;
  Duration min_duration{};
  std::optional<Duration> max_duration;
  SegmentNumber previous_played_segment = 0;
};

// A period in which one seeder sent media to a viewer.
struct SenderSpan {
  Endpoint sender;
  RecordTime first_time{};
  RecordTime last_time{};
  RecordTime reassign_time = kNoRecordTime;  // The first ReassignedEvent after `last_time`.
  std::uint32_t packet_count = 0;
};

// The media packets that one seeder delivered to a traced viewer in one kTraceInterval.
struct TraceSample {
  RecordTime start_time{};
  Endpoint sender;
  int packet_count = 0;
};
inline constexpr RecordTime kTraceInterval{250};

// One viewer, from its join to its end.
// A LiveDelayEvent.
struct LiveDelayRecord {
  TrueTime time{};
  Duration live_delay{};
};

struct ViewerRecord {
  ViewerProfile profile;
  RecordTime join_time{};
  RecordTime end_time{};
  RecordTime planned_end_time{};  // Later than `end_time` after a crash; what it missed counts as skipped.
  RecordTime first_play_time = kNoRecordTime;
  RecordTime first_preroll_time = kNoRecordTime;
  bool continues_preroll = false;  // Its preroll has all source bytes from a keyframe to its first played segment.
  RecordTime last_send_time{};
  std::vector<KnownSegment> known_segments;  // Ascending.
  std::vector<SegmentRun> played_runs;       // Ascending.
  std::vector<SkipRecord> skips;
  std::vector<GapRecord> gaps;
  std::vector<LiveDelayRecord> live_delays;
  std::vector<SenderSpan> sender_spans;
  std::vector<TraceSample> trace;  // Only for the first few viewers.
  RecordTime stall_duration{};
  std::int32_t sender_change_count = 0;
  float tcp_share_ratio = 0;  // 0 without TCP flows.

  // The last that it reported before `ingest_time`, or else `default_delay`.
  [[nodiscard]] Duration find_live_delay(TrueTime ingest_time, Duration default_delay) const;
};

// Sums over the viewers of one group.
struct GroupTotals {
  std::int64_t played_bytes = 0;
  std::int64_t offered_bytes = 0;
  std::map<int, std::int64_t> active_sender_counts;  // The number of played segments by the count of active senders.
  std::map<int, std::int64_t> live_delay_counts;     // The same by their live delay in milliseconds.
};

// One content that viewers played under one segment number.
struct PlayedContentRecord {
  SegmentNumber segment = 0;
  SegmentNumber epoch = 0;
  Sha256Digest media_sha256{};
  TrueTime earliest_play_time{};
  TrueTime latest_play_time{};
  std::int64_t play_count = 0;
  std::int64_t late_play_count = 0;  // By the ingest time in the commit. These are already in the ViolationLog.
  SegmentNumber previous_epoch_last_segment = 0;
  // Without servers' records: the earliest that any viewer's clock readings give, or kNoRecordTime.
  RecordTime estimated_deadline = kNoRecordTime;
  // The first occurrence of its bytes, and absent unless they are consecutive bytes of the source. Without a source, by
  // its commit.
  std::optional<MediaRange> media;
  Duration target_duration = kDefaultSegmentDuration;
  bool is_end_of_stream = false;
  int stream_index = 0;
};

enum class NodeRole : std::uint8_t { kPublisher, kSeeder, kViewer };

// A fault as it was applied to one node.
struct FaultRecord {
  enum class Effect : std::uint8_t {
    kDown,      // kill, stop, pause, partition, and set_link with 100% loss.
    kIsolated,  // isolate_from_publisher.
    kDegraded,  // set_link, corrupt and rebind.
    kFeedLost,  // lose_feed.
    kSplit,     // split.
  };
  enum class ProcessState : std::uint8_t { kEnded, kPaused, kRunning };

  RecordTime start_time{};
  RecordTime end_time = kNoRecordTime;
  NodeRole role = NodeRole::kSeeder;
  int index = 0;  // That of the node's profile.
  Effect effect = Effect::kDown;
  std::optional<DataRate> link_rate;  // From set_link: a seeder's uplink, or a viewer's downlink.
  std::optional<float> loss;          // From set_link. A viewer's includes that of a mean path.
  ProcessState process_state = ProcessState::kPaused;
  std::optional<float> corrupt_ratio;  // From corrupt.
  std::optional<RecordTime> rtt;       // From set_link. A viewer's includes that of a mean path.
  int site_index = 0;
  int stream_index = 0;  // Of a publisher.
};

struct RunRecords {
  std::vector<PublisherRecord> publishers;
  std::vector<SeederRecord> seeders;
  std::vector<ViewerRecord> viewers;
  std::vector<FaultRecord> faults;
  std::vector<PlayedContentRecord> contents;
  std::map<int, GroupTotals> group_totals;
  ViolationLog violations;  // Those that a recorder can decide alone.
  // Only without servers' records: the media of the commits that viewers received before their first play.
  std::map<SegmentNumber, MediaRange> announced_media;

  void add_records(RunRecords other);
  void add_announced_media(SegmentNumber segment, const MediaRange& media);
};

// Returns the records of each stream by its index. All have every seeder, with that stream's holdings.
std::vector<RunRecords> split_by_stream(RunRecords records, std::size_t stream_count);

}  // namespace braidcast
