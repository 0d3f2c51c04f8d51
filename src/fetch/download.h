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
  bool is_supplied = false;  // The owner has it from elsewhere.

  [[nodiscard]] PacketMask get_stored_mask() const {
    return is_supplied ? ~PacketMask{0} : assembler.get_stored_mask();
  }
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
  [[nodiscard]] bool has_end() const { return has_end_; }
  [[nodiscard]] bool has_verified_end() const { return is_end_verified_; }
  // The segment's packet count, or kMaxPacketCount while its end is unknown.
  [[nodiscard]] int get_packet_count() const { return packet_count_; }
  [[nodiscard]] bool has_all_parts() const;
  // The packets that exist, were planned, and are neither stored nor pending.
  [[nodiscard]] PacketMask get_missing_packets(int part_index) const;
  [[nodiscard]] int get_missing_count() const;

  TimePoint ingest_time{};  // Of the first byte; a prediction until the segment exists.
  TimePoint deadline{};
  int planned_count = 0;      // Positions below this have been given to senders at least once.
  int predicted_count = 0;    // The LinkPacer expects the senders to hold the positions below this.
  int refused_count = 0;      // Missing packets that the last repair could not request within the rate limits.
  int repeated_count = 0;     // Requests for a packet after its first.
  bool is_backlog = false;    // Its fetch began late, so that a failure says nothing about congestion.
  bool is_abandoned = false;  // It cannot arrive in time.
  SkipReason abandonment_reason = SkipReason::kLate;
  bool is_backfill = false;  // The BackfillScheduler requests its packets.
  bool has_final_requests = false;
  TimePoint repair_time = kNever;
  TimePoint commit_request_time = kDistantPast;

 private:
  SegmentNumber segment_;
  std::vector<PartDownload> parts_;
  int known_part_count_ = 0;
  int packet_count_ = kMaxPacketCount;
  bool has_end_ = false;
  bool is_end_verified_ = false;
  bool has_commit_ = false;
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
