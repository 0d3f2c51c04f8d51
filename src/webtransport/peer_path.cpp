#include "webtransport/peer_path.h"

#include <gnutls/crypto.h>

#include <algorithm>

#include "webtransport/gnutls_support.h"
#include "webtransport/quic_packets.h"

namespace braidcast {
namespace {

// RFC 9000, Section 8.2.4: the new path may be slower than the old one.
constexpr Duration kNewPathProbeTimeout = 1s;

}  // namespace

PathChallenge generate_path_challenge() {
  PathChallenge data;
  check_gnutls_status(gnutls_rnd(GNUTLS_RND_RANDOM, data.data(), data.size()));
  return data;
}

void PeerPath::change_address(TimePoint now, const Endpoint& address, Duration probe_timeout) {
  address_ = address;
  validation_.reset();
  if (address == validated_address_) return remove_amplification_limit();
  send_budget_ = 0;
  validation_ = std::make_unique<Validation>(
      Validation{now, now + 3 * std::max(probe_timeout, kNewPathProbeTimeout), probe_timeout});
}

std::optional<PathChallenge> PeerPath::process_timeout(TimePoint now) {
  if (now < get_next_timeout()) return std::nullopt;
  if (now >= validation_->end_time) {
    change_address(now, validated_address_, {});
    return std::nullopt;
  }
  validation_->challenge_time = now + validation_->interval;
  validation_->interval *= 2;
  validation_->challenges.push_back({generate_path_challenge(), send_budget_ >= kMinInitialDatagramSize});
  return validation_->challenges.back().data;
}

bool PeerPath::receive_response(TimePoint now, ByteView data) {
  if (!validation_) return false;
  const auto challenge = std::ranges::find_if(
      validation_->challenges, [&](const SentChallenge& sent) { return std::ranges::equal(sent.data, data); });
  if (challenge == validation_->challenges.end()) return false;
  remove_amplification_limit();
  if (!challenge->is_padded) {  // RFC 9000, Section 8.2.1: a second challenge must validate the MTU.
    validation_->challenges.clear();
    validation_->challenge_time = now;
    return false;
  }
  validated_address_ = address_;
  validation_.reset();
  return true;
}

}  // namespace braidcast
