#pragma once

#include <memory>
#include <vector>

#include "common/random.h"
#include "protocol/records.h"

namespace braidcast {

// Draws distinct members, each with a probability proportional to its upload cap among those not yet drawn.
class MemberSampler {
 public:
  explicit MemberSampler(std::uint64_t seed) : random_(seed) {}

  // `members` may be null. The first draw from a new list takes linear time, and later ones logarithmic time.
  std::vector<MemberRecord> draw_members(const std::shared_ptr<const std::vector<MemberRecord>>& members,
                                         std::size_t count, bool ignores_caps = false);

 private:
  Random random_;
  std::shared_ptr<const std::vector<MemberRecord>> members_;
  std::vector<std::uint64_t> offsets_;  // Member i owns [offsets_[i], offsets_[i + 1]), in kbit/s.
};

}  // namespace braidcast
