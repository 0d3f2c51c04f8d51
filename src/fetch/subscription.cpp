#include "fetch/subscription.h"

#include <algorithm>

namespace braidcast {

bool Subscription::needs_predecessor(const Download& download) const {
  if (download.has_commit() || recent_commits.empty()) return download.needs_predecessor();
  const Commit& commit = recent_commits.back();
  const GroupPosition& group = commit.group;
  const int period = std::max(group.segment_count, group.previous_segment_count);
  return download.get_segment() > commit.descriptor.segment && period > 1 && !group.is_in_break() &&
         (download.get_segment() - commit.descriptor.segment + group.segment_count - 1) % period != 0;
}

}  // namespace braidcast
