#pragma once

#include "protocol/messages.h"

namespace braidcast {

const char* describe_refusal(Refusal::Reason reason);

// Decides when Refusals end a viewer. They are not authenticated, and one seeder may be wrong.
class RefusalMonitor {
 public:
  explicit RefusalMonitor(const Claims& claims) : has_viewer_limit_(claims.viewer_limit > 0) {}

  void add_refusal(TimePoint now, const Endpoint& source, Refusal::Reason reason);
  // Returns the error with which the viewer must finish, if any. `contact_time` is when a seeder last served it.
  std::optional<std::string> find_final_refusal(TimePoint now, TimePoint contact_time);

 private:
  bool has_viewer_limit_;
  bool is_final_ = false;
  TimePoint refusal_time_ = kNever;  // Of the first refusal since the last contact.
  std::string message_;
};

}  // namespace braidcast
