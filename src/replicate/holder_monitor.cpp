#include "replicate/holder_monitor.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

constexpr int kPeerHolderCount = kMinHolderCount - 1;
// A restarted seeder waits half of the interval on average, out of the 2 s in which it must have fetched the window.
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kReplicationRequestInterval = 33ms;
// In a larger pool, nearly all seeders would have to fail before a segment is under-replicated.
constexpr std::size_t kMaxSmallPoolSize = 16;
constexpr Duration kLargePoolProbeInterval = 300ms;
// Probes take at most about these shares of a small upload cap.
constexpr DataSize kProbeSize{250};
constexpr double kProbeShare = 0.001;
constexpr double kSearchShare = 0.01;
// Without two peers nothing is published or restored, so finding them is worth more.
constexpr double kUrgentSearchShare = 0.05;
// Covers a whole member table in under half a second.
constexpr int kMaxSearchCount = 16;
// A pool this small also needs the members that return without reaching a publisher, as relays and for its quorum.
constexpr std::size_t kMaxRejoinPoolSize = 6;
constexpr std::size_t kRejoinCandidateCount = 4;
constexpr double kListedRecordShare = 0.75;  // Of the records for a peer that has no publisher.
constexpr std::size_t kMaxContactCount = 32;
constexpr Duration kReplicationRequestLifetime = 500ms;
// An echo may be this much older than the last exchange.
constexpr Duration kMaxRtt = 1s;
// Each fetches a share of the under-replicated segments and forwards it, so a holder's cap may be this many times
// theirs.
constexpr std::size_t kMaxGroupSize = Inventory::kMaxMemberCount - 3;
// Each change of the group makes the holder send some parts twice, so only a much larger seeder replaces a member.
constexpr double kGroupReplacementRatio = 2;
// The 2 s of the promise, less the time that it takes to notice a deficit.
constexpr Duration kRestoreDuration = 1600ms;
// Challenges precede media, and anyone who has seen a probe can replay it. A whole pool may probe one holder at once.
constexpr double kChallengeShare = 0.05;
constexpr DataSize kChallengeBudgetSize = kMaxIpPacketSize * 128;

}  // namespace

HolderMonitor::HolderMonitor(const MessageKey& control_key, DataRate upload_cap, const Secret& entropy,
                             const ReplicaStore& store, MemberTable& members, NodeOutput& output)
    : control_key_(control_key),
      upload_cap_(upload_cap),
      store_(store),
      members_(members),
      output_(output),
      validator_(entropy),
      random_(derive_random_seed(entropy, "holder search")),
      search_index_(random_.draw_index(UINT32_MAX)) {}

InventoryResult HolderMonitor::receive_inventory(TimePoint now, const Inventory& inventory, std::size_t size) {
  // An answer in another seeder's name would count this one twice.
  if (own_endpoint_.value_or(inventory.recipient) != inventory.recipient || inventory.sender == inventory.recipient) {
    return InventoryResult::kNone;
  }
  for (const MemberRecord& member : inventory.members) members_.add_unlisted_member(now, member);
  // Only an address that the publisher has signed is ever contacted.
  const MemberRecord* known_record = members_.find_record(inventory.sender);
  if (known_record == nullptr) return InventoryResult::kNone;
  const MemberRecord record = *known_record;
  const bool is_replication_request = !inventory.under_replicated_segments.is_empty();
  const bool is_new = validator_.record_cookie(inventory);
  if (!validator_.accept_inventory(now, inventory, get_silence_timeout(record) + kMaxRtt)) {
    const bool is_answered =
        inventory.kind == Inventory::Kind::kProbe && send_challenge(now, inventory, record, size, is_new);
    return is_answered && is_replication_request ? InventoryResult::kUnverifiedReplicationRequest
                                                 : InventoryResult::kNone;
  }

  own_endpoint_ = inventory.recipient;
  Contact* contact = find_contact(inventory.sender);
  if (contact == nullptr) {
    members_.add_provisional_member(now, record);
    if (contacts_.size() == kMaxContactCount) return InventoryResult::kNone;
    contact = &contacts_.emplace_back(Contact{record});
  }
  // A holder has restarted. Later answers wait for the next update, so that the group does not change with each.
  const bool has_lost_segments = 2 * inventory.segments.count_segments() < contact->segments.count_segments();
  if (has_lost_segments && under_replicated_segments_.is_empty()) next_update_time_ = now;
  contact->cookie = inventory.cookie;
  contact->needs_records = inventory.needs_records;
  contact->segments = inventory.segments;
  contact->report_time = now;
  contact->timer.record_answer();
  if (inventory.kind != Inventory::Kind::kProbe) contact->timer.set_rtt(now - inventory.echo.value().issue_time);
  update_next_timeout();
  contact->replication_request = {inventory.sender, inventory.under_replicated_segments};
  for (const MemberRecord& member : std::span(inventory.members).first(inventory.group_size)) {
    if (members_.find_record(member.endpoint) != nullptr) contact->replication_request.group.push_back(member);
  }
  if (inventory.kind != Inventory::Kind::kReply) {
    contact->exchange_time = now;
    send_inventory(make_inventory(now, record, Inventory::Kind::kReply));
  }
  return is_replication_request ? InventoryResult::kReplicationRequest : InventoryResult::kNone;
}

