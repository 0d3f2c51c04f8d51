#include "fetch/quality_meter.h"

#include <gtest/gtest.h>

#include <initializer_list>

namespace braidcast {
namespace {

struct NullOutput final : NodeOutput {
  void send_burst(const Burst& /*burst*/) override {}
  void emit_event(Event /*event*/) override {}
};

SkipReason find_reported_reason(std::initializer_list<SkipReason> reasons) {
  NullOutput output;
  QualityMeter meter(1, true, output);
  meter.advance_time({});
  for (const SkipReason reason : reasons) meter.emit_event(SkippedEvent{.reason = reason, .duration = 1s});
  Path path{{}, 1, {}, false, {}};
  ConnectionOffer offer;
  offer.logs_sessions = true;
  path.open_connection({}, offer, {});
  MessageBuffer buffer;
  const Status status{.sequence = 1};
  EXPECT_TRUE(path.receive_status({}, encode_message(status, derive_connection_key(Credential{}, 0, 0), buffer)));
  return static_cast<SkipReason>(meter.make_final_report({}, path).value().last_skip_reason);
}

TEST(QualityMeterTest, SkipUntilTheNextKeyframeKeepsTheReasonOfItsCause) {
  using enum SkipReason;
  EXPECT_EQ(find_reported_reason({kLate, kNoKeyframe}), kLate);
  EXPECT_EQ(find_reported_reason({kLate, kNoKeyframe, kCongestion, kNoKeyframe}), kCongestion);
  EXPECT_EQ(find_reported_reason({kNoKeyframe}), kNoKeyframe);
}

}  // namespace
}  // namespace braidcast
