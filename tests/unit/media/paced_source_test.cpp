#include "media/sources/paced_source.h"

#include <gmock/gmock.h>

#include "stream_builder.h"

namespace braidcast {
namespace {

TEST(PacedSourceTest, DatesTheBacklogOfAPipeBackUnlessItEnds) {
  StreamBuilder builder;
  const Bytes stream =
      join_bytes({builder.build_second(0s, true), builder.build_second(1s, true), builder.build_second(2s, true)});
  for (const bool has_ended : {false, true}) {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(pipe(descriptors.data()), 0);
    const FileDescriptor reader(descriptors[0]);
    FileDescriptor writer(descriptors[1]);
    ASSERT_EQ(write(writer.get(), stream.data(), stream.size()), std::ssize(stream));
    TimePoint now{100s};
    PacedSource source("/proc/self/fd/" + std::to_string(reader.get()), {[&] { return now; }, {}});
    if (has_ended) writer = FileDescriptor();

    source.drain_backlog();
    Bytes output;
    std::vector<Duration> ingest_times;
    for (; now < TimePoint{103s}; now += 10ms) {
      for (const PacketRun& run : source.read_data({}).runs) {
        append_bytes(output, run.packets);
        ingest_times.push_back(run.ingest_time.time_since_epoch());
      }
    }
    ASSERT_TRUE(output == stream);
    EXPECT_EQ(ingest_times.front(), has_ended ? 100'010ms : 97'040ms);
    EXPECT_EQ(ingest_times.back(), has_ended ? 101'970ms : 100'000ms);
  }
}

}  // namespace
}  // namespace braidcast
