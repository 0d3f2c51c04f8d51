// The messages that organize the pool: registration, acknowledgements, membership, the clock and epochs. Each ends with
// a MAC under the control key, which every seeder knows. Whatever fences or advances an epoch is therefore also signed
// by the publisher. docs/protocol.md has the byte layouts.
#pragma once

#include "protocol/messages.h"

namespace braidcast {

// The live seeders that hold each published segment, and that any publication needs.
inline constexpr int kMinHolderCount = 3;
// The 30 s of the replication promise, and a margin for the error of the clocks that measure it.
inline constexpr Duration kRetentionMargin = 500ms;
inline constexpr Duration kRetentionDuration = 30s + kRetentionMargin;
// The period of heartbeats from seeders whose failure matters to a quorum.
inline constexpr Duration kFastHeartbeatInterval = 250ms;
// The same for the seeders of a large pool that are not fed.
inline constexpr Duration kSlowHeartbeatInterval = 1s;
// A seeder repeats its heartbeats at most this often to a publisher that is silent.
inline constexpr Duration kOutageProbeInterval = 50ms;
// After a silence this long, a seeder that no publisher has answered yet repeats them at kOutageProbeInterval.
inline constexpr Duration kLongOutageDuration = 1s;
// An older reply describes a state that has passed, as after a pause of either process.
inline constexpr Duration kMaxReplyAge = 2s;

// Shows that a node recently received a message at its address. Only the issuing process can verify it.
struct Cookie {
  TimePoint issue_time{};
  std::uint64_t mac = 0;

  bool operator==(const Cookie&) const = default;
};

[[nodiscard]] Cookie make_cookie(const MacKey& key, TimePoint issue_time, const Endpoint& endpoint,
                                 std::uint64_t session_id);

enum class PublisherActivity : std::uint8_t {
  kNone,       // Unreachable, on standby or without enough seeders.
  kStalled,    // Has enough seeders, but its segments do not reach three of them in time.
  kIdle,       // Able to publish, but without input.
  kIngesting,  // Able to publish, with input.
};

// Random for each publisher process. 0 stands for none.
using StandbyId = std::uint32_t;
// No process has this ID. A primary that delays its first epoch sends it, and seeders pass it to inactive publishers.
inline constexpr StandbyId kStartingPrimaryId = 8;
// The sender's input has ended. A successor with this flag takes over only if it has more of the stream. A standby sets
// it in its own ID if just its last segment lacks a commit, and gives that segment's `standby_end_timestamp`.
inline constexpr StandbyId kEndOfInputFlag = 4;

// Recent segments of the highest known epoch of which a seeder holds a verified copy.
struct Acknowledgements {
  static constexpr SegmentNumber kSegmentCount = 64;

  SegmentNumber newest_segment = 0;
  std::uint64_t mask = 0;  // Bit i stands for `newest_segment` - i.

  void add_segment(SegmentNumber segment);
  [[nodiscard]] bool has_segment(SegmentNumber segment) const;
  bool operator==(const Acknowledgements&) const = default;
};

// Identifies how much of one publisher process's member directory a seeder has received.
struct DirectoryVersion {
  std::uint64_t directory_id = 0;
  std::uint32_t change_count = 0;

