#include "media/file_output.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <future>
#include <random>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "media/descriptor_wait.h"
#include "media/outputs/player_queue.h"
#include "media/outputs/recording_file.h"
#include "player_segments.h"
#include "runtime/loop/clock.h"
#include "stream_builder.h"
#include "test_files.h"

namespace braidcast {
namespace {

using testing::HasSubstr;

TEST(PlayerQueueTest, DropsFromALagUntilTheQueueIsEmptyAtAKeyframe) {
  PlayerQueue queue;
  const auto push_at = [&](Duration time, bool is_keyframe) {
    return queue.push_segment(SteadyTime{time}, make_segment(Bytes(10), {.starts_with_keyframe = is_keyframe}));
  };
  for (const Duration time : {0s, 1s, 2s}) EXPECT_TRUE(push_at(time, false));
  EXPECT_FALSE(push_at(3s, true));
  queue.pop_segment();
  queue.pop_segment();
  EXPECT_FALSE(push_at(4s, true));
  queue.pop_segment();
  EXPECT_FALSE(push_at(5s, false));
  EXPECT_TRUE(push_at(6s, true));
  EXPECT_TRUE(queue.wait_for_segment({}).value().follows_gap);
}

PlayerSegment make_numbered_segment(int number, std::size_t packet_count = 1) {
  Bytes media(packet_count * kTsPacketSize, kTsSyncByte);
  media[1] = number;
  PlayerSegment segment = make_segment(std::move(media));
  segment.number = number;
  segment.commit = {.descriptor = {.segment = segment.number, .epoch = 1, .timeline = 1, .position = number * 1s},
                    .duration = 1s,
                    .run = 1};
  segment.local_ingest_time = read_clock() - 4s;
  return segment;
}

PlaybackCursor make_cursor(int last_played, Duration skipped_duration) {
  const PlayerSegment segment = make_numbered_segment(last_played);
  PlaybackCursor cursor = make_cursor_after({segment.commit.value(), segment.local_ingest_time});
  cursor.record_skip(skipped_duration);
  return cursor;
}

PlaybackCursor read_cursor(const std::string& path) { return open_output_target(path, "")->get_initial_cursor(); }

class FileOutputTest : public testing::Test {
 protected:
  void open_output(const std::string& path) {
    output.emplace(path, FileOutput::Handlers{[this](SegmentNumber) { ++written_count; },
                                              [this](std::string error) { completion.set_value(std::move(error)); }});
  }

  void open_pipe() {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(pipe(descriptors.data()), 0);
    reader = FileDescriptor(descriptors[0]);
    const FileDescriptor writer(descriptors[1]);
    open_output(fmt::format("/dev/fd/{}", writer.get()));
  }

  void open_socket() {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    reader = FileDescriptor(descriptors[0]);
    const FileDescriptor writer(descriptors[1]);
    const FileDescriptor standard_output(dup(STDOUT_FILENO));
    dup2(writer.get(), STDOUT_FILENO);
    open_output("-");
    dup2(standard_output.get(), STDOUT_FILENO);
  }

  // Reads at least `size` bytes, or to the end.
  [[nodiscard]] Bytes read_bytes(std::size_t size) const {
    Bytes bytes;
    ByteArray<4096> buffer{};
    for (ssize_t count = 0; bytes.size() < size && (count = read(reader.get(), buffer.data(), buffer.size())) > 0;) {
      append_bytes(bytes, ByteView(buffer).first(count));
    }
    return bytes;
  }

  std::string finish_output() {
    output->close_stream();
    return completion.get_future().get();
  }

