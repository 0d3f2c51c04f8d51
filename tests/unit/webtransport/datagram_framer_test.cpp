#include "webtransport/datagram_framer.h"

#include <gtest/gtest.h>

#include <random>

#include "support/sample_segment.h"
#include "webtransport/quic_frames.h"
#include "webtransport/tunnel.h"

namespace braidcast {
namespace {

TEST(DatagramFramerTest, FramesMatchTheirBurstWhileEntriesAndPartsAreReplaced) {
  std::mt19937_64 generator(1);
  const auto make_part = [&] { return sample::seal_segment(sample::generate_media(8000, generator())).parts[0]; };
  std::vector<PartPointer> parts(DatagramFramer::kMaxEntryCount / 4);
  std::ranges::generate(parts, make_part);
  DatagramFramer framer;
  TimePoint now;
  for (int step = 0; step < 3000; ++step) {
    now += step % 1000 == 0 ? 5s : 1ms;
    if (step % 10 == 0) parts[generator() % parts.size()] = make_part();
    std::array<PacketSelection, 3> selections;
    for (PacketSelection& selection : selections)
      selection = {parts[generator() % parts.size()].get(), generator() % 256};
    const Bytes message(step % 3, step);
    const Burst burst{{}, selections, message};
    const std::uint8_t quarter_stream_id = generator() % 8;
    const auto matches_payload = [&](ByteView frame, ByteView payload) {
      return std::ranges::equal(frame, encode_quic_frame({QuicFrameType::kDatagram, quarter_stream_id}, payload));
    };
    ASSERT_TRUE(
        std::ranges::equal(framer.list_frames(now, burst, quarter_stream_id), list_datagrams(burst), matches_payload))
        << step;
  }
}

}  // namespace
}  // namespace braidcast