  bool operator==(const DirectoryVersion&) const = default;
};

// From a seeder to a publisher. Each restates the seeder's whole state, so any later one replaces a lost one.
struct Heartbeat {
  std::uint64_t session_id = 0;  // Random for each seeder process and route.
  std::uint32_t sequence = 0;    // From 1.
  TimePoint send_time{};
  Cookie cookie;
  std::uint8_t version = kProtocolVersion;  // With any other value, `sequence` and the fields below are not decoded.
  Endpoint advertised_endpoint;
  DataRate upload_cap;
  Duration rtt{};  // Of heartbeats.
  float loss = 0;  // Of heartbeats and their replies, in steps of 1/1000.
  bool is_draining = false;
  bool is_leaving = false;
  bool is_pool_large = false;  // Its member table is full, which a new publisher would learn only later.
  bool is_relay = false;       // It has recently relayed for a seeder that the recipient may not know.
  SegmentNumber epoch = 0;     // The highest known.
  PublisherActivity activity = PublisherActivity::kNone;  // Of the publisher of `epoch`.
  SegmentNumber newest_commit_segment = 0;
  Acknowledgements acknowledgements;
  std::optional<DirectoryVersion> directory_version;  // Asks for the changes since.
  // The signed evidence for `epoch` and `newest_commit_segment`. Omitted towards the publisher of `epoch`.
  std::optional<EpochRecord> epoch_record;
  std::optional<Commit> newest_commit;
  // With `newest_commit`, if known: the time since its ingest began. Without it: for how long the seeder has had the
  // commit of `newest_commit_segment`, at least.
  std::optional<Duration> newest_commit_age;
  // Towards the publisher of `epoch`: a standby that has input. Towards the others: the successor that it has named.
  StandbyId standby_id = 0;
  std::optional<Endpoint> origin;  // The publisher that feeds this seeder. Omitted towards that one.
  ForwardedReports corruption_reports;
  // The evidence for `epoch`, if neither of the other records is, or for a failed publisher's uncommitted segment.
  std::optional<IngestRecord> ingest_record;
  // The same in all sessions of a seeder process. A relayed heartbeat has compute_process_id of it instead, so that a
  // relay cannot pass for the seeder on a direct route.
  std::uint64_t process_token = 0;
  bool is_epoch_stopped = false;             // A viewer or the seeder itself has waited in vain for commits of `epoch`.
  MediaTimestamp standby_end_timestamp = 0;  // Only with kEndOfInputFlag in `standby_id`.
  SiteId site = kDefaultSite;
  PoolTag pool_tag = 0;
  // The publisher copies them into the seeder's record, whether or not it knows them.
  MemberRecord::Extensions member_extensions;
  // While `epoch` is 0: the highest number of an earlier replica or a saved end of this stream, or 0. The key that
  // signed it may be withdrawn, so it has no evidence.
  SegmentNumber earlier_segment = 0;

  bool operator==(const Heartbeat&) const = default;
};

[[nodiscard]] ProcessId compute_process_id(std::uint64_t process_token);

// A seeder knows one member from each bucket of the directory, and so every member of a pool up to this size.
inline constexpr int kDirectoryBucketCount = 128;
inline constexpr int kMaxDirectoryChangeCount = 10;  // In one reply. See compute_directory_page_size.

struct DirectoryChange {
  std::uint8_t bucket_index = 0;
  std::optional<MemberRecord> member;
  bool has_left = false;  // The bucket is empty, and `member` was its last. It may return without reaching a publisher.

  [[nodiscard]] std::size_t get_encoded_size() const { return 2 + (member ? compute_encoded_size(*member) : 0); }
  bool operator==(const DirectoryChange&) const = default;
};

struct DirectoryUpdate {
  DirectoryVersion version;  // After `changes`.
  std::vector<DirectoryChange> changes;
  bool is_partial = false;  // Further changes did not fit.

  bool operator==(const DirectoryUpdate&) const = default;
};

// Without `is_registered` it has no optional field, and is smaller than three times the heartbeat.
struct HeartbeatReply {
  std::uint64_t session_id = 0;  // This and the next two repeat the heartbeat's.
  std::uint32_t sequence = 0;
  TimePoint send_time{};
  Cookie cookie;
  bool is_registered = false;  // If false, the seeder repeats its heartbeat with `cookie`.
  bool is_fed = false;         // The seeder fetches from the publisher.
  Endpoint member_endpoint;    // The address under which the seeder is listed.
  Duration heartbeat_interval{};
  ClockReading clock;  // Its epoch is 0 unless this publisher is active.
  PublisherActivity activity = PublisherActivity::kNone;
  StandbyId standby_id = 0;  // From a standby: its own, if it has input. From the active publisher: its successor's.
  // Segments from `first_pending_segment` to before `next_segment` have begun, and may still be published. A publisher
  // that is not active gives the successor of the newest segment that it holds, or 0, as `next_segment`.
  SegmentNumber first_pending_segment = 0;
  SegmentNumber next_segment = 0;
  std::optional<EpochRecord> epoch_record;  // These two only if the seeder lacks them.
  std::optional<Commit> newest_commit;
  std::optional<DirectoryUpdate> directory_update;
  Duration directory_interval{};     // Above 0 if changes remain after `directory_update`: when to ask for them.
  std::uint16_t fed_count = 0;       // The seeders that share the publisher's link.
  bool needs_relays = false;         // Too few seeders reach it directly to begin an epoch.
  CorruptionFlags corruption_flags;  // Empty with `epoch_record`, whose room they take.
  ProcessId process_id = 0;
  bool is_uplink_limited = false;                // Its link carries no more feeds than `fed_count`.
  bool is_gateway = false;                       // The seeder may fetch from other sites.
  MediaTimestamp standby_end_timestamp = 0;      // Only with kEndOfInputFlag in `standby_id`.
  std::optional<SegmentNumber> missed_timeline;  // Asks for a Notice with each final commit from this timeline on.