  std::promise<std::string> completion;
  std::atomic<int> written_count = 0;
  FileDescriptor reader;
  std::optional<FileOutput> output;
};

TEST_F(FileOutputTest, GivesAStalledReaderOnlyWholeSegmentsWithinTheSizeLimit) {
  open_pipe();
  constexpr std::size_t kSize = 1 << 20;
  std::size_t accepted_size = 0;
  for (int index = 0; index < 100; ++index)
    accepted_size += output->write_segment(make_segment(Bytes(kSize))) ? kSize : 0;
  EXPECT_GT(accepted_size, 0);
  EXPECT_LE(accepted_size, PlayerQueue::kMaxSize);

  Bytes buffer(kSize);
  for (std::size_t size = 0; size < accepted_size;)
    size += check_system_call(read(reader.get(), buffer.data(), kSize), "read");
  EXPECT_EQ(finish_output(), "");
  output.reset();
  EXPECT_EQ(read(reader.get(), buffer.data(), kSize), 0);
}

TEST_F(FileOutputTest, IsDestroyedAlthoughTheReaderNeverReads) {
  open_pipe();
  EXPECT_TRUE(output->write_segment(make_segment(Bytes(1 << 20))));
  output.reset();
}

TEST_F(FileOutputTest, CancellationLeavesTheReaderExactlyTheSegmentsThatItReturns) {
  open_pipe();
  for (const int number : {7, 8}) EXPECT_TRUE(output->write_segment(make_numbered_segment(number, 2000)));
  ASSERT_TRUE(wait_for_descriptor(reader.get(), POLLIN, 60s));
  EXPECT_EQ(output->cancel_writes(), 7);
  EXPECT_FALSE(output->write_segment(make_numbered_segment(9)));
  output.reset();
  EXPECT_TRUE(read_bytes(SIZE_MAX) == *make_numbered_segment(7, 2000).media);
  EXPECT_EQ(written_count, 0);
}

TEST_F(FileOutputTest, DecidesEveryOutcomeWhileASocketIsStalled) {
  open_socket();
  const PlayerSegment segment = make_numbered_segment(7, 8000);
  EXPECT_TRUE(output->write_segment(segment));
  EXPECT_TRUE(output->write_segment(make_numbered_segment(8)));
  ASSERT_TRUE(wait_for_descriptor(reader.get(), POLLIN, 60s));
  EXPECT_EQ(output->drop_stalled_segments(0s), 7);
  EXPECT_TRUE(read_bytes(segment.media->size()) == *segment.media);
  EXPECT_EQ(finish_output(), "");
  output.reset();
  EXPECT_EQ(read_bytes(SIZE_MAX), Bytes{});
}

// The kernel limits a socket's buffer, so the rest of a segment needs the process or the reader.
TEST_F(FileOutputTest, KnownIssueStalledSocketLacksBytesAtExitWhichAreNamed) {
  std::size_t max_buffer_size = 0;
  std::ifstream("/proc/sys/net/core/wmem_max") >> max_buffer_size;
  open_socket();
  const PlayerSegment segment = make_numbered_segment(7, 2 * max_buffer_size / kTsPacketSize + 8000);
  EXPECT_TRUE(output->write_segment(segment));
  ASSERT_TRUE(wait_for_descriptor(reader.get(), POLLIN, 60s));
  EXPECT_EQ(output->cancel_writes(), 0);
  const UndeliveredMedia truncated = output->take_truncated_segment().value();
  output.reset();
  EXPECT_EQ(truncated.segment, 7);
  const std::size_t read_size = read_bytes(SIZE_MAX).size();
  EXPECT_EQ(read_size + truncated.size, segment.media->size());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_size, segment.media->size()), "read_size");
}

TEST_F(FileOutputTest, BeginsNoSegmentThatIsOlderThanTheMaxLag) {
  const TemporaryPath file;
  output.emplace(file.path, FileOutput::Handlers{[](SegmentNumber) {}, [](const std::string&) {}}, -1s);
  EXPECT_TRUE(output->write_segment(make_numbered_segment(1)));
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(output->drop_stalled_segments(0s), 0);
  output.reset();
  EXPECT_EQ(read_file_bytes(file.path), Bytes{});
}

// A recording whose first write blocks until `resumption` is ready.
struct StalledRecording : RecordingFile {
  StalledRecording(const std::string& path, std::future<void> future)
      : RecordingFile(FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600)), path, false),
        resumption(std::move(future)) {}

  int write_segment(const PlayerSegment& segment) override {
    if (resumption.valid()) {
      stall.set_value();
      resumption.get();
    }
    return RecordingFile::write_segment(segment);
  }

  std::future<void> resumption;
  std::promise<void> stall;
  std::promise<void> destruction;  // Its future is ready when it is destroyed.
};

