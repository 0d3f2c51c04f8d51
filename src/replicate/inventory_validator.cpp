#include "replicate/inventory_validator.h"

namespace braidcast {
namespace {

constexpr int kMaxRecordedSenderCount = 4 * kDirectoryBucketCount;

}  // namespace

Cookie InventoryValidator::issue_cookie(TimePoint now, const Endpoint& recipient) {
  last_issue_time_ = std::max(now, last_issue_time_ + 1us);
  return make_cookie(key_, last_issue_time_, recipient, 0);
}

bool InventoryValidator::accept_inventory(TimePoint now, const Inventory& inventory, Duration max_age) {
  const std::optional<Cookie>& echo = inventory.echo;
  if (!echo || *echo != make_cookie(key_, echo->issue_time, inventory.sender, 0) || now - echo->issue_time >= max_age) {
    return false;
  }
  if (!senders_.contains(inventory.sender)) {
    absl::erase_if(senders_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  Sender& sender = senders_[inventory.sender];
  const std::pair sequence{echo->issue_time, inventory.cookie.issue_time};
  if (sequence <= sender.sequence) return false;
  sender = {sequence, echo->issue_time + max_age};
  return true;
}

bool InventoryValidator::record_cookie(const Inventory& inventory) {
  if (std::ssize(cookie_times_) > kMaxRecordedSenderCount) cookie_times_.clear();
  TimePoint& time = cookie_times_.try_emplace({inventory.sender, inventory.clock_id}, kDistantPast).first->second;
  if (inventory.cookie.issue_time <= time) return false;
  time = inventory.cookie.issue_time;
  return true;
}

}  // namespace braidcast
