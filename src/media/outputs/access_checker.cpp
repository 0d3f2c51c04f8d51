#include "media/outputs/access_checker.h"

namespace braidcast {
namespace {

// Each repetition goes to another seeder.
constexpr Duration kQueryInterval = 100ms;

}  // namespace

AccessChecker::AccessChecker(const ViewerToken& token, const Secret& entropy, SendFunction send_datagram)
    : send_datagram_(std::move(send_datagram)), first_check_id_(derive_random_seed(entropy, "access check")) {
  set_token(token);
}

void AccessChecker::set_token(const ViewerToken& token) {
  token_ = token;
  key_ = derive_access_key(token.credential);
}

void AccessChecker::set_seeders(std::vector<Endpoint> seeders) {
  std::erase_if(seeders, [](const Endpoint& seeder) { return seeder.is_reliable(); });
  if (!seeders.empty()) seeders_ = std::move(seeders);
}

std::uint64_t AccessChecker::begin_check(TimePoint now, const ProvenCdnCredential& proven, std::string stream_name) {
  for (; !checks_.empty() && checks_.front().deadline + kTimeout < now; ++first_check_id_) checks_.pop_front();
  const bool has_scope_proof = proven.proves_stream(token_, stream_name);
  checks_.push_back({proven.credential, has_scope_proof, std::move(stream_name), now + kTimeout, now});
  return first_check_id_ + checks_.size() - 1;
}

AccessChecker::Outcome AccessChecker::poll_check(TimePoint now, std::uint64_t check_id) {
  Check* check = find_check(check_id);
  if (check == nullptr) return {.is_final = true};
  check->outcome.is_final |= now >= check->deadline || seeders_.empty();
  if (!check->outcome.is_final && now >= check->query_time) {
    check->query_time = now + kQueryInterval;
    const AccessQuery query{check_id, token_.credential.claims, check->stream_name, check->credential};
    MessageBuffer buffer;
    send_datagram_(seeders_[(check_id + check->query_count++) % seeders_.size()], encode_message(query, key_, buffer));
  }
  return check->outcome;
}

// A denial waits for a second seeder, because the wall clock of one may be wrong.
void AccessChecker::receive_datagram(const Datagram& datagram) {
  const auto answer = authenticate_control_message<AccessAnswer>(datagram.payload, key_);
  Check* check = answer ? find_check(answer->nonce) : nullptr;
  if (!answer || check == nullptr || check->outcome.is_final) return;
  const bool is_second_seeder = check->outcome.result && check->answer_source != datagram.source;
  check->outcome = {answer->result == AccessResult::kGranted || is_second_seeder || seeders_.size() == 1,
                    answer->result};
  // The seeders' denial comes first, because it names the cause for an honest fan.
  check->outcome.lacks_scope_proof = answer->result == AccessResult::kGranted && !check->has_scope_proof;
  if (check->outcome.lacks_scope_proof) check->outcome.result = AccessResult::kInvalidCredential;
  if (std::exchange(check->answer_source, datagram.source) != datagram.source) check->query_time = kDistantPast;
}

AccessChecker::Check* AccessChecker::find_check(std::uint64_t check_id) {
  const std::uint64_t index = check_id - first_check_id_;
  return index < checks_.size() ? &checks_[index] : nullptr;
}

}  // namespace braidcast