  bool operator==(const HeartbeatReply&) const = default;
};

// The bytes that one datagram leaves for the directory changes of `reply`, which has none yet.
[[nodiscard]] std::size_t compute_directory_page_size(HeartbeatReply reply, bool is_relayed);

// Answers a heartbeat with a wrong MAC. It has no MAC itself: only `session_id` authenticates it.
struct HeartbeatRefusal {
  std::uint64_t session_id = 0;
  StreamNumber stream = kDefaultStream;

  bool operator==(const HeartbeatRefusal&) const = default;
};

// From a publisher, unsolicited. A replay has no effect, because the content is signed and never revoked.
struct Notice {
  std::optional<EpochRecord> epoch_record;
  std::optional<Commit> commit;

  bool operator==(const Notice&) const = default;
};

// From a viewer to a seeder whose epoch is below the viewer's. Authenticated with the handshake key. See EpochReporter.
struct EpochReport {
  Claims claims;
  ProcessId recipient = 0;                    // So that it cannot be replayed to another seeder.
  std::optional<Commit> commit;               // The viewer's newest.
  std::optional<IngestRecord> ingest_record;  // If the viewer's epoch is above that of `commit`.

  bool operator==(const EpochReport&) const = default;
};

// Carries a Heartbeat or a HeartbeatReply through a peer, for a seeder that cannot reach the publisher.
struct Relay {
  Endpoint seeder;                            // The source address that the peer saw; unset on the way to the peer.
  std::optional<MemberRecord> seeder_record;  // On the way to the peer, which may have no other source of members.
  Bytes message;
  PoolTag recipient_tag = 0;  // Only on the way to the peer: that of its member record.

  bool operator==(const Relay&) const = default;
};

// From one seeder to another: what it holds, and which of that has under three live holders.
struct Inventory {
  static constexpr int kMaxMemberCount = 8;  // See fit_inventory.

  enum class Kind : std::uint8_t {
    kProbe,      // Gets a reply if its echo is valid, and otherwise a challenge.
    kChallenge,  // Gets a reply if its echo is valid.
    kReply,
  };

  Endpoint sender;  // Both as a publisher lists them. An unset sender stands for the datagram's source.
  Endpoint recipient;
  Kind kind = Kind::kProbe;
  bool needs_records = false;  // No publisher has told the sender of itself or of the other members.
  Cookie cookie;
  std::optional<Cookie> echo;  // The recipient's latest `cookie`. It shows who sent this one, and when.
  SegmentSet segments;         // Of which it has all parts, or which have just left its window.
  SegmentSet under_replicated_segments;
  std::uint8_t group_size = 0;  // The first this many of `members` are to fetch the scarce segments.
  std::vector<MemberRecord> members;
  std::uint16_t clock_id = 0;  // Random for each process of the sender. Only cookies with the same one are ordered.
  PoolTag recipient_tag = 0;   // That of its member record.

  bool operator==(const Inventory&) const = default;
};

// Removes the last members, as far as they would not fit one datagram.
void fit_inventory(Inventory& inventory);

// From a server to a seeder, to measure the sender's link. See UplinkProber and DeliveryMeter.
struct UplinkProbe {
  enum class Kind : std::uint8_t {
    kPadding,
    kRequest,
    kAnswer,
    kNotice,  // To a standby: the active publisher sends requests, and may soon yield.
  };
  static constexpr std::size_t kMinSize = 33;  // Without padding. An answer has none.

  Kind kind = Kind::kPadding;
  std::uint64_t id = 0;      // Random in a request, and repeated in its answer.
  TimePoint arrival_time{};  // In an answer: of the request, on the answering seeder's clock.
  std::size_t padding_size = 0;
  DataSize received_size;  // In an answer to a publisher: the IP bytes from its address so far.

  bool operator==(const UplinkProbe&) const = default;
};

MessageKey derive_control_key(const SeederKey& key);

ByteView encode_message(const Heartbeat& heartbeat, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const HeartbeatReply& reply, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const HeartbeatRefusal& refusal, MessageBuffer& buffer);
ByteView encode_message(const Notice& notice, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const EpochReport& epoch_report, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const Relay& relay, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const Inventory& inventory, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const UplinkProbe& probe, const MessageKey& key, MessageBuffer& buffer);

// As decode_message, for the messages above.
template <typename Message>
std::optional<Message> decode_control_message(ByteView payload);

// Returns std::nullopt unless `payload` is a well-formed `Message` with a valid MAC.
template <typename Message>
std::optional<Message> authenticate_control_message(ByteView payload, const MessageKey& key) {
  std::optional<Message> message = decode_control_message<Message>(payload);
  if (message && !verify_mac(payload, key)) message.reset();
  return message;
}

}  // namespace braidcast
