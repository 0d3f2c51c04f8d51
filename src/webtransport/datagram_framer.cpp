#include "webtransport/datagram_framer.h"

#include <algorithm>
#include <bit>

#include "webtransport/quic_frames.h"

namespace braidcast {
namespace {

// The memory of an entry that has been unused for this long is reused before more is allocated.
constexpr Duration kMaxIdleDuration = 2s;

void write_frame(std::uint8_t quarter_stream_id, ByteView payload, std::uint8_t* output) {
  output[0] = QuicFrameType::kDatagram;
  output[1] = quarter_stream_id;
  std::copy_n(payload.data(), payload.size(), output + DatagramFramer::kPrefixSize);
}

}  // namespace

std::span<const ByteView> DatagramFramer::list_frames(TimePoint now, const Burst& burst,
                                                      std::uint8_t quarter_stream_id) {
  frames_.clear();
  for (const auto& [part, packets] : burst.selections) {
    if (packets == 0) continue;
    Entry& entry = find_or_add_entry(now, *part, quarter_stream_id);
    for (PacketMask rest = packets; rest != 0; rest &= rest - 1) {
      const int index = std::countr_zero(rest);
      if ((entry.copied_packets >> index & 1) == 0)
        write_frame(quarter_stream_id, part->get_packets(index), entry.frames[index].data());
      frames_.emplace_back(entry.frames[index]);
    }
    entry.copied_packets |= packets;
  }
  if (!burst.message.empty()) {
    message_frame_.resize(kPrefixSize + burst.message.size());
    write_frame(quarter_stream_id, burst.message, message_frame_.data());
    frames_.emplace_back(message_frame_);
  }
  return frames_;
}

DatagramFramer::Entry& DatagramFramer::find_or_add_entry(TimePoint now, const Part& part,
                                                         std::uint8_t quarter_stream_id) {
  static_assert(kMaxEntryCount > kMaxBurstPacketCount, "a burst never replaces one of its own entries");
  const Key key{&part, quarter_stream_id};
  auto position = entries_.find(key);
  if (position == entries_.end()) {
    Entry entry{.part = part.shared_from_this(), .frames = allocate_frames(now)};
    position = entries_.emplace(key, std::move(entry)).first;
  }
  position->second.use_time = now;
  position->second.use_sequence = ++use_count_;
  return position->second;
}

std::unique_ptr<DatagramFramer::Frame[]> DatagramFramer::allocate_frames(TimePoint now) {
  const auto oldest = std::ranges::min_element(entries_, {}, [](const auto& each) { return each.second.use_sequence; });
  if (entries_.empty() || (entries_.size() < kMaxEntryCount && now - oldest->second.use_time < kMaxIdleDuration))
    return std::make_unique_for_overwrite<Frame[]>(kPacketsPerPart);
  return std::move(entries_.extract(oldest).mapped().frames);
}

}  // namespace braidcast
