// Bounds-checked, little-endian serialization. Every value has exactly one encoding, and the reader rejects any other.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <string_view>

#include "protocol/keys.h"
#include "protocol/records.h"
#include "protocol/segment_set.h"

namespace braidcast {

static_assert(std::endian::native == std::endian::little, "integers are copied in host byte order");

inline constexpr std::size_t kMacSize = 8;
inline constexpr std::size_t kClaimsSize = 17;  // Without the scopes.
inline constexpr std::size_t kEndpointSize = 18;

// The largest magnitude of a decoded time, about 9,000 years, so that sums and differences of times cannot overflow.
inline constexpr Duration kMaxWireDuration{std::int64_t{1} << 58};

inline ByteView view_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

// The first argument is bit 0.
template <typename... Flags>
constexpr std::uint8_t pack_flags(Flags... flags) {
  unsigned bits = 0;
  unsigned index = 0;
  ((bits |= (flags ? 1U : 0U) << index++), ...);
  return static_cast<std::uint8_t>(bits);
}

// Rounds toward zero and saturates. NaN gives 0.
template <typename Unsigned>
constexpr Unsigned saturate_cast(double value) {
  return value > 0 ? static_cast<Unsigned>(std::min<double>(value, std::numeric_limits<Unsigned>::max())) : 0;
}

// Throws std::length_error when the buffer is full, which is a programming error.
class WireWriter {
 public:
  explicit WireWriter(MutableByteView buffer)
      : begin_(buffer.data()), position_(begin_), end_(begin_ + buffer.size()) {}

  void write_u8(std::uint8_t value) { write_integer(value); }
  void write_u16(std::uint16_t value) { write_integer(value); }
  void write_u32(std::uint32_t value) { write_integer(value); }
  void write_u64(std::uint64_t value) { write_integer(value); }
  void write_bytes(ByteView bytes) { std::copy_n(bytes.data(), bytes.size(), reserve_bytes(bytes.size())); }
  void write_zeros(std::size_t count) { std::fill_n(reserve_bytes(count), count, 0); }

  // Unsigned LEB128.
  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) write_u8(static_cast<std::uint8_t>(value | 0x80));
    write_u8(static_cast<std::uint8_t>(value));
  }
  // `value` - `base` modulo 2^64, as a zigzag varint.
  void write_delta(std::uint64_t value, std::uint64_t base) {
    const std::uint64_t difference = value - base;
    write_varint((difference << 1) ^ (0 - (difference >> 63)));
  }

  void write_duration(Duration duration) { write_integer(duration.count()); }
  void write_time(StreamTime time) { write_duration(time.time_since_epoch()); }
  // Both round down to whole kbit/s, so that a limit never grows.
  void write_rate(DataRate rate) { write_u32(quantize_rate(rate)); }
  void write_varint_rate(DataRate rate) { write_varint(quantize_rate(rate)); }

  void write_endpoint(const Endpoint& endpoint);
  void write_claims(const Claims& claims);
  void write_scope_hashes(const ScopeHashes& scopes);
  void write_stream_name(std::string_view name);
  void write_stream_certificate(const StreamCertificate& certificate);
  void write_descriptor(const SegmentDescriptor& descriptor);
  void write_ingest_record(const IngestRecord& record);
  void write_epoch_record(const EpochRecord& record);
  void write_commit(const Commit& commit);
  void write_member_record(const MemberRecord& member);
  // Segment numbers are deltas from `base`.
  void write_segment_set(const SegmentSet& segments, SegmentNumber base);

  // `write_value` writes at most 255 bytes to this writer. Calls must have ascending types.
  void write_extension(ExtensionType type, const auto& write_value) {
    write_u8(static_cast<std::uint8_t>(type));
    std::uint8_t* const size_byte = reserve_bytes(1);
    write_value();
    const auto size = static_cast<std::size_t>(position_ - size_byte - 1);
    if (size > UINT8_MAX) throw_overflow(size, UINT8_MAX);
    *size_byte = static_cast<std::uint8_t>(size);
  }
  void end_extensions() { write_u8(static_cast<std::uint8_t>(ExtensionType::kEnd)); }
  template <std::size_t kCapacity>
  void write_record_extensions(const RecordExtensions<kCapacity>& extensions) {
    write_bytes(ByteView(extensions.bytes).first(extensions.size));
    end_extensions();
  }

  [[nodiscard]] ByteView get_written() const { return {begin_, position_}; }
  [[nodiscard]] std::size_t get_remaining_size() const { return static_cast<std::size_t>(end_ - position_); }

 private:
  // The addend absorbs the floating-point error of a rate that was given as a decimal number.
  static std::uint32_t quantize_rate(DataRate rate) { return saturate_cast<std::uint32_t>(rate.to_kbps() + 1e-6); }
  [[noreturn]] static void throw_overflow(std::size_t size, std::size_t remaining_size);

  std::uint8_t* reserve_bytes(std::size_t size) {
    if (size > get_remaining_size()) throw_overflow(size, get_remaining_size());
    position_ += size;
    return position_ - size;
  }
  template <typename Integer>
  void write_integer(Integer value) {
    std::memcpy(reserve_bytes(sizeof value), &value, sizeof value);
  }

  std::uint8_t* begin_;
  std::uint8_t* position_;
  std::uint8_t* end_;
};

