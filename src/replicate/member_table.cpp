#include "replicate/member_table.h"

#include <algorithm>

#include "common/assert.h"

namespace braidcast {
namespace {

// From the last page that filled the table. A publisher with 15,000 seeders sends each of them one page a second.
constexpr Duration kProvisionalLifetime = 3s;
// After a failure of most of the pool, any of them may be the first to return.
constexpr std::size_t kMaxUnlistedMemberCount = 64;
// Longer than a reboot.
constexpr Duration kUnlistedMemberLifetime = 10min;

}  // namespace

void MemberTable::apply_update(TimePoint now, const DirectoryUpdate& update) {
  if (update.version.directory_id != version_.directory_id) {
    provisional_members_ = *members_;
    if (provisional_members_.size() > kDirectoryBucketCount) provisional_members_.resize(kDirectoryBucketCount);
    provisional_expiry_time_ = now + kProvisionalLifetime;
    buckets_ = {};
  }
  version_ = update.version;
  for (const auto& [bucket_index, member, has_left] : update.changes) {
    std::optional<MemberRecord>& bucket = buckets_.at(bucket_index);
    if (!member || has_left) {
      bucket.reset();
      if (member) add_unlisted_member(now, *member);
    } else if (member != bucket && verify_record(*member, verifier_)) {
      if (!bucket && update.is_partial) provisional_expiry_time_ = now + kProvisionalLifetime;
      bucket = member;
    }
  }
  rebuild_members(now);
}

void MemberTable::add_provisional_member(TimePoint now, const MemberRecord& member) {
  if (members_->size() >= kDirectoryBucketCount || find_member(member.endpoint) != nullptr ||
      !verify_record(member, verifier_)) {
    return;
  }
  if (provisional_members_.empty()) provisional_expiry_time_ = now + kProvisionalLifetime;
  provisional_members_.push_back(member);
  rebuild_members(now);
}

const MemberRecord* MemberTable::find_member(const Endpoint& endpoint) const {
  const auto member = std::ranges::find(*members_, endpoint, &MemberRecord::endpoint);
  return member == members_->end() ? nullptr : &*member;
}

void MemberTable::add_unlisted_member(TimePoint now, const MemberRecord& member) {
  if (find_record(member.endpoint) == nullptr && verify_record(member, verifier_)) append_unlisted_member(now, member);
}

std::span<const MemberRecord> MemberTable::get_unlisted_members(TimePoint now) const {
  return now - unlisting_time_ < kUnlistedMemberLifetime ? unlisted_members_ : std::span<const MemberRecord>{};
}

const MemberRecord* MemberTable::find_record(const Endpoint& endpoint) const {
  if (const MemberRecord* member = find_member(endpoint)) return member;
  const auto member = std::ranges::find(unlisted_members_, endpoint, &MemberRecord::endpoint);
  return member == unlisted_members_.end() ? nullptr : &*member;
}

void MemberTable::expire_provisional_members(TimePoint now) {
  if (provisional_members_.empty() || now < provisional_expiry_time_) return;
  provisional_members_ = {};
  rebuild_members(now);
}

void MemberTable::rebuild_members(TimePoint now) {
  const std::size_t max_count = buckets_.size() + provisional_members_.size();
  std::vector<MemberRecord> members;
  members.reserve(max_count);
  absl::flat_hash_set<Endpoint> endpoints(max_count);
  const auto add_member = [&](const MemberRecord& member) {
    if (endpoints.insert(member.endpoint).second) members.push_back(member);
  };
  for (const std::optional<MemberRecord>& member : buckets_) {
    if (member) add_member(*member);
  }
  std::ranges::for_each(provisional_members_, add_member);
  std::erase_if(unlisted_members_, [&](const MemberRecord& member) { return endpoints.contains(member.endpoint); });
  for (const MemberRecord& member : *members_) {
    if (!endpoints.contains(member.endpoint)) append_unlisted_member(now, member);
  }
  BRAIDCAST_ASSERT(unlisted_members_.size() <= kMaxUnlistedMemberCount);
  members_ = std::make_shared<const std::vector<MemberRecord>>(std::move(members));
}

void MemberTable::append_unlisted_member(TimePoint now, const MemberRecord& member) {
  if (now - std::exchange(unlisting_time_, now) >= kUnlistedMemberLifetime) unlisted_members_.clear();
  if (unlisted_members_.size() == kMaxUnlistedMemberCount) unlisted_members_.erase(unlisted_members_.begin());
  unlisted_members_.push_back(member);
}

}  // namespace braidcast
