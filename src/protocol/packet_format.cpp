#include "protocol/packet_format.h"

#include "protocol/messages.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

constexpr std::uint8_t kLastPartBit = 0x80;
// A forgery needs a second preimage of one given hash, because the hashed header names the packet's position.
constexpr std::size_t kHashSize = 14;
constexpr std::size_t kSignatureOffset = kPacketSize - sizeof(Signature);
constexpr std::size_t kIngestSignatureOffset = kSignatureOffset - sizeof(Signature);
constexpr std::size_t kHashesOffset = kIngestSignatureOffset - (kPacketsPerPart - 1) * kHashSize;
// They stay in the packet, which every node forwards unchanged.
using ManifestExtensions = RecordExtensions<32>;
static_assert(kPacketHeaderSize + 4 + sizeof(Salt) + 8 + 8 + kMaxDescriptorSize + ManifestExtensions::kMaxSize + 1 <=
              kHashesOffset);

constexpr std::string_view kManifestLabel = "braidcast manifest:";
using ManifestStatement = ByteArray<kManifestLabel.size() + sizeof(Sha256Digest)>;

// The signature covers a digest, which keeps the entries of a SignatureCache small.
ManifestStatement encode_statement(ByteView manifest_packet) {
  ManifestStatement statement;
  WireWriter writer(statement);
  writer.write_bytes(view_bytes(kManifestLabel));
  writer.write_bytes(compute_sha256(manifest_packet.first(kSignatureOffset)));
  return statement;
}

}  // namespace

void write_packet_header(const PacketHeader& header, MutableByteView packet) {
  WireWriter writer(packet);
  writer.write_u8(static_cast<std::uint8_t>(MessageType::kMedia));
  writer.write_u32(header.stream);
  writer.write_u64(header.segment);
  writer.write_u8(header.part_index);
  writer.write_u8(header.packet_index);
  writer.write_u8(header.packet_count | (header.is_last_part ? kLastPartBit : 0));
}

std::optional<PacketHeader> parse_packet_header(ByteView payload) {
  if (payload.size() != kPacketSize) return std::nullopt;
  WireReader reader(payload.first(kPacketHeaderSize));
  if (reader.read_u8() != static_cast<std::uint8_t>(MessageType::kMedia)) return std::nullopt;
  const StreamNumber stream = reader.read_u32();
  PacketHeader header{reader.read_u64(), reader.read_u8(), reader.read_u8(), reader.read_u8(), false, stream};
  header.is_last_part = (header.packet_count & kLastPartBit) != 0;
  header.packet_count &= ~kLastPartBit;
  const bool is_part_valid = header.is_last_part
                                 ? header.packet_count <= kPacketsPerPart && header.part_index < kMaxPartCount
                                 : header.packet_count == kPacketsPerPart && header.part_index < kMaxPartCount - 1;
  if (!is_part_valid || header.packet_index >= header.packet_count) return std::nullopt;
  return header;
}

void write_manifest(const Manifest& manifest, const Signer& signer, MutableByteView packets) {
  write_packet_header(manifest.header, packets);
  WireWriter writer(packets.subspan(kPacketHeaderSize, kPacketMediaSize));
  writer.write_u32(manifest.media_size);
  writer.write_bytes(manifest.salt);
  writer.write_u64(manifest.key_check);
  writer.write_u64(manifest.digest);
  writer.write_descriptor(manifest.descriptor);
  writer.write_record_extensions(ManifestExtensions::make_default());
  writer.write_zeros(kHashesOffset - kPacketHeaderSize - writer.get_written().size());
  for (int index = 1; index < manifest.header.packet_count; ++index) {
    const Sha256Digest digest = compute_sha256(packets.subspan(index * kPacketSize, kPacketSize));
    writer.write_bytes(ByteView(digest).first(kHashSize));
  }
  writer.write_zeros(kIngestSignatureOffset - kPacketHeaderSize - writer.get_written().size());
  writer.write_bytes(manifest.ingest_signature);
  writer.write_bytes(signer.sign_message(encode_statement(packets)));
}

std::optional<Manifest> verify_manifest(ByteView packet, const Verifier& verifier) {
  const std::optional<PacketHeader> header = parse_packet_header(packet);
  if (!header || header->packet_index != 0 || header->stream != verifier.get_stream()) return std::nullopt;
  WireReader reader(packet.subspan(kPacketHeaderSize, kHashesOffset - kPacketHeaderSize));
  WireReader signature_reader(packet.subspan(kIngestSignatureOffset));
  Manifest manifest{.header = *header,
                    .media_size = reader.read_u32(),
                    .salt = reader.read_array<sizeof(Salt)>(),
                    .key_check = reader.read_u64(),
                    .digest = reader.read_u64(),
                    .ingest_signature = signature_reader.read_array<sizeof(Signature)>()};
  manifest.descriptor = reader.read_descriptor();
  reader.skip_extensions();
  reader.skip_zeros(reader.get_remaining_size());
  reader.require_condition(manifest.descriptor.stream == header->stream &&
                           manifest.descriptor.segment == header->segment);
  reader.require_condition(header->is_last_part ? manifest.media_size <= kPartMediaSize
                                                : manifest.media_size == kPartMediaSize);
  if (!reader.is_complete() || compute_packet_count(manifest.media_size) != header->packet_count) return std::nullopt;
  const Signature signature = signature_reader.read_array<sizeof(Signature)>();
  if (!verifier.verify_signature(encode_statement(packet), signature)) return std::nullopt;
  return manifest;
}

bool verify_data_packet(ByteView manifest_packet, int packet_index, ByteView packet) {
  const ByteView expected_hash = manifest_packet.subspan(kHashesOffset + (packet_index - 1) * kHashSize, kHashSize);
  return std::memcmp(compute_sha256(packet).data(), expected_hash.data(), kHashSize) == 0;
}

}  // namespace braidcast
