#include "testbed/lab/lab_messages.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "common/random.h"
#include "testbed/lab/record_columns.h"

namespace braidcast {
namespace {

TEST(LabMessagesTest, RefusesAnElementCountAboveTheInputSizeBeforeItAllocates) {
  std::string bytes = serialize_message(HostRecords{});
  bytes[4] = 1;  // The byte order's flag is followed by the 64-bit size of the scenario's name.
  EXPECT_THAT([&] { deserialize_message<HostRecords>(bytes); },
              testing::ThrowsMessage<UserError>(testing::HasSubstr("16777216 elements")));
}

TEST(LabMessagesTest, RefusesAFlagAboveOne) {
  std::string bytes = serialize_message(LabPlan{});
  bytes.back() = 2;  // is_verbose
  EXPECT_THROW(deserialize_message<LabPlan>(bytes), UserError);
}

TEST(LabMessagesTest, ColumnsRestoreAnyViewerRecordsExactly) {
  Random random(1);
  const auto draw_time = [&] { return RecordTime{static_cast<std::int32_t>(random.draw_bits())}; };
  HostRecords host;
  host.records.viewers.resize(5);
  for (int count = 0; count < 200; ++count) {
    ViewerRecord& viewer = host.records.viewers[random.draw_index(4)];
    const Endpoint sender = Endpoint::from_ipv4(static_cast<std::uint32_t>(random.draw_bits()), 9000 + count);
    viewer.known_segments.push_back({random.draw_bits(), draw_time()});
    viewer.played_runs.push_back({random.draw_bits(), 3});
    viewer.skips.push_back({random.draw_bits(), draw_time(), SkipReason::kLate, draw_time(), random.draw_bits()});
    viewer.gaps.push_back({random.draw_bits(), draw_time(), draw_time(), random.draw_bits()});
    viewer.trace.push_back({draw_time(), sender, count});
    viewer.sender_spans.push_back({sender, draw_time(), draw_time(), count % 2 == 0 ? kNoRecordTime : draw_time(), 7});
  }
  const std::string expected_bytes = serialize_message(host);
  std::vector<std::string> columns = extract_columns(host.records.viewers);
  EXPECT_EQ(host.records.viewers[0].skips.at(0).segment, 0);
  restore_columns(columns, host.records.viewers);
  EXPECT_TRUE(serialize_message(host) == expected_bytes);
  columns[0].pop_back();
  EXPECT_THROW(restore_columns(columns, host.records.viewers), UserError);
}

}  // namespace
}  // namespace braidcast
