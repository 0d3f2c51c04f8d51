#include "seeder/stream_admission.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(StreamAdmissionStateTest, LateReportDoesNotRenewTheAdmissionOfAnEndedStream) {
  const DataRate rate = DataRate::from_mbps(1);
  const StreamReport report{.state = StreamReport::State::kIdle, .admitted_rate = rate};
  StreamAdmission admission;
  admission.add_report(TimePoint{0s}, {}, report);
  EXPECT_EQ(admission.get_admitted_rate(), rate);

  admission.add_measurement(TimePoint{1s}, {.has_ended = true}, false, true);
  admission.add_report(TimePoint{1500ms}, {}, report);
  EXPECT_EQ(admission.get_admitted_rate(), DataRate{});

  admission.add_measurement(TimePoint{2s}, {.rate = rate * 9, .newest_segment = SegmentDescriptor{}}, false, true);
  EXPECT_TRUE(admission.get_load(TimePoint{2s}).value().is_new);
  admission.add_report(TimePoint{12s}, {}, report);
  EXPECT_EQ(admission.get_admitted_rate(), rate);
}

}  // namespace
}  // namespace braidcast
