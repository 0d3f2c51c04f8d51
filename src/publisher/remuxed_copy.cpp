#include "publisher/remuxed_copy.h"

namespace braidcast {
namespace {

// ITU-T H.222.0, Section 2.4.3.2.
constexpr std::size_t kTransportPacketSize = 188;
constexpr std::size_t kTransportHeaderSize = 4;
constexpr int kCounterCount = 16;

int read_pid(ByteView media, std::size_t offset) { return (media[offset + 1] & 0x1F) << 8 | media[offset + 2]; }

// Adds get_step(PID) to each packet's continuity counter.
template <typename GetStep>
Bytes shift_counters(ByteView media, GetStep get_step) {
  Bytes result(media.begin(), media.end());
  for (std::size_t offset = 0; offset + kTransportHeaderSize <= media.size(); offset += kTransportPacketSize)
    result[offset + 3] = (media[offset + 3] & 0xF0) | ((media[offset + 3] + get_step(read_pid(media, offset))) & 0x0F);
  return result;
}

}  // namespace

// A head has the two tables, which the remuxer always writes together, and then the packets of one track. It gives
// their steps, so that only that of the other track needs hashes of the whole segment.
bool is_remuxed_copy(const MacKey& digest_key, const Commit& commit, ByteView media) {
  if (media.size() != commit.media_size || media.size() < kHeadSize) return false;
  const int pmt_pid = read_pid(media, kTransportPacketSize);
  const int track_pid = read_pid(media, 2 * kTransportPacketSize);
  for (int table_step = 0; table_step < kCounterCount; ++table_step) {
    for (int track_step = 0; track_step < kCounterCount; ++track_step) {
      int other_step = 0;
      const auto get_step = [&](int pid) {
        return pid == track_pid ? track_step : pid == 0 || pid == pmt_pid ? table_step : other_step;
      };
      if (compute_head_digest(digest_key, shift_counters(media.first(kHeadSize), get_step)) != commit.head_digest)
        continue;
      for (; other_step < kCounterCount; ++other_step) {
        if (compute_segment_digest(digest_key, shift_counters(media, get_step)) == commit.digest) return true;
      }
      return false;
    }
  }
  return false;
}

}  // namespace braidcast
