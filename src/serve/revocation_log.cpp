#include "serve/revocation_log.h"

namespace braidcast {

RevocationLog::RevocationLog(const PublicKey& publisher_public_key, RevocationStorage* storage)
    : publisher_public_key_(publisher_public_key), storage_(storage) {
  if (storage_ == nullptr) return;
  for (const Revocation& revocation : storage_->load_revocations()) append_revocation(revocation);
  loaded_count_ = revocations_.size();
}

std::optional<std::size_t> RevocationLog::add_revocation(const Revocation& revocation) {
  if (const auto entry = indexes_.find(revocation.compute_hash()); entry != indexes_.end()) return entry->second;
  if (summary_.count >= kMaxRevocationCount ||
      !verify_record(revocation, Verifier(publisher_public_key_, &signature_cache_))) {
    return std::nullopt;
  }
  append_revocation(revocation);
  if (storage_ != nullptr) storage_->save_revocation(revocation);
  return revocations_.size() - 1;
}

bool RevocationLog::is_saved(std::size_t index) const {
  return storage_ != nullptr && index < loaded_count_ + storage_->get_saved_count();
}

const std::shared_ptr<const TokenIdSet>& RevocationLog::share_token_ids() {
  if (shared_count_ == revocations_.size()) return token_ids_;
  auto token_ids = token_ids_ ? std::make_shared<TokenIdSet>(*token_ids_) : std::make_shared<TokenIdSet>();
  for (const Revocation& revocation : std::span(revocations_).subspan(shared_count_)) {
    token_ids->insert(revocation.token_ids.begin(), revocation.token_ids.end());
  }
  shared_count_ = revocations_.size();
  return token_ids_ = std::move(token_ids);
}

void RevocationLog::append_revocation(const Revocation& revocation) {
  const std::uint64_t hash = revocation.compute_hash();
  if (!indexes_.try_emplace(hash, revocations_.size()).second) return;
  revocations_.push_back(revocation);
  summary_ = {summary_.count + 1, summary_.hash_sum + hash};
}

}  // namespace braidcast
