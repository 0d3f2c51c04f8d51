#include <gtest/gtest.h>
#include <nettle/curve25519.h>

#include "protocol/crypto.h"

namespace braidcast {
namespace {

using Point = ByteArray<CURVE25519_SIZE>;

// The first iteration of RFC 7748, Section 5.2.
TEST(HandshakeArithmeticTest, ComputesTheTestVector) {
  Point result{};
  curve25519_mul(result.data(), Point{9}.data(), Point{9}.data());
  EXPECT_EQ(format_hex(result), "422c8e7a6227d7bca1350b3e2bb7279f7897b87bb6854b783c60e80311ae3079");
}

TEST(HandshakeArithmeticTest, ReturnsZeroForAPointOfSmallOrder) {
  Point result{7};
  curve25519_mul(result.data(), Point{42}.data(), Point{1}.data());
  EXPECT_EQ(result, Point{});
}

}  // namespace
}  // namespace braidcast
