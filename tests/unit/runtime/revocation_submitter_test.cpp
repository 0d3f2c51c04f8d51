#include "runtime/revocation/revocation_submitter.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "../serve/gossip_pool.h"

namespace braidcast {
namespace {

class RevocationSubmitterTest : public testing::Test, private NodeOutput {
 protected:
  // Returns the copy count.
  std::size_t run_submitter() {
    RevocationSubmitter submitter({derive_issuer_key(kGossipKey), {7}, addresses_}, *this);
    pool_.handle_other_message = [&](const GossipPool::Message& message) {
      if (message.destination.port == 9999) replies_.insert(message.payload);
      for (const Endpoint& address : addresses_) {
        if (address.port == message.source.port) submitter.receive_datagram(pool_.now, {address, message.payload});
      }
    };
    run_duration_ = pool_.run_until(
        [&] {
          submitter.process_timeouts(pool_.now);
          return submitter.get_next_timeout() == kNever;
        },
        10s);
    has_independent_confirmations_ = submitter.has_independent_confirmations();
    return submitter.get_copy_count();
  }

  // Server 1 discards each submission, and confirms it under two IDs, also from the address of server 2. That one gets
  // no submission for `outage_duration`.
  void make_first_server_dishonest(Duration outage_duration) {
    pool_.is_blocked = [this, outage_end_time = pool_.now + outage_duration](const GossipPool::Message& datagram) {
      const RevocationMessage message = decode_control_message<RevocationMessage>(datagram.payload).value();
      if (message.kind != RevocationMessage::Kind::kSubmission) return false;
      if (datagram.destination.port != 1) return pool_.now < outage_end_time;
      for (const std::uint64_t id : {1, 2, 3, 4}) {
        pool_.send_message(
            GossipPool::get_endpoint(id <= 2 ? 1 : 2), datagram.source,
            {.kind = RevocationMessage::Kind::kSaved, .server_id = id, .submission_id = message.submission_id});
      }
      return true;
    };
  }

  // By default, two addresses of server 1.
  std::vector<Endpoint> addresses_{GossipPool::get_endpoint(1), Endpoint::from_ipv4(1, 1)};
  std::set<Bytes> replies_;
  Duration run_duration_{};
  bool has_independent_confirmations_ = false;
  GossipPool pool_{3, /*seed=*/1};

 private:
  void send_burst(const Burst& burst) override {
    pool_.messages.push_back({{.port = 9999}, burst.destination, {burst.message.begin(), burst.message.end()}});
  }
  void emit_event(Event /*event*/) override {}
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

TEST_F(RevocationSubmitterTest, CountsARestartedServerOnce) {
  // Server 1 is alone, and has a new ID from its third submission on.
  pool_.is_blocked = [this, count = 0](const GossipPool::Message& datagram) mutable {
    const RevocationMessage message = decode_control_message<RevocationMessage>(datagram.payload).value();
    if (message.kind != RevocationMessage::Kind::kSubmission) return false;
    const std::uint64_t id = ++count < 3 ? 1 : 2;
    for (int copy = 0; copy < 4; ++copy) {  // The pool's links are lossy.
      for (const auto kind : {RevocationMessage::Kind::kSaved, RevocationMessage::Kind::kAccepted}) {
        pool_.send_message(GossipPool::get_endpoint(1), datagram.source,
                           {.kind = kind, .server_id = id, .submission_id = message.submission_id});
      }
    }
    return true;
  };
  EXPECT_EQ(run_submitter(), 1);
}

TEST_F(RevocationSubmitterTest, ReachesAnHonestSeederAfterADishonestOneHasConfirmedTwice) {
  addresses_[1] = GossipPool::get_endpoint(2);
  make_first_server_dishonest(/*outage_duration=*/1s);
  EXPECT_EQ(run_submitter(), 2);
  EXPECT_TRUE(has_independent_confirmations_);
  EXPECT_EQ(pool_.peers[2].storage.revocations.size(), 1);
}

// The first history requires success and the second a failure, but the only listed seeder sends the same replies.
// They differ only in the submission ID, which the submitter draws and tells it.
TEST_F(RevocationSubmitterTest, DishonestSeederCanSendTheRepliesOfAnHonestPool) {
  addresses_.resize(1);
  const std::size_t copy_count = run_submitter();
  const std::set<Bytes> honest_replies = std::exchange(replies_, {});
  ASSERT_GE(copy_count, 2);

  for (GossipPool::Peer& peer : pool_.peers) {
    peer.exchange.reset();
    peer.storage.revocations.clear();
  }
  pool_.messages.clear();
  // It needs only the key that every seeder has, and the servers' IDs, which their gossip states.
  pool_.is_blocked = [&](const GossipPool::Message& datagram) {
    const RevocationMessage message = decode_control_message<RevocationMessage>(datagram.payload).value();
    if (message.kind != RevocationMessage::Kind::kSubmission) return false;
    for (const Bytes& payload : honest_replies) {
      RevocationMessage reply = decode_control_message<RevocationMessage>(payload).value();
      reply.submission_id = message.submission_id;
      pool_.send_message(datagram.destination, datagram.source, reply);
    }
    return true;
  };
  EXPECT_EQ(run_submitter(), copy_count);
}

// An honest seeder that relays a peer's confirmation sends the same datagrams.
TEST_F(RevocationSubmitterTest, ReportsThatAllConfirmationsCameThroughOneSeeder) {
  addresses_[1] = GossipPool::get_endpoint(2);
  make_first_server_dishonest(/*outage_duration=*/1h);
  EXPECT_EQ(run_submitter(), 2);
  EXPECT_FALSE(has_independent_confirmations_);
  EXPECT_LE(run_duration_, 2s);
}

TEST_F(RevocationSubmitterTest, KnownIssueDishonestSeederConfirmsARevocationThatNoServerHasSaved) {
  addresses_[1] = GossipPool::get_endpoint(2);
  make_first_server_dishonest(/*outage_duration=*/1h);
  const std::size_t copy_count = run_submitter();
  for (const GossipPool::Peer& peer : pool_.peers) ASSERT_TRUE(peer.storage.revocations.empty());
  EXPECT_FALSE(has_independent_confirmations_);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(copy_count, 2), "copy_count");
}

}  // namespace
}  // namespace braidcast
