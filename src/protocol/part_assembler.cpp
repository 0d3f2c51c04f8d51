#include "protocol/part_assembler.h"

#include <bit>
#include <cstring>

#include "protocol/packet_format.h"

namespace braidcast {
namespace {

// Requires manifests that are valid under one key, whose trailing signatures therefore identify them.
bool is_same_manifest(ByteView first, ByteView second) {
  return std::memcmp(first.last(sizeof(Signature)).data(), second.last(sizeof(Signature)).data(), sizeof(Signature)) ==
         0;
}

}  // namespace

PacketMask PartAssembler::add_packet(const PacketHeader& header, ByteView payload, const Part* origin,
                                     const Verifier& verifier) {
  const int index = header.packet_index;
  const PacketMask packet_bit = PacketMask{1} << index;
  if ((stored_mask_ & packet_bit) != 0) return 0;

  const bool is_referenced = origin != nullptr && (origin == origin_.get() || adopt_origin(*origin, verifier));
  if (!is_referenced &&
      !(index == 0 ? add_copied_manifest(payload, verifier) : add_copied_data_packet(index, payload))) {
    return packet_bit;
  }
  stored_mask_ |= packet_bit;

  PacketMask failed_mask = 0;
  if (index == 0) {
    packet_count_ = header.packet_count;
    failed_mask = verify_early_packets();
  }
  if (copy_ && is_complete()) {
    // Not std::make_shared, which would put the reference count into a cache line that other threads read.
    origin_ = std::make_unique<Part>(std::move(copy_->part));
    copy_.reset();
  }
  return failed_mask;
}

ByteView PartAssembler::get_packet(int index) const {
  return (copy_ && (copy_->packets >> index & 1) != 0 ? copy_->part : *origin_).get_packets(index);
}

// Returns whether the packets of `origin` can be stored by reference.
bool PartAssembler::adopt_origin(const Part& origin, const Verifier& verifier) {
  if (!verifier.has_key(origin.signer_key_) || origin.manifest_.header.stream != verifier.get_stream()) return false;
  if ((origin_ || has_manifest()) && !is_same_manifest(get_source().get_packets(0), origin.get_packets(0)))
    return false;
  if (!origin_) {
    origin_ = origin.shared_from_this();
    if (has_manifest()) copy_.reset();
  }
  return true;
}

bool PartAssembler::add_copied_manifest(ByteView payload, const Verifier& verifier) {
  const std::optional<Manifest> manifest = verify_manifest(payload, verifier);
  if (!manifest) return false;
  if (origin_) {
    if (is_same_manifest(origin_->get_packets(0), payload)) return true;
    // The referenced packets belong to another manifest, so they must be verified like any others.
    for (PacketMask mask = stored_mask_ & ~(copy_ ? copy_->packets : 0); mask != 0; mask &= mask - 1) {
      const int index = std::countr_zero(mask);
      copy_packet(index, origin_->get_packets(index));
    }
    origin_.reset();
  }
  copy_packet(0, payload, manifest->header.packet_count);
  copy_->part.manifest_ = *manifest;
  copy_->part.signer_key_ = verifier.get_public_key();
  return true;
}

bool PartAssembler::add_copied_data_packet(int index, ByteView payload) {
  if (has_manifest()) {
    if (index >= packet_count_ || !verify_data_packet(get_source().get_packets(0), index, payload)) return false;
    if (origin_) return true;
  }
  copy_packet(index, payload);
  return true;
}

// The first call allocates `capacity` packets. Only a verified header may lower it.
void PartAssembler::copy_packet(int index, ByteView payload, int capacity) {
  if (!copy_) {
    copy_ = std::make_unique<Copy>();
    copy_->part.packets_ = std::make_unique_for_overwrite<std::uint8_t[]>(capacity * kPacketSize);
  }
  std::memcpy(copy_->part.packets_.get() + index * kPacketSize, payload.data(), kPacketSize);
  copy_->packets |= PacketMask{1} << index;
}

PacketMask PartAssembler::verify_early_packets() {
  if (!copy_) return 0;
  PacketMask failed_mask = 0;
  for (PacketMask mask = copy_->packets & ~PacketMask{1}; mask != 0; mask &= mask - 1) {
    const int index = std::countr_zero(mask);
    if (index >= packet_count_ ||
        !verify_data_packet(get_source().get_packets(0), index, copy_->part.get_packets(index))) {
      failed_mask |= PacketMask{1} << index;
    }
  }
  stored_mask_ &= ~failed_mask;
  if (origin_) copy_.reset();
  return failed_mask;
}

}  // namespace braidcast
