#pragma once

#include <array>
#include <vector>

#include "protocol/control_messages.h"

namespace braidcast {

// The signed records of the live seeders, spread evenly over a fixed number of buckets. Each seeder receives one member
// of each bucket, chosen by a hash of its own session. Its table is therefore a uniform sample of bounded size, every
// member is in about equally many tables, and a join or a failure costs one record per seeder.
class MemberDirectory {
 public:
  explicit MemberDirectory(std::uint64_t directory_id) : version_{.directory_id = directory_id} {}

  // Returns the bucket index of `member`.
  int add_member(const MemberRecord& member);
  void remove_member(int bucket_index, const MemberRecord& member);

  // Returns the oldest changes after `known_version`. They have at most `max_size` bytes. The seeder that is listed as
  // `own_endpoint` receives its own record for its bucket, and mostly members of `site` for the others.
  [[nodiscard]] DirectoryUpdate get_update(const DirectoryVersion& known_version, std::uint64_t session_id,
                                           const Endpoint& own_endpoint, std::size_t max_size,
                                           SiteId site = kDefaultSite) const;
  [[nodiscard]] const DirectoryVersion& get_version() const { return version_; }

 private:
  struct Bucket {
    std::vector<MemberRecord> members;
    std::optional<MemberRecord> former_member;
    std::uint32_t change_count = 0;  // Of the directory, when this bucket last changed.
  };

  DirectoryVersion version_;
  std::array<Bucket, kDirectoryBucketCount> buckets_;
};

}  // namespace braidcast
