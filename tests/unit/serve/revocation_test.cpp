#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "gossip_pool.h"

namespace braidcast {
namespace {

using Kind = RevocationMessage::Kind;

constexpr Endpoint kOutsider{.port = 9999};
constexpr std::uint64_t kNewTokenId = 1'000'000;

// Unsigned ones are quick to make, and suffice for a history that no server has to fetch.
std::vector<RevocationPointer> make_history(std::uint64_t count, bool is_signed) {
  std::vector<RevocationPointer> history(count);
  for (std::uint64_t id = 0; id < count; ++id)
    history[id] = std::make_shared<Revocation>(is_signed ? make_revocation(id) : Revocation{.token_ids = {id}});
  return history;
}

void submit_revocation(GossipPool& pool, int index, const Revocation& revocation) {
  pool.run_until([&] {
    pool.send_message(kOutsider, GossipPool::get_endpoint(index),
                      {.kind = Kind::kSubmission, .revocation = revocation});
    return pool.peers[index].exchange->get_log().find_revocation(revocation.compute_hash()) != nullptr;
  });
}

Duration measure_catch_up(GossipPool& pool, int index) {
  return pool.run_until([&] { return pool.peers[index].exchange->is_current(); });
}

// Afterwards only the gossip spreads revocations.
void finish_catch_ups(GossipPool& pool) {
  for (int index = 1; index < std::ssize(pool.peers); ++index) ASSERT_LT(measure_catch_up(pool, index) / 1s, 10);
  pool.run_for(1s);
}

// Returns how many servers confirm `revocation` within 3 s, while it is repeated as by `braidcast revoke`.
std::size_t count_confirmations(GossipPool& pool, int index, const Revocation& revocation) {
  const auto server_ids = std::make_shared<std::set<std::uint64_t>>();
  const auto id = static_cast<std::uint32_t>(revocation.compute_hash());
  pool.handle_other_message = [server_ids, id](const GossipPool::Message& datagram) {
    const RevocationMessage message = decode_control_message<RevocationMessage>(datagram.payload).value();
    if (message.kind == Kind::kSaved && message.submission_id == id) server_ids->insert(message.server_id);
  };
  for (int attempt = 0; attempt < 8 && server_ids->size() < 2; ++attempt) {
    pool.send_message(kOutsider, GossipPool::get_endpoint(index),
                      {.kind = Kind::kSubmission, .submission_id = id, .revocation = revocation});
    pool.run_for(400ms);
  }
  return server_ids->size();
}

// Replaces the server at `index` by one that reports `summary`, and answers requests with false sums.
void replace_with_liar(GossipPool& pool, int index, RevocationSummary summary) {
  pool.peers[index].exchange.reset();
  pool.handle_other_message = [&pool, summary](const GossipPool::Message& datagram) {
    const RevocationMessage message = decode_control_message<RevocationMessage>(datagram.payload).value();
    if (message.kind != Kind::kQuery && message.kind != Kind::kRequest) return;
    pool.send_message(datagram.destination, datagram.source,
                      {.kind = message.kind == Kind::kQuery ? Kind::kSummary : Kind::kChildSums,
                       .summary = summary,
                       .echoed_cookie = message.cookie,
                       .range = message.range,
                       .values = std::vector<std::uint64_t>(HashRange::kChildCount, 1)});
  };
}

TEST(RevocationTest, ReachesThreeThousandSeedersWithinFiveSeconds) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    GossipPool pool(3000, seed);
    finish_catch_ups(pool);
    const TimePoint start_time = pool.now;
    submit_revocation(pool, 1, make_revocation(7, Revocation::kMaxTokenCount));
    pool.measure_convergence(1);
    const Duration duration = pool.now - start_time;
    RecordProperty("seed_" + std::to_string(seed) + "_ms", static_cast<int>(duration / 1ms));
    EXPECT_LE(duration / 1ms, 5000) << "seed " << seed;
  }
}

