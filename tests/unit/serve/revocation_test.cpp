#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "serve/revocation_exchange.h"

namespace braidcast {
namespace {

constexpr PublisherKey kKey{{1}};
constexpr Duration kStep = 100ms;  // Also the one-way delay.

Revocation make_revocation(std::uint64_t first_id, int count = 1) {
  static const IssuerKey key = derive_issuer_key(kKey);
  std::vector<std::uint64_t> token_ids(count);
  std::iota(token_ids.begin(), token_ids.end(), first_id);
  return sign_revocation(key, token_ids);
}

// Seeders that each know a random sample of the others, on links that lose 10% of the datagrams.
class GossipPool {
 public:
  GossipPool(int seeder_count, std::uint64_t seed) : random_(seed) {
    for (int index = 0; index < seeder_count; ++index) {
      Peer& peer = peers_.emplace_back(*this, index);
      peer.members.resize(kDirectoryBucketCount);
      for (MemberRecord& member : peer.members) member.endpoint.port = random_.draw_index(seeder_count);
    }
  }

  RevocationLog& get_log(int index) { return peers_[index].exchange.get_log(); }

  // Returns the time until every seeder has `count` revocations.
  Duration measure_convergence(std::uint32_t count) {
    const TimePoint start_time = now_;
    const auto is_behind = [&](Peer& peer) { return peer.exchange.get_log().get_summary().count < count; };
    do {
      now_ += kStep;
      for (const Message& message : std::exchange(messages_, {})) {
        if (random_.draw_bernoulli(0.1)) continue;
        EXPECT_TRUE(
            peers_[message.destination.port].exchange.receive_datagram(now_, {message.source, message.payload}));
      }
      for (Peer& peer : peers_) peer.exchange.send_due_messages(now_, peer.members, {});
    } while (std::ranges::any_of(peers_, is_behind) && now_ - start_time < 60s);
    return now_ - start_time;
  }

 private:
  struct Message {
    Endpoint source;
    Endpoint destination;
    Bytes payload;
  };
  struct Peer : NodeOutput {
    Peer(GossipPool& owner, int index)
        : pool(owner),
          endpoint{.port = static_cast<std::uint16_t>(index)},
          exchange(owner.key_, DataRate::from_mbps(100), nullptr, owner.random_.draw_bits(), *this) {}
    void send_burst(const Burst& burst) override {
      pool.messages_.push_back({endpoint, burst.destination, {burst.message.begin(), burst.message.end()}});
    }
    void emit_event(Event /*event*/) override {}

    GossipPool& pool;
    Endpoint endpoint;
    RevocationExchange exchange;
    std::vector<MemberRecord> members;
  };

  SeederKey key_ = derive_seeder_key(kKey);
  Random random_;
  TimePoint now_;
  std::deque<Peer> peers_;
  std::vector<Message> messages_;
};

TEST(RevocationTest, ReachesThreeThousandSeedersWithinFiveSeconds) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    GossipPool pool(3000, seed);
    pool.measure_convergence(0);
    pool.get_log(0).add_revocation(make_revocation(7, Revocation::kMaxTokenCount));
    const Duration duration = pool.measure_convergence(1);
    RecordProperty("seed_" + std::to_string(seed) + "_ms", static_cast<int>(duration / 1ms));
    EXPECT_LE(duration / 1ms, 5000) << "seed " << seed;
  }
}

TEST(RevocationTest, MergesLogsThatHaveDiverged) {
  GossipPool pool(6, /*seed=*/1);
  for (int id = 0; id < 300; ++id) pool.get_log(id % 3).add_revocation(make_revocation(id));
  EXPECT_LE(pool.measure_convergence(300) / 1ms, 10'000);
  EXPECT_EQ(pool.get_log(5).share_token_ids()->size(), 300);
  EXPECT_EQ(pool.get_log(5).get_summary(), pool.get_log(0).get_summary());
}

TEST(RevocationTest, AcceptsOnlyTheCertifiedIssuersSignature) {
  RevocationLog log(derive_seeder_key(kKey).publisher_public_key, nullptr);
  Revocation altered = make_revocation(1);
  altered.token_ids = {2};
  EXPECT_FALSE(log.add_revocation(altered));
  Revocation foreign = sign_revocation(derive_issuer_key(PublisherKey{{2}}), altered.token_ids);
  EXPECT_FALSE(log.add_revocation(foreign));
  foreign.certificate.signature = altered.certificate.signature;
  EXPECT_FALSE(log.add_revocation(foreign));
  EXPECT_EQ(log.share_token_ids(), nullptr);

  EXPECT_EQ(log.add_revocation(make_revocation(1)), 0);
  EXPECT_EQ(log.add_revocation(make_revocation(1)), 0);
  EXPECT_EQ(log.get_summary().count, 1);
  EXPECT_FALSE(log.is_saved(0));
}

TEST(RevocationTest, KeepsAnEntryWithinTheAmplificationLimit) {
  using Kind = RevocationMessage::Kind;
  MessageBuffer buffer;
  const std::size_t request_size = encode_message(RevocationMessage{Kind::kRequest}, {}, buffer).size();
  const RevocationMessage entry{Kind::kEntry, {3, 4}, UINT64_MAX, make_revocation(1, Revocation::kMaxTokenCount)};
  const ByteView payload = encode_message(entry, {}, buffer);
  EXPECT_LE(payload.size(), kAmplificationLimit * request_size);
  EXPECT_EQ(decode_control_message<RevocationMessage>(payload), entry);
  EXPECT_FALSE(decode_control_message<RevocationMessage>(payload.first(payload.size() - 1)));
}

}  // namespace
}  // namespace braidcast
