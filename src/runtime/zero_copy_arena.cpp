#include "runtime/zero_copy_arena.h"

#include <linux/errqueue.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <bit>

#include "common/prefetch.h"
#include "runtime/clock.h"
#include "runtime/udp_socket.h"

namespace braidcast {
namespace {

// A completion costs as much as copying this many packets.
constexpr int kMinPacketCount = 8;
// So does pinning a run. This also keeps a burst within the fragments of a socket buffer.
constexpr int kMinMeanRunLength = 4;
constexpr std::size_t kAlignment = 64;
constexpr std::size_t kMaxPartSize = kPacketsPerPart * kPacketSize;
constexpr std::size_t kHugePageSize = 2 << 20;
// The parts and Statuses of about half a second, at the limit of a core.
constexpr std::size_t kArenaSize = 2 * kHugePageSize;
constexpr std::size_t kMaxSelectionCount = 4;
constexpr std::size_t kMaxUsedSize = kArenaSize - (kMaxSelectionCount + 1) * kMaxPartSize;
constexpr int kCompletionBatchSize = 32;
constexpr int kMaxCopiedExcessCount = 64;
constexpr std::int64_t kMaxCreditCount = 1000;
constexpr Duration kSuspensionDuration = 10s;

}  // namespace

ZeroCopyArena::ZeroCopyArena(int descriptor, ZeroCopyMode mode)
    : descriptor_(descriptor),
      mode_(mode),
      mapping_(map_memory(kArenaSize + kHugePageSize)),
      memory_(mapping_.get() + kHugePageSize - reinterpret_cast<std::uintptr_t>(mapping_.get()) % kHugePageSize) {
  madvise(memory_, kArenaSize, MADV_HUGEPAGE);
}

bool ZeroCopyArena::can_store_burst(const Burst& burst, int packet_count) const {
  if (resume_time_ || burst.selections.size() > kMaxSelectionCount || used_size_ > kMaxUsedSize) return false;
  int run_count = 0;
  for (const auto& [part, packets] : burst.selections) run_count += std::popcount(packets & ~(packets << 1));
  return packet_count >= std::max(kMinPacketCount, kMinMeanRunLength * run_count);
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
  ++unread_count_;
  prefetch_memory(memory_ + used_size_, 4 * kAlignment);  // For the next Status.
  return copy;
}

// The kernel charges each message to the socket's option memory until its completion is read. The numbers in the
// completions cannot be matched to messages, because some failed sends consume a number and others do not.
void ZeroCopyArena::reclaim_memory() {
  // The event loop reads them once per iteration, which suffices unless a backlog is being sent.
  if (unread_count_ >= kCompletionBatchSize || used_size_ > kMaxUsedSize) read_completions();
  if (resume_time_ && *resume_time_ <= read_clock()) resume_time_.reset();
  if (used_size_ <= (resume_time_ ? 0 : kMaxUsedSize) ||
      read_socket_memory_value(descriptor_, SK_MEMINFO_OPTMEM) > idle_option_memory_size_)
    return;
  used_size_ = 0;
  parts_.clear();
}

void ZeroCopyArena::read_completions() {
  struct Completion {
    alignas(cmsghdr) ByteArray<CMSG_LEN(0)> header;
    sock_extended_err error;
  };
  unread_count_ = 0;
  std::array<Completion, kCompletionBatchSize> completions;
  std::array<mmsghdr, kCompletionBatchSize> messages;
  for (int count = kCompletionBatchSize; count == kCompletionBatchSize;) {
    for (int index = 0; index < count; ++index) {
      messages[index].msg_hdr = {.msg_control = &completions[index], .msg_controllen = sizeof(Completion)};
    }
    count = recvmmsg(descriptor_, messages.data(), count, MSG_ERRQUEUE, nullptr);
    for (const auto& [header, error] : std::span(completions).first(std::max(count, 0))) {
      add_results(error.ee_data - error.ee_info + 1, error.ee_code == SO_EE_CODE_ZEROCOPY_COPIED);
    }
  }
}

void ZeroCopyArena::add_results(std::int64_t count, bool was_copied) {
  if (mode_ != ZeroCopyMode::kAuto) return;
  // The credit keeps a burst of replication to a seeder on the same machine from suspending it.
  copied_excess_count_ = std::max(copied_excess_count_ + (was_copied ? count : -count), -kMaxCreditCount);
  if (copied_excess_count_ < kMaxCopiedExcessCount) return;
  copied_excess_count_ = 0;
  resume_time_ = read_clock() + kSuspensionDuration;
}

}  // namespace braidcast
