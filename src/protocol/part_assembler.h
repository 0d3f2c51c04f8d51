#pragma once

#include "protocol/part.h"

namespace braidcast {

// Collects and verifies the packets of one part. Data packets that arrive before the manifest are stored, and verified
// when it arrives.
class PartAssembler {
 public:
  // Stores `payload`, whose parsed header is `header`, unless that index is already stored. Returns the packets that
  // failed verification in this call; they are discarded. If `origin` is not null, `payload` points into it, and the
  // assembler references it instead of copying and hashing; the observable behavior is the same. All calls must have
  // the same segment number, part index and public key.
  PacketMask add_packet(const PacketHeader& header, ByteView payload, const Part* origin, const Verifier& verifier);

  // Verified packets, and those that wait for the manifest.
  [[nodiscard]] PacketMask get_stored_mask() const { return stored_mask_; }
  // Requires a stored packet. Valid until the next call of add_packet.
  [[nodiscard]] ByteView get_packet(int index) const;
  // Null until a manifest with a valid signature has arrived. Valid until the next call of add_packet.
  [[nodiscard]] const Manifest* get_manifest() const { return has_manifest() ? &get_source().manifest_ : nullptr; }
  // Null until every packet is verified.
  [[nodiscard]] const PartPointer& get_part() const { return is_complete() ? origin_ : kNullPart; }

 private:
  struct Copy {
    Part part;
    PacketMask packets = 0;
  };

  static inline const PartPointer kNullPart;

  [[nodiscard]] bool has_manifest() const { return (stored_mask_ & 1) != 0; }
  [[nodiscard]] bool is_complete() const { return has_manifest() && stored_mask_ == make_prefix_mask(packet_count_); }
  // Requires a manifest. NOLINTNEXTLINE(clang-analyzer-core.uninitialized.UndefReturn)
  [[nodiscard]] const Part& get_source() const { return origin_ ? *origin_ : copy_->part; }

  bool adopt_origin(const Part& origin, const Verifier& verifier);
  bool add_copied_manifest(ByteView payload, const Verifier& verifier);
  bool add_copied_data_packet(int index, ByteView payload);
  void copy_packet(int index, ByteView payload, int capacity = kPacketsPerPart);
  PacketMask verify_early_packets();

  PacketMask stored_mask_ = 0;
  // Holds the stored packets that `copy_` does not. Once there is a manifest, exactly one of the two is set.
  PartPointer origin_;
  std::unique_ptr<Copy> copy_;
  std::uint8_t packet_count_ = 0;  // From the manifest.
};

}  // namespace braidcast
