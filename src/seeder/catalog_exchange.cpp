#include "seeder/catalog_exchange.h"

#include <algorithm>

namespace braidcast {
namespace {

using Kind = CatalogMessage::Kind;

constexpr Duration kComparisonInterval = 500ms;
// The whole pool has the same few configured peers, so a seeder that knows many members rarely asks them.
constexpr Duration kRarePeerComparisonInterval = 5s;
constexpr std::size_t kComparedPeerCount = 3;
// A change goes at once to this many members, and to all contacts.
constexpr std::size_t kFanOut = 6;
// A cookie is valid in the period of its creation and in the next.
constexpr Duration kCookiePeriod = 5s;

const StreamReport* find_report(TimePoint now, const CatalogMessage& summary, const CatalogStream& stream) {
  const auto digest = std::ranges::find(summary.digests, stream.compute_digest(now));
  if (digest == summary.digests.end() || summary.reports.empty()) return nullptr;
  return &summary.reports.at(digest - summary.digests.begin());
}

}  // namespace

CatalogExchange::CatalogExchange(const CatalogConfig& config, Server& server)
    : config_(config),
      server_(server),
      control_key_(derive_control_key(config.key)),
      cookie_key_(derive_mac_key(config.entropy, "catalog cookie")),
      random_(derive_random_seed(config.entropy, "catalog gossip")) {}

void CatalogExchange::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (has_message_type(datagram.payload, ControlType::kLeaseRequest)) {
    if (const auto request = decode_control_message<LeaseRequest>(datagram.payload))
      receive_request(now, datagram, *request);
  } else if (const auto message = authenticate_control_message<CatalogMessage>(datagram.payload, control_key_)) {
    receive_message(now, datagram.source, *message);
  }
}

void CatalogExchange::update_catalog(TimePoint now, std::span<const MemberRecord> members,
                                     std::span<const Endpoint> peers) {
  catalog_.expire_leases(now);
  contacts_.expire_entries(now);
  referrals_.expire_members(now);
  std::erase_if(peer_tags_, [&](const auto& entry) { return std::ranges::count(peers, entry.first) == 0; });
  for (const Endpoint& peer : peers) peer_tags_.try_emplace(peer, 0);
  catalog_.remove_certificates(
      [&](const StreamCertificate& each) { return check_certificate(now, each) != LeaseResult::kGranted; });
  // The window may still have segments that the key has signed, and a peer that sends them must not look corrupt.
  for (const auto& [number, stream] : catalog_.get_streams())
    check_replaced_key(now, stream.certificate, now + kRetentionDuration + 5s);
  const bool has_changed =
      std::exchange(sent_change_count_, catalog_.get_change_count()) != catalog_.get_change_count();
  if (!has_changed && now - comparison_time_ < kComparisonInterval) return;
  comparison_time_ = now;

  std::map<Endpoint, PoolTag> recipients;
  // A pool without named streams sends nothing. Any member that has one begins comparisons itself.
  const std::size_t member_count = members.empty() || catalog_.get_streams().empty() ? 0 : has_changed ? kFanOut : 1;
  for (std::size_t count = 0; count < member_count; ++count) {
    const MemberRecord& member = members[random_.draw_index(members.size())];
    recipients[member.endpoint] = member.pool_tag;
  }
  std::span contacts = contacts_.get_entries();
  if (!has_changed && !contacts.empty())
    contacts = contacts.subspan(random_.draw_index(contacts.size()), peers.empty() ? 0 : 1);
  for (const ContactList::Entry& entry : contacts) recipients[entry.contact.endpoint] = entry.contact.pool_tag;
  const bool is_pool_large = member_count > 0 && members.size() >= kDirectoryBucketCount;
  if (!peers.empty() && (!is_pool_large || now - peer_comparison_time_ >= kRarePeerComparisonInterval)) {
    peer_comparison_time_ = now;
    const std::size_t first_index = random_.draw_index(peers.size());
    for (std::size_t offset = 0; offset < kComparedPeerCount; ++offset) {
      const Endpoint& peer = peers[(first_index + offset) % peers.size()];
      recipients.try_emplace(peer, peer_tags_.at(peer));
    }
  }
  CatalogMessage summary = make_summary(now, Kind::kFirstSummary);
  // The catalog does not have the default stream, so this also shows who carries it.
  if (const auto entry = own_members_.find(kDefaultStream); entry != own_members_.end()) summary.member = entry->second;
  for (const auto& [endpoint, pool_tag] : recipients) send_message(now, {endpoint, pool_tag}, summary);
}

std::vector<Endpoint> CatalogExchange::list_contacts() const {
  std::vector<Endpoint> endpoints;
  std::ranges::transform(contacts_.list_senders(), std::back_inserter(endpoints), &Contact::endpoint);
  return endpoints;
}