void HolderMonitor::process_timeouts(TimePoint now) {
  std::erase_if(contacts_, [&](const Contact& contact) { return !is_responsive(now, contact); });
  const bool has_new_group = assess_holders(now);
  next_update_time_ =
      now + (under_replicated_segments_.is_empty() ? get_probe_interval() : kReplicationRequestInterval);
  for (Contact& contact : contacts_) {
    const bool is_in_group = std::ranges::find(group_, contact.record) != group_.end();
    const bool is_due =
        now - contact.exchange_time >= get_probe_interval(contact.record) - kReplicationRequestInterval / 2;
    const bool is_needed = contact.is_monitored || !under_replicated_segments_.is_empty();
    const bool is_retry = contact.is_monitored && now >= contact.timer.get_retry_time();
    if ((is_needed && is_due) || is_retry || (is_in_group && has_new_group)) {
      contact.exchange_time = now;
      contact.timer.record_probe(now);
      send_inventory(make_inventory(now, contact.record, Inventory::Kind::kProbe));
    }
  }
  search_for_peers(now, std::ranges::count(contacts_, true, &Contact::is_monitored) >= kPeerHolderCount);
  update_next_timeout();
}

void HolderMonitor::update_next_timeout() {
  next_timeout_ = next_update_time_;
  for (const Contact& contact : contacts_) {
    if (contact.is_monitored)
      next_timeout_ = std::min({next_timeout_, contact.timer.get_retry_time(), contact.timer.get_failure_time()});
  }
}

std::vector<const ReplicationRequest*> HolderMonitor::find_replication_requests(TimePoint now) const {
  std::vector<const ReplicationRequest*> replication_requests;
  for (const Contact& contact : contacts_) {
    const auto is_stored = [&](SegmentNumber segment) { return store_.has_stored_segment(segment); };
    if (now - contact.report_time < kReplicationRequestLifetime &&
        !std::ranges::all_of(contact.replication_request.segments.list_segments(), is_stored)) {
      replication_requests.push_back(&contact.replication_request);
    }
  }
  // Two holders of about the same segments name different groups, and all seeders must follow the same one.
  std::ranges::sort(replication_requests, std::greater{}, [](const ReplicationRequest* each) {
    return std::pair(std::bit_width(static_cast<unsigned>(each->segments.count_segments())), each->holder);
  });
  return replication_requests;
}

std::vector<MemberRecord> HolderMonitor::list_restoration_peers() const {
  if (under_replicated_segments_.is_empty()) return {};
  std::vector<MemberRecord> peers(contacts_.size());
  std::ranges::transform(contacts_, peers.begin(), &Contact::record);
  return peers;
}

bool HolderMonitor::is_missing_from_peers(TimePoint now, SegmentNumber segment) const {
  bool has_answer = false;
  for (const Contact& contact : contacts_) {
    if (!is_responsive(now, contact)) continue;
    if (contact.segments.has_segment(segment)) return false;
    has_answer = true;
  }
  return has_answer;
}

