#include "fetch/quality_meter.h"

#include <gtest/gtest.h>

#include <initializer_list>

#include "protocol/reported_skip_reason.h"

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

TEST(QualityMeterTest, LateSkipIsASuspensionOnlyAfterAPause) {
  NullOutput output;
  QualityMeter meter(1, true, output);
  meter.advance_time({});
  for (const bool follows_pause : {false, true}) {
    meter.emit_event(SkippedEvent{.reason = SkipReason::kLate, .duration = 1s, .follows_pause = follows_pause});
    EXPECT_EQ(format_reported_skip_reason(meter.take_report({}).last_skip_reason),
              follows_pause ? "suspended" : "late");
  }
}

}  // namespace
}  // namespace braidcast
