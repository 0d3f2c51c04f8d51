#include "runtime/revocation/revocation_submitter.h"

#include <gtest/gtest-spi.h>

#include "../serve/gossip_pool.h"

namespace braidcast {
namespace {

// The submitter reaches only server 1, under two addresses.
class RevocationSubmitterTest : public testing::Test, private NodeOutput {
 protected:
  std::size_t run_submitter() {
    RevocationSubmitter submitter({derive_issuer_key(kGossipKey), {7}, {addresses_.begin(), addresses_.end()}}, *this);
    pool_.handle_other_message = [&](const GossipPool::Message& message) {
      if (message.source.port != 1) return;
      for (const Endpoint& address : addresses_) submitter.receive_datagram(pool_.now, {address, message.payload});
    };
    pool_.run_until(
        [&] {
          submitter.process_timeouts(pool_.now);
          return submitter.get_next_timeout() == kNever;
        },
        10s);
    return submitter.get_copy_count();
  }

  GossipPool pool_{3, /*seed=*/1};

 private:
  void send_burst(const Burst& burst) override {
    pool_.messages.push_back({{.port = 9999}, burst.destination, {burst.message.begin(), burst.message.end()}});
  }
  void emit_event(Event /*event*/) override {}

  std::array<Endpoint, 2> addresses_{GossipPool::get_endpoint(1), Endpoint::from_ipv4(1, 1)};
};

TEST_F(RevocationSubmitterTest, GetsTheSecondCopyThroughTheListedServer) {
  pool_.peers[2].exchange.reset();
  EXPECT_EQ(run_submitter(), 2);
  EXPECT_EQ(pool_.peers[0].storage.revocations.size(), 1);
}

TEST_F(RevocationSubmitterTest, CountsNeitherASecondAddressNorAServerThatCannotSave) {
  pool_.peers[0].storage.is_writable = pool_.peers[2].storage.is_writable = false;
  EXPECT_EQ(run_submitter(), 1);
}

// Expected failure: all seeders have the same key, so one can confirm under several server IDs.
TEST_F(RevocationSubmitterTest, KnownIssueDishonestSeederConfirmsAlone) {
  pool_.is_blocked = [this](const GossipPool::Message& datagram) {
    const RevocationMessage message = decode_control_message<RevocationMessage>(datagram.payload).value();
    if (message.kind != RevocationMessage::Kind::kSubmission) return false;
    for (const std::uint64_t id : {1, 2}) {
      pool_.send_message(
          datagram.destination, datagram.source,
          {.kind = RevocationMessage::Kind::kSaved, .server_id = id, .submission_id = message.submission_id});
    }
    return true;
  };
  const std::size_t copy_count = run_submitter();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(copy_count, 2), "copy_count");
}

}  // namespace
}  // namespace braidcast
