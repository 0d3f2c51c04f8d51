#pragma once

#include <algorithm>

#include "common/bytes.h"

namespace braidcast {

// Orders the bytes of a QUIC stream. The caller bounds the offsets, and with them the memory, which is 0 without a gap.
class ReassemblyBuffer {
 public:
  // Returns the bytes that now follow those returned before.
  Bytes add_data(std::uint64_t offset, ByteView data) {
    if (data.empty() || offset + data.size() <= delivered_size_) return {};
    if (offset < delivered_size_) data = data.subspan(delivered_size_ - offset);
    const std::size_t index = std::max(offset, delivered_size_) - delivered_size_;
    if (index == 0 && bytes_.empty()) {
      delivered_size_ += data.size();
      return {data.begin(), data.end()};
    }
    bytes_.resize(std::max(bytes_.size(), index + data.size()), kMissingByte);
    std::ranges::copy(data, &bytes_[index]);
    const auto gap = std::ranges::find(bytes_, kMissingByte);
    Bytes prefix(bytes_.begin(), gap);
    bytes_.erase(bytes_.begin(), gap);
    if (bytes_.empty()) bytes_.shrink_to_fit();
    delivered_size_ += prefix.size();
    return prefix;
  }

  [[nodiscard]] std::uint64_t get_delivered_size() const { return delivered_size_; }

 private:
  static constexpr std::int16_t kMissingByte = -1;

  std::uint64_t delivered_size_ = 0;
  std::vector<std::int16_t> bytes_;  // From `delivered_size_` on.
};

}  // namespace braidcast
