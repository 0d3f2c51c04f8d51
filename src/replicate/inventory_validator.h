// Establishes who sent an Inventory. Every seeder knows the control key, so the MAC does not.
//
// Each Inventory carries a cookie that only its sender can compute, and goes to an address that the publisher has
// signed. One that echoes a recent cookie therefore comes from a node that receives at that address.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/control_messages.h"

namespace braidcast {

class InventoryValidator {
 public:
  // `entropy` is fresh for each process.
  explicit InventoryValidator(const Secret& entropy)
      : key_(derive_mac_key(entropy, "inventory cookie")),
        clock_id_(static_cast<std::uint16_t>(derive_random_seed(entropy, "inventory clock"))) {}

  [[nodiscard]] std::uint16_t get_clock_id() const { return clock_id_; }

  // Each has a later issue time than the one before.
  [[nodiscard]] Cookie issue_cookie(TimePoint now, const Endpoint& recipient);
  // Whether `inventory` echoes a cookie for its sender that is under `max_age` old, and is newer than all that were
  // accepted from that sender.
  [[nodiscard]] bool accept_inventory(TimePoint now, const Inventory& inventory, Duration max_age);
  // Whether its cookie is later than all that this has recorded for its sender and `clock_id`. That of a replay is not.
  bool record_cookie(const Inventory& inventory);

 private:
  struct Sender {
    // The issue times of the echo and of its own cookie. The first also orders the processes of a restarted sender.
    std::pair<TimePoint, TimePoint> sequence{kDistantPast, kDistantPast};
    TimePoint expiry_time{};
  };

  MacKey key_;
  std::uint16_t clock_id_;
  TimePoint last_issue_time_ = kDistantPast;
  absl::flat_hash_map<Endpoint, Sender> senders_;
  absl::flat_hash_map<std::pair<Endpoint, std::uint16_t>, TimePoint> cookie_times_;
};

}  // namespace braidcast
