#pragma once

#include <array>
#include <memory>

#include "protocol/control_messages.h"

namespace braidcast {

// A seeder's sample of the pool: one verified record for each bucket of a publisher's directory. Nothing expires while
// no publisher answers.
class MemberTable {
 public:
  explicit MemberTable(const Verifier& verifier) : verifier_(verifier) {}

  void apply_update(TimePoint now, const DirectoryUpdate& update);
  // Adds a record that a peer presented, until a publisher's directory can replace it.
  void add_provisional_member(TimePoint now, const MemberRecord& member);
  void add_unlisted_member(TimePoint now, const MemberRecord& member);

  // Without duplicates. The pointer changes whenever the members do.
  [[nodiscard]] const std::shared_ptr<const std::vector<MemberRecord>>& get_members() const { return members_; }
  [[nodiscard]] const MemberRecord* find_member(const Endpoint& endpoint) const;
  [[nodiscard]] const DirectoryVersion& get_version() const { return version_; }
  // The members that have left, or that only a peer has named, for some minutes. The latest is last.
  [[nodiscard]] std::span<const MemberRecord> get_unlisted_members(TimePoint now) const;
  // Of a listed or an unlisted member.
  [[nodiscard]] const MemberRecord* find_record(const Endpoint& endpoint) const;
  // Call it on each reply from a publisher.
  void expire_provisional_members(TimePoint now);

 private:
  void rebuild_members(TimePoint now);
  void append_unlisted_member(TimePoint now, const MemberRecord& member);

  Verifier verifier_;
  DirectoryVersion version_;
  std::array<std::optional<MemberRecord>, kDirectoryBucketCount> buckets_;
  // From peers and from the previous publisher, whose successor needs some time to hear from the whole pool.
  std::vector<MemberRecord> provisional_members_;
  TimePoint provisional_expiry_time_{};
  std::vector<MemberRecord> unlisted_members_;
  TimePoint unlisting_time_{};  // Of the latest.
  std::shared_ptr<const std::vector<MemberRecord>> members_ = std::make_shared<std::vector<MemberRecord>>();
};

}  // namespace braidcast