bool HolderMonitor::assess_holders(TimePoint now) {
  // A segment that leaves the window before the copies are due needs none.
  if (under_replicated_segments_.is_empty() || std::ssize(contacts_) < kPeerHolderCount) deficit_time_ = now;
  const TimePoint due_time = std::max(deficit_time_ + kRestoreDuration, now);
  // A small cap lengthens the probe interval, and a peer cannot have listed what it stored after its last report.
  Duration report_delay{};
  for (const Contact& contact : contacts_) {
    if (contact.is_monitored)
      report_delay = std::max(report_delay, get_probe_interval(contact.record) - get_probe_interval());
  }
  const std::vector<ReplicaStore::PromisedSegment> segments =
      store_.find_promised_segments(now, due_time, report_delay);
  std::vector<int> holder_counts(segments.size());
  int monitored_count = 0;
  for (Contact& contact : contacts_) {
    contact.is_monitored = monitored_count < kPeerHolderCount;
    for (std::size_t index = 0; index < segments.size(); ++index) {
      if (!contact.segments.has_segment(segments[index].segment)) continue;
      contact.is_monitored |= holder_counts[index]++ < kPeerHolderCount && !segments[index].is_spreading;
    }
    monitored_count += contact.is_monitored;
  }

  std::vector<SegmentNumber> under_replicated_segments;
  bool has_deficit = false;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (holder_counts[index] >= kPeerHolderCount) continue;
    under_replicated_segments.push_back(segments[index].segment);
    has_deficit |= !segments[index].is_spreading;
  }
  if (!has_deficit) under_replicated_segments.clear();
  under_replicated_segments_ = {};
  const bool is_truncated = !std::ranges::all_of(under_replicated_segments, [&](SegmentNumber segment) {
    return under_replicated_segments_.append_segment(segment);
  });
  if (!std::exchange(is_replication_request_truncated_, is_truncated) && is_truncated) {
    output_.emit_event(
        LogEvent{LogEvent::Level::kWarning,
                 "the window has too many epochs for one inventory; its oldest segments may lack holders"});
  }

  std::vector<MemberRecord> group;
  for (const Contact& contact : contacts_) {
    const auto is_held = [&](SegmentNumber segment) { return contact.segments.has_segment(segment); };
    if (!std::ranges::all_of(under_replicated_segments, is_held)) group.push_back(contact.record);
  }
  std::ranges::stable_sort(group, std::greater{}, [&](const MemberRecord& member) {
    return member.upload_cap * (std::ranges::find(group_, member) == group_.end() ? 1 : kGroupReplacementRatio);
  });
  if (group.size() > kMaxGroupSize) group.resize(kMaxGroupSize);
  return std::exchange(group_, group) != group;
}

void HolderMonitor::search_for_peers(TimePoint now, bool has_enough_peers) {
  if (now < next_search_time_) return;
  const std::vector<MemberRecord>& members = *members_.get_members();
  const std::span<const MemberRecord> unlisted_members = members_.get_unlisted_members(now);
  std::vector<const MemberRecord*> recipients;
  const auto add_recipient = [&](const MemberRecord& member) {
    if (member.endpoint != own_endpoint_ && find_contact(member.endpoint) == nullptr) recipients.push_back(&member);
  };
  // One failure in a large pool ends the search at once, so it widens only while it lasts.
  search_count_ = under_replicated_segments_.is_empty() ? 1 : std::min(2 * search_count_, kMaxSearchCount);
  if (!under_replicated_segments_.is_empty() || !has_enough_peers) {
    const std::size_t candidate_count = members.size() + unlisted_members.size();
    for (std::size_t step = 0; step < candidate_count && std::ssize(recipients) < 2 * search_count_; ++step) {
      const std::size_t index = search_index_++ % candidate_count;
      add_recipient(index < members.size() ? members[index] : unlisted_members[index - members.size()]);
    }
  } else if (members.size() <= kMaxRejoinPoolSize) {
    std::ranges::for_each(unlisted_members.last(std::min(unlisted_members.size(), kRejoinCandidateCount)),
                          add_recipient);
  }
  DataSize size;
  for (const MemberRecord* recipient : recipients) {
    size += send_inventory(make_inventory(now, *recipient, Inventory::Kind::kProbe));
  }
  next_search_time_ =
      now + size / (upload_cap_ * (std::ssize(contacts_) < kPeerHolderCount ? kUrgentSearchShare : kSearchShare));
}

