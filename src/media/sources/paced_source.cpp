#include "media/sources/paced_source.h"

#include <thread>

namespace braidcast {
namespace {

constexpr Duration kMinPause = 100ms;  // Above scheduling delays.

}  // namespace

SourceData PacedSource::read_data(Duration timeout) {
  SourceData data;
  advance_clock({});
  if (!pacer_.is_empty() && !probe_) {
    const Duration wait = std::min(timeout, pacer_.get_next_timeout() - now_);
    std::this_thread::sleep_for(wait);
    advance_clock(wait);
  } else if (!has_file_ended_) {
    data.discarded_size = read_file(timeout);
  }
  if (probe_) return data;
  while (std::optional<PacketRun> run = pacer_.take_due_run(now_)) data.runs.push_back(std::move(*run));
  data.horizon = pacer_.update_horizon(now_);
  data.is_end = has_file_ended_ && pacer_.is_empty();
  return data;
}

void PacedSource::drain_backlog() {
  if (get_kind() == InputKind::kPipe) probe_.emplace(context_.read_clock());
}

void PacedSource::advance_clock(Duration expected_wait) {
  const TimePoint expected_time = now_ + std::max(expected_wait, Duration{});
  now_ = context_.read_clock();
  const Duration pause = now_ - expected_time;
  if (pause < kMinPause || probe_) return;
  if (get_kind() == InputKind::kFile || has_file_ended_) {
    if (pause > Pacer::kMaxFileLag) pacer_.resume_at(now_);
  } else if (pause > Pacer::kMaxFileLag && pacer_.is_throttling()) {
    probe_.emplace(now_);  // The writer is `cat`, or a live encoder that started before the seeders.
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
    if (const std::optional<MediaClockReading> live_edge = probe_->get_live_edge()) {
      pacer_.begin_backlog(now_, live_edge);
    } else {
      pacer_.resume_at(now_);
    }
    pacer_.append_packets(now_, probe_->get_packets());
    probe_.reset();
  }
  return result.discarded_size;
}

}  // namespace braidcast
