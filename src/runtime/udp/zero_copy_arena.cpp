#include "runtime/udp/zero_copy_arena.h"

#include <linux/errqueue.h>
#include <sys/socket.h>

#include "runtime/loop/clock.h"
#include "runtime/udp/control_value.h"

namespace braidcast {
namespace {

// A completion costs as much as copying this many packets.
constexpr int kMinPacketCount = 8;
// So does pinning a run.
constexpr int kMinMeanRunLength = 3;
constexpr int kMaxPinnedRunCount = 15;  // A socket buffer has 17 fragments.
constexpr std::size_t kMaxPartSize = kPacketsPerPart * kPacketSize;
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

bool ZeroCopyArena::can_store_burst(const Burst& burst) const {
  int packet_count = 0;
  int run_count = 0;
  for (const auto& [part, packets] : burst.selections) {
    packet_count += std::popcount(packets);
    run_count += std::popcount(packets & ~(packets << 1));
  }
  return packet_count >= std::max(kMinPacketCount, kMinMeanRunLength * run_count) && run_count <= kMaxPinnedRunCount &&
         !splicing_.is_suspended() && parts_.get_free_size() >= burst.selections.size() * kMaxPartSize &&
         message_buffer_.get_free_size() >= burst.message.size();
}

std::uint8_t* ZeroCopyArena::find_message_slot() {
  if (slots_.get_free_slot() == nullptr) read_completions();
  // splice reports no completion, so a slot could never be reused.
  return is_splicing() ? nullptr : slots_.get_free_slot();
}

bool ZeroCopyArena::can_pin_message(ByteView message) const {
  return message.data() == slots_.get_free_slot() && message.size() >= kMinPacketCount * kPacketSize && !is_splicing();
}

int ZeroCopyArena::send_messages(std::span<mmsghdr> messages) {
  if (is_splicing()) {
    const int count = pipe_.send_messages(descriptor_, messages);
    // A full send buffer refuses a copy too.
    if (count > 0 || errno != EAGAIN) splicing_.add_results(std::max(count, 1), count == 0);
    return count;
  }
  const int count = std::max(sendmmsg(descriptor_, messages.data(), messages.size(), MSG_ZEROCOPY), 0);
  // EMSGSIZE: the message has too many fragments. ENOBUFS: those in flight exceed RLIMIT_MEMLOCK or optmem_max.
  if (count == 0 && (errno == EMSGSIZE || errno == ENOBUFS) && mode_ == ZeroCopyMode::kAuto)
    pinning_.add_results(1, true);
  unread_count_ += count;
  for (const mmsghdr& message : messages.first(count)) {
    if (message.msg_hdr.msg_iov->iov_base == slots_.get_free_slot()) slots_.hold_free_slot(next_message_id_);
    ++next_message_id_;
  }
  // A refused message may have taken an ID too. Its completion is then already queued, and corrects the count.
  if (count < std::ssize(messages)) read_completions();
  return count;
}

void ZeroCopyArena::reclaim_memory() {
  // The event loop reads them once per iteration, which suffices unless a backlog is being sent.
  if (unread_count_ >= kCompletionBatchSize) read_completions();
  pinning_.resume_if_due();
  splicing_.resume_if_due();
  if (message_buffer_.is_nearly_full()) message_buffer_.replace_pages();
  if (parts_.is_page_full() || parts_.is_nearly_full()) parts_.discard_old_parts(read_clock());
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
    for (int index = 0; index < count; ++index) {
      const std::optional<sock_extended_err> error = find_completion(messages[index].msg_hdr);
      if (!error) continue;
      const bool is_latest = static_cast<std::int32_t>(error->ee_data + 1 - next_message_id_) >= 0;
      if (is_latest) next_message_id_ = error->ee_data + 1;
      slots_.release_slots(error->ee_info, error->ee_data);
      if (mode_ == ZeroCopyMode::kAuto)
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
