// Random faults between an encoder and the publisher, judged by the source's bytes.
#include "common/random.h"
#include "datagram_feed.h"
#include "test_files.h"

namespace braidcast {
namespace {

// Datagrams of 1,472 bytes start at this many different offsets within a packet.
constexpr std::size_t kPhaseCount = 47;

// One thread makes the bytes the same in each run, which those of the sample streams are not.
const std::map<std::string, std::string> kEncoderOptions{
    {"h264", "-c:v libx264 -preset veryfast"},
    {"h264_constant_rate", "-c:v libx264 -preset ultrafast -muxrate 1500k"},
    {"hevc", "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none:frame-threads=1"},
    {"mpeg2", "-c:v mpeg2video"}};

Bytes encode_clip(const std::string& options) {
  const TemporaryPath file;
  const std::string command =
      "ffmpeg -nostdin -loglevel error -y -f lavfi -i testsrc2=size=320x180:rate=25 -f lavfi -i anoisesrc=seed=1 -t 4 "
      "-g 25 -b:v 1M -c:a aac -b:a 128k -threads 1 " +
      options + " -f mpegts '" + file.path + "'";
  EXPECT_EQ(std::system(command.c_str()), 0);
  return read_file_bytes(file.path);
}

struct Framing {
  std::string name;
  std::size_t datagram_size;
  bool flushes_pes = false;
  bool is_rtp = false;
};

void PrintTo(const Framing& framing, std::ostream* stream) { *stream << framing.name; }

// What the absence of `datagrams` shifts: the counters of some PIDs, and the packet alignment, which counts as
// kNullPid.
std::set<std::uint16_t> list_shifted_pids(const SourceStream& source, std::span<const TimedDatagram> datagrams) {
  std::map<std::uint16_t, int> counts;
  std::size_t size = 0;
  for (const TimedDatagram& datagram : datagrams) {
    size += datagram.bytes.size();
    const std::size_t first_offset = (datagram.offset + kTsPacketSize - 1) / kTsPacketSize * kTsPacketSize;
    for (std::size_t offset = first_offset; offset < datagram.offset + datagram.bytes.size(); offset += kTsPacketSize) {
      const TsPacket packet(&source.bytes[offset]);
      if (packet.get_pid() != kNullPid && !packet.get_payload().empty() &&
          source.first_offsets.at(packet.get_pid()) < datagrams[0].offset)
        ++counts[packet.get_pid()];
    }
  }
  std::set<std::uint16_t> pids;
  if (size % kTsPacketSize != 0) pids.insert(kNullPid);
  for (const auto& [pid, count] : counts) {
    if (count % 16 != 0) pids.insert(pid);
  }
  return pids;
}

// Loses, repeats or delays the datagram at `index`, and describes that. Without sequence numbers, it omits a fault that
// shifts nothing: see UndetectableFaultTest.
std::string inject_fault(const SourceStream& source, std::vector<TimedDatagram>& datagrams, std::size_t index,
                         bool is_numbered, Random& random) {
  const auto position = datagrams.begin() + static_cast<std::ptrdiff_t>(index);
  const std::size_t kind = random.draw_index(3);
  const std::size_t max_count = std::min<std::size_t>(kind == 0 ? 150 : 12, (datagrams.size() - index) / 2);
  const auto count = static_cast<std::ptrdiff_t>(random.draw_bernoulli(0.5) ? 1 : 1 + random.draw_index(max_count));
  const std::string location = " at " + std::to_string(index) + " by " + std::to_string(count) + "; ";
  if (kind == 0) {
    if (!is_numbered && list_shifted_pids(source, {position, position + count}).empty()) return "";
    datagrams.erase(position, position + count);
    return "loss" + location;
  }
  const bool is_duplicate = kind == 1;
  if (!is_numbered) {
    std::set<std::uint16_t> pids = list_shifted_pids(source, {position, 1});
    const std::set<std::uint16_t> later_pids = list_shifted_pids(source, {position + 1, position + 1 + count});
    std::erase_if(pids, [&](std::uint16_t pid) { return !is_duplicate && !later_pids.contains(pid); });
    if (pids.empty()) return "";
  }
  const auto successor = position + count + (is_duplicate ? 0 : 1);
  datagrams.insert(successor,
                   {successor[-1].time, is_duplicate ? position->bytes : std::exchange(position->bytes, {})});
  return (is_duplicate ? "duplicate" : "delay") + location;
}

class InputPropertyTest : public testing::TestWithParam<std::tuple<std::string, Framing>> {};

TEST_P(InputPropertyTest, ViewersGetSourceBytesOrAReportAfterLossesDuplicatesAndReordering) {
  const auto& [name, framing] = GetParam();
  const SourceStream source(encode_clip(kEncoderOptions.at(name)), 3400ms);
  std::vector<TimedDatagram> intact_datagrams = source.split_datagrams(framing.datagram_size, framing.flushes_pes);
  if (framing.is_rtp) add_rtp_headers(intact_datagrams);
  const SegmentRecorder intact = ingest_datagrams(intact_datagrams);
  ASSERT_TRUE(intact.join_media() == source.bytes && intact.gaps.empty());
  for (std::uint64_t seed = 0; seed < kPhaseCount; ++seed) {
    Random random(seed);
    std::vector<TimedDatagram> datagrams = intact_datagrams;
    // From the last to the first, so that each fault has the seed's phase.
    std::set<std::size_t, std::greater<>> indexes;
    for (std::size_t count = 1 + random.draw_index(3); count > 0; --count) {
      indexes.insert(2 + random.draw_index(datagrams.size() * 3 / 4 / kPhaseCount) * kPhaseCount + seed % kPhaseCount);
    }
    std::string faults;
    for (const std::size_t index : indexes) {
      faults += inject_fault(source, datagrams, index, framing.is_rtp, random);
    }
    EXPECT_TRUE(check_playback(source, ingest_datagrams(datagrams))) << "seed=" << seed << ": " << faults;
  }
}

INSTANTIATE_TEST_SUITE_P(Samples, InputPropertyTest,
                         testing::Combine(testing::Values("h264", "h264_constant_rate", "hevc", "mpeg2"),
                                          testing::Values(Framing{"aligned", 1316}, Framing{"unaligned", 1472},
                                                          Framing{"ffmpeg", 1472, true},
                                                          Framing{"rtp", 1316, false, true})),
                         [](const auto& test) { return std::get<0>(test.param) + '_' + std::get<1>(test.param).name; });

}  // namespace
}  // namespace braidcast
