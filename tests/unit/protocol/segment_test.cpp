#include "protocol/segment.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "protocol/packet_format.h"
#include "support/sample_segment.h"

namespace braidcast {
namespace {

using sample::kPublisherKey;

ByteView get_ciphertext(const Segment& segment, std::size_t part_index) {
  return segment.parts.at(part_index)->get_packets(1).subspan(kPacketHeaderSize);
}

TEST(SegmentTest, RoundTripsEveryBoundarySizeInRandomChunks) {
  const Signer signer = derive_signer(kPublisherKey);
  const Secret content_secret = derive_content_secret(kPublisherKey);
  Random random(1);
  for (const std::size_t size : {0UL, 1UL, kPacketMediaSize, kPacketMediaSize + 1, kPartMediaSize - 1, kPartMediaSize,
                                 kPartMediaSize + 1, 2 * kPartMediaSize, 500'000UL, kMaxSegmentSize}) {
    SCOPED_TRACE(size);
    const Bytes media = sample::generate_media(size);
    SegmentSealer sealer(sample::kDescriptor, {1}, content_secret, signer);
    Segment segment;
    for (std::size_t offset = 0; offset < size;) {
      const std::size_t chunk_size = std::min(size - offset, random.draw_index(3 * kPartMediaSize));
      for (const PartPointer& part : sealer.append_media(ByteView(media).subspan(offset, chunk_size))) {
        segment.parts.push_back(part);
      }
      offset += chunk_size;
    }
    segment.parts.push_back(sealer.seal_last_part());

    int packet_count = 0;
    for (const PartPointer& part : segment.parts) {
      packet_count += part->get_packet_count();
      EXPECT_TRUE(verify_manifest(part->get_packets(0), Verifier(signer.get_public_key())));
      EXPECT_EQ(part->get_manifest().header.is_last_part, part == segment.parts.back());
    }
    EXPECT_EQ(packet_count, compute_packet_count(size));
    Bytes decrypted{1, 2, 3};
    decrypt_segment(segment, content_secret, decrypted);
    EXPECT_TRUE(decrypted == media);
  }
}

TEST(SegmentTest, RefusesMediaBeyondTheMaximumSize) {
  EXPECT_THROW(sample::seal_segment(Bytes(kMaxSegmentSize + 1)), std::length_error);
}

TEST(SegmentTest, NeverReusesAKeystream) {
  const Bytes zeros(2 * kPartMediaSize);
  const Segment segment = sample::seal_segment(zeros);
  const Segment other_salt = sample::seal_segment(zeros, sample::kDescriptor, kPublisherKey, {6});
  const Segment other_number = sample::seal_segment(zeros, {.segment = 1});
  for (const ByteView other : {ByteView(zeros).first(kPacketMediaSize), get_ciphertext(segment, 1),
                               get_ciphertext(other_salt, 0), get_ciphertext(other_number, 0)}) {
    EXPECT_FALSE(std::ranges::equal(get_ciphertext(segment, 0), other));
  }
}

TEST(SegmentTest, ReencryptedPacketsMatchAnotherNumbersManifestOnlyIfTheirMediaIsEqual) {
  Bytes media = sample::generate_media(kPartMediaSize + 3 * kPacketMediaSize + 5);
  const Segment source = sample::seal_segment(media);
  media[kPartMediaSize + kPacketMediaSize] ^= 1;  // In packet 2 of part 1.
  const PartPointer target = sample::seal_segment(media, {.segment = 1}, kPublisherKey, {6}).parts.at(1);
  PartAssembler assembler;
  for (const int index : {1, 2, 4}) {
    const ByteView packet = source.parts.at(1)->get_packets(index);
    assembler.add_packet(parse_packet_header(packet).value(), packet, nullptr,
                         Verifier(derive_signer(kPublisherKey).get_public_key()));
  }
  const Bytes packets = reencrypt_packets(assembler, source.parts[0]->get_manifest(), target->get_manifest(),
                                          derive_content_secret(kPublisherKey));
  for (const int index : {1, 2, 3, 4}) {
    const ByteView packet = ByteView(packets).subspan(index * kPacketSize, kPacketSize);
    EXPECT_EQ(verify_data_packet(target->get_packets(0), index, packet), index == 1 || index == 4) << index;
  }
}

TEST(SegmentTest, DetectsAWrongContentSecret) {
  Bytes media;
  EXPECT_THROW(decrypt_segment(sample::seal_segment(Bytes(10)), Secret{}, media), UserError);
}

TEST(RecordTest, SignatureCoversEveryField) {
  const Signer signer = derive_signer(kPublisherKey);
  SignatureCache cache;
  const Verifier verifier(signer.get_public_key(), &cache);
  const auto check_mutations = [&]<typename Record>(const Record& record,
                                                    std::initializer_list<void (*)(Record&)> mutations) {
    EXPECT_TRUE(verify_record(record, verifier));
    EXPECT_FALSE(verify_record(record, Verifier(Signer({9}).get_public_key(), &cache)));
    for (const auto& mutate_record : mutations) {
      Record mutated = record;
      mutate_record(mutated);
      EXPECT_FALSE(verify_record(mutated, verifier)) << "mutation " << &mutate_record - mutations.begin();
    }
  };

  check_mutations(sample::seal_segment({}).commit,
                  {+[](Commit& commit) { ++commit.descriptor.segment; },
                   +[](Commit& commit) { ++commit.descriptor.epoch; },
                   +[](Commit& commit) { ++commit.descriptor.previous_epoch_last_segment; },
                   +[](Commit& commit) { commit.descriptor.ingest_time += 1us; },
                   +[](Commit& commit) { ++commit.ingest_duration; },
                   +[](Commit& commit) { ++commit.commit_delay; },
                   +[](Commit& commit) { ++commit.media_size; },
                   +[](Commit& commit) { ++commit.end_timestamp; },
                   +[](Commit& commit) { ++commit.digest; },
                   +[](Commit& commit) { ++commit.previous_digest; },
                   +[](Commit& commit) { ++commit.group.number; },
                   +[](Commit& commit) { commit.group.fills_group ^= true; },
                   +[](Commit& commit) { ++commit.group.segment_count; },
                   +[](Commit& commit) { ++commit.group.previous_segment_count; },
                   +[](Commit& commit) { ++commit.duration; },
                   +[](Commit& commit) { ++commit.descriptor.position; },
                   +[](Commit& commit) { ++commit.descriptor.timeline; },
                   +[](Commit& commit) { commit.flags = {}; },
                   +[](Commit& commit) { commit.flags.is_discontinuity = true; },
                   +[](Commit& commit) { commit.flags.is_end_of_stream = true; },
                   +[](Commit& commit) { ++commit.signature[0]; }});

  MemberRecord record{Endpoint::from_ipv4(0x7F000001, 7000), DataRate::from_mbps(400), StreamTime{5s}};
  sign_record(record, signer);
  check_mutations(record, {+[](MemberRecord& member) { ++member.endpoint.port; },
                           +[](MemberRecord& member) { ++member.endpoint.address[0]; },
                           +[](MemberRecord& member) { member.upload_cap += DataRate::from_kbps(1); },
                           +[](MemberRecord& member) { member.issue_time += 1us; }});
}

}  // namespace
}  // namespace braidcast