bool HolderMonitor::send_challenge(TimePoint now, const Inventory& probe, const MemberRecord& sender,
                                   std::size_t probe_size, bool is_new) {
  const DataSize max_size{static_cast<std::int64_t>(kAmplificationLimit * probe_size)};
  challenge_budget_.set_rate(now, upload_cap_ * kChallengeShare, kChallengeBudgetSize * 2);
  // What may be a replay leaves half of the budget to the others.
  if (!challenge_budget_.has_tokens(now, is_new ? max_size : max_size + kChallengeBudgetSize)) return false;
  challenge_budget_.consume_tokens(now, max_size);
  Inventory challenge = make_inventory(now, sender, Inventory::Kind::kChallenge);
  challenge.sender = probe.recipient;
  challenge.echo = probe.cookie;
  MessageBuffer buffer;
  // The Hello that follows the challenge of a replication request counts toward the amplification limit.
  const std::size_t hello_size =
      probe.under_replicated_segments.is_empty()
          ? 0
          : encode_message(Hello{.claims = {Claims::Role::kSeeder}}, control_key_, buffer).size();
  fit_inventory(challenge);
  while (encode_message(challenge, control_key_, buffer).size() + hello_size > kAmplificationLimit * probe_size) {
    if (challenge.members.empty()) return false;
    // A partial group would give its members other ranks than the whole one.
    challenge.members.erase(challenge.members.begin(),
                            challenge.members.begin() + std::max<int>(std::exchange(challenge.group_size, 0), 1));
  }
  send_inventory(challenge);
  return true;
}

Inventory HolderMonitor::make_inventory(TimePoint now, const MemberRecord& recipient, Inventory::Kind kind) {
  const Contact* contact = find_contact(recipient.endpoint);
  const bool is_reply = kind != Inventory::Kind::kProbe;
  Inventory inventory{.sender = own_endpoint_.value_or(Endpoint{}),
                      .recipient = recipient.endpoint,
                      .kind = kind,
                      .needs_records = !is_registered_,
                      .cookie = validator_.issue_cookie(now, recipient.endpoint),
                      .echo = contact == nullptr ? std::nullopt : std::optional(contact->cookie),
                      .segments = store_.get_stored_segments(),
                      .under_replicated_segments = under_replicated_segments_,
                      .clock_id = validator_.get_clock_id(),
                      .recipient_tag = recipient.pool_tag};
  const bool is_known = contact != nullptr && is_responsive(now, *contact);
  if (is_known) inventory.members = group_;
  inventory.group_size = static_cast<std::uint8_t>(inventory.members.size());
  const MemberRecord* own_record = is_reply ? nullptr : members_.find_record(inventory.sender);
  if (own_record != nullptr) inventory.members.push_back(*own_record);
  // A peer that has restarted may have no other source of its own record, or of the other members'.
  const bool needs_records = !is_known || contact->needs_records;
  if (needs_records) inventory.members.push_back(recipient);
  const bool shares_members = needs_records && random_.draw_bernoulli(kListedRecordShare);
  const std::span<const MemberRecord> others =
      shares_members ? *members_.get_members() : members_.get_unlisted_members(now);
  if (!others.empty() && (needs_records || (!is_reply && members_.get_members()->size() <= kMaxSmallPoolSize))) {
    inventory.members.push_back(others[random_.draw_index(others.size())]);
  }
  return inventory;
}

DataSize HolderMonitor::send_inventory(Inventory inventory) {
  fit_inventory(inventory);
  MessageBuffer buffer;
  const ByteView message = encode_message(inventory, control_key_, buffer);
  output_.send_message(inventory.recipient, message);
  return DataSize{std::ssize(message)} + inventory.recipient.get_header_size();
}

HolderMonitor::Contact* HolderMonitor::find_contact(const Endpoint& endpoint) {
  const auto contact = std::ranges::find(contacts_, endpoint, [](const Contact& each) { return each.record.endpoint; });
  return contact == contacts_.end() ? nullptr : &*contact;
}

Duration HolderMonitor::get_probe_interval() const {
  return members_.get_members()->size() > kMaxSmallPoolSize ? kLargePoolProbeInterval : kProbeInterval;
}

Duration HolderMonitor::get_probe_interval(const MemberRecord& peer) const {
  return std::max(get_probe_interval(), kProbeSize / (std::min(upload_cap_, peer.upload_cap) * kProbeShare));
}

Duration HolderMonitor::get_silence_timeout(const MemberRecord& peer) const {
  // An interval above the timer's period ends up to one period late.
  const Duration interval = get_probe_interval(peer);
  return interval + (interval > kProbeInterval ? get_probe_interval() : 0s) + ProbeTimer::kRetryCount * kProbeInterval;
}

bool HolderMonitor::is_responsive(TimePoint now, const Contact& contact) const {
  return now < contact.timer.get_failure_time() && now - contact.report_time <= get_silence_timeout(contact.record);
}

}  // namespace braidcast
