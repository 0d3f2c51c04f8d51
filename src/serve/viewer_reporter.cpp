#include "serve/viewer_reporter.h"

#include <algorithm>

#include "common/random.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

// In a large pool, seeders know different members, so each counter sees only some of a token's viewers. With other
// counters in each period, excess viewers eventually meet at one. That also passes a counter that some seeders cannot
// reach. A small pool has a fixed counter too, which needs no time to start.
constexpr Duration kCounterPeriod = 8s;
// Two seeders that each know a fraction f of a large pool share a counter with a probability of about f times this.
constexpr std::size_t kLargePoolCounterCount = 8;

std::uint64_t hash_endpoint(const MacKey& key, const Endpoint& endpoint) {
  ByteArray<kEndpointSize> bytes;
  WireWriter(bytes).write_endpoint(endpoint);
  return compute_mac(key, bytes);
}

// Rendezvous hashing: seeders that know the same members choose the same ones. Fills `ranks` with ranks and indexes.
using MemberRank = std::pair<std::uint64_t, std::size_t>;
void select_members(std::span<const std::uint64_t> member_hashes, std::uint64_t token_id, std::span<MemberRank> ranks) {
  std::ranges::fill(ranks, MemberRank{});
  for (std::size_t index = 0; index < member_hashes.size(); ++index) {
    MemberRank rank{Random(member_hashes[index] ^ token_id).draw_bits(), index};
    if (rank < ranks.back()) continue;
    for (MemberRank& each : ranks) {
      if (rank > each) std::swap(rank, each);
    }
  }
}

}  // namespace

void ViewerReporter::send_due_reports(TimePoint now, std::span<const Connection> connections,
                                      std::span<const MemberRecord> members, PacedOutput& output) {
  if (now < report_time_ || members.empty()) return;
  report_time_ = kNever;
  const auto to_unix_time = [this](TimePoint time) { return StreamTime{time.time_since_epoch() + unix_time_offset_}; };
  std::vector<std::uint64_t> member_hashes(members.size());
  std::ranges::transform(members, member_hashes.begin(), [this](const MemberRecord& member) {
    return hash_endpoint(control_key_.mac_key, member.endpoint);
  });
  const std::uint64_t period = to_unix_time(now).time_since_epoch() / kCounterPeriod;
  std::vector<ViewerReport> reports(members.size(), {.send_time = to_unix_time(now)});
  const bool is_large_pool = members.size() >= kDirectoryBucketCount;
  std::vector<MemberRank> ranks(is_large_pool ? kLargePoolCounterCount : 1);
  const auto send_report = [&](std::size_t index) {
    MessageBuffer buffer;
    output.send_owner_message(now, members[index].endpoint, encode_message(reports[index], control_key_, buffer));
    reports[index].entries.clear();
  };
  for (const Connection& connection : connections) {
    const Claims claims = connection.get_claims();
    if (claims.viewer_limit == 0) continue;
    add_connection(now, claims);
    const auto add_entry = [&](std::size_t index) {
      reports[index].entries.push_back({claims.token_id, claims.viewer_id, claims.viewer_limit,
                                        to_unix_time(connection.viewer_start_time),
                                        to_unix_time(connection.request_time),
                                        to_unix_time(connection.open_time + connection.activity_start_offset)});
      if (reports[index].entries.size() == ViewerReport::kMaxEntryCount) send_report(index);
    };
    select_members(member_hashes, claims.token_id + period, ranks);
    for (const auto& [rank, index] : ranks) add_entry(index);
    if (is_large_pool) continue;
    select_members(member_hashes, claims.token_id, ranks);
    add_entry(ranks.front().second);
  }
  for (std::size_t index = 0; index < reports.size(); ++index) {
    if (!reports[index].entries.empty()) send_report(index);
  }
}

}  // namespace braidcast
