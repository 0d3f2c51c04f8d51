#include "serve/member_sampler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <random>

namespace braidcast {

std::vector<MemberRecord> MemberSampler::draw_members(const std::shared_ptr<const std::vector<MemberRecord>>& members,
                                                      std::size_t count, bool ignores_caps) {
  if (!members || count == 0) return {};
  std::vector<MemberRecord> sample;
  sample.reserve(count);
  if (ignores_caps) {
    std::ranges::sample(*members, std::back_inserter(sample), static_cast<std::ptrdiff_t>(count),
                        std::minstd_rand(random_.draw_bits()));
    // The sample is in list order, and a Welcome may omit its end.
    if (!sample.empty())
      std::ranges::rotate(sample, sample.begin() + static_cast<std::ptrdiff_t>(random_.draw_index(sample.size())));
    return sample;
  }
  if (members != members_) {
    members_ = members;
    offsets_.assign(1, 0);
    for (const MemberRecord& member : *members) {
      offsets_.push_back(offsets_.back() + static_cast<std::uint64_t>(std::max(1.0, member.upload_cap.to_kbps())));
    }
  }

  absl::InlinedVector<std::size_t, 16> drawn_indexes;  // Ascending.
  const auto get_weight = [&](std::size_t index) { return offsets_[index + 1] - offsets_[index]; };
  for (std::uint64_t total_weight = offsets_.back(); sample.size() < count && total_weight > 0;) {
    std::uint64_t offset = random_.draw_index(total_weight);
    auto* next = drawn_indexes.begin();
    for (; next != drawn_indexes.end() && offsets_[*next] <= offset; ++next) offset += get_weight(*next);
    const std::size_t index = std::upper_bound(offsets_.begin(), offsets_.end(), offset) - offsets_.begin() - 1;
    drawn_indexes.insert(next, index);
    total_weight -= get_weight(index);
    sample.push_back((*members)[index]);
  }
  return sample;
}

}  // namespace braidcast
