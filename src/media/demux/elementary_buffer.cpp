#include "media/demux/elementary_buffer.h"

#include <algorithm>

#include "protocol/records.h"

namespace braidcast {

void ElementaryBuffer::append_packet(TsPacket packet) {
  const ByteView payload = packet.get_payload();
  if (payload.empty()) return;
  if (packet.is_scrambled() || bytes_.size() > 2 * kMaxSegmentSize) {
    *this = {};
    return;
  }
  if (packet.starts_unit()) {
    header_.clear();
    state_ = State::kHeader;
  }
  if (state_ == State::kDiscarding) return;
  ends_pes_packet_ = packet.has_stuffing();
  append_bytes(state_ == State::kHeader ? header_ : bytes_, payload);
  if (state_ == State::kHeader) read_header();
}

void ElementaryBuffer::read_header() {
  if (header_.size() < PES_HEADER_SIZE_NOPTS) return;
  const std::uint8_t* header = header_.data();
  if (!pes_validate(header) || !pes_validate_header(header)) {
    state_ = State::kDiscarding;
    return;
  }
  const std::size_t size = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(header);
  if (header_.size() < size) return;
  if (size >= PES_HEADER_SIZE_PTS && pes_has_pts(header)) {
    const auto time = static_cast<Ticks>(pes_get_pts(header));
    const bool has_decode_time = size >= PES_HEADER_SIZE_PTSDTS && pes_has_dts(header);
    if (!times_.empty() && times_.back().first == bytes_.size()) times_.pop_back();
    times_.emplace_back(bytes_.size(),
                        FrameTimes{has_decode_time ? static_cast<Ticks>(pes_get_dts(header)) : time, time});
  }
  append_bytes(bytes_, ByteView(header_).subspan(size));
  state_ = State::kPayload;
}

std::optional<FrameTimes> ElementaryBuffer::take_times(std::size_t offset) {
  std::optional<FrameTimes> times;
  for (; !times_.empty() && times_.front().first <= offset; times_.pop_front()) times = times_.front().second;
  return times;
}

void ElementaryBuffer::remove_bytes(std::size_t size) {
  if (const std::optional<FrameTimes> times = take_times(size)) times_.emplace_front(size, *times);
  for (auto& entry : times_) entry.first -= size;
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(size));
}

}  // namespace braidcast
