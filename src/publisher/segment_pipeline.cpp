#include "publisher/segment_pipeline.h"

#include <algorithm>

#include "common/assert.h"

namespace braidcast {
namespace {

// The moving averages span about this long, which is longer than a group of pictures.
constexpr Duration kAveragedDuration = 6s;

Salt derive_salt(const Secret& entropy, SegmentNumber segment) {
  const Secret secret = derive_secret(entropy, "segment salt", std::bit_cast<ByteArray<sizeof(segment)>>(segment));
  Salt salt;
  std::copy_n(secret.begin(), salt.size(), salt.begin());
  return salt;
}

}  // namespace

SegmentPipeline::SegmentPipeline(const Signer& signer, const Secret& content_secret, const Secret& entropy,
                                 Duration clock_offset, Duration target_duration, std::uint32_t min_discontinuity_count,
                                 NodeOutput& output)
    : signer_(signer),
      content_secret_(content_secret),
      entropy_(entropy),
      clock_offset_(clock_offset),
      target_duration_(target_duration),
      min_discontinuity_count_(min_discontinuity_count),
      output_(output) {}

void SegmentPipeline::begin_epoch(TimePoint now, const EpochRecord& record) {
  epoch_record_ = record;
  epoch_start_time_ = now;
  next_segment_ = record.epoch;
}

void SegmentPipeline::discard_unpublished_segments() {
  for (const PendingSegment& pending : pending_segments_) discard_segment(pending.commit.descriptor.segment);
  pending_segments_.clear();
  if (sealer_) discard_segment(open_commit_.descriptor.segment);
  sealer_.reset();
  discarded_count_ = 0;
}

void SegmentPipeline::set_previous_commit(const std::optional<Commit>& commit) {
  previous_commit_ = commit;
  previous_digest_ = commit ? commit->digest : 0;
}

void SegmentPipeline::open_segment(const SegmentPlacement& placement) {
  open_junction_ = placement.junction;
  const bool is_contiguous = placement.junction != Junction::kBreak;
  // Viewers report the missing media under the unused number.
  if (!is_contiguous && next_segment_ != epoch_record_.epoch) ++next_segment_;
  const SegmentDescriptor descriptor{next_segment_++,
                                     epoch_record_.epoch,
                                     epoch_record_.previous_epoch_last_segment,
                                     to_stream_time(placement.ingest_time),
                                     placement.timeline,
                                     placement.position,
                                     signer_.get_stream(),
                                     target_duration_,
                                     SegmentDescriptor::Extensions::make_default()};
  open_commit_ = {.descriptor = descriptor,
                  .previous_digest = is_contiguous ? previous_digest_ : 0,
                  .previous_run = placement.compared_run,
                  .offset = placement.file_offset,
                  .position_error = placement.position_error,
                  .ingest_delay = placement.ingest_delay,
                  .file_fingerprint = placement.file_fingerprint,
                  .broadcast_id = placement.broadcast_id};
  sealer_.emplace(descriptor, derive_salt(entropy_, descriptor.segment), content_secret_, signer_);
  output_.emit_event(IngestStartedEvent{descriptor});
}

void SegmentPipeline::append_media(ByteView media) {
  for (const PartPointer& part : sealer_.value().append_media(media)) window_.add_part(part);
}

void SegmentPipeline::finish_segment(TimePoint finish_time, const InputSegment& input, SegmentFlags flags,
                                     MediaTimestamp end_timestamp, FeedIdentity feed) {
  window_.add_part(sealer_.value().seal_last_part());
  previous_digest_ = open_commit_.digest = sealer_.value().get_digest();
  sealer_.reset();
  open_commit_.ingest_duration =
      std::min(to_stream_time(finish_time) - open_commit_.descriptor.ingest_time, kMaxCommitDuration);
  open_commit_.media_size = static_cast<std::uint32_t>(input.media.size());
  open_commit_.duration = input.duration;
  open_commit_.flags = flags;
  open_commit_.feed = input.media.empty() ? FeedIdentity{} : feed;
  open_commit_.end_timestamp = end_timestamp;
  open_commit_.head_digest = compute_head_digest(digest_key_, input.media);
  pending_segments_.push_back({open_commit_, compute_sha256(input.media), finish_time, open_junction_});

  const DataSize size = kMaxIpPacketSize * compute_packet_count(input.media.size());
  const std::int64_t averaged_count = kAveragedDuration / target_duration_;
  mean_segment_size_.bytes += (size - mean_segment_size_).bytes / averaged_count;
  // A segment that spans a pause would lower the measured rate, and the publisher would then feed too many seeders.
  // Input that arrives in a burst would raise it.
  const Duration duration =
      std::clamp(open_commit_.ingest_duration, target_duration_ / 4, mean_segment_duration_ * 3 / 2);
  mean_segment_duration_ += (duration - mean_segment_duration_) / averaged_count;
  // The average starts from a guess and follows a rise slowly. A keyframe at most doubles a segment's size.
  const DataRate rate = size / std::max<Duration>(duration, 1s);
  peak_rate_ = std::max(peak_rate_, std::clamp(get_stream_rate(), rate / 2, rate));
}

std::optional<SegmentNumber> SegmentPipeline::get_segment_awaiting_quorum() const {
  if (pending_segments_.empty()) return std::nullopt;
  return pending_segments_.front().commit.descriptor.segment;
}

Commit SegmentPipeline::commit_segment(TimePoint now, int holder_count) {
  PendingSegment pending = pending_segments_.front();
  pending_segments_.pop_front();
  pending.commit.commit_delay = std::min(now - pending.finish_time, kMaxCommitDuration);
  assign_run(pending.commit, pending.junction);
  pending.commit.group = compute_group_position(previous_commit_, pending.commit, min_discontinuity_count_);
  pending.commit.history = compute_stream_history(previous_commit_, pending.commit);
  sign_record(pending.commit, signer_);
  window_.add_commit(pending.commit);
  unpublished_count_ += std::exchange(discarded_count_, 0);
  previous_commit_ = pending.commit;
  eviction_times_.emplace_back(pending.commit.descriptor.segment, now + kRetentionDuration);
  output_.emit_event(PublishedEvent{pending.commit, pending.media_sha256, holder_count});
  return pending.commit;
}

void SegmentPipeline::assign_run(Commit& commit, Junction junction) const {
  const Commit previous = previous_commit_.value_or(Commit{});
  // The segment before it may have been discarded.
  if (!commit.continues_segment(previous)) commit.previous_digest = 0;
  if (commit.previous_digest != 0 && junction == Junction::kSameRun) {
    BRAIDCAST_ASSERT(commit.file_fingerprint == 0 || commit.media_size == 0 ||
                     commit.offset == previous.get_end_offset());
    commit.run = previous.run;
    commit.previous_run = previous.previous_run;
    commit.offset = previous.get_end_offset();
    if (commit.media_size == 0) commit.file_fingerprint = previous.file_fingerprint;
  } else if (commit.descriptor.timeline == previous.descriptor.timeline) {
    commit.run = commit.descriptor.segment;
    commit.previous_run = previous.run;
  } else if (commit.file_fingerprint != 0 && commit.offset == 0) {
    // Publishers that begin one broadcast of one file agree on its run without any contact.
    commit.run =
        commit.file_fingerprint ^ (commit.broadcast_id != 0 ? commit.broadcast_id : previous.descriptor.timeline);
  } else {
    commit.run = commit.descriptor.segment;
  }
}

std::size_t SegmentPipeline::discard_segments_before(TimePoint ingest_time) {
  std::size_t media_size = 0;
  for (; !pending_segments_.empty(); pending_segments_.pop_front()) {
    const Commit& commit = pending_segments_.front().commit;
    // The last segment waits until the exit, because only its commit tells the viewers that the stream has ended.
    if (commit.flags.is_end_of_stream || commit.descriptor.ingest_time >= to_stream_time(ingest_time)) break;
    media_size += commit.media_size;
    discard_segment(commit.descriptor.segment);
  }
  return media_size;
}

void SegmentPipeline::evict_segments(TimePoint now) {
  for (; !eviction_times_.empty() && eviction_times_.front().second <= now; eviction_times_.pop_front()) {
    window_.remove_segment(eviction_times_.front().first);
  }
}

SegmentNumber SegmentPipeline::get_first_pending_segment() const {
  return get_segment_awaiting_quorum().value_or(sealer_ ? open_commit_.descriptor.segment : next_segment_);
}

void SegmentPipeline::discard_segment(SegmentNumber segment) {
  window_.remove_segment(segment);
  ++discarded_count_;
}

}  // namespace braidcast
