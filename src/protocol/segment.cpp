#include "protocol/segment.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/media_digest.h"
#include "protocol/packet_format.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

struct SegmentKey {
  CipherKey cipher_key;
  std::uint64_t key_check;
};

SegmentKey derive_segment_key(const Secret& content_secret, const Manifest& manifest) {
  ByteArray<sizeof(Salt) + sizeof(SegmentNumber)> context;
  WireWriter writer(context);
  writer.write_bytes(manifest.salt);
  writer.write_u64(manifest.descriptor.segment);
  const Secret secret = derive_secret(content_secret, "segment", context);
  WireReader reader(secret);
  return {reader.read_array<sizeof(CipherKey)>(), reader.read_u64()};
}

// Removes and returns up to `size` bytes from the front of `bytes`.
ByteView take_prefix(ByteView& bytes, std::size_t size) {
  const ByteView prefix = bytes.first(std::min(size, bytes.size()));
  bytes = bytes.subspan(prefix.size());
  return prefix;
}

// `header` is that of the manifest, and `packets` is zeroed.
void write_data_packets(PacketHeader header, ByteView ciphertext, MutableByteView packets) {
  while (++header.packet_index < header.packet_count) {
    const MutableByteView packet = packets.subspan(header.packet_index * kPacketSize, kPacketSize);
    write_packet_header(header, packet);
    WireWriter(packet.subspan(kPacketHeaderSize)).write_bytes(take_prefix(ciphertext, kPacketMediaSize));
  }
}

}  // namespace

SegmentSealer::SegmentSealer(const SegmentDescriptor& descriptor, const Salt& salt, const Secret& content_secret,
                             const Signer& signer)
    : signer_(&signer),
      manifest_{.descriptor = descriptor,
                .header = {.segment = descriptor.segment, .stream = descriptor.stream},
                .salt = salt},
      digest_key_(derive_digest_key(content_secret)) {
  const SegmentKey key = derive_segment_key(content_secret, manifest_);
  cipher_key_ = key.cipher_key;
  manifest_.key_check = key.key_check;
  IngestRecord record{descriptor};
  sign_record(record, signer);
  manifest_.ingest_signature = record.signature;
  pending_media_.reserve(kPartMediaSize);
}

std::vector<PartPointer> SegmentSealer::append_media(ByteView media) {
  const std::size_t total_size = manifest_.header.part_index * kPartMediaSize + pending_media_.size() + media.size();
  if (total_size > kMaxSegmentSize) {
    throw std::length_error(fmt::format("segment size is {} bytes; expected at most {}", total_size, kMaxSegmentSize));
  }
  std::vector<PartPointer> parts;
  while (!media.empty()) {
    if (pending_media_.size() == kPartMediaSize) parts.push_back(seal_part(false));
    const ByteView chunk = take_prefix(media, kPartMediaSize - pending_media_.size());
    pending_media_.insert(pending_media_.end(), chunk.begin(), chunk.end());
  }
  return parts;
}

PartPointer SegmentSealer::seal_last_part() { return seal_part(true); }

PartPointer SegmentSealer::seal_part(bool is_last_part) {
  const int packet_count = compute_packet_count(pending_media_.size());
  manifest_.media_size = static_cast<std::uint32_t>(pending_media_.size());
  manifest_.header.packet_count = static_cast<std::uint8_t>(packet_count);
  manifest_.header.is_last_part = is_last_part;
  manifest_.digest = compute_mac(digest_key_, pending_media_);
  digest_ = append_part_digest(digest_, manifest_.digest);
  apply_keystream(cipher_key_, manifest_.header.part_index, pending_media_);

  const std::shared_ptr<Part> part(new Part);
  part->manifest_ = manifest_;
  part->signer_key_ = signer_->get_public_key();
  part->packets_ = std::make_unique<std::uint8_t[]>(packet_count * kPacketSize);
  const MutableByteView packets(part->packets_.get(), packet_count * kPacketSize);
  write_data_packets(manifest_.header, pending_media_, packets);
  write_manifest(manifest_, *signer_, packets);

  pending_media_.clear();
  ++manifest_.header.part_index;
  return part;
}

void decrypt_segment(const Segment& segment, const Secret& content_secret, Bytes& media) {
  media.clear();
  media.reserve(segment.commit.media_size);
  for (const PartPointer& part : segment.parts) {
    const Manifest& manifest = part->get_manifest();
    const SegmentKey key = derive_segment_key(content_secret, manifest);
    if (key.key_check != manifest.key_check) {
      throw UserError("the viewer token cannot decrypt segment {}: its content secret is not the publisher's",
                      manifest.descriptor.segment);
    }
    const std::size_t part_end = media.size() + manifest.media_size;
    for (int index = 1; index < part->get_packet_count(); ++index) {
      ByteView body = part->get_packets(index).subspan(kPacketHeaderSize);
      const ByteView chunk = take_prefix(body, part_end - media.size());
      media.insert(media.end(), chunk.begin(), chunk.end());
    }
    apply_keystream(key.cipher_key, manifest.header.part_index, MutableByteView(media).last(manifest.media_size));
  }
}

Bytes reencrypt_packets(const PartAssembler& source, const Manifest& source_manifest, const Manifest& target,
                        const Secret& content_secret) {
  Bytes ciphertext(kPartMediaSize);
  for (int index = 1; index < kPacketsPerPart; ++index) {
    if ((source.get_stored_mask() >> index & 1) == 0) continue;
    std::ranges::copy(source.get_packet(index).subspan(kPacketHeaderSize), &ciphertext[(index - 1) * kPacketMediaSize]);
  }
  ciphertext.resize(target.media_size);
  for (const Manifest* manifest : {&source_manifest, &target})
    apply_keystream(derive_segment_key(content_secret, *manifest).cipher_key, target.header.part_index, ciphertext);
  Bytes packets(target.header.packet_count * kPacketSize);
  write_data_packets(target.header, ciphertext, packets);
  return packets;
}

}  // namespace braidcast
