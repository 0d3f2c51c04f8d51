#include "fetch/download.h"

#include <algorithm>
#include <bit>

namespace braidcast {

PacketMask PartDownload::find_packets_of_sender(PacketMask packets, PathId sender) const {
  PacketMask result = 0;
  for (; packets != 0; packets &= packets - 1) {
    if (senders[std::countr_zero(packets)] == sender) result |= packets & -packets;
  }
  return result;
}

void Download::mark_known(TimePoint now, int part_index) {
  for (; known_part_count_ <= part_index; ++known_part_count_) get_part(known_part_count_).known_time = now;
}

void Download::apply_header(const PacketHeader& header, bool is_verified) {
  if (is_end_verified_) return;
  const int end_position = header.part_index * kPacketsPerPart + header.packet_count;
  if (header.is_last_part) {
    packet_count_ = end_position;
    has_end_ = true;
    is_end_verified_ = is_verified;
  } else if (end_position >= packet_count_) {
    packet_count_ = kMaxPacketCount;
    has_end_ = false;
  }
}

void Download::supply_part(TimePoint now, const PacketHeader& header) {
  mark_known(now, header.part_index);
  apply_header(header, true);
  parts_[header.part_index].supplied = ~PacketMask{0};
}

void Download::apply_commit(TimePoint now, const Commit& commit) {
  packet_count_ = std::min(compute_packet_count(commit.media_size), kMaxPacketCount);
  needs_predecessor_ = !commit.flags.starts_with_keyframe;
  has_commit_ = has_end_ = is_end_verified_ = true;
  mark_known(now, (packet_count_ - 1) / kPacketsPerPart);
}

bool Download::has_all_parts() const {
  const int part_count = (packet_count_ - 1) / kPacketsPerPart + 1;
  return is_end_verified_ && std::ssize(parts_) >= part_count &&
         std::all_of(parts_.begin(), parts_.begin() + part_count, [](const PartDownload& part) {
           return (part.supplied & 1) != 0 || part.assembler.get_part() != nullptr;
         });
}

int Download::count_stored_packets() const {
  int packet_count = 0;
  for (const PartDownload& part : parts_) packet_count += std::popcount(part.get_stored_mask());
  return packet_count;
}

PacketMask Download::get_missing_packets(int part_index) const {
  if (part_index >= known_part_count_) return 0;
  const PartDownload& part = parts_[part_index];
  return make_position_mask(part_index, packet_count_) & ~part.get_stored_mask() & ~part.pending;
}

bool Download::has_lost_packets() const {
  for (int part_index = 0; part_index < known_part_count_; ++part_index) {
    if ((get_missing_packets(part_index) & parts_[part_index].requested) != 0) return true;
  }
  return false;
}

int Download::get_missing_count() const {
  int missing_count = 0;
  for (int part_index = 0; part_index < known_part_count_; ++part_index) {
    if (const PacketMask missing = get_missing_packets(part_index)) missing_count += std::popcount(missing);
  }
  return missing_count;
}

}  // namespace braidcast
