// BRAIDCAST_MODEL_STRIDE=1 checks every history of the model instead of a sample.
#include "unit/protocol/continuity_model.h"

#include <gtest/gtest.h>

#include <iostream>

namespace braidcast {
namespace {

// The default is a prime, so that the sample has every value of each parameter.
int get_stride() {
  const char* text = std::getenv("BRAIDCAST_MODEL_STRIDE");
  return text != nullptr ? std::stoi(text) : 101;
}

TEST(ContinuityModelTest, NoHistoryRepeatsMediaOrMisreportsAGap) {
  const ModelResult result = check_continuity_model(ModelMutation::kNone, get_stride());
  std::cout << result.history_count << " histories with " << result.pair_count << " pairs of commits; "
            << result.ambiguous_history_count << " more are ambiguous\n";
  EXPECT_GT(result.pair_count, 0);
  for (const auto& [kind, defect] : result.defects)
    ADD_FAILURE() << kind << ": " << defect.count << ", first with a " << defect.first_history;
}

TEST(ContinuityModelTest, EachWeakenedRuleCausesADefect) {
  using enum ModelMutation;
  for (const auto& [mutation, kind] :
       {std::pair(kClosestMatch, "false_report"), std::pair(kPartialWindow, "false_report"),
        std::pair(kLockSurvivesLoss, "false_report"), std::pair(kNoGuardInterval, "repetition"),
        std::pair(kSilentOmission, "false_report"), std::pair(kNoLateCopySearch, "repetition"),
        std::pair(kNoDelayMeasurement, "needless_break")}) {
    EXPECT_TRUE(check_continuity_model(mutation, get_stride()).defects.contains(kind))
        << "mutation " << static_cast<int>(mutation);
  }
}

}  // namespace
}  // namespace braidcast
