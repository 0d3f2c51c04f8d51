#include "media/sources/paced_source.h"

#include <thread>
#include <utility>

namespace braidcast {
namespace {

constexpr Duration kMinPause = 100ms;  // Above scheduling delays.
// The backlog of a shorter wait for the first read is passed on like any other lead, which risks no deadline.
constexpr Duration kMaxStartDelay = 1s;

}  // namespace

SourceData PacedSource::read_data(Duration timeout) {
  SourceData data;
  const bool is_pipe = get_kind() == InputKind::kPipe;
  if (!std::exchange(has_started_, true) && is_pipe) {
    const TimePoint now = context_.read_clock();
    if (needs_live_edge_ || now - now_ > kMaxStartDelay) probe_.emplace(now, needs_live_edge_);
  }
  advance_clock({});
  const Duration wait =
      pacer_.is_empty() ? timeout : std::clamp<Duration>(pacer_.get_next_timeout() - now_, 0s, timeout);
  // Only a writer that is never blocked shows whether it is live.
  if (!has_file_ended_ && (is_pipe ? !pacer_.is_full() : pacer_.is_empty())) {
    data.discarded_size = read_file(wait);
  } else if (!pacer_.is_empty()) {
    std::this_thread::sleep_for(wait);
    advance_clock(wait);
  }
  if (probe_) return data;
  while (std::optional<PacketRun> run = pacer_.take_due_run(now_)) data.runs.push_back(std::move(*run));
  data.horizon = pacer_.update_horizon(now_);
  data.is_end = has_file_ended_ && pacer_.is_empty();
  return data;
}

void PacedSource::advance_clock(Duration expected_wait) {
  const TimePoint expected_time = now_ + std::max(expected_wait, Duration{});
  now_ = context_.read_clock();
  const Duration pause = now_ - expected_time;
  if (pause < kMinPause || probe_) return;
  if (get_kind() == InputKind::kFile || has_file_ended_ || !pacer_.is_empty()) {
    if (pause > Pacer::kMaxFileLag) pacer_.resume_at(now_);
  } else {
    pacer_.begin_backlog(now_);
  }
}

std::size_t PacedSource::read_file(Duration timeout) {
  const FileData data = file_.read_data(timeout);
  advance_clock(timeout);
  has_file_ended_ = data.is_end;
  PacketFramer::Result result = framer_.append_data(data.bytes);
  if (data.is_end) {
    const PacketFramer::Result rest = framer_.finish_stream();
    append_bytes(result.packets, rest.packets);
    result.discarded_size += rest.discarded_size;
  }
  if (!probe_) {
    pacer_.append_packets(now_, result.packets);
  } else if (probe_->append_packets(now_, result.packets) || data.is_end) {
    end_probe();
  }
  return result.discarded_size;
}

void PacedSource::end_probe() {
  const BacklogProbe probe = std::exchange(probe_, std::nullopt).value();
  // In doubt, a standby must be at the live edge, whereas the first publisher must lose nothing.
  if (probe.get_live_edge() && (needs_live_edge_ || probe.has_writer_continued()))
    pacer_.begin_backlog(now_, probe.get_live_edge());
  pacer_.append_packets(now_, probe.get_packets());
}

}  // namespace braidcast
