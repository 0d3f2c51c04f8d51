#include "runtime/zero_copy_arena.h"

#include <linux/errqueue.h>
#include <sys/socket.h>

#include <bit>

#include "common/prefetch.h"
#include "runtime/clock.h"
#include "runtime/control_value.h"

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

std::optional<sock_extended_err> find_completion(msghdr& header) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != SOL_SOCKET) return read_control_value<sock_extended_err>(control);
  }
  return std::nullopt;
}

}  // namespace

ZeroCopyArena::ZeroCopyArena(int descriptor, ZeroCopyMode mode)
    : descriptor_(descriptor),
      mode_(mode),
      mapping_(map_memory(kArenaSize + kHugePageSize)),
      memory_(mapping_.get() + kHugePageSize - reinterpret_cast<std::uintptr_t>(mapping_.get()) % kHugePageSize) {
  madvise(memory_, kArenaSize, MADV_HUGEPAGE);
}

bool ZeroCopyArena::can_store_burst(const Burst& burst, int packet_count) const {
  if (splicing_.is_suspended() || burst.selections.size() > kMaxSelectionCount || used_size_ > kMaxUsedSize)
    return false;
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
  std::uint8_t* copy = memory_ + used_size_;
  std::memcpy(copy, bytes.data(), bytes.size());
  used_size_ += (bytes.size() + kAlignment - 1) / kAlignment * kAlignment;
  prefetch_memory(memory_ + used_size_, 4 * kAlignment);  // For the next Status.
  return copy;
}

int ZeroCopyArena::send_messages(std::span<mmsghdr> messages) {
  if (is_splicing()) {
    const int count = pipe_.send_messages(descriptor_, messages);
    splicing_.add_results(std::max(count, 1), count == 0);
    return count;
  }
  const int count = std::max(sendmmsg(descriptor_, messages.data(), messages.size(), MSG_ZEROCOPY), 0);
  // EMSGSIZE: the message has too many fragments. ENOBUFS, which passes: too many messages are outstanding.
  if (count == 0 && errno == EMSGSIZE && mode_ == ZeroCopyMode::kAuto) pinning_.add_results(1, true);
  unread_count_ += count;
  return count;
}

void ZeroCopyArena::reclaim_memory() {
  // The event loop reads them once per iteration, which suffices unless a backlog is being sent.
  if (unread_count_ >= kCompletionBatchSize) read_completions();
  pinning_.resume_if_due();
  splicing_.resume_if_due();
  if (used_size_ <= kMaxUsedSize) return;
  check_system_call(madvise(memory_, kArenaSize, MADV_DONTNEED), "madvise");
  used_size_ = 0;
  parts_.clear();
}

void ZeroCopyArena::read_completions() {
  unread_count_ = 0;
  // With SO_TIMESTAMP, the time precedes the completion.
  using Control = ByteArray<CMSG_SPACE(sizeof(timeval)) + CMSG_SPACE(sizeof(sock_extended_err))>;
  alignas(cmsghdr) std::array<Control, kCompletionBatchSize> controls;
  std::array<mmsghdr, kCompletionBatchSize> messages;
  for (int count = kCompletionBatchSize; count == kCompletionBatchSize;) {
    for (int index = 0; index < count; ++index)
      messages[index].msg_hdr = {.msg_control = &controls[index], .msg_controllen = sizeof(Control)};
    count = recvmmsg(descriptor_, messages.data(), count, MSG_ERRQUEUE, nullptr);
    for (int index = 0; index < count && mode_ == ZeroCopyMode::kAuto; ++index) {
      if (const auto error = find_completion(messages[index].msg_hdr))
        pinning_.add_results(error->ee_data - error->ee_info + 1, error->ee_code == SO_EE_CODE_ZEROCOPY_COPIED);
    }
  }
}

void ZeroCopyArena::Method::add_results(std::int64_t count, bool was_copied) {
  // The credit keeps a burst of replication to a seeder on the same machine from suspending it.
  copied_excess_count_ = std::max(copied_excess_count_ + (was_copied ? count : -count), -kMaxCreditCount);
  if (copied_excess_count_ < kMaxCopiedExcessCount) return;
  copied_excess_count_ = 0;
  resume_time_ = read_clock() + kSuspensionDuration;
}

void ZeroCopyArena::Method::resume_if_due() {
  if (resume_time_ && *resume_time_ <= read_clock()) resume_time_.reset();
}

}  // namespace braidcast
