// Conversion between a segment's media bytes and its encrypted, signed parts.
#pragma once

#include <vector>

#include "protocol/part_assembler.h"
#include "protocol/records.h"

namespace braidcast {

// A complete, verified and published segment. A part may be that of another number with the same media.
struct Segment {
  Commit commit;
  std::vector<PartPointer> parts;
};

// Encrypts and signs one segment while it is ingested. `signer` must outlive the sealer.
class SegmentSealer {
 public:
  SegmentSealer(const SegmentDescriptor& descriptor, const Salt& salt, const Secret& content_secret,
                const Signer& signer);

  // Returns the parts that `media` completes. A full part is held until one more byte shows that it is not the last.
  // The total must stay within kMaxSegmentSize.
  std::vector<PartPointer> append_media(ByteView media);
  PartPointer seal_last_part();
  // Of the parts sealed so far.
  [[nodiscard]] MediaDigest get_digest() const { return digest_; }

 private:
  PartPointer seal_part(bool is_last_part);

  const Signer* signer_;
  Manifest manifest_;  // Of the next part.
  CipherKey cipher_key_{};
  MacKey digest_key_;
  MediaDigest digest_ = 0;
  Bytes pending_media_;
};

// Replaces `media` with the plain bytes. Throws UserError if `content_secret` is not the publisher's.
void decrypt_segment(const Segment& segment, const Secret& content_secret, Bytes& media);

// Returns the packets that the part of `target` has if its media is that of `source`. Only the data packets that
// `source` stores are meaningful, and none is verified. `source_manifest` is that of any part of the segment of
// `source`.
Bytes reencrypt_packets(const PartAssembler& source, const Manifest& source_manifest, const Manifest& target,
                        const Secret& content_secret);

}  // namespace braidcast
