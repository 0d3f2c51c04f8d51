#pragma once

#include <vector>

#include "fetch/path.h"
#include "protocol/events.h"
#include "protocol/part_assembler.h"

namespace braidcast {

// A packet's position in its segment is part_index * kPacketsPerPart + packet_index.
inline constexpr int kMaxPacketCount = kMaxPartCount * kPacketsPerPart;

// The packets of part `part_index` whose position is below `position`.
constexpr PacketMask make_position_mask(int part_index, int position) {
  return make_prefix_mask(std::max(position - part_index * kPacketsPerPart, 0));
}

struct PartDownload {
  PartAssembler assembler;
  TimePoint known_time = kNever;  // When the client first had evidence that the part exists.
  PacketMask pending = 0;         // In some sender's jobs.
  PacketMask requested = 0;
  PacketMask requested_twice = 0;
  PacketMask hedged = 0;  // Requested in the last round, with the copies that it calls for.
  // The sender of each stored packet; for a missing one, the sender that last failed to deliver it.
  std::array<PathId, kPacketsPerPart> senders{};
  PacketMask supplied = 0;  // The owner has them from elsewhere. With the manifest, it has the whole part.

  // Those of `packets` whose entry in `senders` is `sender`.
  [[nodiscard]] PacketMask find_packets_of_sender(PacketMask packets, PathId sender) const;
  [[nodiscard]] PacketMask get_stored_mask() const { return supplied | assembler.get_stored_mask(); }
};

// The state of one segment that is being fetched.
class Download {
 public:
  explicit Download(SegmentNumber segment) : segment_(segment) {}

  [[nodiscard]] SegmentNumber get_segment() const { return segment_; }
  // Grows the list of parts as needed.
  PartDownload& get_part(int part_index) {
    if (part_index >= std::ssize(parts_)) parts_.resize(part_index + 1);
    return parts_[part_index];
  }
  [[nodiscard]] const std::vector<PartDownload>& get_parts() const { return parts_; }
  // The parts below this index are known to exist.
  [[nodiscard]] int get_known_part_count() const { return known_part_count_; }
  [[nodiscard]] TimePoint get_known_time(int part_index) const {
    return part_index < known_part_count_ ? parts_[part_index].known_time : kNever;
  }

  // Records that all parts up to `part_index` exist.
  void mark_known(TimePoint now, int part_index);
  // Records what a packet's header says of the segment's end. A header that is not verified never overrides one that
  // is.
  void apply_header(const PacketHeader& header, bool is_verified);
  // Treats the part with the verified `header` as complete.
  void supply_part(TimePoint now, const PacketHeader& header);
  void apply_commit(TimePoint now, const Commit& commit);

  [[nodiscard]] bool has_commit() const { return has_commit_; }
  // Whether its commit shows that it cannot be played without the segment before it.
  [[nodiscard]] bool needs_predecessor() const { return needs_predecessor_; }
  [[nodiscard]] bool has_end() const { return has_end_; }
  [[nodiscard]] bool has_verified_end() const { return is_end_verified_; }
  // The segment's packet count, or kMaxPacketCount while its end is unknown.
  [[nodiscard]] int get_packet_count() const { return packet_count_; }
  // When the last part was first known to exist, or kNever.
  [[nodiscard]] TimePoint get_end_known_time() const {
    return has_end_ ? get_known_time((packet_count_ - 1) / kPacketsPerPart) : kNever;
  }
  [[nodiscard]] bool has_all_parts() const;
  [[nodiscard]] int count_stored_packets() const;
  // The packets that are known to exist, and are neither stored nor pending.
  [[nodiscard]] PacketMask get_missing_packets(int part_index) const;
  [[nodiscard]] int get_missing_count() const;
  // Whether one of them was requested before.
  [[nodiscard]] bool has_lost_packets() const;

  TimePoint ingest_time{};  // Of the first byte; a prediction until the segment exists.
  TimePoint deadline{};
  int sent_count = 0;         // Packets that senders have sent, lost ones and copies included.
  bool is_abandoned = false;  // It cannot arrive in time at the present rate.
  SkipReason abandonment_reason = SkipReason::kIncomplete;
  bool is_backfill = false;  // The BackfillScheduler requests its packets.
  TimePoint first_request_time = kNever;
  TimePoint loss_time = kNever;  // Since when a packet that was requested has been missing.
  int commit_request_count = 0;
  TimePoint commit_request_time = kDistantPast;

 private:
  SegmentNumber segment_;
  std::vector<PartDownload> parts_;
  int known_part_count_ = 0;
  int packet_count_ = kMaxPacketCount;
  bool has_end_ = false;
  bool is_end_verified_ = false;
  bool has_commit_ = false;
  bool needs_predecessor_ = false;
};

// In ascending order of segment number.
using Downloads = std::vector<Download>;

// `DownloadList` is Downloads or const Downloads. Returns null if `segment` is absent.
template <typename DownloadList>
auto find_download(DownloadList& downloads, SegmentNumber segment) -> decltype(downloads.data()) {
  for (auto& download : downloads) {
    if (download.get_segment() == segment) return &download;
  }
  return nullptr;
}

}  // namespace braidcast
