// The members of the streams that a seeder does not carry, so that it can refer viewers to them.
#pragma once

#include <map>
#include <vector>

#include "protocol/catalog_messages.h"

namespace braidcast {

class ReferralTable {
 public:
  struct Referral {
    std::vector<MemberRecord> members;
    std::vector<TimePoint> report_times;  // One for each member, ascending.
    std::optional<DataRate> live_rate;    // By the latest report.
  };

  // Viewers verify the record.
  void add_member(TimePoint now, const StreamMember& member) {
    Referral& referral = referrals_[member.record.stream];
    const auto known_member = std::ranges::find(referral.members, member.record.endpoint, &MemberRecord::endpoint);
    if (known_member != referral.members.end()) {
      remove_member(referral, known_member - referral.members.begin());
    } else if (referral.members.size() == kMaxMemberCount) {
      remove_member(referral, 0);
    }
    referral.members.push_back(member.record);
    referral.report_times.push_back(now);
    referral.live_rate = member.live_rate;
  }
  void expire_members(TimePoint now) {
    for (auto& [stream, referral] : referrals_) {
      while (!referral.members.empty() && now - referral.report_times.front() > kMemberLifetime)
        remove_member(referral, 0);
    }
    std::erase_if(referrals_, [](const auto& entry) { return entry.second.members.empty(); });
  }

  [[nodiscard]] const std::map<StreamNumber, Referral>& get_referrals() const { return referrals_; }

 private:
  static constexpr std::size_t kMaxMemberCount = 8;
  // A message names one member, and a seeder may lack every stream of the catalog.
  static constexpr Duration kMemberLifetime = 60s;

  static void remove_member(Referral& referral, std::ptrdiff_t index) {
    referral.members.erase(referral.members.begin() + index);
    referral.report_times.erase(referral.report_times.begin() + index);
  }

  std::map<StreamNumber, Referral> referrals_;
};

}  // namespace braidcast
