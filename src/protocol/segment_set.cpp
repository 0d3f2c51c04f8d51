#include "protocol/segment_set.h"

#include "protocol/wire.h"

namespace braidcast {
namespace {

constexpr std::size_t compute_varint_size(std::uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

}  // namespace

SegmentSet SegmentSet::from_range(SegmentNumber first, int count) {
  SegmentSet segments;
  while (count > 0) segments.append_segment(first + --count);
  return segments;
}

bool SegmentSet::append_segment(SegmentNumber segment) {
  if (!is_empty() && segment >= blocks_.back().newest) return true;
  if (is_empty() || blocks_.back().newest - segment >= kBlockSize) blocks_.push_back({segment, 0});
  Block& block = blocks_.back();
  const std::uint64_t previous_mask = block.mask;
  block.mask |= std::uint64_t{1} << (block.newest - segment);
  if (compute_encoded_size() <= kMaxEncodedSize) return true;
  block.mask = previous_mask;
  if (previous_mask == 0) blocks_.pop_back();
  return false;
}

std::vector<SegmentNumber> SegmentSet::list_segments() const {
  std::vector<SegmentNumber> segments;
  for (const Block& block : blocks_) {
    for (std::uint64_t mask = block.mask; mask != 0; mask &= mask - 1)
      segments.push_back(block.newest - std::countr_zero(mask));
  }
  return segments;
}

int SegmentSet::count_segments() const {
  int count = 0;
  for (const Block& block : blocks_) count += std::popcount(block.mask);
  return count;
}

std::size_t SegmentSet::compute_encoded_size() const {
  std::size_t size = 1;
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    size += compute_varint_size(index == 0 ? UINT64_MAX : blocks_[index - 1].newest - blocks_[index].newest) +
            compute_varint_size(blocks_[index].mask);
  }
  return size;
}

void WireWriter::write_segment_set(const SegmentSet& segments, SegmentNumber base) {
  const auto& blocks = segments.blocks_;
  write_u8(static_cast<std::uint8_t>(blocks.size()));
  if (!blocks.empty()) write_delta(blocks.front().newest, base);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (index > 0) write_varint(blocks[index - 1].newest - blocks[index].newest);
    write_varint(blocks[index].mask);
  }
}

SegmentSet WireReader::read_segment_set(SegmentNumber base) {
  SegmentSet segments;
  auto& blocks = segments.blocks_;
  blocks.resize(read_u8());
  SegmentNumber newest = blocks.empty() ? 0 : read_delta(base);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (index > 0) {
      const std::uint64_t distance = read_varint(newest);
      require_condition(distance >= SegmentSet::kBlockSize);
      newest -= distance;
    }
    const std::uint64_t mask = read_varint();
    require_condition((mask & 1) != 0 && (newest >= SegmentSet::kBlockSize || mask >> newest <= 1));
    blocks[index] = {newest, mask};
  }
  return require_condition(is_valid() && segments.compute_encoded_size() <= SegmentSet::kMaxEncodedSize) ? segments
                                                                                                         : SegmentSet{};
}

}  // namespace braidcast
