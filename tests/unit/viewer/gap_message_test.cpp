#include "viewer/gap_message.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(GapMessageTest, ClaimsNoLossWithAMinimumOfZero) {
  EXPECT_EQ(format_gap_message({7, 0ms, 1500ms}),
            "continuity before segment 7 is unproven: up to 1500 ms of media may be missing");
  EXPECT_EQ(format_gap_message({7, 0ms, std::nullopt}),
            "continuity before segment 7 is unproven: an unknown duration of media may be missing");
}

TEST(GapMessageTest, StatesTheBoundsOfAProvenLoss) {
  EXPECT_EQ(format_gap_message({7, 250ms, 1750ms}), "250 to 1750 ms of media are missing before segment 7");
  EXPECT_EQ(format_gap_message({7, 2s, 2s}), "2000 ms of media are missing before segment 7");
  EXPECT_EQ(format_gap_message({7, 2s, std::nullopt}), "at least 2000 ms of media are missing before segment 7");
}

}  // namespace
}  // namespace braidcast
