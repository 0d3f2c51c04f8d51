#include <gtest/gtest.h>

#include "fetch/viewer_fetcher.h"
#include "support/control_output.h"

namespace braidcast {
namespace {

class SenderAliasTest : public testing::Test, public FetchObserver {
 protected:
  void handle_part(TimePoint /*now*/, const PartPointer& /*part*/) override {}
  void handle_commit(TimePoint /*now*/, const Commit& /*commit*/) override {}

  ControlOutput output_;
  ViewerFetcher fetcher_{{.verifier = Verifier(PublicKey{})}, output_, *this};
};

TEST_F(SenderAliasTest, ProcessHasOneConnectionAndKeepsItsBudgetAtAnotherAddress) {
  constexpr TimePoint kNow{1s};
  const ConnectionOffer offer{.endpoint = Endpoint::from_ipv4(1, 1),
                              .hello_time = kNow,
                              .upload_cap = DataRate::from_kbps(600),
                              .process_id = 7};
  ConnectionOffer alias = offer;
  alias.endpoint = Endpoint::from_ipv4(2, 1);
  fetcher_.add_sender(kNow, offer, {});
  fetcher_.add_sender(kNow, alias, {});
  EXPECT_FALSE(fetcher_.find_path(alias.endpoint)->has_connection());

  fetcher_.find_path(offer.endpoint)->add_job({.packets = ~PacketMask{0}, .send_time = kNow}, 1);
  fetcher_.find_path(offer.endpoint)->get_jobs().clear();
  fetcher_.remove_sender(kNow, offer.endpoint);
  fetcher_.add_sender(kNow, alias, {});
  EXPECT_TRUE(fetcher_.find_path(alias.endpoint)->has_connection());
  EXPECT_EQ(fetcher_.find_path(alias.endpoint)->get_budget().get_available_count(kNow, offer.upload_cap), 0);
}

}  // namespace
}  // namespace braidcast
