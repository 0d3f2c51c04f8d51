// The messages between a client, which fetches, and a server, which sends. Viewers and seeders are clients; seeders
// and the publisher are servers. docs/protocol.md has the byte layouts.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "protocol/corruption_flags.h"
#include "protocol/keys.h"
#include "protocol/quality_report.h"
#include "protocol/records.h"
#include "protocol/segment_set.h"
#include "protocol/stream_list_entry.h"

namespace braidcast {

// An address that is not validated gets at most this many times the bytes that came from it.
inline constexpr std::size_t kAmplificationLimit = 3;

// A server copies the low byte of the Hello's nonce into the ID, so that it selects one thread for the handshake and
// the connection.
using ConnectionId = std::uint64_t;

inline constexpr std::uint8_t kProtocolVersion = 4;
// Earlier versions neither send nor accept a Refusal that names the version.
inline constexpr std::uint8_t kFirstNamedVersion = 4;

// Random for each server process, and the same at all of its addresses. 0 stands for none.
using ProcessId = std::uint64_t;

// Starts a connection, or probes a candidate. The server keeps no state for it. Authenticated with the handshake key,
// and padded so that the Welcome, with the members asked for, is at most three times its size.
struct Hello {
  std::uint64_t nonce = 0;
  Claims claims;
  std::uint8_t member_count = 0;  // Up to kMaxWelcomeMemberCount.
  // With any other value, only `refusal_token` is decoded, and the server answers with kUnsupportedVersion.
  std::uint8_t version = kProtocolVersion;
  bool is_playing = false;  // As in a Request. The available rate then includes the failover reserve.
  // From `status`, which is no viewer: it gets members regardless of their caps, and only the rate that is free.
  bool is_survey = false;
  bool is_waiting = false;          // The viewer found no capacity in the pool, and has not been admitted since.
  std::uint32_t refusal_token = 0;  // Unpredictable. A server of any version repeats it in a Refusal.
  // For monitoring: the candidates that a playing viewer probes in turn, or 0 if this is not such a probe.
  std::uint16_t probe_cycle_size = 0;
  // Asks for a StreamList from this name on, instead of a Welcome.
  std::optional<std::string> stream_list_cursor;
};

// A reading of the clock of the publisher of `epoch`, never earlier than the true value. `epoch` is 0 if unknown.
struct ClockReading {
  SegmentNumber epoch = 0;
  StreamTime time{};

  bool operator==(const ClockReading&) const = default;
};

// The condition of a server as a whole.
struct ServerLoad {
  float utilization = 0;  // Committed rates over usable capacity: 0 to 1, in steps of 1/255.
  float excess_loss = 0;  // The loss that clients report beyond that of their other paths: 0 to 0.255, in thousandths.
  bool is_draining = false;
  bool is_saturated = false;    // See kSaturationDuration. Only a Status carries it.
  float capacity_fraction = 1;  // What its link carries of its upload cap: above 0 and up to 1, in steps of 1/255.
  bool is_corrupting = false;   // Many of its viewers have reported corrupt packets.
  // It is short of CPU time, so jobs may wait without a backlog notice.
  bool is_cpu_limited = false;
};

// The utilization up to which a server commits rates to playing viewers.
inline constexpr double kMaxGrantedUtilization = 0.96;

inline constexpr int kMaxWelcomeMemberCount = 8;
inline constexpr Duration kWelcomeLifetime = 30s;
inline constexpr Duration kMaxRetryDelay = 4s;
inline constexpr Duration kMaxHelloAge = 3s;  // An older Hello is not answered.

// Authenticated with the handshake key. `connection_id` is also the address validation cookie: it is valid from the
// Hello's source address for at least kWelcomeLifetime.
struct Welcome {
  std::uint64_t nonce = 0;
  ConnectionId connection_id = 0;
  DataRate upload_cap;
  DataRate available_rate;  // What a new connection could commit now; 0 while full, draining or catching up.
  ServerLoad load;
  ClockReading clock;
  std::optional<Commit> newest_commit;
  std::vector<MemberRecord> members;  // Drawn at random, weighted by upload cap.
  CorruptionFlags corruption_flags;
  // Not 0 if the server is full: the mean time until a viewer without senders may ask again, in steps of 250 ms.
  Duration retry_delay{};
  Duration hello_age{};  // How long the Hello waited at the server; whole milliseconds, up to kMaxHelloAge.
  ProcessId process_id = 0;
  // The newest commit that the server has seen does not end the stream. It may have left the window.
  bool has_open_stream = false;
  std::optional<DataRate> media_rate;            // For a survey. See SegmentWindow::get_media_rate.
  std::optional<StreamCertificate> certificate;  // For a viewer of a named stream.
  bool logs_sessions = false;                    // It asks viewers for QualityReports.
  SiteId site = kDefaultSite;
  PoolTag pool_tag = 0;
};

// Answers a Hello that has a `stream_list_cursor`. Authenticated with the handshake key.
struct StreamList {
  std::uint64_t nonce = 0;
  std::string cursor;                    // That of the Hello.
  std::vector<StreamListEntry> streams;  // Ordered by name.
  bool has_more = false;                 // The last name is the cursor of the next page, which repeats that stream.
};

// Answers a Hello that the server does not accept. The sender may lack a shared key, so only `nonce` authenticates it,
// or `token` with kUnsupportedVersion.
struct Refusal {
  enum class Reason : std::uint8_t {
    kWrongCredential,
    kExpiredToken,
    kWrongRole,
    kUnsupportedVersion,
    kRevokedToken,
    kViewerLimit,
    kUnknownStream,
    kStreamNotInToken,
  };

