#include "serve/grant_ledger.h"

#include <gtest/gtest.h>

namespace braidcast {
namespace {

TEST(GrantLedgerTest, NewViewersLeaveALargerReserveOfTheCpuThanOfTheUploadCap) {
  GrantLedger ledger(true);
  ledger.set_capacity(DataRate::from_mbps(1000));
  EXPECT_NEAR(ledger.get_available_rate(Claims::Role::kViewer, false).to_mbps(), 900, 0.01);
  ledger.set_cpu_limit({.capacity = DataRate::from_mbps(1000)});
  EXPECT_NEAR(ledger.get_available_rate(Claims::Role::kViewer, false).to_mbps(), 850, 0.01);
  EXPECT_NEAR(ledger.get_available_rate(Claims::Role::kViewer, true).to_mbps(), 960, 0.01);
}

}  // namespace
}  // namespace braidcast
