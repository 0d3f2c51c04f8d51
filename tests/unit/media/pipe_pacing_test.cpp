#include <fcntl.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "media/input.h"
#include "media/sources/file_source.h"
#include "media/sources/paced_source.h"
#include "media/ts/filler_gate.h"
#include "stream_builder.h"
#include "test_files.h"

namespace braidcast {
namespace {

constexpr Duration kFrameInterval = 40ms;

// Runs a PacedSource on a pipe in virtual time. The writer blocks while the pipe is full.
class PipePacingTest : public testing::Test {
 protected:
  using Schedule = std::function<Duration(Duration position)>;

  // Writes each frame at `get_write_time`, and returns the ingest times of the frames.
  static std::vector<Duration> pace_stream(Duration duration, const Schedule& get_write_time,
                                           Duration first_read_time = 0s,
                                           const Schedule& get_timestamp = std::identity{}) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(pipe2(descriptors.data(), O_NONBLOCK), 0);
    const FileDescriptor reader(descriptors[0]);
    const FileDescriptor writer(descriptors[1]);
    Duration now{};
    PacedSource source("/proc/self/fd/" + std::to_string(reader.get()), {[&] { return TimePoint{now}; }, {}});

    StreamBuilder builder;
    Bytes frame = join_bytes({builder.build_tables(), builder.build_frame(get_timestamp(0s), true, 2500)});
    std::vector<Duration> ingest_times;
    now = first_read_time;
    for (Duration position{}; now < duration + 20s; now += 10ms) {
      while (position < duration && get_write_time(position) <= now &&
             write(writer.get(), frame.data(), frame.size()) > 0) {
        position += kFrameInterval;
        frame = builder.build_frame(get_timestamp(position), false);
      }
      for (const PacketRun& run : source.read_data({}).runs) {
        visit_packets(run.packets, [&](TsPacket packet) {
          if (packet.get_pid() == builder.video_pid && packet.starts_unit())
            ingest_times.push_back(run.ingest_time.time_since_epoch());
        });
      }
    }
    EXPECT_EQ(std::ssize(ingest_times), duration / kFrameInterval);
    return ingest_times;
  }
};

TEST_F(PipePacingTest, BacklogOfTheWaitForSeedersIsDatedBack) {
  const std::vector<Duration> times = pace_stream(12s, std::identity{}, 6s);
  for (std::size_t index = 0; index < times.size(); ++index)
    ASSERT_LE(abs(times[index] - kFrameInterval * static_cast<int>(index)), 50ms);
}

TEST_F(PipePacingTest, WriterThatCatchesUpSlowlyIsNeitherHeldNorDatedBack) {
  const auto get_fast_time = [](Duration position) { return 2s + position * 10 / 13; };
  EXPECT_LE(pace_stream(20s, get_fast_time, 2s).at(0), 3100ms);
  const auto times = pace_stream(
      20s, [&](Duration position) { return std::max<Duration>(position, get_fast_time(position)); }, 2s);
  EXPECT_GE(times.at(0), 2s);
  EXPECT_LE(times.at(0), 3100ms);
  EXPECT_EQ(times.back(), 20s - kFrameInterval);
}

TEST_F(PipePacingTest, LeadOfALiveWriterIsReleasedAtABoundedRate) {
  const std::vector<Duration> times =
      pace_stream(20s, [](Duration position) { return std::max<Duration>(position, 5s); });
  EXPECT_EQ(times.back(), 20s - kFrameInterval);
  for (std::size_t index = 100; index < times.size(); ++index)
    ASSERT_GE(times[index] - times[index - 75], 2s - kFrameInterval);
}

TEST_F(PipePacingTest, LeadOfAWriterWithBurstsShrinksToOneBurst) {
  const auto get_write_time = [](Duration position) { return std::max<Duration>(position / 4s * 4s - 8s, 0s); };
  EXPECT_LE(pace_stream(60s, get_write_time).back(), 48s + 4s);
}

TEST_F(PipePacingTest, TimestampJumpOfALiveWriterCausesNoDelay) {
  const std::vector<Duration> times =
      pace_stream(4s, std::identity{}, 0s, [](Duration position) { return position < 2s ? position : position + 6s; });
  EXPECT_EQ(times.at(50), 2s);
  EXPECT_EQ(times.back(), 4s - kFrameInterval);
}

TEST_F(PipePacingTest, TimestampJumpDuringTheLeadOfALiveWriterCausesNoPause) {
  for (const Duration jump_position : {6s, 9s, 13s}) {
    const std::vector<Duration> times = pace_stream(
        32s, [](Duration position) { return position - 5s; }, 0s,
        [&](Duration position) { return position < jump_position ? position : position + 8s; });
    for (std::size_t index = 1; index < times.size(); ++index)
      ASSERT_LE(times[index] - times[index - 1], 200ms)
          << "jump_position_s=" << jump_position / 1s << " index=" << index;
  }
}

TEST_F(PipePacingTest, FastEncoderClockCausesNoDelay) {
  EXPECT_LE(pace_stream(44s, [](Duration position) { return position * 10 / 11; }).back(), 40s);
}

TEST_F(PipePacingTest, WriterThatCopiesAFileIsPacedEvenIfThePipeStaysOpen) {
  for (const Duration first_read_time : {0s, 6s}) {
    for (const int speed : {2, 1000}) {
      const auto times = pace_stream(
          40s, [&](Duration position) { return position / speed; }, first_read_time);
      EXPECT_GE(times.at(0), first_read_time);
      EXPECT_GE(times.back() - times.at(0), 38900ms) << "speed=" << speed;
    }
  }
}

TEST(PacerTest, AcceptsAnyAmountOfNullPacketsAfterMediaOrOnAPipe) {
  StreamBuilder builder;
  const Bytes filler = builder.build_packets(kNullPid, Bytes(1 << 20), false);
  for (const bool is_pipe : {false, true}) {
    Pacer pacer(is_pipe);
    if (!is_pipe) pacer.append_packets({}, builder.build_second(0s, true));
    for (int index = 0; index < 33; ++index) ASSERT_NO_THROW(pacer.append_packets({}, filler));
  }
}

TEST(PacerTest, PacesChunksThatHaveOnePcrEach) {
  Pacer pacer(false);
  for (Duration start = 10s; start < 22s; start += 2s) {
    StreamBuilder builder;  // Restarts the continuity counters.
    Bytes tables = builder.build_tables();
    std::uint8_t* pmt = ts_section(&tables[kTsPacketSize]);
    pmt_set_pcrpid(pmt, builder.video_pid);
    psi_set_crc(pmt);
    ByteArray<kTsPacketSize> pcr{};
    ts_init(pcr.data());
    ts_set_pid(pcr.data(), builder.video_pid);
    ts_set_adaptation(pcr.data(), kTsPacketSize - TS_HEADER_SIZE - 1);
    tsaf_set_discontinuity(pcr.data());
    tsaf_set_pcr(pcr.data(), std::chrono::round<Ticks>(start).count());
    pacer.append_packets({}, join_bytes({tables, pcr}));
    for (Duration position{}; position < 2s; position += kFrameInterval)
      pacer.append_packets({}, builder.build_frame(start + position, position == 0s));
  }
  TimePoint time{};
  while (const std::optional<PacketRun> run = pacer.take_due_run(TimePoint{1h}))
    ASSERT_LE(run->ingest_time - std::exchange(time, run->ingest_time), 250ms);
  EXPECT_EQ(time, TimePoint{12s - kFrameInterval});
}

// Returns the bytes that `gate` discards of the filler between two frames.
std::size_t count_discarded_filler(FillerGate gate, Duration frame_interval) {
  StreamBuilder builder;
  const Bytes filler = builder.build_tables();
  const Bytes frame = builder.build_frame(0s, true);
  std::size_t size = 0;
  for (Duration time{}; time <= frame_interval; time += 100ms) {
    const Bytes& packets = time % frame_interval == 0s ? frame : filler;
    size += packets.size() - gate.filter_run({TimePoint{time}, packets}).value_or(PacketRun{}).packets.size();
  }
  return size;
}

TEST(FillerGateTest, KeepsTheFillerOfASlideShowAndAllFillerOfAPipe) {
  EXPECT_EQ(count_discarded_filler(FillerGate(), 8s), 0);
  EXPECT_EQ(count_discarded_filler(FillerGate(true), 60s), 0);
}

// Reads `source`, a path or an Input and an offset, to its end, without pacing if it is a file.
Bytes read_whole_input(const auto&... source) {
  Bytes media;
  std::promise<void> end;
  // The clock stands still, so paced input would never become due.
  Input input(
      source..., [] { return TimePoint{}; },
      [&](const InputEvent& event) {
        if (const auto* chunk = std::get_if<MediaChunk>(&event)) append_bytes(media, chunk->media);
        if (const auto* last = std::get_if<SegmentEnd>(&event); last != nullptr && last->flags.is_end_of_stream)
          end.set_value();
      });
  input.read_unpaced(1h);
  input.set_reading(true);
  const bool has_ended = end.get_future().wait_for(60s) == std::future_status::ready;
  return has_ended ? media : Bytes{};
}

TEST(UnpacedInputTest, ReadsADeletedFileAgain) {
  const TemporaryPath file;
  const std::string& path = file.path;
  std::filesystem::copy_file(get_sample_path("gop_1s.ts"), path);
  const Bytes expected = read_file_bytes(path);
  const Input original(
      path, [] { return TimePoint{}; }, [](const InputEvent&) {});
  std::filesystem::remove(path);
  for (int pass = 0; pass < 2; ++pass) EXPECT_TRUE(read_whole_input(original, 0U) == expected);
}

TEST(UnpacedInputTest, SeeksToAMediaOffsetAlsoBehindBytesThatFormNoPacket) {
  const Bytes clip = read_file_bytes(get_sample_path("gop_1s.ts"));
  Bytes media;
  while (media.size() < 9 * kMaxSegmentSize) append_bytes(media, clip);
  for (const std::ptrdiff_t fragment_offset : {std::ptrdiff_t{0}, std::ssize(clip)}) {
    Bytes content = media;
    content.insert(content.begin() + fragment_offset, 88, 0);
    const TemporaryPath file;
    std::ofstream(file.path).write(reinterpret_cast<const char*>(content.data()), std::ssize(content));
    const Input original(
        file.path, [] { return TimePoint{}; }, [](const InputEvent&) {});
    for (const std::size_t size : {5001 * kTsPacketSize, kTsPacketSize})
      EXPECT_TRUE(std::ranges::equal(read_whole_input(original, media.size() - size), ByteView(media).last(size)));
  }
}

TEST(FileSourceTest, SeeksOnlyWhereItFindsTheExpectedBytesAndTables) {
  const Bytes clip = read_file_bytes(get_sample_path("gop_1s.ts"));
  Bytes media;
  while (media.size() < 9 * kMaxSegmentSize) append_bytes(media, clip);
  const std::size_t offset = media.size() - 5001 * kTsPacketSize;
  const auto seek_in_file = [&](const Bytes& content) {
    const TemporaryPath file;
    std::ofstream(file.path).write(reinterpret_cast<const char*>(content.data()), std::ssize(content));
    const ByteView expected = ByteView(content).subspan(content.size() - (media.size() - offset), 100 * kTsPacketSize);
    return FileSource(file.path).seek_before(
        offset, {expected.size(), [&](ByteView bytes) { return std::ranges::equal(bytes, expected); }});
  };
  EXPECT_GT(seek_in_file(media), 0);
  Bytes content = media;
  content.insert(content.begin() + std::ssize(clip), kTsPacketSize, 0);
  EXPECT_EQ(seek_in_file(content), 0);
  content = media;
  for (std::size_t index = 100 * kTsPacketSize; index < content.size(); index += kTsPacketSize) {
    if (TsPacket(&content[index]).get_pid() == kPatPid) ts_set_pid(&content[index], kNullPid);
  }
  EXPECT_EQ(seek_in_file(content), 0);
}

TEST(FileSourceTest, ContinuesAfterATruncationOnlyIfTheFileGetsItsContentBack) {
  const Bytes content = read_file_bytes(get_sample_path("gop_1s.ts"));
  for (const Bytes& new_content : {content, Bytes(content.size())}) {
    const TemporaryPath file;
    std::filesystem::copy_file(get_sample_path("gop_1s.ts"), file.path);
    FileSource source(file.path);
    Bytes media = source.read_data(1ms).bytes;
    std::filesystem::resize_file(file.path, 0);
    for (int attempt = 0; attempt < 3; ++attempt) EXPECT_FALSE(source.read_data(1ms).is_end);
    std::ofstream(file.path).write(reinterpret_cast<const char*>(new_content.data()), std::ssize(new_content));
    for (FileData data; !data.is_end; append_bytes(media, data.bytes)) data = source.read_data(1ms);
    EXPECT_EQ(source.is_truncated(), new_content != content);
    EXPECT_EQ(media.size() < content.size(), source.is_truncated());
    EXPECT_TRUE(std::equal(media.begin(), media.end(), content.begin()));
  }
}

TEST(FileSourceTest, EndsIfTheFileGetsOtherContentBetweenTwoReads) {
  const Bytes content = read_file_bytes(get_sample_path("gop_1s.ts"));
  for (const Bytes& new_content : {content, Bytes(content.size())}) {
    const TemporaryPath file;
    std::filesystem::copy_file(get_sample_path("gop_1s.ts"), file.path);
    FileSource source(file.path);
    Bytes media = source.read_data(1ms).bytes;
    std::this_thread::sleep_for(20ms);  // File times advance with the kernel's tick.
    std::ofstream(file.path).write(reinterpret_cast<const char*>(new_content.data()), std::ssize(new_content));
    for (FileData data; !data.is_end; append_bytes(media, data.bytes)) data = source.read_data(1ms);
    EXPECT_EQ(source.is_truncated(), new_content != content);
    EXPECT_EQ(media.size() < content.size(), source.is_truncated());
    EXPECT_TRUE(std::equal(media.begin(), media.end(), content.begin()));
  }
}

TEST(UnpacedInputTest, DeliversAWholeFileAndTheTrailingFillerOfAPipe) {
  const std::string path = get_sample_path("gop_1s.ts");
  EXPECT_TRUE(read_whole_input(path) == read_file_bytes(path));

  const Bytes filler = StreamBuilder().build_packets(kNullPid, Bytes(30'000), false);
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor reader(descriptors[0]);
  ASSERT_EQ(write(FileDescriptor(descriptors[1]).get(), filler.data(), filler.size()), std::ssize(filler));
  EXPECT_TRUE(read_whole_input("/proc/self/fd/" + std::to_string(reader.get())) == filler);
}

}  // namespace
}  // namespace braidcast