void CatalogExchange::receive_request(TimePoint now, const Datagram& datagram, const LeaseRequest& request) {
  const StreamCertificate& certificate = request.announcement.certificate;
  const MessageKey key = derive_control_key(derive_stream_seeder_key(config_.key, certificate));
  LeaseReply reply{request.nonce, create_cookie(now, datagram.source), datagram.source, LeaseResult::kWrongKey};
  MessageBuffer buffer;
  const bool is_authentic = verify_mac(datagram.payload, key);
  if (!is_authentic || !verify_cookie(now, datagram.source, request.cookie)) {
    if (is_authentic) reply.result = LeaseResult::kStaleCookie;
    return server_.get_output().send_unauthenticated_reply(now, datagram.source, encode_message(reply, key, buffer));
  }
  // A seeder that has just started may not know the earlier streams yet, so its wall clock ranks this one after them.
  const std::uint64_t admission_number = std::max(read_unix_ms(now), catalog_.get_max_admission_number() + 1);
  reply.result = add_lease(now, {request.announcement, {}, admission_number});
  // Its own refusal would end the publisher as soon as an outage hides the seeders that carry the stream.
  if (reply.result == LeaseResult::kGranted && !catalog_.get_admission(key.stream).is_carried_by_pool(now))
    reply.result = catalog_.get_admission(key.stream).get_refusal();
  if (reply.result == LeaseResult::kGranted) {
    const CatalogStream& stream = catalog_.get_streams().at(key.stream);
    if (stream.certificate.find_replaced_key()) reply.certificate = stream.certificate;
    reply.accepts_replaced_key = stream.accepts_replaced_key;
  }
  if (reply.result == LeaseResult::kNumberConflict)
    reply.conflicting_name = catalog_.get_streams().at(key.stream).certificate.name;
  server_.get_output().send_handshake_reply(now, datagram.source, encode_message(reply, key, buffer));
}

void CatalogExchange::receive_message(TimePoint now, const Endpoint& source, const CatalogMessage& message) {
  if (message.recipient_tag != 0 && !is_same_pool(message.recipient_tag, config_.pool_tag) &&
      !is_same_pool(message.sender_tag, config_.pool_tag)) {
    return;
  }
  const Contact sender{source, message.sender_tag};
  if (message.kind != Kind::kFirstSummary && !verify_cookie(now, source, message.echoed_cookie)) return;
  if (message.kind == Kind::kLease) {
    const StreamCertificate& certificate = message.lease.announcement.certificate;
    if (add_lease(now, message.lease) != LeaseResult::kGranted || message.reports.empty()) return;
    StreamReport report = message.reports.front();
    // The sender may not know of the latest replacement.
    report.has_withdrawn_replaced_key &= certificate == catalog_.get_streams().at(certificate.get_stream()).certificate;
    receive_report(now, source, certificate.get_stream(), report);
    return;
  }
  if (const auto entry = peer_tags_.find(source); entry != peer_tags_.end()) entry->second = message.sender_tag;
  if (const std::optional<StreamMember>& member = message.member;
      member && (member->record.stream == kDefaultStream || catalog_.get_streams().contains(member->record.stream))) {
    referrals_.add_member(now, *member);
  }
  answer_summary(now, sender, message);
  contacts_.add_sender(now, sender);
  for (const Contact& contact : message.contacts) contacts_.add_referral(now, contact);
}

void CatalogExchange::answer_summary(TimePoint now, const Contact& sender, const CatalogMessage& message) {
  if (message.kind != Kind::kFirstSummary) {
    for (const auto& [number, stream] : catalog_.get_streams()) {
      if (std::ranges::count(message.digests, stream.compute_digest(now)) > 0) continue;
      for (const Lease& lease : stream.list_leases(now))
        send_message(
            now, sender,
            {.kind = Kind::kLease, .echoed_cookie = message.cookie, .lease = lease, .reports = {stream.make_report()}});
    }
  }
  const bool has_other_reports = receive_summary_reports(now, sender.endpoint, message);
  if (message.kind == Kind::kFinalSummary) return;
  const bool is_first = message.kind == Kind::kFirstSummary;
  CatalogMessage summary = make_summary(now, is_first ? Kind::kSecondSummary : Kind::kFinalSummary);
  if (const StreamMember* member = is_first ? draw_member(now, message) : nullptr) summary.member = *member;
  const bool needs_answer =
      is_first && (has_other_reports || summary.member || message.contacts.size() < CatalogMessage::kMaxContactCount);
  if (summary.digests == message.digests && !needs_answer) return;
  summary.echoed_cookie = message.cookie;
  send_message(now, sender, std::move(summary));
}