TEST_F(FileOutputTest, NeitherEventsNorTheExitWaitForAStalledDisk) {
  const TemporaryPath file;
  std::promise<void> resumption;
  auto target = std::make_unique<StalledRecording>(file.path, resumption.get_future());
  const std::future<void> stall = target->stall.get_future();
  const std::future<void> destruction = target->destruction.get_future();
  output.emplace(std::move(target), "", FileOutput::Handlers{});
  EXPECT_TRUE(output->write_segment(make_numbered_segment(1)));
  stall.wait();
  EXPECT_EQ(output->drop_stalled_segments(0s), 0);
  output.reset();
  resumption.set_value();
  destruction.wait();
  EXPECT_EQ(read_file_bytes(file.path), Bytes{});
}

TEST_F(FileOutputTest, OpensAFifoWithoutAReaderAndRefusesASecondWriter) {
  const TemporaryPath file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  open_output(file.path);
  EXPECT_THAT([&] { FileOutput(file.path, {}); }, testing::ThrowsMessage<UserError>(HasSubstr("another process")));
  EXPECT_TRUE(output->write_segment(make_numbered_segment(1)));
  reader = FileDescriptor(open(file.path.c_str(), O_RDONLY));
  EXPECT_EQ(finish_output(), "");
  EXPECT_EQ(read_bytes(kTsPacketSize), *make_numbered_segment(1).media);
}

TEST_F(FileOutputTest, KnowsWhereARecordingEndsUnlessItWasReplaced) {
  const TemporaryPath file;
  open_output(file.path);
  EXPECT_TRUE(output->write_segment(make_numbered_segment(7)));
  EXPECT_EQ(finish_output(), "");
  output.reset();
  EXPECT_EQ(read_cursor(file.path).position, 8s);
  std::ofstream(file.path) << std::string(kTsPacketSize, 'G');
  EXPECT_FALSE(read_cursor(file.path).reference);
}

TEST_F(FileOutputTest, SavesOnlyACursorThatFollowsTheLastSegment) {
  for (const int last_played : {6, 7}) {
    const TemporaryPath file;
    completion = {};
    written_count = 0;
    open_output(file.path);
    EXPECT_TRUE(output->write_segment(make_numbered_segment(7)));
    while (written_count == 0) std::this_thread::sleep_for(1ms);
    output->save_cursor(make_cursor(last_played, 2s));
    EXPECT_EQ(finish_output(), "");
    output.reset();
    EXPECT_EQ(read_cursor(file.path).position, last_played == 7 ? 10s : 8s);
  }
}

TEST(RecordingFileTest, SavesEveryFieldOfTheCursor) {
  const TemporaryPath file;
  open_output_target(file.path, "")->write_segment(make_numbered_segment(7));
  PlaybackCursor expected = make_cursor(8, 2s);
  expected.missed_gap = {0, 1s, 1500ms};
  expected.last_segment = 10;
  expected.has_stream_ended = true;
  open_output_target(file.path, "")->save_cursor(expected);
  const PlaybackCursor cursor = read_cursor(file.path);
  const auto list_fields = [](const PlaybackCursor& each) {
    return std::tuple(each.reference.value().commit, each.missed_gap.value().min_duration,
                      each.missed_gap.value().max_duration, each.reported_duration, each.timeline, each.position,
                      each.min_position, each.last_segment, each.has_stream_ended,
                      each.ingest_time - each.reference.value().ingest_time.value());
  };
  EXPECT_EQ(list_fields(cursor), list_fields(expected));
  EXPECT_LT(abs(cursor.ingest_time - expected.ingest_time), 500ms);
}

TEST(RecordingFileTest, TimeAfterAStepOfTheWallClockDoesNotLieInTheFuture) {
  const TemporaryPath file;
  PlayerSegment segment = make_numbered_segment(7);
  segment.local_ingest_time += 1h;
  open_output_target(file.path, "")->write_segment(segment);
  const PlaybackCursor cursor = read_cursor(file.path);
  EXPECT_LE(cursor.ingest_time, read_clock());
}

