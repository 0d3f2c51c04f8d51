#include "publisher/stream_announcer.h"

#include <fmt/format.h>

#include <algorithm>

#include "publisher/registration.h"

namespace braidcast {
namespace {

constexpr Duration kRenewalInterval = 1s;
// Another seeder may still grant the lease, or answer.
constexpr Duration kFailureDelay = 2s;
// After a longer silence, the seeders that carry the stream need time to register again.
constexpr Duration kMaxRefusalGap = kRenewalInterval + 500ms;
constexpr int kSubstituteCount = 2;
constexpr Duration kWarningInterval = 30s;

}  // namespace

StreamAnnouncer::StreamAnnouncer(const StreamKey& key, const Secret& entropy, const Endpoint& advertised_endpoint,
                                 Server& server, NodeOutput& output,
                                 std::shared_ptr<std::vector<PublicKey>> signing_keys)
    : certificate_(key.certificate.value()),
      signing_keys_(std::move(signing_keys)),
      pool_verifier_(key.pool_public_key),
      signer_(derive_signer(key)),
      control_key_(derive_control_key(derive_seeder_key(key))),
      nonce_key_(derive_mac_key(entropy, "lease nonce")),
      advertised_endpoint_(advertised_endpoint),
      server_(server),
      output_(output) {
  *signing_keys_ = certificate_.list_keys();
}

void StreamAnnouncer::set_seeders(std::span<const Endpoint> seeders) {
  std::erase_if(seeders_, [&](const auto& entry) { return std::ranges::count(seeders, entry.first) == 0; });
  for (const Endpoint& seeder : seeders) add_seeder(seeder).is_substitute = false;
}

StreamAnnouncer::BootstrapSeeder& StreamAnnouncer::add_seeder(const Endpoint& endpoint) {
  const Announcement announcement{.certificate = certificate_, .extensions = Announcement::Extensions::make_default()};
  const LeaseRequest request{.nonce = compute_cookie(nonce_key_, 0, endpoint, 0), .announcement = announcement};
  return seeders_.try_emplace(endpoint, BootstrapSeeder{request}).first->second;
}

// A substitute that is no longer registered stays until it has a successor, because it can tell why it has left.
void StreamAnnouncer::update_substitutes(TimePoint now, const Registrations& registrations) {
  grant_time_ = std::min(grant_time_, now);
  const auto is_substitute = [](const auto& entry) { return entry.second.is_substitute; };
  if (now - grant_time_ < kFailureDelay) {
    std::erase_if(seeders_, is_substitute);
    return;
  }
  const auto is_reachable = [](const Registration& each) { return each.is_live && !each.is_relayed; };
  const auto is_lost = [&](const auto& entry) {
    const auto registration = registrations.find(entry.first);
    return is_substitute(entry) && (registration == registrations.end() || !is_reachable(registration->second));
  };
  for (const auto& [source, registration] : registrations) {
    if (!is_reachable(registration) || seeders_.contains(source)) continue;
    if (std::ranges::count_if(seeders_, is_substitute) == kSubstituteCount) {
      const auto lost_seeder = std::ranges::find_if(seeders_, is_lost);
      if (lost_seeder == seeders_.end()) return;
      seeders_.erase(lost_seeder);
    }
    add_seeder(source).is_substitute = true;
  }
}

void StreamAnnouncer::receive_reply(TimePoint now, const Datagram& datagram) {
  const auto reply = decode_control_message<LeaseReply>(datagram.payload);
  const auto entry = seeders_.find(datagram.source);
  if (!reply || entry == seeders_.end() || reply->nonce != entry->second.request.nonce) return;
  if (reply->result != LeaseResult::kWrongKey && !verify_mac(datagram.payload, control_key_)) return;
  BootstrapSeeder& seeder = entry->second;
  silence_start_time_ = kNever;
  seeder.result = reply->result;
  if (reply->result != LeaseResult::kWrongKey) seeder.request.cookie = reply->cookie;
  Announcement& announcement = seeder.request.announcement;
  if (reply->result == LeaseResult::kStaleCookie) {
    if (!std::exchange(seeder.may_repeat_request, false)) return;
    announcement.endpoint = advertised_endpoint_.port != 0 ? advertised_endpoint_ : reply->source;
    sign_record(announcement, signer_);
    send_request(now, datagram.source, seeder.request);
  } else if (reply->result == LeaseResult::kGranted) {
    if (!seeder.is_substitute) {
      grant_time_ = now;
      refusal_start_time_ = kNever;
    }
    if (reply->certificate) update_signing_keys(*reply->certificate, reply->accepts_replaced_key);
    if (std::exchange(has_lease_, true)) return;
    output_.emit_event(LogEvent{LogEvent::Level::kInfo,
                                fmt::format("announced stream {} at {} through the seeder at {}", certificate_.name,
                                            format_endpoint(announcement.endpoint), format_endpoint(datagram.source))});
  } else {
    record_refusal(now, datagram.source, *reply);
  }
}

// Seeders learn of a change at different times, so neither a replacement nor a withdrawal is undone. A replacement that
// was revoked may be followed by another of the same key.
void StreamAnnouncer::update_signing_keys(const StreamCertificate& certificate, bool accepts_replaced_key) {
  const bool is_newer =
      certificate.replaces_certificate(newest_certificate_) ||
      (certificate.replaces_certificate(certificate_) && certificate.issue_unix_ms > newest_certificate_.issue_unix_ms);
  if (is_newer && verify_record(certificate, pool_verifier_)) {
    newest_certificate_ = certificate;
    accepts_replaced_key_ = true;
  }
  if (certificate != newest_certificate_) return;
  accepts_replaced_key_ = accepts_replaced_key_ && accepts_replaced_key;
  *signing_keys_ = certificate.list_keys(accepts_replaced_key_);
}

void StreamAnnouncer::renew_leases(TimePoint now, const SeederRegistry& registry) {
  const int live_seeder_count = registry.get_live_count();
  lacks_seeders_ = live_seeder_count < kMinHolderCount;
  if (now - request_time_ < (has_lease_ ? kRenewalInterval : kFastHeartbeatInterval)) return;
  request_time_ = now;
  update_substitutes(now, registry.get_registrations());
  if (live_seeder_count == 0 && now - silence_start_time_ >= kFailureDelay) {
    std::vector<std::string> addresses;
    addresses.reserve(seeders_.size());
    for (const auto& [endpoint, seeder] : seeders_) {
      if (!seeder.is_substitute) addresses.push_back(format_endpoint(endpoint));
    }
    emit_warning(now, fmt::format("no seeder of {} answers; retrying", fmt::join(addresses, ", ")));
  }
  silence_start_time_ = std::min(silence_start_time_, now);
  for (auto& [endpoint, seeder] : seeders_) {
    seeder.may_repeat_request = true;
    send_request(now, endpoint, seeder.request);
  }
}

void StreamAnnouncer::send_request(TimePoint now, const Endpoint& seeder, const LeaseRequest& request) {
  MessageBuffer buffer;
  server_.send_message(now, seeder, encode_message(request, control_key_, buffer));
}

void StreamAnnouncer::record_refusal(TimePoint now, const Endpoint& seeder, const LeaseReply& reply) {
  std::string message = fmt::format("the seeder at {} refused stream {}: {}", format_endpoint(seeder),
                                    certificate_.name, describe_refusal(reply));
  // One address may belong to another pool by now.
  const auto has_wrong_key = [](const auto& entry) { return entry.second.result == LeaseResult::kWrongKey; };
  if (reply.result != LeaseResult::kWrongKey || std::ranges::all_of(seeders_, has_wrong_key)) {
    if (now - std::exchange(refusal_time_, now) > kMaxRefusalGap) refusal_start_time_ = kNever;
    refusal_start_time_ = lacks_seeders_ ? std::min(refusal_start_time_, now) : kNever;
    if (refusal_start_time_ <= now - kFailureDelay) {
      request_time_ = kNever;
      seeders_.clear();
      return output_.emit_event(FinishedEvent{std::move(message)});
    }
  }
  emit_warning(now, std::move(message));
}

void StreamAnnouncer::emit_warning(TimePoint now, std::string message) {
  if (now - warning_time_ < kWarningInterval) return;
  warning_time_ = now;
  output_.emit_event(LogEvent{LogEvent::Level::kWarning, std::move(message)});
}

}  // namespace braidcast
