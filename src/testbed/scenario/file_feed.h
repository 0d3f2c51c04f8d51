#pragma once

#include "testbed/scenario/publisher_feed.h"

namespace braidcast {

// The source as a file, which is read in real time unless its publisher asks for a pause, a seek or a backlog.
class FileFeed final : public ScenarioInput {
 public:
  // `source` must outlive the feed. The process starts at `start_time`.
  FileFeed(const SourceStream& source, Duration start_time)
      : source_(source), poll_time_(std::max(start_time, source.get_feed_delay(0))) {}

  [[nodiscard]] std::optional<Duration> get_next_time() const override { return poll_time_; }
  void deliver_input(Duration now, bool is_lost, TimePoint node_time, Publisher& publisher) override;
  [[nodiscard]] const InputLog& get_log() const override { return log_; }

 private:
  [[nodiscard]] bool has_ended() const { return offset_ >= source_.get_segment_offset(source_.get_segment_count()); }
  void deliver_frame(TimePoint node_time, Publisher& publisher);

  const SourceStream& source_;
  Duration poll_time_;
  std::int64_t offset_ = 0;
  std::int64_t segment_offset_ = 0;  // Of the open segment, or else of the next.
  InputLog log_;
};

}  // namespace braidcast
