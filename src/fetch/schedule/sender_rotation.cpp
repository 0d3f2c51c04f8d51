#include "fetch/schedule/sender_rotation.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

// A window holds a round trip and this queue, so that the sender does not idle and a backlog stays at the viewer.
constexpr Duration kQueueDuration = 150ms;
// A small sender has few viewers, so one viewer's large segment doubles the wait of the others.
constexpr Duration kSmallSenderQueueDuration = 300ms;
// Timeouts are long while senders lack CPU time, so a lost request must not fill the window.
constexpr Duration kCpuQueueDuration = 600ms;
// How far a sender may be ahead of its maximum rate, so that a large segment does not wait for it.
constexpr Duration kRateTolerance = 100ms;
constexpr double kMaxDeficitSeconds = 1;  // A sender that could not take its share does not make up for more.

// Jobs that wait long for their parts are no load on the sender.
bool is_window_full(TimePoint now, const FetchState& state, const SenderRate& sender) {
  const Duration queue_duration = has_small_senders(state) ? kSmallSenderQueueDuration : kQueueDuration;
  int outstanding_count = 0;
  for (const PendingJob& job : sender.path->get_jobs()) {
    const Download& download = *find_download(state.subscription.downloads, job.segment);
    if (job.part_index < download.get_known_part_count() ||
        std::chrono::abs(now - job.send_time) < sender.path->get_rtt() + queue_duration)
      outstanding_count +=
          std::popcount(job.packets & ~job.received & make_position_mask(job.part_index, download.get_packet_count()));
  }
  if (state.pool_delay > 0ms)
    return kMaxIpPacketSize * outstanding_count > sender.max_rate * (sender.path->get_rtt() + kCpuQueueDuration);
  const Duration min_backlog = std::ranges::min(state.senders, {}, &Path::get_backlog)->get_backlog();
  if (sender.path->get_backlog() > min_backlog + queue_duration) return outstanding_count > 0;
  return kMaxIpPacketSize * outstanding_count > sender.max_rate * (sender.path->get_rtt() + queue_duration);
}

}  // namespace

SenderRotation::Account& SenderRotation::get_account(const Path& path) {
  auto* account = std::ranges::find(accounts_, path.get_id(), &Account::id);
  return account != accounts_.end() ? *account : accounts_.emplace_back(Account{path.get_id(), virtual_time_});
}

Turn SenderRotation::select_turn(const FetchState& state, const RateAllocation& senders, TimePoint start_time) {
  const auto is_removed = [&](const Account& account) {
    return std::ranges::count(state.paths, account.id, &Path::get_id) == 0;
  };
  accounts_.erase(std::ranges::remove_if(accounts_, is_removed).begin(), accounts_.end());
  Turn turn;
  std::pair<int, double> best_rank;
  for (const SenderRate& sender : senders) {
    if (state.policy.sender_windows && is_window_full(start_time, state, sender)) continue;
    Account& account = get_account(*sender.path);
    account.unsent_size -= kMaxIpPacketSize * (sender.path->get_refunded_count() - account.refunded_count);
    account.refunded_count = sender.path->get_refunded_count();
    TimePoint time = std::max(start_time, account.charge_time + account.unsent_size / sender.max_rate - kRateTolerance);
    const std::pair rank{-account.turn_range_count, account.virtual_time};
    if (turn.sender != nullptr && std::pair{time, rank} >= std::pair{turn.start_time, best_rank}) continue;
    if (sender.path->get_available_count(time) < BurstSizer::kMinBurstSize) time += kRetryInterval;
    if (time > turn.start_time) continue;
    turn = {&sender, time};
    best_rank = rank;
  }
  return turn;
}

void SenderRotation::charge_sender(const SenderRate& sender, TimePoint start_time, int packet_count) {
  Account& account = get_account(*sender.path);
  const DataSize size = kMaxIpPacketSize * packet_count;
  account.virtual_time =
      std::clamp(account.virtual_time, virtual_time_ - kMaxDeficitSeconds, virtual_time_ + kMaxDeficitSeconds);
  virtual_time_ = std::max(virtual_time_, account.virtual_time);
  account.virtual_time += to_seconds(size / sender.share_rate) / ranges_per_turn_;
  account.turn_range_count = (account.turn_range_count + 1) % ranges_per_turn_;
  const Duration elapsed = std::clamp<Duration>(start_time - account.charge_time, 0s, 60s);
  account.unsent_size =
      std::clamp(account.unsent_size - sender.max_rate * elapsed, DataSize{}, sender.max_rate * 1s) + size;
  account.charge_time = std::max(account.charge_time, start_time);
}

}  // namespace braidcast