const StreamMember* CatalogExchange::draw_member(TimePoint now, const CatalogMessage& summary) {
  const auto is_needed = [&](StreamNumber stream) {
    if (stream == kDefaultStream) return !summary.member;
    const auto entry = catalog_.get_streams().find(stream);
    const StreamReport* report =
        entry == catalog_.get_streams().end() ? nullptr : find_report(now, summary, entry->second);
    return report != nullptr && (report->state == StreamReport::State::kAbsent || report->needs_members);
  };
  std::vector<const StreamMember*> members;
  for (const auto& [stream, member] : own_members_) {
    if (is_needed(stream)) members.push_back(&member);
  }
  return members.empty() ? nullptr : members[random_.draw_index(members.size())];
}

bool CatalogExchange::receive_summary_reports(TimePoint now, const Endpoint& source, const CatalogMessage& message) {
  bool has_other_reports = false;
  for (const auto& [number, stream] : catalog_.get_streams()) {
    if (const StreamReport* report = find_report(now, message, stream))
      has_other_reports |= receive_report(now, source, number, *report);
  }
  return has_other_reports;
}

bool CatalogExchange::receive_report(TimePoint now, const Endpoint& source, StreamNumber stream,
                                     const StreamReport& report) {
  catalog_.get_admission(stream).add_report(now, source, report);
  const CatalogStream& entry = catalog_.get_streams().at(stream);
  if (report.has_withdrawn_replaced_key) check_replaced_key(now, entry.certificate, now);
  const auto get_facts = [](const StreamReport& each) {
    return std::tuple(each.state, each.has_withdrawn_replaced_key, each.admitted_rate > DataRate{});
  };
  return get_facts(report) != get_facts(entry.make_report());
}

LeaseResult CatalogExchange::add_lease(TimePoint now, const Lease& lease) {
  const LeaseResult result = check_certificate(now, lease.announcement.certificate);
  if (result != LeaseResult::kGranted) return result;
  const bool is_verified =
      catalog_.has_announcement(lease.announcement) ||
      verify_announcement(lease.announcement, config_.key.publisher_public_key, config_.signature_cache);
  if (!is_verified) return LeaseResult::kWrongKey;
  const StreamCertificate& certificate = lease.announcement.certificate;
  const bool is_new_stream = !catalog_.get_streams().contains(certificate.get_stream());
  const LeaseResult catalog_result = catalog_.add_lease(now, lease);
  // To a seeder that has just started, a running stream is new too, and its window may have that key's segments.
  if (is_new_stream && is_current_ && catalog_result == LeaseResult::kGranted)
    check_replaced_key(now, certificate, now);
  return catalog_result;
}

bool CatalogExchange::is_revoked(const CertifiedKey& key, std::string_view stream_name) const {
  const auto& revoked_ids = server_.get_host_state().denials.revoked_token_ids;
  return revoked_ids && revoked_ids->has_token_id(key.revocation_id, stream_name);
}

void CatalogExchange::check_replaced_key(TimePoint now, const StreamCertificate& certificate, TimePoint end_time) {
  if (const auto key = certificate.find_replaced_key(); key && is_revoked(*key, certificate.name))
    catalog_.withdraw_replaced_key(now, certificate.get_stream(), end_time);
}

LeaseResult CatalogExchange::check_certificate(TimePoint now, const StreamCertificate& certificate) const {
  if (is_revoked(certificate.get_key(), certificate.name)) return LeaseResult::kRevokedKey;
  const bool has_expired = certificate.expiry_unix_s != 0 && certificate.expiry_unix_s <= read_unix_ms(now) / 1000;
  return has_expired ? LeaseResult::kExpiredKey : LeaseResult::kGranted;
}

CatalogMessage CatalogExchange::make_summary(TimePoint now, Kind kind) const {
  CatalogMessage summary{.kind = kind};
  for (const auto& [number, stream] : catalog_.get_streams()) {
    summary.digests.push_back(stream.compute_digest(now));
    summary.reports.push_back(stream.make_report());
  }
  return summary;
}

std::uint64_t CatalogExchange::read_unix_ms(TimePoint now) const {
  return std::max<std::int64_t>((now.time_since_epoch() + server_.get_unix_time_offset()) / 1ms, 0);
}

std::uint64_t CatalogExchange::create_cookie(TimePoint now, const Endpoint& peer) const {
  return compute_cookie(cookie_key_, (now - kDistantPast) / kCookiePeriod, peer, 0);
}

bool CatalogExchange::verify_cookie(TimePoint now, const Endpoint& peer, std::uint64_t cookie) const {
  return cookie == create_cookie(now, peer) || cookie == create_cookie(now - kCookiePeriod, peer);
}

void CatalogExchange::send_message(TimePoint now, const Contact& recipient, CatalogMessage message) {
  message.cookie = create_cookie(now, recipient.endpoint);
  message.sender_tag = config_.pool_tag;
  if (message.kind != Kind::kLease) message.contacts = contacts_.list_senders(CatalogMessage::kMaxContactCount);
  message.recipient_tag = recipient.pool_tag;
  MessageBuffer buffer;
  server_.send_message(now, recipient.endpoint, encode_message(message, control_key_, buffer));
}

}  // namespace braidcast
