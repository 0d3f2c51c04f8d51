// Every message and signed record ends with a list of extensions, so that a later release can add fields and a pool can
// upgrade one server at a time. An extension is a u8 type, a u8 size and a value. Types ascend, and type 0 ends the
// list. A receiver skips an unknown even type, and rejects a message with an unknown odd one.
#pragma once

#include <atomic>

#include "common/bytes.h"

namespace braidcast {

// One numbering for all messages and records. docs/protocol.md lists the reserved types.
enum class ExtensionType : std::uint8_t {
  kEnd = 0,
  kCorruptionFlags = 2,
  kForwardedReports = 4,
  kRequiredRate = 6,
  kMediaRate = 8,
  kStreamCertificate = 10,
  kRebinding = 12,
  kStreamListCursor = 14,
  kWebSocketUrl = 64,
  kQualityReport = 66,
  kReplacedKey = 68,
  kSessionDenial = 70,
  kEarlierSegment = 72,
  kStreamReports = 80,
  kStreamMember = 82,
  kTest = 254,  // No release assigns it a meaning, like the GREASE values of RFC 8701.
};

inline constexpr std::size_t kExtensionHeaderSize = 2;
// What the size limits of a message's lists leave for the extensions of later releases.
inline constexpr std::size_t kMessageExtensionReserve = 16;

// Makes this process act as a later release would: it fills the space for extensions in the messages that it sends and
// the records that it signs with ExtensionType::kTest. It is off because it only costs bytes. The environment variable
// BRAIDCAST_TEST_EXTENSIONS turns it on, to rehearse an upgrade or to test a client. See journal/wire-version-4.md.
inline constinit std::atomic<bool> are_test_extensions_enabled = false;

// The encoded extensions of a signed record, without the end of the list. A node keeps them whether or not it knows
// them, so it forwards the bytes that were signed. `kCapacity` is part of the format, because the sizes of the messages
// that carry the record depend on it.
template <std::size_t kCapacity>
struct RecordExtensions {
  static constexpr std::size_t kMaxSize = kCapacity;

  std::uint8_t size = 0;
  ByteArray<kCapacity> bytes{};  // Zeros from `size` on.

  // The extensions with which this process begins a record.
  static RecordExtensions make_default() {
    if (!are_test_extensions_enabled.load(std::memory_order_relaxed)) return {};
    RecordExtensions extensions{kCapacity};
    extensions.bytes.fill(static_cast<std::uint8_t>(ExtensionType::kTest));
    extensions.bytes[1] = kCapacity - kExtensionHeaderSize;
    return extensions;
  }
  bool operator==(const RecordExtensions&) const = default;
};

}  // namespace braidcast
