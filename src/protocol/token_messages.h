// The control messages that revoke tokens and count their viewers. docs/protocol.md has the byte layouts.
#pragma once

#include "protocol/control_messages.h"

namespace braidcast {

// The issuer's statement that some tokens are revoked. It never expires.
struct Revocation {
  static constexpr int kMaxTokenCount = 128;        // This many fit one datagram.
  static constexpr int kMaxScopedTokenCount = 120;  // The same with a certificate that has scopes or an ID.
  // As the first of `token_ids`, it limits the others to the default stream. A key without scopes has the certificate
  // of one for all streams, so its revocations say so in a form that servers of 0.4.0 also verify, save and pass on.
  static constexpr std::uint64_t kDefaultStreamMarker = 0xFFFF'FFFF'FFFF'FFFE;

  IssuerCertificate certificate;
  std::vector<std::uint64_t> token_ids;
  Signature signature{};

  [[nodiscard]] bool is_withdrawal() const { return certificate.issuer_id == kWithdrawalIssuerId; }
  [[nodiscard]] bool is_for_default_stream() const {
    return certificate.scopes.count == 0 && !token_ids.empty() && token_ids.front() == kDefaultStreamMarker;
  }
  // Without that marker, and without a last ID that is the hash of the revocation before it. A server of 0.4.0 applies
  // a marked revocation to all streams, and would confirm a wider one of the same IDs unsaved if it had no new ID.
  [[nodiscard]] std::span<const std::uint64_t> get_revoked_ids() const;
  // Equal for equal `token_ids` and scopes.
  [[nodiscard]] std::uint64_t compute_hash() const;
  bool operator==(const Revocation&) const = default;
};

inline int get_max_token_count(const IssuerCertificate& certificate) {
  return certificate.scopes.count > 0 || certificate.issuer_id != 0 ? Revocation::kMaxScopedTokenCount
                                                                    : Revocation::kMaxTokenCount;
}

// The most `token_ids` that leave room for the marker or the hash that sign_revocation adds.
inline int get_max_token_count(const IssuerKey& key) { return get_max_token_count(key.certificate) - 1; }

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

// The hashes whose first `prefix_bit_count` bits are those of `first_hash`. The default is all hashes.
struct HashRange {
  static constexpr int kHashBitCount = 64;
  static constexpr int kLevelBitCount = 7;
  static constexpr std::size_t kChildCount = 1 << kLevelBitCount;  // This many hashes or sums fit one datagram.

  std::uint64_t first_hash = 0;
  int prefix_bit_count = 0;

  [[nodiscard]] bool is_single_hash() const { return prefix_bit_count == kHashBitCount; }
  [[nodiscard]] bool has_children() const { return prefix_bit_count + kLevelBitCount <= kHashBitCount; }
  [[nodiscard]] std::uint64_t get_last_hash() const {
    return is_single_hash() ? first_hash : first_hash | UINT64_MAX >> prefix_bit_count;
  }
  // Requires has_children.
  [[nodiscard]] HashRange get_child(std::uint64_t index) const {
    const int bit_count = prefix_bit_count + kLevelBitCount;
    return {first_hash | index << (kHashBitCount - bit_count), bit_count};
  }

  auto operator<=>(const HashRange&) const = default;
};

// Authenticated with RevocationKeys, so that strangers cannot make a server verify signatures.
struct RevocationMessage {
  enum class Kind : std::uint8_t {
    kQuery,    // Gets a kSummary.
    kSummary,  // Gets a kFinalSummary if the summaries differ.
    kFinalSummary,
    kRequest,  // For `range`. Gets one of the next three.
    kChildSums,
    kHashes,
    kEntry,       // Also sent unrequested, for a new revocation.
    kSubmission,  // Gets the next two.
    kAccepted,
    kSaved,  // The revocation was on the disk of `server_id` after the submission had arrived.
  };

  Kind kind = Kind::kQuery;
  RevocationSummary summary;    // The sender's. Not in kSubmission.
  std::uint64_t server_id = 0;  // Random for each process. Not in kEntry and kSubmission.
  // A message that echoes the recipient's cookie is recent, and its source address is genuine.
  std::uint64_t cookie = 0;
  std::uint64_t echoed_cookie = 0;    // Not in kSubmission.
  HashRange range;                    // In kRequest, kChildSums and kHashes.
  std::vector<std::uint64_t> values;  // In kChildSums and kHashes.
  std::uint32_t submission_id = 0;    // In the last three kinds.
  std::optional<Endpoint> submitter;  // In those, between a server that relays a submission and its peer.
  Revocation revocation;              // In kEntry and kSubmission.

  bool operator==(const RevocationMessage&) const = default;
};

// An issuer has only the first, so a withdrawn one cannot pass off a revocation as one that a server has accepted.
struct RevocationKeys {
  explicit RevocationKeys(const SeederKey& key);
  [[nodiscard]] const MessageKey& select_key(const RevocationMessage& message) const;

  MessageKey submission_key;  // Between `revoke` and a server.
  MessageKey server_key;
};

ByteView encode_message(const RevocationMessage& message, const MessageKey& key, MessageBuffer& buffer);
template <>
std::optional<RevocationMessage> decode_control_message(ByteView payload);

// A viewer that sends no request for longer than this, such as a suspended one, does not count during that time.
inline constexpr Duration kMaxViewerRequestGap = 2500ms;

// One connection of a viewer whose token has a viewer limit.
struct ViewerActivity {
  std::uint64_t token_id = 0;
  std::uint32_t viewer_id = 0;
  std::uint8_t viewer_limit = 0;
  StreamTime start_time{};           // Of the viewer's session, so that all counters order viewers alike.
  StreamTime request_time{};         // Of its latest request.
  StreamTime activity_start_time{};  // Of its first request, or the first after a gap over kMaxViewerRequestGap.

  bool operator==(const ViewerActivity&) const = default;
};

// From a seeder to the one that counts these tokens' viewers. Authenticated with the control key.
struct ViewerReport {
  static constexpr int kMaxEntryCount = 32;  // This many fit one datagram.

  bool is_reply = false;   // It repeats the entries that exceed their token's limit.
  StreamTime send_time{};  // On the entries' clock, which is the sender's Unix time.
  std::vector<ViewerActivity> entries;

  bool operator==(const ViewerReport&) const = default;
};

ByteView encode_message(const ViewerReport& report, const MessageKey& key, MessageBuffer& buffer);
template <>
std::optional<ViewerReport> decode_control_message(ByteView payload);

}  // namespace braidcast