TEST(RecordingFileTest, OnlyARecentUnfinishedStreamHasACommitToContinueFrom) {
  PlaybackCursor cursor = make_cursor(7, 1s);
  EXPECT_EQ(find_resume_commit(cursor, cursor.ingest_time + 9min), make_numbered_segment(7).commit);
  EXPECT_EQ(find_resume_commit(cursor, cursor.ingest_time + 11min), std::nullopt);
  cursor.has_stream_ended = true;
  EXPECT_EQ(find_resume_commit(cursor, cursor.ingest_time), std::nullopt);
}

// Version 0.3.0 recorded these three segments. Never regenerate the fixture.
TEST(RecordingFileTest, ContinuesARecordingWithAPositionFileOfVersion3) {
  const std::filesystem::path fixture = BRAIDCAST_SOURCE_DIRECTORY "/tests/fixtures/recording_v3";
  for (const bool is_cut_off : {false, true}) {
    const TemporaryPath file;
    const std::filesystem::path path = file.path;
    constexpr auto kOverwrite = std::filesystem::copy_options::overwrite_existing;
    std::filesystem::copy_file(fixture / "recording.mpegts", path, kOverwrite);
    std::filesystem::copy_file(fixture / "position.txt",
                               path.parent_path() / ('.' + path.filename().string() + ".position"), kOverwrite);
    if (is_cut_off) std::filesystem::resize_file(path, 5000);
    const PlaybackCursor cursor = read_cursor(path);
    EXPECT_EQ(cursor.last_segment, is_cut_off ? 1799501211365384 : 1799501211365385);
    EXPECT_EQ(cursor.position, is_cut_off ? 2s : 3s);
    EXPECT_EQ(find_resume_commit(cursor, cursor.ingest_time), std::nullopt);
    // The recorded timestamps end at 4.4 s, and this segment's begin 7 s later.
    const Commit next{
        .descriptor = {.timeline = cursor.timeline + 1}, .duration = 1s, .end_timestamp = 90 * 12'400, .run = 1};
    EXPECT_EQ(cursor.measure_distance({next, cursor.ingest_time + 7400ms}), is_cut_off ? 8s : 7s);
    EXPECT_EQ(open_output_target(path, "")->write_segment(make_numbered_segment(9)), 0);
    EXPECT_EQ(std::filesystem::file_size(path), (is_cut_off ? 4700 : 6580) + kTsPacketSize);
    EXPECT_EQ(read_cursor(path).last_segment, 9);
  }
}

TEST(RecordingFileTest, DamagedPositionRecordsGiveNoValueThatOverflows) {
  const TemporaryPath file;
  const std::filesystem::path path = file.path;
  const std::string position_path = path.parent_path() / ('.' + path.filename().string() + ".position");
  open_output_target(path, "")->write_segment(make_numbered_segment(7));
  const std::array originals{read_file_bytes(position_path),
                             read_file_bytes(BRAIDCAST_SOURCE_DIRECTORY "/tests/fixtures/recording_v3/position.txt")};
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int index = 0; index < 1000; ++index) {
    Bytes bytes = originals.at(index % 2);
    for (int count = 0; count < 8; ++count) bytes[random() % bytes.size()] = static_cast<std::uint8_t>(random());
    if (index % 5 == 0) bytes.resize(random() % bytes.size());
    std::ofstream(position_path) << std::string(bytes.begin(), bytes.end());
    const auto record = PositionFile(path).read_record().value_or(PositionFile::Record{});
    EXPECT_LT(abs(record.cursor.position), Duration::max() / 8) << index;
  }
}

// A file system commits the size of the recording seconds after the writeback of the position file.
TEST(RecordingFileTest, ContinuesAfterTheLastWholeSegmentThatAPowerLossLeft) {
  for (const std::size_t partial_size : {0, 300}) {
    const TemporaryPath file;
    auto target = open_output_target(file.path, "");
    for (int number = 1; number <= 600; ++number) target->write_segment(make_numbered_segment(number, 4));
    target.reset();
    std::filesystem::resize_file(file.path, kTsPacketSize * 4 * 250 + partial_size);
    target = open_output_target(file.path, "");
    EXPECT_EQ(target->get_initial_cursor().last_segment, 250);
    EXPECT_EQ(target->write_segment(make_numbered_segment(610, 4)), 0);
    EXPECT_EQ(std::filesystem::file_size(file.path), kTsPacketSize * 4 * 251);
    target.reset();
    EXPECT_EQ(open_output_target(file.path, "")->get_initial_cursor().last_segment, 610);
  }
}

