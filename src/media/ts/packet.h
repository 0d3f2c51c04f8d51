// Bounds-checked access to the fields of a transport packet (ITU-T H.222.0, Section 2.4.3).
#pragma once

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/ts.h>

#include <optional>
#include <string_view>

#include "common/bytes.h"

namespace braidcast {

inline constexpr std::size_t kTsPacketSize = TS_SIZE;
inline constexpr std::uint8_t kTsSyncByte = 0x47;
inline constexpr std::size_t kPidCount = 0x2000;
inline constexpr std::uint16_t kPatPid = 0;
inline constexpr std::uint16_t kNullPid = 0x1FFF;
// Lower PIDs carry the PAT and other service information (ETSI EN 300 468, Table 1).
inline constexpr std::uint16_t kFirstElementaryPid = 0x20;

class TsPacket {
 public:
  // `data` must hold kTsPacketSize bytes and outlive the view.
  explicit TsPacket(const std::uint8_t* data) : data_(data) {}

  [[nodiscard]] ByteView get_bytes() const { return {data_, kTsPacketSize}; }
  [[nodiscard]] std::uint16_t get_pid() const { return ts_get_pid(data_); }
  [[nodiscard]] std::uint8_t get_continuity_counter() const { return ts_get_cc(data_); }
  [[nodiscard]] bool starts_unit() const { return ts_get_unitstart(data_); }
  [[nodiscard]] bool is_scrambled() const { return ts_get_scrambling(data_) != 0; }
  [[nodiscard]] bool has_random_access_indicator() const { return has_flags() && tsaf_has_randomaccess(data_); }
  [[nodiscard]] bool has_discontinuity_indicator() const { return has_flags() && tsaf_has_discontinuity(data_); }

  // The base of the PCR, in 90 kHz ticks.
  [[nodiscard]] std::optional<std::uint64_t> get_pcr() const {
    if (!has_flags() || get_header_size() < TS_HEADER_SIZE_PCR || !tsaf_has_pcr(data_)) return std::nullopt;
    return tsaf_get_pcr(data_);
  }

  // Whether the adaptation field pads the packet, as it does at the end of a PES packet (Section 2.4.3.5).
  [[nodiscard]] bool has_stuffing() const {
    constexpr std::uint8_t kOtherFieldFlags = 0x0F;  // OPCR, splice countdown, private data and extension.
    if (!has_flags()) return ts_has_adaptation(data_);
    const std::uint8_t flags = data_[TS_HEADER_SIZE_AF - 1];
    const std::size_t used_size = tsaf_has_pcr(data_) ? TS_HEADER_SIZE_PCR : TS_HEADER_SIZE_AF;
    return flags == 0 || ((flags & kOtherFieldFlags) == 0 && get_header_size() > used_size);
  }

  [[nodiscard]] ByteView get_payload() const {
    if (!ts_has_payload(data_) || get_header_size() >= kTsPacketSize) return {};
    return get_bytes().subspan(get_header_size());
  }

  // Whether it starts a PES packet with a PTS.
  [[nodiscard]] bool has_presentation_timestamp() const {
    const ByteView payload = starts_unit() ? get_payload() : ByteView{};
    return payload.size() >= PES_HEADER_SIZE_PTS && pes_validate(payload.data()) && pes_has_pts(payload.data());
  }

 private:
  [[nodiscard]] std::size_t get_header_size() const {
    return TS_HEADER_SIZE + (ts_has_adaptation(data_) ? 1 + ts_get_adaptation(data_) : 0);
  }
  [[nodiscard]] bool has_flags() const { return get_header_size() >= TS_HEADER_SIZE_AF; }

  const std::uint8_t* data_;
};

// Calls `visit` with each whole packet of `packets`.
template <typename Visitor>
void visit_packets(ByteView packets, Visitor&& visit) {
  for (; packets.size() >= kTsPacketSize; packets = packets.subspan(kTsPacketSize)) visit(TsPacket(packets.data()));
}

// Not collision-resistant.
inline std::size_t hash_bytes(ByteView bytes) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

inline void append_bytes(Bytes& destination, ByteView source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

}  // namespace braidcast