  std::uint64_t nonce = 0;
  Reason reason = Reason::kWrongCredential;
  StreamNumber stream = kDefaultStream;
  std::uint32_t token = 0;
  std::uint8_t version = kProtocolVersion;  // The server's, or 0 if either side's is below kFirstNamedVersion.
};

// `payload` is the encoded `hello`.
[[nodiscard]] Refusal make_refusal(ByteView payload, const Hello& hello, Refusal::Reason reason);
// Such as "it uses protocol version 5, and this release uses version 4". `peer_version` may be 0, as in a Refusal.
[[nodiscard]] std::string describe_version_mismatch(std::uint8_t peer_version);

using JobId = std::uint16_t;  // Consecutive per connection, with wraparound.

inline constexpr std::uint8_t kCommitPartIndex = 0xFF;
inline constexpr int kMaxPendingJobCount = 64;  // Per connection. The server discards jobs beyond it.
inline constexpr int kMaxRequestJobCount = 38;
inline constexpr int kJobIdWindow = 1024;  // The server ignores an ID that it has seen, or that is this far behind.

// In descending order. All but kLive are the priorities of background jobs, which copy segments between servers.
enum class JobPriority : std::uint8_t {
  kLive,          // For a viewer, or for a seeder at the live edge.
  kFirstCopy,     // The segment lacks holders, and the client is to fetch the part for the other seeders.
  kRequiredCopy,  // The client is to become one of the holders that the segment lacks.
  kJoin,          // Viewers that join the client now need the segment.
  kFallbackCopy,  // Replaces the job of a seeder that is too slow with its first or required copy.
  kSpareCopy,     // Follows all viewer traffic.
};

constexpr bool is_background(JobPriority priority) { return priority != JobPriority::kLive; }
constexpr bool is_restoration(JobPriority priority) {
  return priority == JobPriority::kFirstCopy || priority == JobPriority::kRequiredCopy;
}

// Asks for packets of one part, as one burst. If the server lacks the part, the job waits for it. Packets past the end
// of the segment are ignored. With kCommitPartIndex, it asks for the segment's commit and `packets` is 0.
struct Job {
  JobId id = 0;
  SegmentNumber segment = 0;
  std::uint8_t part_index = 0;
  PacketMask packets = 0;
  Duration send_delay{};      // From the request's arrival; whole milliseconds, up to 65 s.
  Duration deadline_delay{};  // The same. Orders the due jobs of one priority; the job is discarded after it.
  bool is_train = false;      // Its packets leave one by one, as the request's RequestTiming says.
  JobPriority priority = JobPriority::kLive;
};

inline constexpr Duration kMaxTrainInterval{UINT16_MAX};
inline constexpr Duration kMaxOriginAge = 100ms;

// For a client whose link cannot absorb bursts or errors in their timing.
struct RequestTiming {
  // On the clock of Status::send_time_us. Send delays count from it if it is at most kMaxOriginAge before the request's
  // arrival, so that jitter and queueing on the way to the server do not shift them.
  std::optional<std::uint32_t> origin_time_us;
  Duration train_interval{};  // Between the packets of a train; whole microseconds, up to kMaxTrainInterval.
};

// Lets the server recompute the connection's ID and key. Sent until the client has received a Status.
struct ConnectionOpening {
  std::uint64_t nonce = 0;
  Claims claims;
};

// Moves an open connection to the stream that the request names, and to the token of `claims`. The connection keeps its
// key and its grant. Sent until a Status acknowledges it.
struct ConnectionRebinding {
  std::uint64_t proof = 0;  // See compute_rebinding_proof.
  Claims claims;
};

// What the client observes, for the server's capacity estimate and metrics. Losses are in steps of 1/1000.
struct ClientReport {
  float path_loss = 0;         // On this path, over about the last second.
  float other_paths_loss = 0;  // On the client's other paths, over the same time.
  // A viewer reports each segment to one seeder only. ClientConnection turns the new counts into the connection's
  // totals modulo 256, so that a lost request loses none.
  std::uint8_t played_count = 0;
  std::uint8_t skipped_count = 0;
  bool has_corrupt_packet = false;  // A packet of this path failed verification. Only a closing request carries it.
  std::optional<QualityReport> quality;  // Omitted from a request that has no space for it.
};

inline constexpr Duration kConnectionIdleTimeout = 5s;

// Authenticated with the connection key. The server ignores a sequence number that it has seen or that is more than 32
// behind. It applies rates, flags and the report only from the newest request.
struct Request {
  ConnectionId connection_id = 0;
  std::uint32_t sequence = 0;  // From 1. Each datagram has its own, also when it repeats jobs.
  std::optional<ConnectionOpening> opening;
  std::optional<std::uint64_t> address_token;  // From a Challenge.
  DataRate desired_rate;                       // The committed rate that the client asks for.
  DataRate pacing_rate;                        // Spaces bursts whose parts arrived late; 0 for no limit.
  bool needs_status = false;                   // Send a Status now, unless a burst is sent now.
  bool needs_announcements = false;            // Send a Status whenever the holdings change.
  bool is_playing = false;                     // An established viewer, which may use the failover reserve.
  bool is_closing = false;
  ClientReport report;
  absl::InlinedVector<Job, 16> jobs;
  absl::InlinedVector<JobId, 8> canceled_jobs;  // Up to kMaxRequestJobCount.
  std::optional<RequestTiming> timing;
  SegmentNumber known_segment = 0;  // The newest of which the client has an ingest record.
  // Since the viewer last started without senders, in whole milliseconds. Only a request with an opening carries it.
  Duration session_age{};
  Duration viewer_age{};   // The same since the viewer started. Only an opening with a viewer limit carries it.
  DataRate required_rate;  // The part of `desired_rate` for which a full seeder sheds later sessions.
  std::optional<ConnectionRebinding> rebinding;  // Never together with `opening`.
};

// What a server holds, newest first. Only clients with the seeder role receive it.
struct Holdings {
  struct Partial {
    SegmentNumber segment = 0;
    std::uint64_t part_mask = 0;
  };
  static constexpr int kMaxPartialCount = 8;

