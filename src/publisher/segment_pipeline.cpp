#include "publisher/segment_pipeline.h"

#include <algorithm>

namespace braidcast {
namespace {

// The moving averages span about this many segments, which is longer than a group of pictures.
constexpr int kAveragedSegmentCount = 6;
// Bounds the effect of input that arrives in a burst on the measured stream rate.
constexpr Duration kMinSegmentDuration = 250ms;
// Viewers with the default live delay can play a segment that is published this long after its end.
constexpr Duration kMinCommitTimeout = 3s;

Salt derive_salt(const Secret& entropy, SegmentNumber segment) {
  const Secret secret = derive_secret(entropy, "segment salt", std::bit_cast<ByteArray<sizeof(segment)>>(segment));
  Salt salt;
  std::copy_n(secret.begin(), salt.size(), salt.begin());
  return salt;
}

}  // namespace

SegmentPipeline::SegmentPipeline(const Signer& signer, const Secret& content_secret, const Secret& entropy,
                                 Duration clock_offset, Duration live_delay, NodeOutput& output)
    : signer_(signer),
      content_secret_(content_secret),
      entropy_(entropy),
      clock_offset_(clock_offset),
      max_commit_delay_(std::max<Duration>(live_delay - 1s, kMinCommitTimeout)),
      output_(output) {}

void SegmentPipeline::begin_epoch(TimePoint now, const EpochRecord& record) {
  epoch_record_ = record;
  epoch_start_time_ = now;
  next_segment_ = record.epoch;
}

void SegmentPipeline::end_epoch() {
  for (const PendingSegment& pending : pending_segments_) discard_segment(pending.commit.descriptor.segment);
  pending_segments_.clear();
  if (sealer_) discard_segment(open_commit_.descriptor.segment);
  sealer_.reset();
  epoch_start_time_ = kNever;
}

bool SegmentPipeline::append_media(TimePoint ingest_time, ByteView media) {
  if (!is_segment_open_ && ingest_time >= epoch_start_time_) open_segment(ingest_time);
  is_segment_open_ = true;
  if (!sealer_) return false;
  open_media_.insert(open_media_.end(), media.begin(), media.end());
  const std::vector<PartPointer> parts = sealer_->append_media(media);
  for (const PartPointer& part : parts) window_.add_part(part);
  return !parts.empty();
}

bool SegmentPipeline::finish_segment(TimePoint now, SegmentFlags flags, Duration media_duration) {
  position_ += media_duration;
  is_segment_open_ = false;
  if (!sealer_) return false;
  window_.add_part(sealer_->seal_last_part());
  open_commit_.duration = media_duration;
  open_commit_.digest = sealer_->get_digest();
  sealer_.reset();
  open_commit_.ingest_duration =
      std::clamp(StreamTime{now.time_since_epoch() + clock_offset_} - open_commit_.descriptor.ingest_time, Duration{},
                 kMaxCommitDuration);
  open_commit_.media_size = static_cast<std::uint32_t>(open_media_.size());
  open_commit_.flags = flags;
  pending_segments_.push_back({open_commit_, compute_sha256(open_media_), now});

  const DataSize size = kMaxIpPacketSize * compute_packet_count(open_media_.size());
  mean_segment_size_.bytes += (size - mean_segment_size_).bytes / kAveragedSegmentCount;
  // A segment that spans a pause would lower the measured rate, and the publisher would then feed too many seeders.
  const Duration duration =
      std::clamp(open_commit_.ingest_duration, kMinSegmentDuration, mean_segment_duration_ * 3 / 2);
  mean_segment_duration_ += (duration - mean_segment_duration_) / kAveragedSegmentCount;
  return true;
}

std::optional<SegmentNumber> SegmentPipeline::get_segment_awaiting_quorum() const {
  if (pending_segments_.empty()) return std::nullopt;
  return pending_segments_.front().commit.descriptor.segment;
}

Commit SegmentPipeline::commit_segment(TimePoint now, int holder_count) {
  PendingSegment pending = pending_segments_.front();
  pending_segments_.pop_front();
  pending.commit.commit_delay = std::min(now - pending.finish_time, kMaxCommitDuration);
  sign_record(pending.commit, signer_);
  window_.add_commit(pending.commit);
  eviction_times_.emplace_back(pending.commit.descriptor.segment, now + kRetentionDuration);
  output_.emit_event(PublishedEvent{pending.commit, pending.media_sha256, holder_count});
  return pending.commit;
}

bool SegmentPipeline::remove_expired_segments(TimePoint now) {
  bool has_changed = false;
  while (!pending_segments_.empty() && is_stale(now, pending_segments_.front())) {
    discard_segment(pending_segments_.front().commit.descriptor.segment);
    pending_segments_.pop_front();
    has_changed = true;
  }
  while (!eviction_times_.empty() && eviction_times_.front().second <= now) {
    window_.remove_segment(eviction_times_.front().first);
    eviction_times_.pop_front();
    has_changed = true;
  }
  return has_changed;
}

SegmentNumber SegmentPipeline::get_first_pending_segment() const {
  return get_segment_awaiting_quorum().value_or(sealer_ ? open_commit_.descriptor.segment : next_segment_);
}

bool SegmentPipeline::is_stale(TimePoint now, const PendingSegment& pending) const {
  // The last segment waits without limit, because only its commit tells the viewers that the stream has ended.
  if (pending.commit.flags.is_end_of_stream) return false;
  // A segment that stayed open for longer than usual spans a pause of the process.
  const Duration excess_duration = std::max(pending.commit.ingest_duration - mean_segment_duration_, Duration{});
  return now - pending.finish_time + excess_duration > max_commit_delay_;
}

void SegmentPipeline::open_segment(TimePoint ingest_time) {
  const SegmentDescriptor descriptor{next_segment_++,
                                     epoch_record_.epoch,
                                     epoch_record_.previous_epoch_last_segment,
                                     StreamTime{ingest_time.time_since_epoch() + clock_offset_},
                                     epoch_record_.epoch,
                                     position_};
  open_commit_ = {.descriptor = descriptor};
  open_media_.clear();
  sealer_.emplace(descriptor, derive_salt(entropy_, descriptor.segment), content_secret_, signer_);
  output_.emit_event(IngestStartedEvent{descriptor});
}

void SegmentPipeline::discard_segment(SegmentNumber segment) {
  window_.remove_segment(segment);
  ++unpublished_count_;
}

}  // namespace braidcast
