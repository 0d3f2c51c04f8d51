#include "testbed/lab/lab_messages.h"

#include <gmock/gmock.h>

#include "common/error.h"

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

}  // namespace
}  // namespace braidcast