  SegmentSet published;                     // All parts and the commit.
  absl::InlinedVector<Partial, 3> partial;  // Any other segment of which it has a part.
};

// The newest part that a server holds. `segment` is 0 if it holds none.
struct Edge {
  SegmentNumber segment = 0;
  std::uint8_t part_index = 0;
  bool is_last_part = false;
};

inline constexpr int kStatusJobCount = 8;

// Jobs with more time left than this are served in the order in which they became due. Under strict deadline order, the
// viewers that fetch earliest, who have the worst links, would do all the waiting. A distant viewer needs this long for
// a segment and its repairs, so after a takeover or a stall its oldest segment precedes the newer ones of other
// viewers.
inline constexpr Duration kUrgencyHorizon = 2s;
// A job of at most this size that is due on arrival is a repair. It goes ahead of the queue, so that a backlog delays a
// segment once instead of in every repair round.
inline constexpr int kMaxRepairPacketCount = 8;

// A server counts as saturated once its upload cap has delayed bursts for this long without a pause. The bursts that
// one new part releases take less.
inline constexpr Duration kSaturationDuration = 200ms;
// A job that has waited this long is queued, and not merely behind a few bursts.
inline constexpr Duration kMinBacklog = 30ms;
// While the cap delays a viewer's job, the server sends it a Status after this delay, and then at an interval.
inline constexpr Duration kBacklogNoticeDelay = 50ms;
// Notices take about 1% of a grant.
inline Duration compute_backlog_notice_interval(DataRate committed_rate) {
  constexpr DataSize kSizePerNotice{12'500};
  return std::clamp<Duration>(kSizePerNotice / std::max(committed_rate, DataRate::from_kbps(1)), 100ms, 400ms);
}

// Authenticated with the connection key. It follows the last packet of each burst that completes a job, in the same
// UDP_SEGMENT message, and is also sent alone. It is the only per-client data on the send path.
struct Status {
  std::uint32_t sequence = 0;          // From 1.
  std::uint32_t send_time_us = 0;      // The server's monotonic clock, modulo 2^32.
  std::uint32_t request_sequence = 0;  // The highest received.
  std::uint32_t request_mask = 0;      // Bit i: `request_sequence` - 1 - i was received.
  Duration request_age{};              // Since `request_sequence` arrived.
  Duration backlog{};                  // How long this client's oldest due job has waited, in whole milliseconds.
  ClockReading clock;
  Edge edge;
  DataRate committed_rate;  // Reserved for this client. It is 0 if the server is full; jobs are then discarded.
  DataRate burst_rate;      // What the client may ask for in any 1 s. At most the upload cap.
  ServerLoad load;
  std::uint8_t burst_packet_count = 0;                    // Media packets in this message.
  std::uint8_t burst_job_count = 0;                       // How many of `sent_jobs` this message completes.
  absl::InlinedVector<JobId, kStatusJobCount> sent_jobs;  // The latest jobs that were sent in full, newest first.
  std::optional<Commit> commit;  // That of a commit job; otherwise the newest, once per connection.
  std::optional<Holdings> holdings;
  // A viewer is told of an edge beyond its `known_segment` only together with the proof, which is too large for every
  // Status. The others omit `edge`.
  std::optional<IngestRecord> ingest_record;
  bool omits_edge = false;
  CorruptionFlags corruption_flags;  // Only viewers receive them.
  bool has_new_members = false;      // The pool has just grown.
};

// Answers an authentic Request from a new address, with the connection key. The connection moves to that address when
// a Request from it carries `address_token`.
struct Challenge {
  std::uint64_t address_token = 0;
};

// Answers a Request for an unknown connection. Only `connection_id` authenticates it.
struct Reset {
  ConnectionId connection_id = 0;
  bool is_cpu_limited = false;  // Requests wait for the server, so the client's Hello will too.
  StreamNumber stream = kDefaultStream;
};

// From a viewer that got a corrupt packet from `seeder`, to its other senders. Authenticated with the connection key.
struct CorruptionReport {
  ConnectionId connection_id = 0;
  std::uint32_t sequence = 0;  // That of the connection's next Request. A server accepts only increasing ones.
  Endpoint seeder;
};

MessageKey derive_handshake_key(const Credential& credential);
MessageKey derive_connection_key(const Credential& credential, std::uint64_t nonce, ConnectionId connection_id);
// Shows that the client of that connection has the token of `credential`.
std::uint64_t compute_rebinding_proof(const Credential& credential, ConnectionId connection_id);

using MessageBuffer = ByteArray<kMaxMessageSize>;

// Each writes into `buffer` and returns the written prefix. An authenticated message ends with an 8-byte MAC. Rates
// round down to whole kbit/s, and numbers saturate. A list that is longer than its limit throws std::length_error.
ByteView encode_message(const Hello& hello, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const Welcome& welcome, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const StreamList& list, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const Refusal& refusal, MessageBuffer& buffer);
ByteView encode_message(const Request& request, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const Status& status, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const Challenge& challenge, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const Reset& reset, MessageBuffer& buffer);
ByteView encode_message(const CorruptionReport& report, const MessageKey& key, MessageBuffer& buffer);

// Removes the last members, and for the first one the flags and the rate, until `welcome` may answer a Hello of
// `hello_size` bytes. Returns the encoded message, or an empty view if the rest is still too large.
ByteView encode_welcome_within_limit(Welcome& welcome, std::size_t hello_size, const MessageKey& key,
                                     MessageBuffer& buffer);

// Removes the last streams until `list` may answer a Hello of `hello_size` bytes, and sets `has_more`.
void truncate_stream_list(StreamList& list, std::size_t hello_size);

// Returns std::nullopt unless `payload` is a well-formed `Message`. Does not check the MAC, because the fields may
// select the key: call verify_mac before acting on the result.
template <typename Message>
std::optional<Message> decode_message(ByteView payload);

// Also checks that `payload` names the stream of `key`.
[[nodiscard]] bool verify_mac(ByteView payload, const MessageKey& key);

}  // namespace braidcast
