// Statements that the publisher signs one by one, so that any node can forward them.
#pragma once

#include <optional>

#include "common/endpoint.h"
#include "protocol/group_position.h"
#include "protocol/part.h"
#include "protocol/pool_tag.h"

namespace braidcast {

struct SegmentFlags {
  bool starts_with_keyframe = false;  // A player can start here.
  bool is_discontinuity = false;      // Timestamps do not continue from the previous segment.
  bool is_end_of_stream = false;
  bool is_video_paused = false;  // Its keyframe is that of another stream, so it is no start for the video.
  bool is_unverified = false;    // Its transport cannot show every loss, as with plain UDP.
  // Its feed's timestamps have stopped or jumped within the longest lag of a copy, so they cannot show one.
  bool has_irregular_timestamps = false;
  bool is_delay_declared = false;  // An operator has stated the delay of its feed.
  bool is_feed_start = false;      // Its publisher was already waiting when the feed began with this segment.

  bool operator==(const SegmentFlags&) const = default;
};

inline constexpr Duration kMaxCommitDuration{UINT32_MAX};

// The low 32 bits of a 90 kHz decoding timestamp. 0 stands for none.
using MediaTimestamp = std::uint32_t;

// Names a run: a sequence of published bytes without a known hole. A loss, a new sender or an unproven takeover begins
// another. 0 stands for none.
using RunId = std::uint64_t;
// Derives from the name that an operator has given to a broadcast. 0 stands for none.
using BroadcastId = std::uint32_t;

// The source media that is missing between two bytes.
struct Gap {
  Duration duration{};  // The best estimate, which is within the bounds.
  Duration min_duration{};
  std::optional<Duration> max_duration;  // Absent if unknown.

  bool operator==(const Gap&) const = default;
};

// Sums the uncertainty of all gaps before a segment, so that the difference of two bounds what lies between them.
struct PositionError {
  Duration max_excess{};  // By how much the estimates may exceed the truth.
  Duration max_deficit{};
  std::uint16_t unbounded_count = 0;  // The gaps without a maximum, modulo 2^16.

  void add_gap(const Gap& gap) {
    max_excess += gap.duration - gap.min_duration;
    max_deficit += gap.max_duration.value_or(gap.duration) - gap.duration;
    if (!gap.max_duration) ++unbounded_count;
  }
  bool operator==(const PositionError&) const = default;
};

// States that the ingest of a segment has begun. It may never be published.
struct IngestRecord {
  SegmentDescriptor descriptor;
  Signature signature{};

  bool operator==(const IngestRecord&) const = default;
};

// What precedes a segment, for a viewer or a successor that did not receive the earlier commits.
struct StreamHistory {
  SegmentNumber ended_timeline = 0;     // Of the stream that ended before this timeline began, or 0.
  Duration ended_position{};            // The end of that stream.
  Duration resume_position{};           // Where the input last resumed after a pause on this timeline, or 0.
  Duration previous_resume_position{};  // The same for the pause before that one.
  Duration ended_offset{};              // Grows by each earlier stream's length. 0 if none led up to the ended one.
  std::uint8_t pause_count = 0;         // On this timeline, modulo 256.

  bool operator==(const StreamHistory&) const = default;
};

// What a transport without a buffer says about the delay of a live feed. Both are keyed digests, and 0 stands for none.
struct FeedIdentity {
  std::uint32_t flow = 0;      // Of the UDP sender and destination. All receivers of one flow have one delay.
  std::uint32_t datagram = 0;  // Of the numbered RTP packet with which a segment begins, which no loop repeats.

  [[nodiscard]] bool has_flow(std::uint32_t other_flow) const { return flow != 0 && flow == other_flow; }
  bool operator==(const FeedIdentity&) const = default;
};

// States that a segment is published.
struct Commit {
  using Extensions = RecordExtensions<24>;

  SegmentDescriptor descriptor;
  Duration ingest_duration{};  // From the first byte until the segment was finished.
  Duration commit_delay{};     // From then until it was published. Both are at most kMaxCommitDuration.
  std::uint32_t media_size = 0;
  Duration duration{};  // In media time. At most kMaxCommitDuration.
  MediaDigest digest = 0;
  MediaDigest previous_digest = 0;  // Of the segment whose bytes it continues, or 0.
  SegmentFlags flags;
  GroupPosition group;
  MediaTimestamp end_timestamp = 0;  // Estimates a gap, and never proves continuity.
  StreamHistory history;
  RunId run = 0;
  RunId previous_run = 0;    // From which `run` branched off. On a new timeline, one that it does not repeat.
  std::uint64_t offset = 0;  // Of its first byte in the run. That of a file's run counts from the file's start.
  PositionError position_error;
  Duration ingest_delay{};             // Its ingest time minus its broadcast time. May be negative.
  std::uint32_t head_digest = 0;       // See media_digest.h.
  std::uint64_t file_fingerprint = 0;  // 0 for live input.
  BroadcastId broadcast_id = 0;
  FeedIdentity feed;  // Empty if it has a file fingerprint.
  Signature signature{};
  Extensions extensions;

