#include "protocol/catalog_messages.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

std::optional<CatalogMessage> encode_and_decode(const CatalogMessage& message) {
  MessageBuffer buffer;
  return decode_control_message<CatalogMessage>(encode_message(message, MessageKey{}, buffer));
}

TEST(CatalogMessagesTest, ReportsKeepRatesToFivePercentHoweverOftenTheyAreForwarded) {
  CatalogMessage message{.digests = std::vector<std::uint32_t>(kMaxStreamCount)};
  for (std::size_t index = 0; index < kMaxStreamCount; ++index) {
    const DataRate rate = DataRate::from_kbps(static_cast<double>(37 * index * index));
    message.reports.push_back(
        {static_cast<StreamReport::State>(index % 4), index % 3 == 0, rate, rate, index % 5 == 0});
  }
  message.member = {{.endpoint = Endpoint::from_ipv4(1, 2)}, DataRate::from_kbps(4000)};
  const CatalogMessage decoded = encode_and_decode(message).value();
  EXPECT_EQ(decoded.member, message.member);
  ASSERT_EQ(decoded.reports.size(), kMaxStreamCount);
  for (std::size_t index = 0; index < kMaxStreamCount; ++index) {
    const StreamReport& expected = message.reports[index];
    const StreamReport& report = decoded.reports[index];
    EXPECT_EQ(report.state, expected.state);
    EXPECT_EQ(report.has_withdrawn_replaced_key, expected.has_withdrawn_replaced_key);
    EXPECT_EQ(report.needs_members, expected.needs_members);
    EXPECT_LE(report.rate, expected.rate);
    EXPECT_GE(report.admitted_rate, expected.rate);
    EXPECT_LE(report.admitted_rate, report.rate * 1.051);
  }
  EXPECT_EQ(encode_and_decode(decoded), decoded);
}

TEST(CatalogMessagesTest, RejectsReportsThatDoNotMatchTheDigests) {
  EXPECT_NE(encode_and_decode({.digests = {1, 2}}), std::nullopt);
  EXPECT_EQ(encode_and_decode({.digests = {1, 2}, .reports = {{}}}), std::nullopt);
  EXPECT_EQ(encode_and_decode({.digests = {1}, .reports = {{}, {}}}), std::nullopt);
}

}  // namespace
}  // namespace braidcast
