#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "protocol/messages.h"

namespace braidcast {

std::string describe_refusal(const Refusal& refusal);

// Names a seeder as its user does.
using AddressFormatter = std::function<std::string(const Endpoint&)>;

// Decides when Refusals end a viewer. They are not authenticated, and an address may belong to another pool by now.
class RefusalMonitor {
 public:
  // `bootstrap_count` is the number of seeders that the user has named.
  RefusalMonitor(const Claims& claims, std::size_t bootstrap_count, AddressFormatter format_address = format_endpoint)
      : has_viewer_limit_(claims.viewer_limit > 0),
        bootstrap_count_(bootstrap_count),
        format_address_(std::move(format_address)) {}

  void add_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal);
  // Returns the error with which the viewer must finish, if any. `contact_time` is when a seeder last served it, or
  // kDistantPast.
  std::optional<std::string> find_final_refusal(TimePoint now, TimePoint contact_time, std::size_t candidate_count);
  // That of the refusal with which it must finish.
  [[nodiscard]] Refusal::Reason get_final_reason() const { return reason_; }
  // The latest refusal since that contact, or an empty string.
  [[nodiscard]] const std::string& get_message() const { return message_; }
  [[nodiscard]] std::size_t get_bootstrap_count() const { return bootstrap_count_; }
  void clear_refusals();

 private:
  [[nodiscard]] std::string format_refusal(const Endpoint& source, const Refusal& refusal) const;

  bool has_viewer_limit_;
  std::size_t bootstrap_count_;
  AddressFormatter format_address_;
  bool is_final_ = false;
  TimePoint refusal_time_ = kNever;                     // Of the first refusal since the last contact.
  std::vector<std::pair<Endpoint, Refusal>> refusals_;  // One per address, since that contact.
  std::string message_;
  Refusal::Reason reason_{};
};

}  // namespace braidcast
