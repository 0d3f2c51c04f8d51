// A segment is a sequence of parts, and a part is up to 64 equal-sized packets: a signed manifest with the hash of
// each data packet, then the data packets. Every part but a segment's last is full, so a packet's position follows
// from its index before the segment's size is known. A packet is the same datagram for every receiver.
#pragma once

#include <memory>
#include <optional>

#include "common/time.h"
#include "common/units.h"
#include "protocol/crypto.h"
#include "protocol/extensions.h"
#include "protocol/message_types.h"

namespace braidcast {

// Consecutive within an epoch. An epoch is one publisher's period of activity, identified by its first segment number:
// at least the Unix time in microseconds when it began. Numbers therefore also order segments across epochs.
using SegmentNumber = std::uint64_t;

// Bit i selects packet i of a part. Bit 0 is the manifest.
using PacketMask = std::uint64_t;

// With up to 45 bytes of QUIC and HTTP/3 framing, it fits the IPv6 minimum MTU. Its DATAGRAM frame is below the 1,200
// bytes that Firefox 140 accepts. See journal/packet-size.md.
inline constexpr std::size_t kPacketSize = 1184;
inline constexpr std::size_t kPacketHeaderSize = 16;
inline constexpr std::size_t kPacketMediaSize = kPacketSize - kPacketHeaderSize;
inline constexpr int kPacketsPerPart = 64;
inline constexpr int kMaxPartCount = 64;
inline constexpr std::size_t kPartMediaSize = (kPacketsPerPart - 1) * kPacketMediaSize;
inline constexpr std::size_t kMaxSegmentSize = kMaxPartCount * kPartMediaSize;
inline constexpr DataSize kMaxIpPacketSize{kPacketSize + 48};  // Of a media packet.
inline constexpr DataSize kMaxIpMessageSize{kMaxMessageSize + 48};

// Selects packets [0, count). Requires 0 <= count <= 64.
constexpr PacketMask make_prefix_mask(int count) { return count >= 64 ? ~PacketMask{0} : (PacketMask{1} << count) - 1; }

// The first `count` of `packets`, or all if there are fewer.
constexpr PacketMask select_lowest_packets(PacketMask packets, int count) {
  PacketMask rest = packets;
  for (; count > 0 && rest != 0; --count) rest &= rest - 1;
  return packets & ~rest;
}

struct PacketHeader {
  SegmentNumber segment = 0;
  std::uint8_t part_index = 0;
  std::uint8_t packet_index = 0;
  std::uint8_t packet_count = 0;  // Of this part, with its manifest: 1 to 64.
  bool is_last_part = false;
  StreamNumber stream = kDefaultStream;
};

// Returns std::nullopt unless `payload` is a well-formed media packet. The result is not yet authenticated.
std::optional<PacketHeader> parse_packet_header(ByteView payload);

inline constexpr Duration kDefaultSegmentDuration = 1s;
inline constexpr Duration kMinTargetDuration = 100ms;  // That a publisher offers. The default is the longest.

// What the publisher knows of a segment when its first byte arrives. Each of its manifests repeats this.
struct SegmentDescriptor {
  using Extensions = RecordExtensions<16>;

  SegmentNumber segment = 0;
  SegmentNumber epoch = 0;
  SegmentNumber previous_epoch_last_segment = 0;  // The predecessor of segment number `epoch`, or 0.
  StreamTime ingest_time{};
  // Positions are comparable within a timeline, which is named after the epoch that began it.
  SegmentNumber timeline = 0;
  Duration position{};  // The media time before its first byte, including media that was lost.
  StreamNumber stream = kDefaultStream;
  Duration target_duration = kDefaultSegmentDuration;  // Of all segments of the stream; whole ms, from 1 to 65,535.
  Extensions extensions;

  bool operator==(const SegmentDescriptor&) const = default;
};

using Salt = ByteArray<16>;
using MediaDigest = std::uint64_t;  // See media_digest.h.

struct Manifest {
  SegmentDescriptor descriptor;
  PacketHeader header;
  std::uint32_t media_size = 0;  // Of this part.
  Salt salt{};                   // The same in all parts of a segment.
  std::uint64_t key_check = 0;   // Detects a wrong content secret.
  MediaDigest digest = 0;        // Of this part.
  Signature ingest_signature{};  // That of the IngestRecord of `descriptor`.
};

// An immutable, complete and verified part.
class Part : public std::enable_shared_from_this<Part> {
 public:
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  [[nodiscard]] int get_packet_count() const { return manifest_.header.packet_count; }
  // Packets are contiguous in memory.
  [[nodiscard]] ByteView get_packets(int first_index, int count = 1) const {
    return {packets_.get() + first_index * kPacketSize, count * kPacketSize};
  }

 private:
  friend class PartAssembler;
  friend class SegmentSealer;
  Part() = default;

  Manifest manifest_;
  PublicKey signer_key_{};
  std::unique_ptr<std::uint8_t[]> packets_;
};

using PartPointer = std::shared_ptr<const Part>;

}  // namespace braidcast