TEST(RevocationTest, MergesLogsThatHaveDiverged) {
  GossipPool pool(6, /*seed=*/1);
  finish_catch_ups(pool);
  for (int id = 0; id < 300; ++id) {
    pool.send_message(kOutsider, {}, {.kind = Kind::kEntry, .revocation = make_revocation(id)});
    pool.peers[id % 3].exchange->receive_datagram(pool.now, {kOutsider, pool.messages.back().payload});
    pool.messages.pop_back();
  }
  EXPECT_LE(pool.measure_convergence(300) / 1ms, 10'000);
  EXPECT_EQ(pool.peers[5].exchange->get_log().get_token_count(), 300);
  EXPECT_EQ(pool.peers[5].exchange->get_log().get_summary(), pool.peers[0].exchange->get_log().get_summary());
}

TEST(RevocationTest, SpreadsConcurrentRevocationsWithinFiveSecondsInAFullPool) {
  GossipPool pool(4, /*seed=*/1);
  auto history = make_history(kMaxRevocationCount, false);
  for (int index = 0; index < 4; ++index) {
    history.front() = std::make_shared<Revocation>(make_revocation(kNewTokenId + index));
    pool.start_server(index, history);
  }
  EXPECT_LE(pool.measure_convergence(kMaxRevocationCount + 3) / 1ms, 5000);
  submit_revocation(pool, 1, make_revocation(kNewTokenId + 4));
  EXPECT_EQ(pool.get_count(1), kMaxRevocationCount + 3);
}

TEST(RevocationTest, EmptySeedersAreCurrentOnlyWithTheRevocationsOfTheOnlyDisk) {
  const auto history = make_history(300, true);
  for (const int holder_index : {0, 3}) {
    GossipPool pool(5, /*seed=*/1);
    pool.start_server(holder_index, history);
    EXPECT_LE(measure_catch_up(pool, 1) / 1ms, 5000);
    EXPECT_EQ(pool.get_count(1), history.size()) << "holder " << holder_index;
  }
}

TEST(RevocationTest, SeederWithALongOldHistoryIsCurrentOnlyWithThePoolsRevocation) {
  GossipPool pool(4, /*seed=*/1);
  submit_revocation(pool, 2, make_revocation(kNewTokenId));
  pool.measure_convergence(1);
  finish_catch_ups(pool);
  pool.start_server(1, make_history(20'000, false));
  EXPECT_LE(measure_catch_up(pool, 1) / 1ms, 5000);
  EXPECT_EQ(pool.get_count(1), 20'001);
}

TEST(RevocationTest, SeederIsCurrentOnlyWithTheRevocationsOfPeersThatLackPartOfItsHistory) {
  const auto history = make_history(32'000, false);
  std::vector partial_history(history.begin(), history.begin() + 20'000);
  for (int index = 0; index < 6; ++index)
    partial_history.push_back(std::make_shared<Revocation>(make_revocation(kNewTokenId + index)));
  for (const double cap_mbps : {5.0, 0.5}) {
    GossipPool pool(2, /*seed=*/1);
    pool.upload_cap = DataRate::from_mbps(cap_mbps);
    pool.start_server(0, partial_history);
    pool.start_server(1, history);
    EXPECT_LT(measure_catch_up(pool, 1) / 1s, 30);
    EXPECT_EQ(pool.get_count(1), history.size() + 6) << "cap_mbps " << cap_mbps;
  }
}

TEST(RevocationTest, SeederThatReachesOnlyThePublisherGetsASecondConfirmation) {
  GossipPool pool(60, /*seed=*/1);
  finish_catch_ups(pool);
  pool.is_blocked = [](const GossipPool::Message& message) {
    const auto [low_port, high_port] = std::minmax(message.source.port, message.destination.port);
    return low_port == 1 && high_port != kOutsider.port;
  };
  pool.run_for(4s);
  for (int id = 0; id < 5; ++id) EXPECT_EQ(count_confirmations(pool, 1, make_revocation(id)), 2);
}

TEST(RevocationTest, ServerWithoutStorageConfirmsNothing) {
  GossipPool pool(2, /*seed=*/1);
  pool.start_server(1, {}, /*has_storage=*/false);
  EXPECT_EQ(count_confirmations(pool, 1, make_revocation(1)), 1);
  pool.peers[0].storage.is_writable = false;
  EXPECT_EQ(count_confirmations(pool, 1, make_revocation(2)), 0);
}

TEST(RevocationTest, FalseSummaryNeitherEndsNorBlocksTheCatchUp) {
  const auto history = make_history(200, true);
  for (const RevocationSummary summary : {RevocationSummary{}, RevocationSummary{90'000, 1}}) {
    GossipPool pool(4, /*seed=*/1);
    pool.start_server(0, history);
    pool.start_server(2, history);
    replace_with_liar(pool, 3, summary);
    for (int index = 0; index < 20 && !pool.peers[1].exchange->is_current(); ++index) {
      submit_revocation(pool, 2, make_revocation(kNewTokenId + index));
      pool.run_for(300ms);
    }
    EXPECT_TRUE(pool.peers[1].exchange->is_current()) << "count " << summary.count;
    EXPECT_GE(pool.get_count(1), history.size());
  }
}

// No seeder can wait for such a revocation: the pool sends the same datagrams whether or not it exists.
TEST(RevocationTest, RevocationOfAStoppedServerIsUnobservableUntilItReturns) {
  std::array<std::vector<Bytes>, 2> payloads;
  for (const int count : {0, 1}) {
    GossipPool pool(4, /*seed=*/1);
    pool.start_server(3, make_history(count, true));
    pool.peers[3].exchange.reset();
    pool.is_blocked = [&](const GossipPool::Message& message) {
      payloads[count].push_back(message.payload);
      return false;
    };
    pool.run_for(10s);
    EXPECT_TRUE(pool.peers[1].exchange->is_current());
    pool.is_blocked = [](const GossipPool::Message&) { return false; };
    pool.start_server(3, make_history(count, true));
    EXPECT_LE(pool.measure_convergence(count), 5s);
  }
  EXPECT_FALSE(payloads[0].empty());
  EXPECT_EQ(payloads[0], payloads[1]);
}

TEST(RevocationTest, KnownIssueRevocationDoesNotApplyWhileBothOfItsHoldersAreStopped) {
  GossipPool pool(5, /*seed=*/1);
  for (const int index : {3, 4}) {
    pool.start_server(index, make_history(1, true));
    pool.peers[index].exchange.reset();
  }
  pool.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pool.get_count(1) == 1 || !pool.peers[1].exchange->is_current()), "is_current");
  pool.start_server(3, make_history(1, true));
  EXPECT_LE(pool.measure_convergence(1), 5s);
}

TEST(RevocationTest, CatchesUpAgainAfterAPause) {
  GossipPool pool(4, /*seed=*/1);
  measure_catch_up(pool, 1);
  auto paused_exchange = std::move(pool.peers[1].exchange);
  submit_revocation(pool, 2, make_revocation(1));
  pool.run_for(5s);
  pool.peers[1].exchange = std::move(paused_exchange);
  pool.run_for(3 * GossipPool::kStep);
  measure_catch_up(pool, 1);
  EXPECT_EQ(pool.get_count(1), 1);
}

TEST(RevocationTest, ReachesSeedersThatReachOnlyThePublisher) {
  GossipPool pool(120, /*seed=*/1);
  pool.is_blocked = [](const GossipPool::Message& message) {
    const int port = std::min(message.source.port, message.destination.port);
    return port >= 1 && port <= 10;
  };
  pool.run_for(10s);
  submit_revocation(pool, 50, make_revocation(1));
  EXPECT_LE(pool.measure_convergence(1) / 1ms, 4000);
}

TEST(RevocationTest, ConfirmsRevokedTokensWithoutStoringThemAgain) {
  GossipPool pool(2, /*seed=*/1);
  submit_revocation(pool, 1, make_revocation(1, 3));
  pool.run_for(1s);
  bool is_saved = false;
  pool.handle_other_message = [&](const GossipPool::Message& message) {
    is_saved |= decode_control_message<RevocationMessage>(message.payload).value().kind == Kind::kSaved;
  };
  submit_revocation(pool, 1, make_revocation(2, 2));
  EXPECT_TRUE(is_saved);
  EXPECT_EQ(pool.get_count(1), 1);
}

TEST(RevocationTest, ExtendsTheTokenSetWithoutCopyingIt) {
  RevocationLog log(derive_seeder_key(kGossipKey).publisher_public_key, nullptr);
  log.add_revocation(make_revocation(1));
  const auto token_ids = log.get_token_ids();
  log.add_revocation(make_revocation(1, 2));
  EXPECT_TRUE(token_ids->has_token_id(2, ""));
  EXPECT_FALSE(token_ids->has_token_id(3, ""));
  EXPECT_EQ(log.get_token_count(), 2);
}

TEST(RevocationTest, AcceptsOnlyTheCertifiedIssuersSignature) {
  RevocationLog log(derive_seeder_key(kGossipKey).publisher_public_key, nullptr);
  Revocation altered = make_revocation(1);
  altered.token_ids = {2};
  EXPECT_FALSE(log.add_revocation(altered));
  Revocation foreign = sign_revocation(derive_issuer_key(PublisherKey{{2}}), altered.token_ids);
  EXPECT_FALSE(log.add_revocation(foreign));
  foreign.certificate.signature = altered.certificate.signature;
  EXPECT_FALSE(log.add_revocation(foreign));
  EXPECT_EQ(log.get_token_ids(), nullptr);

  EXPECT_TRUE(log.add_revocation(make_revocation(1)));
  EXPECT_FALSE(log.add_revocation(make_revocation(1)));
  EXPECT_EQ(log.get_summary().count, 1);
}

TEST(RevocationTest, KeepsAnswersToReplaysWithinTheAmplificationLimit) {
  GossipPool pool(3, /*seed=*/1);
  auto history = make_history(200, true);
  history.push_back(std::make_shared<Revocation>(make_revocation(1, Revocation::kMaxTokenCount)));
  pool.start_server(1, history);
  std::map<Kind, GossipPool::Message> recorded_messages;
  pool.run_until(
      [&] {
        pool.send_message({.port = 9998}, GossipPool::get_endpoint(1),
                          {.kind = Kind::kSubmission, .revocation = *history[0]});
        for (const auto& message : pool.messages)
          recorded_messages.emplace(decode_control_message<RevocationMessage>(message.payload).value().kind, message);
        return false;
      },
      2s);
  ASSERT_EQ(recorded_messages.size(), static_cast<std::size_t>(Kind::kSaved) + 1);
  std::map<int, std::size_t> answer_sizes;  // By port.
  pool.handle_other_message = [&](const auto& answer) {
    answer_sizes[answer.destination.port] += answer.payload.size();
  };
  for (auto& [kind, message] : recorded_messages) {
    message.source.port = 100 + static_cast<int>(kind);
    pool.messages.push_back(message);
  }
  pool.run_for(5s);
  for (const auto& [kind, message] : recorded_messages)
    EXPECT_LE(answer_sizes[message.source.port], kAmplificationLimit * message.payload.size());
}

TEST(RevocationTest, EncodesTheLargestMessages) {
  const RevocationMessage submission{.kind = Kind::kSubmission,
                                     .cookie = 6,
                                     .submission_id = UINT32_MAX,
                                     .submitter = kOutsider,
                                     .revocation = make_revocation(1, Revocation::kMaxTokenCount)};
  const RevocationMessage hashes{.kind = Kind::kHashes,
                                 .range = HashRange{}.get_child(5),
                                 .values = std::vector<std::uint64_t>(HashRange::kChildCount, 8)};
  for (const RevocationMessage& message : {submission, hashes}) {
    MessageBuffer buffer;
    const ByteView payload = encode_message(message, {}, buffer);
    EXPECT_EQ(decode_control_message<RevocationMessage>(payload), message);
    EXPECT_FALSE(decode_control_message<RevocationMessage>(payload.first(payload.size() - 1)));
  }
}

}  // namespace
}  // namespace braidcast
