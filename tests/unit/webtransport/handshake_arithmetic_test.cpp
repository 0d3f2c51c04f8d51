#include <gtest/gtest.h>
#include <nettle/curve25519.h>

#include "common/bytes.h"

namespace braidcast {
namespace {

using Point = ByteArray<CURVE25519_SIZE>;

// curve25519_mul is the replacement, and curve25519_mul_g is Nettle's own.
TEST(HandshakeArithmeticTest, AgreesWithNettle) {
  for (const int byte : {0, 1, 0x80, 0xFF}) {
    Point scalar;
    scalar.fill(static_cast<std::uint8_t>(byte));
    Point expected{};
    Point actual{};
    curve25519_mul_g(expected.data(), scalar.data());
    curve25519_mul(actual.data(), scalar.data(), Point{9}.data());
    EXPECT_EQ(actual, expected);
  }
}

TEST(HandshakeArithmeticTest, ReturnsZeroForAPointOfSmallOrder) {
  Point result{7};
  curve25519_mul(result.data(), Point{42}.data(), Point{1}.data());
  EXPECT_EQ(result, Point{});
}

}  // namespace
}  // namespace braidcast