TEST(RecordingFileTest, KeepsRecentPositionsAcrossAJumpInSegmentNumbers) {
  const TemporaryPath file;
  for (const int number : {1, 2, 129, 130})
    open_output_target(file.path, "")->write_segment(make_numbered_segment(number, 4));
  std::filesystem::resize_file(file.path, kTsPacketSize * 4 * 2);
  EXPECT_EQ(open_output_target(file.path, "")->get_initial_cursor().last_segment, 2);
}

// The process is killed by SIGXFSZ after `max_size` bytes.
void write_until_killed(const std::string& path, rlim_t max_size, std::size_t packet_count) {
  const rlimit size_limit{max_size, max_size};
  const rlimit core_limit{};
  setrlimit(RLIMIT_FSIZE, &size_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  std::signal(SIGXFSZ, SIG_DFL);
  const auto target = open_output_target(path, "");
  for (const int number : {1, 2}) target->write_segment(make_numbered_segment(number, packet_count));
}

TEST(RecordingFileDeathTest, RemovesAFirstSegmentThatACrashCutOff) {
  const TemporaryPath file;
  EXPECT_EXIT(write_until_killed(file.path, 8192, 100), testing::KilledBySignal(SIGXFSZ), "");
  EXPECT_EQ(open_output_target(file.path, "")->write_segment(make_numbered_segment(3)), 0);
  EXPECT_EQ(read_file_bytes(file.path), *make_numbered_segment(3).media);
}

TEST(RecordingFileDeathTest, RemovesACutOffSegmentAlthoughNoneFollows) {
  const TemporaryPath file;
  EXPECT_EXIT(write_until_killed(file.path, 1000, 4), testing::KilledBySignal(SIGXFSZ), "");
  EXPECT_EQ(open_output_target(file.path, "")->close_target(), 0);
  EXPECT_EQ(read_file_bytes(file.path), *make_numbered_segment(1, 4).media);
}

TEST(RecordingFileDeathTest, RemovesACutOffSegmentAfterARunThatOnlySavedReports) {
  const TemporaryPath file;
  EXPECT_EXIT(write_until_killed(file.path, 1000, 4), testing::KilledBySignal(SIGXFSZ), "");
  open_output_target(file.path, "")->save_cursor(make_cursor(1, 1s));
  EXPECT_EQ(open_output_target(file.path, "")->close_target(), 0);
  EXPECT_EQ(read_file_bytes(file.path), *make_numbered_segment(1, 4).media);
}

TEST(RecordingFileDeathTest, KeepsARecordingThatReplacedACutOffFirstSegment) {
  const TemporaryPath file;
  EXPECT_EXIT(write_until_killed(file.path, 8192, 100), testing::KilledBySignal(SIGXFSZ), "");
  std::ofstream(file.path) << std::string(50 * kTsPacketSize, 'G');
  EXPECT_EQ(open_output_target(file.path, "")->write_segment(make_numbered_segment(3)), 0);
  EXPECT_EQ(read_file_bytes(file.path).size(), 51 * kTsPacketSize);
}

TEST(RecordingFileDeathTest, RemovesTheSegmentThatACrashCutOff) {
  const TemporaryPath file;
  EXPECT_EXIT(write_until_killed(file.path, 1000, 4), testing::KilledBySignal(SIGXFSZ), "");
  EXPECT_EQ(open_output_target(file.path, "")->write_segment(make_numbered_segment(3)), 0);
  EXPECT_EQ(read_file_bytes(file.path),
            join_bytes({*make_numbered_segment(1, 4).media, *make_numbered_segment(3).media}));
}

void make_fsync_fail() {
  std::array<sock_filter, 4> filter{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
}

// On a FUSE file system, it would block the appends.
TEST(RecordingFileDeathTest, CallsNoFsyncBeforeTheEndIfThatIsDeferred) {
  const TemporaryPath file;
  const auto write_after_an_interval = [&] {
    make_fsync_fail();
    RecordingFile target(FileDescriptor(open(file.path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0666)), file.path, true);
    target.write_segment(make_numbered_segment(1));
    std::this_thread::sleep_for(1500ms);
    _exit(target.write_segment(make_numbered_segment(2)));
  };
  EXPECT_EXIT(write_after_an_interval(), testing::ExitedWithCode(0), "");
}

// Without fsync, a file system keeps the recording's size in memory for up to 30 s.
TEST(RecordingFileDeathTest, CallsFsyncAfterASegment) {
  const TemporaryPath file;
  const auto write_until_error = [&] {
    make_fsync_fail();
    const auto target = open_output_target(file.path, "");
    int error = 0;
    for (int number = 1; error == 0 && number < 3000; ++number) {
      error = target->write_segment(make_numbered_segment(number));
      std::this_thread::sleep_for(10ms);
    }
    _exit(error);
  };
  EXPECT_EXIT(write_until_error(), testing::ExitedWithCode(EIO), "");
}

TEST(RecordingFileDeathTest, ReportsAFailedWriteback) {
  const TemporaryPath file;
  const auto write_with_failing_fsync = [&] {
    make_fsync_fail();
    const auto target = open_output_target(file.path, "");
    target->write_segment(make_numbered_segment(1));
    _exit(target->close_target());
  };
  EXPECT_EXIT(write_with_failing_fsync(), testing::ExitedWithCode(EIO), "");
}

TEST_F(FileOutputTest, ReportsAClosedPipe) {
  open_pipe();
  reader = FileDescriptor();
  EXPECT_TRUE(output->write_segment(make_segment(Bytes(10))));
  EXPECT_THAT(finish_output(), HasSubstr("the player closed the pipe"));
}

TEST_F(FileOutputTest, ReportsAFullDisk) {
  open_output("/dev/full");
  EXPECT_TRUE(output->write_segment(make_segment(Bytes(10))));
  EXPECT_EQ(finish_output(), "cannot write to output \"/dev/full\": No space left on device");
}

TEST_F(FileOutputTest, LeavesOnlyWholeSegmentsInAFileThatCannotGrow) {
  const TemporaryPath file;
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit limit{2500, original.rlim_max};
  setrlimit(RLIMIT_FSIZE, &limit);
  open_output(file.path);
  for (int index = 0; index < 3; ++index) std::ignore = output->write_segment(make_segment(Bytes(1000, 7)));
  const std::string error = finish_output();
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_THAT(error, HasSubstr("File too large"));
  EXPECT_EQ(read_file_bytes(file.path), Bytes(2000, 7));
  EXPECT_EQ(written_count, 2);
}

TEST_F(FileOutputTest, AppendsToARecordingAndAlignsItAfterACrash) {
  const TemporaryPath file;
  std::ofstream(file.path) << std::string(200, 'G');
  open_output(file.path);
  EXPECT_EQ(read_file_bytes(file.path), Bytes(200, 'G'));
  EXPECT_TRUE(output->write_segment(make_segment(Bytes(188, 7))));
  EXPECT_EQ(finish_output(), "");
  Bytes expected(200, 'G');
  expected.resize(376, 0xFF);
  expected.resize(564, 7);
  EXPECT_EQ(read_file_bytes(file.path), expected);
}

TEST_F(FileOutputTest, RefusesAFileThatIsNotARecording) {
  const TemporaryPath file;
  for (const std::string& content : {std::string("Goals"), "GIF89a" + std::string(1000, ' ')}) {
    std::ofstream(file.path) << content;
    EXPECT_THAT([&] { open_output(file.path); }, testing::ThrowsMessage<UserError>(HasSubstr("not MPEG-TS")));
    EXPECT_EQ(read_file_bytes(file.path), Bytes(content.begin(), content.end()));
  }
}

TEST_F(FileOutputTest, RefusesARecordingThatAnotherViewerWrites) {
  const TemporaryPath file;
  open_output(file.path);
  EXPECT_THAT([&] { FileOutput(file.path, {}); }, testing::ThrowsMessage<UserError>(HasSubstr("another process")));
}

TEST_F(FileOutputTest, NamesAPathThatCannotBeOpened) {
  EXPECT_THAT([&] { open_output("/nonexistent/a.ts"); },
              testing::ThrowsMessage<UserError>(HasSubstr("/nonexistent/a.ts")));
}

}  // namespace
}  // namespace braidcast
