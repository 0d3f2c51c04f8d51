#include "publisher/member_directory.h"

#include <algorithm>

#include "common/random.h"

namespace braidcast {
namespace {

// A new member spares the records of former ones in this many buckets, which a restarted seeder gets in two replies.
constexpr int kFormerMemberBucketCount = 16;
// All buckets but one in this many prefer the recipient's site.
constexpr int kRemoteBucketPeriod = 4;

const MemberRecord& draw_member(const std::vector<MemberRecord>& members, std::optional<SiteId> preferred_site,
                                Random random) {
  const auto is_local = [&](const MemberRecord& member) { return member.site == preferred_site; };
  const auto local_count = std::ranges::count_if(members, is_local);
  if (local_count == 0) return members[random.draw_index(members.size())];
  auto skip_count = random.draw_index(local_count);
  return *std::ranges::find_if(members,
                               [&](const MemberRecord& member) { return is_local(member) && skip_count-- == 0; });
}

}  // namespace

int MemberDirectory::add_member(const MemberRecord& member) {
  const auto bucket = std::ranges::min_element(buckets_, {}, [&](const Bucket& each) {
    const bool is_new_member = !each.former_member || each.former_member->endpoint != member.endpoint;
    return std::tuple(each.members.size(), std::ranges::count(each.members, member.site, &MemberRecord::site),
                      is_new_member, &each - buckets_.data() >= kFormerMemberBucketCount,
                      each.former_member ? each.change_count : 0);
  });
  bucket->former_member.reset();
  bucket->members.push_back(member);
  bucket->change_count = ++version_.change_count;
  return static_cast<int>(bucket - buckets_.begin());
}

void MemberDirectory::remove_member(int bucket_index, const MemberRecord& member) {
  Bucket& bucket = buckets_.at(bucket_index);
  std::erase(bucket.members, member);
  if (bucket.members.empty()) bucket.former_member = member;
  bucket.change_count = ++version_.change_count;
}

DirectoryUpdate MemberDirectory::get_update(const DirectoryVersion& known_version, std::uint64_t session_id,
                                            const Endpoint& own_endpoint, std::size_t max_size, SiteId site) const {
  DirectoryUpdate update{.version = version_};
  if (known_version == version_) return update;
  const std::uint32_t known_count =
      known_version.directory_id == version_.directory_id ? known_version.change_count : 0;

  std::vector<std::pair<std::uint32_t, int>> changed_buckets;
  for (int index = 0; index < kDirectoryBucketCount; ++index) {
    if (buckets_[index].change_count > known_count) changed_buckets.emplace_back(buckets_[index].change_count, index);
  }
  std::ranges::sort(changed_buckets);

  std::size_t page_size = 0;
  std::uint32_t sent_count = 0;
  for (const auto& [change_count, index] : changed_buckets) {
    const std::vector<MemberRecord>& members = buckets_[index].members;
    DirectoryChange change{static_cast<std::uint8_t>(index)};
    if (const auto own_record = std::ranges::find(members, own_endpoint, &MemberRecord::endpoint);
        own_record != members.end()) {
      change.member = *own_record;
    } else if (!members.empty()) {
      change.member = draw_member(members, index % kRemoteBucketPeriod != 0 ? std::optional(site) : std::nullopt,
                                  Random(session_id + index));
    } else {
      change.member = buckets_[index].former_member;
      change.has_left = true;
    }
    page_size += change.get_encoded_size();
    if (page_size > max_size || update.changes.size() == kMaxDirectoryChangeCount) {
      update.version.change_count = sent_count;
      update.is_partial = true;
      break;
    }
    update.changes.push_back(change);
    sent_count = change_count;
  }
  return update;
}

}  // namespace braidcast
