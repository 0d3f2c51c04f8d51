#include "media/file_output.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <future>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "media/outputs/player_queue.h"
#include "player_segments.h"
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

TEST_F(FileOutputTest, CompletesNoSegmentAfterItsWritesAreCanceled) {
  open_pipe();
  Bytes buffer(1 << 20);
  PlayerSegment segment = make_segment(Bytes(10));
  segment.number = 7;
  EXPECT_TRUE(output->write_segment(segment));
  EXPECT_TRUE(output->write_segment(make_segment(buffer)));
  EXPECT_EQ(read(reader.get(), buffer.data(), 10), 10);
  EXPECT_EQ(output->cancel_writes(), 7);
  EXPECT_FALSE(output->write_segment(segment));
  output.reset();
  EXPECT_LT(read(reader.get(), buffer.data(), buffer.size()), buffer.size());
  EXPECT_EQ(written_count, 1);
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
