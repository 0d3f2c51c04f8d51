// The control messages that revoke tokens and count their viewers. docs/protocol.md has the byte layouts.
#pragma once

#include "protocol/control_messages.h"

namespace braidcast {

// The issuer's statement that some tokens are revoked. It never expires.
struct Revocation {
  static constexpr int kMaxTokenCount = 128;  // This many fit one datagram.

  IssuerCertificate certificate;
  std::vector<std::uint64_t> token_ids;
  Signature signature{};

  // Equal for equal `token_ids`.
  [[nodiscard]] std::uint64_t compute_hash() const;
  bool operator==(const Revocation&) const = default;
};

Revocation sign_revocation(const IssuerKey& key, std::span<const std::uint64_t> token_ids);
// `verifier` has the publisher's public key.
[[nodiscard]] bool verify_record(const Revocation& revocation, const Verifier& verifier);
Bytes encode_revocation(const Revocation& revocation);
std::optional<Revocation> decode_revocation(ByteView bytes);

// Equal for two nodes that have the same revocations, in any order.
struct RevocationSummary {
  std::uint32_t count = 0;
  std::uint64_t hash_sum = 0;

  bool operator==(const RevocationSummary&) const = default;
};

// Authenticated with derive_revocation_key, so that strangers cannot make a server verify signatures.
struct RevocationMessage {
  enum class Kind : std::uint8_t {
    kAnnouncement,  // Gets a kSummary if the summaries differ.
    kSummary,
    kRequest,  // For the entry at `index` of the recipient's log. Padded to a third of the largest kEntry.
    kEntry,
    kSubmission,  // From the issuer. Gets one of the next two, with the same `index`.
    kAccepted,
    kSaved,  // The revocation is on the sender's disk.
  };

  Kind kind = Kind::kAnnouncement;
  RevocationSummary summary;  // The sender's.
  std::uint64_t index = 0;
  Revocation revocation;  // Only in a kEntry and a kSubmission.

  bool operator==(const RevocationMessage&) const = default;
};

MacKey derive_revocation_key(const Secret& issuer_secret);
ByteView encode_message(const RevocationMessage& message, const MacKey& key, MessageBuffer& buffer);
template <>
std::optional<RevocationMessage> decode_control_message(ByteView payload);

// One connection of a viewer whose token has a viewer limit.
struct ViewerActivity {
  std::uint64_t token_id = 0;
  std::uint32_t viewer_id = 0;
  std::uint8_t viewer_limit = 0;
  StreamTime start_time{};    // Of the viewer's session, so that all counters order viewers alike.
  StreamTime request_time{};  // Of its latest request.

  bool operator==(const ViewerActivity&) const = default;
};

// From a seeder to the one that counts these tokens' viewers. Authenticated with the control key.
struct ViewerReport {
  static constexpr int kMaxEntryCount = 41;  // This many fit one datagram.

  bool is_reply = false;    // It repeats the entries that exceed their token's limit.
  SegmentNumber epoch = 0;  // Of the entries' clock.
  std::vector<ViewerActivity> entries;

  bool operator==(const ViewerReport&) const = default;
};

ByteView encode_message(const ViewerReport& report, const MacKey& key, MessageBuffer& buffer);
template <>
std::optional<ViewerReport> decode_control_message(ByteView payload);

}  // namespace braidcast
