#include "testbed/check/wire_observer.h"

#include <bit>
#include <cstring>

namespace braidcast {
namespace {

constexpr std::uint8_t kWelcomeType = 3;
constexpr std::uint8_t kRequestType = 5;
constexpr std::uint8_t kStatusType = 6;

// Reads zeros past the end, and remembers that it did.
class FieldReader {
 public:
  FieldReader(ByteView payload, std::size_t offset) : payload_(payload), offset_(offset) {}

  [[nodiscard]] bool is_valid() const { return offset_ <= payload_.size(); }
  void skip_bytes(std::size_t count) { offset_ += count; }

  template <typename Integer>
  Integer read_integer() {
    static_assert(std::endian::native == std::endian::little);
    Integer value = 0;
    offset_ += sizeof(value);
    if (is_valid()) std::memcpy(&value, payload_.data() + offset_ - sizeof(value), sizeof(value));
    return value;
  }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const std::uint64_t byte = read_integer<std::uint8_t>();
      value |= (byte & 0x7F) << shift;
      if (byte < 0x80) break;
    }
    return value;
  }

 private:
  ByteView payload_;
  std::size_t offset_;
};

bool has_type(ByteView payload, std::uint8_t type) { return !payload.empty() && payload[0] == type; }
// One flipped bit gives a media packet the type of a Welcome, so the rare Welcome of that size is ignored.
bool is_welcome(ByteView payload) { return has_type(payload, kWelcomeType) && payload.size() < kPacketSize; }

}  // namespace

std::optional<PacketHeader> observe_media_header(ByteView payload) {
  if (!is_media_packet(payload) || payload[13] >= kMaxPartCount || payload[14] >= kPacketsPerPart) return std::nullopt;
  return PacketHeader{.segment = FieldReader(payload, 5).read_integer<std::uint64_t>(),
                      .part_index = payload[13],
                      .packet_index = payload[14],
                      .packet_count = static_cast<std::uint8_t>(payload[15] & 0x7F),
                      .is_last_part = payload[15] >= 0x80,
                      .stream = FieldReader(payload, 1).read_integer<std::uint32_t>()};
}

std::optional<ObservedRequest> observe_request(ByteView payload) {
  constexpr std::size_t kReportSize = 6;
  if (!has_type(payload, kRequestType)) return std::nullopt;
  FieldReader reader(payload, 5);
  ObservedRequest request{.connection_id = reader.read_integer<std::uint64_t>()};
  reader.skip_bytes(sizeof(std::uint32_t));  // Sequence number.
  const auto flags = reader.read_integer<std::uint8_t>();
  if ((flags & 1) != 0) {
    reader.skip_bytes(sizeof(std::uint64_t));  // Nonce.
    const bool has_viewer_id = reader.read_integer<std::uint8_t>() >> 2 != 0;
    reader.skip_bytes(has_viewer_id ? 20 : 16);                                      // The other claims.
    reader.skip_bytes(sizeof(std::uint32_t) * reader.read_integer<std::uint8_t>());  // Scopes.
  }
  if ((flags & 2) != 0) reader.skip_bytes(sizeof(std::uint64_t));  // Address token.
  reader.read_varint();                                            // Desired rate.
  reader.read_varint();                                            // Pacing rate.
  reader.skip_bytes(kReportSize);
  for (int job_count = reader.read_integer<std::uint8_t>(); job_count > 0; --job_count) {
    ObservedJob& job = request.jobs.emplace_back(ObservedJob{.id = reader.read_integer<std::uint16_t>()});
    reader.read_varint();  // Segment number.
    reader.skip_bytes(1);  // Part index.
    job.packet_count = std::popcount(reader.read_integer<std::uint64_t>());
    job.send_delay = std::chrono::milliseconds{reader.read_integer<std::uint16_t>()};
    reader.skip_bytes(sizeof(std::uint16_t) + 1);  // Deadline and priority.
  }
  for (int remaining_count = reader.read_integer<std::uint8_t>(); remaining_count > 0; --remaining_count) {
    request.canceled_job_ids.push_back(reader.read_integer<std::uint16_t>());
  }
  reader.read_varint();  // The known segment, or the start of the timing.
  // The age of the session, or more of the timing.
  if ((flags & 1) != 0) reader.read_varint();
  reader.skip_bytes(1);  // At least the end of the extensions follows.
  return reader.is_valid() ? std::optional(request) : std::nullopt;
}

std::optional<DataRate> observe_advertised_cap(ByteView payload) {
  if (!is_welcome(payload)) return std::nullopt;
  FieldReader reader(payload, 21);
  const DataRate cap = DataRate::from_kbps(reader.read_integer<std::uint32_t>());
  return reader.is_valid() ? std::optional(cap) : std::nullopt;
}

std::optional<ObservedClock> observe_clock(ByteView payload) {
  if (!has_type(payload, kStatusType)) return std::nullopt;
  FieldReader reader(payload, 21);
  const ObservedClock clock{reader.read_integer<std::uint64_t>(),
                            StreamTime{Duration{reader.read_integer<std::int64_t>()}}};
  return reader.is_valid() ? std::optional(clock) : std::nullopt;
}

SegmentNumber observe_edge_segment(ByteView payload) {
  if (is_welcome(payload)) {
    FieldReader reader(payload, 48);
    const bool has_commit = (reader.read_integer<std::uint8_t>() & 2) != 0;
    reader.skip_bytes(7);  // The age of the Hello, flags, and the commit's stream.
    return has_commit ? reader.read_integer<std::uint64_t>() : 0;
  }
  if (!has_type(payload, kStatusType)) return 0;
  const auto epoch = FieldReader(payload, 21).read_integer<std::uint64_t>();
  FieldReader reader(payload, 43);
  reader.read_varint();  // Committed rate.
  reader.read_varint();  // Burst rate.
  reader.read_varint();  // Request age.
  const std::uint64_t delta = reader.read_varint();
  if (!reader.is_valid()) return 0;
  return delta % 2 == 0 ? epoch + delta / 2 : epoch - delta / 2 - 1;
}

}  // namespace braidcast
