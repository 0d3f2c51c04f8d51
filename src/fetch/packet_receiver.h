#pragma once

#include "fetch/download.h"

namespace braidcast {

struct PacketCounts {
  std::uint64_t received = 0;
  std::uint64_t duplicate = 0;
  std::uint64_t corrupt = 0;
};

// Credits each media packet to its job, verifies it and stores it in its download.
class PacketReceiver {
 public:
  // The pointers are valid until the downloads or the jobs change.
  struct Result {
    TimePoint timeout = kNever;          // When the jobs must next be looked at because of this packet.
    const PendingJob* job = nullptr;     // Set if one was waiting for the packet.
    const Manifest* manifest = nullptr;  // Set if the packet is a verified manifest.
    const PartPointer* part = nullptr;   // Set if the packet completes a part.
    bool needs_certificate = false;      // The packet is a manifest, and its key may be a new one.
  };

  PacketReceiver(Downloads& downloads, Paths& paths, const Verifier& verifier)
      : downloads_(downloads), paths_(paths), verifier_(verifier) {}

  [[nodiscard]] Result receive_packet(TimePoint now, Path& path, const Datagram& datagram);
  [[nodiscard]] const PacketCounts& get_counts() const { return counts_; }
  [[nodiscard]] TimePoint get_last_packet_time() const { return last_packet_time_; }

 private:
  void record_corruption(TimePoint now, const PartDownload& part, PacketMask corrupt_packets);

  Downloads& downloads_;
  Paths& paths_;
  const Verifier& verifier_;
  PacketCounts counts_;
  TimePoint last_packet_time_ = kDistantPast;
};

}  // namespace braidcast
