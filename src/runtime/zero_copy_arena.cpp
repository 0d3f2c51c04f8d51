#include "runtime/zero_copy_arena.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include "common/error.h"
#include "runtime/udp_socket.h"

namespace braidcast {
namespace {

// A completion costs as much as copying this many packets.
constexpr int kMinPacketCount = 8;
constexpr std::size_t kAlignment = 64;
constexpr std::size_t kMaxPartSize = kPacketsPerPart * kPacketSize;
constexpr std::size_t kHugePageSize = 2 << 20;
// The Statuses of about a second, at the limit of a core.
constexpr std::size_t kArenaSize = 4 * kHugePageSize;
constexpr std::size_t kMaxSelectionCount = 4;
constexpr std::size_t kMaxUsedSize = kArenaSize - (kMaxSelectionCount + 1) * kMaxPartSize;
constexpr int kCompletionBatchSize = 32;

}  // namespace

ZeroCopyArena::ZeroCopyArena(int descriptor)
    : descriptor_(descriptor),
      mapping_(map_memory(kArenaSize + kHugePageSize)),
      memory_(mapping_.get() + kHugePageSize - reinterpret_cast<std::uintptr_t>(mapping_.get()) % kHugePageSize) {
  const int is_enabled = 1;
  if (setsockopt(descriptor, SOL_SOCKET, SO_ZEROCOPY, &is_enabled, sizeof is_enabled) != 0) {
    throw UserError("--zero-copy: cannot set SO_ZEROCOPY: {}", format_errno());
  }
  madvise(memory_, kArenaSize, MADV_HUGEPAGE);
}

bool ZeroCopyArena::can_store_burst(const Burst& burst, int packet_count) const {
  return packet_count >= kMinPacketCount && burst.selections.size() <= kMaxSelectionCount && used_size_ <= kMaxUsedSize;
}

const std::uint8_t* ZeroCopyArena::store_part(const Part& part) {
  auto& [reference, copy] = parts_[&part];
  if (!reference) {
    reference = part.shared_from_this();
    copy = store_bytes(part.get_packets(0, part.get_packet_count()));
  }
  return copy;
}

const std::uint8_t* ZeroCopyArena::store_bytes(ByteView bytes) {
  if (used_size_ == 0) idle_option_memory_size_ = read_socket_memory_value(descriptor_, SK_MEMINFO_OPTMEM);
  std::uint8_t* copy = memory_ + used_size_;
  std::memcpy(copy, bytes.data(), bytes.size());
  used_size_ += (bytes.size() + kAlignment - 1) / kAlignment * kAlignment;
  return copy;
}

// The kernel charges each message to the socket's option memory until its completion is read. The numbers in the
// completions cannot be matched to messages, because some failed sends consume a number and others do not.
void ZeroCopyArena::reclaim_memory() {
  discard_completions();
  if (used_size_ <= kMaxUsedSize || read_socket_memory_value(descriptor_, SK_MEMINFO_OPTMEM) > idle_option_memory_size_)
    return;
  used_size_ = 0;
  parts_.clear();
}

void ZeroCopyArena::discard_completions() const {
  std::array<mmsghdr, kCompletionBatchSize> messages{};
  while (recvmmsg(descriptor_, messages.data(), kCompletionBatchSize, MSG_ERRQUEUE, nullptr) == kCompletionBatchSize) {
  }
}

}  // namespace braidcast
