#include "serve/revocation_log.h"

#include <numeric>

namespace braidcast {
namespace {

constexpr int kTopLevelShift = HashRange::kHashBitCount - HashRange::kLevelBitCount;

std::vector<RevocationScope> list_scopes(const Revocation& revocation) {
  const std::span<const StreamNumber> hashes = revocation.certificate.scopes.get_hashes();
  if (!hashes.empty()) return {hashes.begin(), hashes.end()};
  return {revocation.is_for_default_stream() ? kDefaultStreamScope : kAllStreamsScope};
}

}  // namespace

RevocationLog::RevocationLog(const PublicKey& publisher_public_key, RevocationStorage* storage)
    : publisher_public_key_(publisher_public_key), storage_(storage) {
  if (storage_ == nullptr) return;
  for (const RevocationPointer& revocation : storage_->load_revocations()) insert_revocation(revocation);
}

bool RevocationLog::add_revocation(const Revocation& revocation, std::uint32_t max_count) {
  // A leaked key must not prevent its withdrawal by filling the log.
  if ((summary_.count >= max_count && !revocation.is_withdrawal()) ||
      revocations_.contains(revocation.compute_hash()) ||
      !verify_record(revocation, Verifier(publisher_public_key_, &signature_cache_))) {
    return false;
  }
  const auto pointer = std::make_shared<const Revocation>(revocation);
  insert_revocation(pointer);
  if (storage_ != nullptr) storage_->save_revocation(pointer);
  return true;
}

const Revocation* RevocationLog::find_revocation(std::uint64_t hash) const {
  const auto entry = revocations_.find(hash);
  return entry == revocations_.end() ? nullptr : entry->second.get();
}

std::uint64_t RevocationLog::compute_hash_sum(const HashRange& range) const {
  if (range.prefix_bit_count == HashRange::kLevelBitCount) return top_level_sums_[range.first_hash >> kTopLevelShift];
  const std::vector<std::uint64_t> hashes = list_hashes(range, revocations_.size());
  return std::reduce(hashes.begin(), hashes.end());
}

std::vector<std::uint64_t> RevocationLog::list_hashes(const HashRange& range, std::size_t max_count) const {
  std::vector<std::uint64_t> hashes;
  const auto end = revocations_.upper_bound(range.get_last_hash());
  for (auto entry = revocations_.lower_bound(range.first_hash); entry != end && hashes.size() < max_count; ++entry)
    hashes.push_back(entry->first);
  return hashes;
}

bool RevocationLog::has_token_ids(const Revocation& revocation) const {
  if (revocation.is_withdrawal())
    return std::ranges::all_of(revocation.token_ids, [&](std::uint64_t id) {
      return id <= kMaxIssuerId && is_withdrawn(static_cast<IssuerId>(id));
    });
  return token_ids_ && std::ranges::all_of(list_scopes(revocation), [&](RevocationScope scope) {
           return std::ranges::all_of(revocation.get_revoked_ids(),
                                      [&](std::uint64_t id) { return token_ids_->has_token_id_in_scope(id, scope); });
         });
}

void RevocationLog::insert_revocation(const RevocationPointer& revocation) {
  const std::uint64_t hash = revocation->compute_hash();
  if (!revocations_.try_emplace(hash, revocation).second) return;
  summary_ = {summary_.count + 1, summary_.hash_sum + hash};
  top_level_sums_[hash >> kTopLevelShift] += hash;
  if (!token_ids_) token_ids_ = std::make_shared<TokenIdSet>();
  if (revocation->is_withdrawal()) {
    for (const std::uint64_t id : revocation->token_ids)
      token_count_ += id <= kMaxIssuerId && token_ids_->withdraw_issuer(static_cast<IssuerId>(id)) ? 1 : 0;
    return;
  }
  for (const RevocationScope scope : list_scopes(*revocation)) {
    for (const std::uint64_t token_id : revocation->get_revoked_ids())
      token_count_ += token_ids_->add_token_id(token_id, scope) ? 1 : 0;
  }
}

}  // namespace braidcast
