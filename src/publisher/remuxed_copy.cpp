#include "publisher/remuxed_copy.h"

namespace braidcast {
namespace {

// ITU-T H.222.0, Section 2.4.3.2.
constexpr std::size_t kTransportPacketSize = 188;
constexpr std::size_t kTransportHeaderSize = 4;
constexpr int kCounterCount = 16;

int read_pid(ByteView packet) { return (packet[1] & 0x1F) << 8 | packet[2]; }

}  // namespace

// A head has the tables, which the remuxer always writes together, and then the packets of one track.
bool is_remuxed_copy(const MacKey& digest_key, const Commit& commit, ByteView media) {
  if (media.size() != commit.media_size || media.size() < kTransportHeaderSize) return false;
  const ByteView head = media.first(std::min(media.size(), kHeadSize));
  const std::size_t last_offset = (head.size() - kTransportHeaderSize) / kTransportPacketSize * kTransportPacketSize;
  const int track_pid = read_pid(head.subspan(last_offset));
  Bytes candidate(head.begin(), head.end());
  for (int table_step = 0; table_step < kCounterCount; ++table_step) {
    for (int track_step = 0; track_step < kCounterCount; ++track_step) {
      for (std::size_t offset = 0; offset <= last_offset; offset += kTransportPacketSize) {
        const int step = read_pid(head.subspan(offset)) == track_pid ? track_step : table_step;
        candidate[offset + 3] = (head[offset + 3] & 0xF0) | ((head[offset + 3] + step) & 0x0F);
      }
      if (compute_head_digest(digest_key, candidate) == commit.head_digest) return true;
    }
  }
  return false;
}

}  // namespace braidcast
