#include "serve/revocation_transfer.h"

#include <bit>

namespace braidcast {
namespace {

using Kind = RevocationMessage::Kind;

constexpr std::size_t kWindowSize = 128;
constexpr DataSize kRequestSize{104};  // With IPv6 and UDP headers.
constexpr Duration kRetryInterval = 400ms;
constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kProgressTimeout = 5s;
// A second-level range of a full log has 12 on average.
constexpr std::size_t kMaxSubsetHashCount = 20;

std::vector<std::uint64_t> list_subset_sums(std::span<const std::uint64_t> hashes) {
  std::vector<std::uint64_t> sums(std::size_t{1} << hashes.size());
  for (std::size_t mask = 1; mask < sums.size(); ++mask)
    sums[mask] = sums[mask & (mask - 1)] + hashes[std::countr_zero(mask)];
  return sums;
}

// Whether `peer_sum` shows that `log` has all of the peer's revocations in `range`. The peer may have only a subset.
bool has_peer_hashes(const RevocationLog& log, const HashRange& range, std::uint64_t peer_sum) {
  if (log.compute_hash_sum(range) == peer_sum) return true;
  const std::vector<std::uint64_t> hashes = log.list_hashes(range, kMaxSubsetHashCount + 1);
  if (hashes.size() > kMaxSubsetHashCount) return false;
  std::vector<std::uint64_t> first_sums = list_subset_sums(std::span(hashes).first(hashes.size() / 2));
  std::ranges::sort(first_sums);
  return std::ranges::any_of(list_subset_sums(std::span(hashes).subspan(hashes.size() / 2)),
                             [&](std::uint64_t sum) { return std::ranges::binary_search(first_sums, peer_sum - sum); });
}

}  // namespace

RevocationTransfer::RevocationTransfer(TimePoint now, const RevocationLog& log, DataRate request_rate,
                                       std::uint64_t peer_cookie)
    : log_(log), peer_cookie_(peer_cookie), unrequested_ranges_(1), answer_time_(now), progress_time_(now) {
  budget_.set_rate(now, request_rate, request_rate * kRetryInterval);
}

bool RevocationTransfer::receive_answer(TimePoint now, const RevocationMessage& answer, bool has_new_revocation) {
  const HashRange range = answer.kind == Kind::kEntry
                              ? HashRange{answer.revocation.compute_hash(), HashRange::kHashBitCount}
                              : answer.range;
  if (requests_.erase(range) == 0) return false;
  peer_cookie_ = answer.cookie;
  answer_time_ = now;
  if (has_new_revocation || is_shared_top_level_range(log_, answer)) progress_time_ = now;
  if (answer.kind == Kind::kChildSums) {
    queue_children(range, answer.values);
  } else {
    for (const std::uint64_t hash : answer.values)
      unrequested_ranges_.emplace_back(HashRange{hash, HashRange::kHashBitCount}, hash);
  }
  return true;
}

void RevocationTransfer::queue_retries(TimePoint now) {
  std::erase_if(requests_, [&](const auto& entry) {
    if (now - entry.second.send_time < kRetryInterval) return false;
    unrequested_ranges_.emplace_back(entry.first, entry.second.peer_sum);
    return true;
  });
}

std::optional<RevocationMessage> RevocationTransfer::dequeue_request(TimePoint now) {
  while (!unrequested_ranges_.empty() && requests_.size() < kWindowSize && budget_.has_tokens(now, {0})) {
    const auto [range, peer_sum] = unrequested_ranges_.back();
    unrequested_ranges_.pop_back();
    if (range != HashRange{} && has_peer_hashes(log_, range, peer_sum)) continue;
    requests_[range] = {peer_sum, now};
    budget_.consume_tokens(now, kRequestSize);
    return RevocationMessage{.kind = Kind::kRequest, .echoed_cookie = peer_cookie_, .range = range};
  }
  return std::nullopt;
}

bool RevocationTransfer::has_failed(TimePoint now) const {
  return now - answer_time_ > kAnswerTimeout || now - progress_time_ > kProgressTimeout ||
         unrequested_ranges_.size() > kMaxReplicatedRevocationCount;
}

// In a random order, so that simultaneous transfers fetch different revocations.
void RevocationTransfer::queue_children(const HashRange& range, std::span<const std::uint64_t> sums) {
  if (!range.has_children()) return;
  const std::uint64_t offset = random_.draw_bits();
  const std::uint64_t stride = random_.draw_bits() | 1;
  for (std::size_t step = 0; step < sums.size(); ++step) {
    const std::size_t index = (offset + step * stride) % sums.size();
    if (sums[index] != 0) unrequested_ranges_.emplace_back(range.get_child(index), sums[index]);
  }
}

bool is_shared_top_level_range(const RevocationLog& log, const RevocationMessage& answer) {
  if (answer.range.prefix_bit_count != HashRange::kLevelBitCount) return false;
  for (std::size_t index = 0; index < answer.values.size(); ++index) {
    const std::uint64_t value = answer.values[index];
    if (answer.kind == Kind::kHashes ? log.find_revocation(value) != nullptr
                                     : value != 0 && has_peer_hashes(log, answer.range.get_child(index), value)) {
      return true;
    }
  }
  return false;
}

std::optional<RevocationMessage> answer_range_request(const RevocationLog& log, const HashRange& range) {
  if (range.is_single_hash()) {
    const Revocation* revocation = log.find_revocation(range.first_hash);
    if (revocation == nullptr) return std::nullopt;
    return RevocationMessage{.kind = Kind::kEntry, .revocation = *revocation};
  }
  RevocationMessage answer{
      .kind = Kind::kHashes, .range = range, .values = log.list_hashes(range, HashRange::kChildCount + 1)};
  if (answer.values.size() <= HashRange::kChildCount) return answer;
  answer.kind = Kind::kChildSums;
  answer.values.resize(HashRange::kChildCount);
  for (std::size_t index = 0; index < HashRange::kChildCount; ++index)
    answer.values[index] = log.compute_hash_sum(range.get_child(index));
  return answer;
}

}  // namespace braidcast