  [[nodiscard]] std::uint64_t get_end_offset() const { return offset + media_size; }
  [[nodiscard]] Duration get_end_position() const { return descriptor.position + duration; }
  // Whether its first byte follows the last of `previous`.
  [[nodiscard]] bool continues_segment(const Commit& previous) const {
    return previous_digest == previous.digest && descriptor.position == previous.get_end_position();
  }
  bool operator==(const Commit&) const = default;
};

// States that a seeder belongs to the pool.
struct MemberRecord {
  using Extensions = RecordExtensions<80>;  // A host name of 64 bytes and a port leave 12.

  Endpoint endpoint;
  DataRate upload_cap;      // Whole kbit/s on the wire.
  StreamTime issue_time{};  // A later record for the same endpoint replaces an earlier one.
  Signature signature{};
  SiteId site = kDefaultSite;
  PoolTag pool_tag = 0;
  Extensions extensions;                 // The seeder's own, from its Heartbeat.
  StreamNumber stream = kDefaultStream;  // Set by sign_record.

  bool operator==(const MemberRecord&) const = default;
};

// States that a publisher became active.
struct EpochRecord {
  using Extensions = RecordExtensions<16>;

  SegmentNumber epoch = 0;
  SegmentNumber previous_epoch_last_segment = 0;
  Signature signature{};
  Extensions extensions;
  StreamNumber stream = kDefaultStream;  // Set by sign_record.

  bool operator==(const EpochRecord&) const = default;
};

// On the wire.
inline constexpr std::size_t kMaxDescriptorSize = 55 + SegmentDescriptor::Extensions::kMaxSize;
inline constexpr std::size_t kMaxCommitSize =
    267 + SegmentDescriptor::Extensions::kMaxSize + Commit::Extensions::kMaxSize;
inline constexpr std::size_t kMaxEpochRecordSize = 85 + EpochRecord::Extensions::kMaxSize;
inline constexpr std::size_t kMinMemberRecordSize = 107;
inline constexpr std::size_t kMaxMemberRecordSize = kMinMemberRecordSize + MemberRecord::Extensions::kMaxSize;
constexpr std::size_t compute_encoded_size(const MemberRecord& member) {
  return kMinMemberRecordSize + member.extensions.size;
}

// Returns the `group` of `commit`, from the last commit before it, if the publisher knows one. A new timeline starts
// with at least `min_discontinuity_count`.
GroupPosition compute_group_position(const std::optional<Commit>& previous, const Commit& commit,
                                     std::uint32_t min_discontinuity_count = 0);
// The same for its `history`.
StreamHistory compute_stream_history(const std::optional<Commit>& previous, const Commit& commit);
// Returns the length of all streams from that of `earlier` up to that of `later`, which is not included. Returns
// std::nullopt if the histories show that a stream in between has begun without the end of its predecessor.
std::optional<Duration> measure_ended_streams(const Commit& earlier, const Commit& later);

// A descriptor must name the stream of `signer`. A record of another stream than that of `verifier` is invalid.
void sign_record(IngestRecord& record, const Signer& signer);
void sign_record(Commit& commit, const Signer& signer);
void sign_record(MemberRecord& member, const Signer& signer);
void sign_record(EpochRecord& record, const Signer& signer);
[[nodiscard]] bool verify_record(const IngestRecord& record, const Verifier& verifier);
[[nodiscard]] bool verify_record(const Commit& commit, const Verifier& verifier);
[[nodiscard]] bool verify_record(const MemberRecord& member, const Verifier& verifier);
[[nodiscard]] bool verify_record(const EpochRecord& record, const Verifier& verifier);

// The packet count of a segment, manifests included. An empty segment is one manifest.
constexpr int compute_packet_count(std::size_t media_size) {
  const std::size_t part_count = media_size == 0 ? 1 : (media_size + kPartMediaSize - 1) / kPartMediaSize;
  return static_cast<int>(part_count + (media_size + kPacketMediaSize - 1) / kPacketMediaSize);
}

}  // namespace braidcast
