// The messages by which a pool learns of its named streams. A publisher asks some seeders for a lease, and the seeders
// compare their catalogs of leases. No lease depends on a wall clock. docs/protocol.md has the byte layouts.
#pragma once

#include "protocol/control_messages.h"

namespace braidcast {

// A stream stays in the catalog for this long after its last publisher was heard, so a restart continues it.
inline constexpr Duration kLeaseDuration = 10min;

// The statement of a stream's key that one of its publishers listens at `endpoint`.
struct Announcement {
  using Extensions = RecordExtensions<32>;

  StreamCertificate certificate;
  Endpoint endpoint;
  Extensions extensions;
  Signature signature{};

  bool operator==(const Announcement&) const = default;
};

void sign_record(Announcement& announcement, const Signer& stream_signer);
// Also verifies the certificate.
[[nodiscard]] bool verify_announcement(const Announcement& announcement, const PublicKey& pool_public_key,
                                       SignatureCache* cache = nullptr);

// From a publisher to a seeder. Authenticated with the stream's control key.
struct LeaseRequest {
  std::uint64_t nonce = 0;
  std::uint64_t cookie = 0;  // From the seeder's latest reply, so that a replay renews no lease.
  Announcement announcement;

  bool operator==(const LeaseRequest&) const = default;
};

enum class LeaseResult : std::uint8_t {
  kGranted,
  kStaleCookie,
  kWrongKey,  // The publisher cannot verify the reply's MAC, so only `nonce` authenticates it.
  kExpiredKey,
  kRevokedKey,
  kReplacedKey,  // The pool carries the stream with a later key.
  kNumberConflict,
  kCatalogFull,
  kNoMemory,     // On this seeder.
  kNoBandwidth,  // For the copies between seeders.
};

// Authenticated with the stream's control key. It is smaller than the request.
struct LeaseReply {
  std::uint64_t nonce = 0;
  std::uint64_t cookie = 0;
  Endpoint source;  // Of the request.
  LeaseResult result = LeaseResult::kGranted;
  std::string conflicting_name;  // With kNumberConflict.
  // With kGranted: the stream's newest certificate, if that replaces a key, and whether that key is still valid.
  std::optional<StreamCertificate> certificate;
  bool accepts_replaced_key = false;

  bool operator==(const LeaseReply&) const = default;
};

// For any result but kGranted and kStaleCookie.
std::string describe_refusal(const LeaseReply& reply);

struct Lease {
  Announcement announcement;
  Duration age{};  // Since the publisher was last heard. At most kLeaseDuration.
  // Ascends in the order in which the pool has admitted its streams. In a conflict, the earlier stream stays.
  std::uint64_t admission_number = 0;

  bool operator==(const Lease&) const = default;
};

struct Contact {
  Endpoint endpoint;
  PoolTag pool_tag = 0;

  bool operator==(const Contact&) const = default;
};

// What the sender of a CatalogMessage knows of one stream.
struct StreamReport {
  enum class State : std::uint8_t {
    kAbsent,  // It has no replica.
    kIdle,    // The stream has ended, or it knows no segment.
    kLive,
    kStopped,  // The stream has not ended, but gets no new segments.
  };

  State state = State::kAbsent;
  bool has_withdrawn_replaced_key = false;
  // In steps of 5%. The first is rounded down, and the second up.
  DataRate rate;
  DataRate admitted_rate;
  bool needs_members = false;  // Its replica knows no member.

  bool operator==(const StreamReport&) const = default;
};

// The sender's own record in one stream, for a seeder that does not carry that stream or knows no member of it.
struct StreamMember {
  MemberRecord record;
  std::optional<DataRate> live_rate;  // Unset unless the stream is live.

  bool operator==(const StreamMember&) const = default;
};

// Between seeders. Authenticated with the pool's control key. A comparison has up to three summaries, in turn.
struct CatalogMessage {
  enum class Kind : std::uint8_t { kFirstSummary, kSecondSummary, kFinalSummary, kLease };
  static constexpr std::uint8_t kMaxContactCount = 3;

  Kind kind = Kind::kFirstSummary;
  std::uint64_t cookie = 0;
  std::uint64_t echoed_cookie = 0;
  PoolTag sender_tag = 0;
  PoolTag recipient_tag = 0;           // 0 for a configured peer.
  std::vector<std::uint32_t> digests;  // In a summary: one for each stream.
  Lease lease;                         // With kLease.
  std::vector<Contact> contacts;       // In a summary: the seeders that the sender has heard last.
  std::vector<StreamReport> reports;   // One for each digest or for the lease. Release 0.4.0 sends none.
  std::optional<StreamMember> member;

  bool operator==(const CatalogMessage&) const = default;
};

ByteView encode_message(const LeaseRequest& request, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const LeaseReply& reply, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const CatalogMessage& message, const MessageKey& key, MessageBuffer& buffer);
template <>
std::optional<LeaseRequest> decode_control_message(ByteView payload);
template <>
std::optional<LeaseReply> decode_control_message(ByteView payload);
template <>
std::optional<CatalogMessage> decode_control_message(ByteView payload);

}  // namespace braidcast