// A read past the end or of an invalid value marks the reader as failed and returns zeros, so a decoder reads all of
// its fields and then calls is_complete once.
class WireReader {
 public:
  explicit WireReader(ByteView bytes) : remaining_(bytes) {}

  std::uint8_t read_u8() { return read_fixed<std::uint8_t>(); }
  std::uint16_t read_u16() { return read_fixed<std::uint16_t>(); }
  std::uint32_t read_u32() { return read_fixed<std::uint32_t>(); }
  std::uint64_t read_u64() { return read_fixed<std::uint64_t>(); }
  template <std::size_t kSize>
  ByteArray<kSize> read_array() {
    return read_fixed<ByteArray<kSize>>();
  }
  // Returns an empty view on failure.
  ByteView read_bytes(std::size_t size) {
    if (!require_condition(size <= remaining_.size())) return {};
    const ByteView bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }
  void skip_zeros(std::size_t count) {
    require_condition(std::ranges::all_of(read_bytes(count), [](std::uint8_t byte) { return byte == 0; }));
  }
  void skip_mac() { read_bytes(kMacSize); }

  // A byte that is at most `max_value`: a count or an enumerator.
  template <typename Value>
  Value read_bounded(Value max_value) {
    const std::uint8_t value = read_u8();
    return static_cast<Value>(require_condition(value <= static_cast<std::uint8_t>(max_value)) ? value : 0);
  }
  // The inverse of pack_flags. The other bits must be 0.
  template <typename... Flags>
  void read_flags(Flags&... flags) {
    const unsigned bits = read_bounded((1U << sizeof...(flags)) - 1);
    unsigned index = 0;
    ((flags = (bits >> index++ & 1) != 0), ...);
  }

  std::uint64_t read_varint(std::uint64_t max_value = UINT64_MAX) {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const std::uint64_t byte = read_u8();
      value |= (byte & 0x7F) << shift;
      if (byte >= 0x80) continue;
      const bool is_canonical = (byte != 0 || shift == 0) && (shift < 63 || byte == 1);
      return require_condition(is_canonical && value <= max_value) ? value : 0;
    }
    require_condition(false);
    return 0;
  }
  std::uint64_t read_delta(std::uint64_t base) {
    const std::uint64_t zigzag = read_varint();
    return base + ((zigzag >> 1) ^ (0 - (zigzag & 1)));
  }

  Duration read_duration() {
    const Duration duration{read_fixed<std::int64_t>()};
    return require_condition(duration >= -kMaxWireDuration && duration <= kMaxWireDuration) ? duration : Duration{};
  }
  StreamTime read_time() { return StreamTime{read_duration()}; }
  DataRate read_rate() { return DataRate::from_kbps(read_u32()); }
  DataRate read_varint_rate() { return DataRate::from_kbps(static_cast<double>(read_varint(UINT32_MAX))); }

  Endpoint read_endpoint();
  Claims read_claims();
  ScopeHashes read_scope_hashes();
  std::string read_stream_name();  // Valid or empty.
  StreamCertificate read_stream_certificate();
  SegmentDescriptor read_descriptor();
  IngestRecord read_ingest_record();
  EpochRecord read_epoch_record();
  Commit read_commit();
  MemberRecord read_member_record();
  SegmentSet read_segment_set(SegmentNumber base);

  // Reads a list of extensions. `read_value` takes a type and a reader of the value. It either reads the whole value
  // and returns true, or returns false for a type that it does not know.
  void read_extensions(const auto& read_value) {
    for (std::uint8_t previous_type = 0, type = read_u8(); type != 0; previous_type = type, type = read_u8()) {
      WireReader value(read_bytes(read_u8()));
      if (!require_condition(is_valid_ && type > previous_type)) return;
      require_condition(read_value(ExtensionType{type}, value) ? value.is_complete() : type % 2 == 0);
    }
  }
  void skip_extensions() {
    read_extensions([](ExtensionType, WireReader&) { return false; });
  }
  template <std::size_t kCapacity>
  void read_record_extensions(RecordExtensions<kCapacity>& extensions) {
    const ByteView start = remaining_;
    skip_extensions();
    const std::size_t size = start.size() - remaining_.size() - 1;
    if (!require_condition(is_valid_ && size <= kCapacity)) return;
    extensions = {static_cast<std::uint8_t>(size)};
    std::ranges::copy(start.first(size), extensions.bytes.begin());
  }

  // Marks the reader as failed unless `condition` holds, and returns `condition`.
  bool require_condition(bool condition) {
    if (!condition) is_valid_ = false;
    return condition;
  }
  [[nodiscard]] std::size_t get_remaining_size() const { return remaining_.size(); }
  [[nodiscard]] bool is_valid() const { return is_valid_; }
  // Every read succeeded, and no byte is left.
  [[nodiscard]] bool is_complete() const { return is_valid_ && remaining_.empty(); }

 private:
  template <typename Value>
  Value read_fixed() {
    Value value{};
    if (const ByteView bytes = read_bytes(sizeof value); !bytes.empty())
      std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }

  ByteView remaining_;
  bool is_valid_ = true;
};

}  // namespace braidcast
