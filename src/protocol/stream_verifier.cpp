#include "protocol/stream_verifier.h"

#include <algorithm>

namespace braidcast {

StreamVerifier::StreamVerifier(const ViewerToken& token, SignatureCache* cache)
    : stream_name_(token.stream_name),
      keys_(stream_name_.empty() ? nullptr : std::make_shared<std::vector<PublicKey>>()),
      pool_verifier_(token.publisher_public_key, cache),
      verifier_(token.publisher_public_key, cache, token.credential.stream, keys_) {}

void StreamVerifier::add_certificate(const std::optional<StreamCertificate>& certificate) {
  if (!certificate || !keys_ || certificate->name != stream_name_ ||
      std::ranges::count(certificates_, certificate->public_key, &StreamCertificate::public_key) > 0 ||
      !verify_record(*certificate, pool_verifier_)) {
    return;
  }
  certificates_.insert(std::ranges::lower_bound(certificates_, certificate->issue_unix_ms, std::greater{},
                                                &StreamCertificate::issue_unix_ms),
                       *certificate);
  if (certificates_.size() > kMaxKeyCount) certificates_.pop_back();
  keys_->clear();
  for (const StreamCertificate& each : certificates_) {
    for (const PublicKey& key : each.list_keys()) {
      if (keys_->size() < kMaxKeyCount && std::ranges::count(*keys_, key) == 0) keys_->push_back(key);
    }
  }
}

}  // namespace braidcast
