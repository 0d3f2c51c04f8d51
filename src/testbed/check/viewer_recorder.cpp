#include "testbed/check/viewer_recorder.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/messages.h"
#include "testbed/check/wire_observer.h"

namespace braidcast {
namespace {

// An active sender delivers media for every segment, so a longer gap ends its span.
constexpr RecordTime kSpanGap = 2500ms;
constexpr Duration kPlayerBuffer = 200ms;
// Clock rates differ by at most 500 ppm.
constexpr int kInverseClockDrift = 2000;
// Enough that one of them is likely to be served by a seeder that fails.
constexpr int kTracedViewerCount = 12;
// Before its first segment, a viewer owes no report. The limit exceeds the seeders' window.
constexpr std::size_t kMaxInitialKnownSegmentCount = 64;

void add_trace_packet(std::vector<TraceSample>& trace, RecordTime time, const Endpoint& sender) {
  const RecordTime start_time = time - time % kTraceInterval;
  for (auto sample = trace.rbegin(); sample != trace.rend() && sample->start_time == start_time; ++sample) {
    if (sample->sender == sender) {
      ++sample->packet_count;
      return;
    }
  }
  trace.push_back({start_time, sender, 1});
}

void record_commit(ByteView payload, RecordCollector& collector) {
  if (const auto status = decode_message<Status>(payload); status && status->commit) {
    collector.record_commit(*status->commit);
  } else if (const auto welcome = decode_message<Welcome>(payload); welcome && welcome->newest_commit) {
    collector.record_commit(*welcome->newest_commit);
  }
}

}  // namespace

ViewerRecorder::ViewerRecorder(RecordCollector& collector, const ViewerProfile& profile, TrueTime join_time)
    : collector_(collector),
      config_(collector.get_config(profile.stream_index)),
      totals_(collector.get_records().group_totals[profile.group_index]),
      record_{.profile = profile, .join_time = to_record_time(join_time)},
      request_meter_(std::make_unique<RequestMeter>(collector, profile.index)),
      last_sender_change_time_(join_time) {}

void ViewerRecorder::record_received(TrueTime time, const Datagram& datagram) {
  received_bytes_ += static_cast<std::int64_t>(datagram.payload.size()) + datagram.source.get_header_size().bytes;
  if (stream_ && peek_stream(datagram.payload) != stream_) return;
  if (is_media_packet(datagram.payload)) return record_media(to_record_time(time), datagram.source);
  if (!config_.observes_servers) {
    record_clock(time, datagram.payload);
    if (record_.played_runs.empty()) record_commit(datagram.payload, collector_);
  }
  if (const SegmentNumber segment = observe_edge_segment(datagram.payload)) {
    record_existence(to_record_time(time), segment);
  }
  if (const std::optional<DataRate> cap = observe_advertised_cap(datagram.payload)) {
    collector_.get_advertised_caps()[datagram.source] = *cap;
  }
}

void ViewerRecorder::record_media(RecordTime time, const Endpoint& sender) {
  if (open_spans_.empty() || open_spans_.front().sender != sender || time - open_spans_.front().last_time > kSpanGap) {
    std::erase_if(open_spans_, [&](const SenderSpan& span) {
      const bool has_ended = time - span.last_time > kSpanGap;
      if (has_ended) record_.sender_spans.push_back(span);
      return has_ended;
    });
    auto span = std::ranges::find(open_spans_, sender, &SenderSpan::sender);
    if (span == open_spans_.end()) span = open_spans_.insert(span, {.sender = sender, .first_time = time});
    std::iter_swap(open_spans_.begin(), span);
  }
  open_spans_.front().last_time = time;
  ++open_spans_.front().packet_count;
  open_spans_.front().reassign_time = kNoRecordTime;
  if (record_.profile.index < kTracedViewerCount) add_trace_packet(record_.trace, time, sender);
}

void ViewerRecorder::record_existence(RecordTime time, SegmentNumber segment) {
  if (segment == std::exchange(last_named_segment_, segment)) return;
  const std::vector<SegmentRun>& runs = record_.played_runs;
  if (!runs.empty() && segment - runs.back().first < runs.back().count) return;
  std::vector<KnownSegment>& known_segments = record_.known_segments;
  const auto known = std::ranges::lower_bound(known_segments, segment, {}, &KnownSegment::segment);
  if (known == known_segments.end() || known->segment != segment) known_segments.insert(known, {segment, time});
  if (runs.empty() && known_segments.size() > kMaxInitialKnownSegmentCount)
    known_segments.erase(known_segments.begin());
}

void ViewerRecorder::record_clock(TrueTime time, ByteView payload) {
  const std::optional<ObservedClock> clock = observe_clock(payload);
  if (!clock || clock->epoch < clock_epoch_) return;
  const Duration drift = (time - std::exchange(clock_reading_time_, time)) / kInverseClockDrift;
  const bool is_new_epoch = std::exchange(clock_epoch_, clock->epoch) != clock->epoch;
  clock_origin_ = is_new_epoch ? clock->time - time : std::max(clock->time - time, clock_origin_ - drift);
}

// Adds `segment`, which is above all that were played, to the played runs.
void ViewerRecorder::extend_played_runs(RecordTime time, SegmentNumber segment) {
  std::vector<KnownSegment>& known_segments = record_.known_segments;
  auto known = std::ranges::lower_bound(known_segments, segment, {}, &KnownSegment::segment);
  if (known == known_segments.end() || known->segment != segment) known = known_segments.insert(known, {segment, time});
  std::vector<SegmentRun>& runs = record_.played_runs;
  if (runs.empty() || segment != runs.back().first + runs.back().count) return runs.push_back({segment, 1});
  ++runs.back().count;
  KnownSegment& run_entry = *std::prev(known);
  run_entry.learn_time = std::min(run_entry.learn_time, known->learn_time);
  known_segments.erase(known);
}

void ViewerRecorder::record_sent(TrueTime time, const Burst& burst) {
  record_.last_send_time = to_record_time(time);
  request_meter_->record_message(time, burst.destination, burst.message);
}

void ViewerRecorder::record_event(TrueTime time, const Event& event) {
  if (const auto* played = std::get_if<PlayedEvent>(&event)) {
    if (played->is_preroll && record_.played_runs.empty()) {
      record_preroll(time, played->segment);
    } else {
      record_play(time, played->segment);
    }
  } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
    record_.skips.push_back(
        {skipped->segment, to_record_time(time), skipped->reason, skipped->duration, get_last_played_segment()});
  } else if (const auto* gap = std::get_if<GapEvent>(&event)) {
    record_.gaps.push_back({gap->segment, gap->min_duration, gap->max_duration, get_last_played_segment()});
  } else if (const auto* delay = std::get_if<LiveDelayEvent>(&event)) {
    record_.live_delays.push_back({time, delay->live_delay});
    // The player catches up with a shorter delay, and so has less to spare when the delay grows again.
    player_delay_ = std::min(player_delay_, ingest_delay_ + delay->live_delay);
  } else if (const auto* change = std::get_if<SenderEvent>(&event)) {
    active_sender_seconds_ += active_sender_count_ * to_seconds(time - last_sender_change_time_);
    last_sender_change_time_ = time;
    active_sender_count_ += change->is_added ? 1 : -1;
    if (!record_.played_runs.empty()) ++(change->is_added ? added_sender_count_ : removed_sender_count_);
  } else if (const auto* reassigned = std::get_if<ReassignedEvent>(&event)) {
    const auto span = std::ranges::find(open_spans_, reassigned->sender, &SenderSpan::sender);
    if (span != open_spans_.end()) span->reassign_time = std::min(span->reassign_time, to_record_time(time));
  }
}

PlayedContentRecord& ViewerRecorder::record_content(TrueTime time, const Segment& segment) {
  PlayedContentRecord& content = collector_.identify_content(record_.profile.stream_index, segment);
  content.earliest_play_time = std::min(content.earliest_play_time, time);
  if (const SegmentDescriptor& descriptor = segment.commit.descriptor; descriptor.epoch == clock_epoch_) {
    content.estimated_deadline = std::min(content.estimated_deadline,
                                          to_record_time(descriptor.ingest_time - clock_origin_ + config_.live_delay));
  }
  return content;
}

void ViewerRecorder::record_preroll(TrueTime time, const Segment& segment) {
  record_.first_preroll_time = std::min(record_.first_preroll_time, to_record_time(time));
  PlayedContentRecord& content = record_content(time, segment);
  content.latest_play_time = std::max(content.latest_play_time, TrueTime{0});  // Preroll has no deadline.
  const std::optional<MediaRange>& media = content.media;
  preroll_media_ = media && (media->is_keyframe || continues_preroll(media)) ? media : std::nullopt;
}

bool ViewerRecorder::continues_preroll(const std::optional<MediaRange>& media) const {
  return media && preroll_media_ && media->encoder == preroll_media_->encoder &&
         media->start_time == preroll_media_->end_time;
}

void ViewerRecorder::record_play(TrueTime time, const Segment& segment) {
  ViolationLog& violations = collector_.get_records().violations;
  const SegmentNumber number = segment.commit.descriptor.segment;
  const RecordTime record_time = to_record_time(time);

  PlayedContentRecord& content = record_content(time, segment);
  ++content.play_count;
  content.latest_play_time = std::max(content.latest_play_time, time);
  // check_promises compares `latest_play_time` with the source's own ingest time, in case the commit's is wrong.
  const Duration delay = time - (segment.commit.descriptor.ingest_time - config_.stream_clock_origin);
  const Duration live_delay =
      record_.find_live_delay(config_.observes_servers ? time - delay : time, config_.live_delay);
  if (config_.observes_servers && delay > live_delay + config_.clock_tolerance) {
    ++content.late_play_count;
    violations.add_violation(Promise::kLiveEdge, record_time,
                             fmt::format("viewer {} played segment {} {:.1f} ms after its deadline",
                                         record_.profile.index, number, to_milliseconds(delay - live_delay)));
  }

  if (number <= get_last_played_segment()) {
    violations.add_violation(Promise::kIntegrity, record_time,
                             fmt::format("viewer {} played segment {} after segment {}", record_.profile.index, number,
                                         get_last_played_segment()));
    return;
  }
  if (record_.played_runs.empty()) record_.continues_preroll = continues_preroll(content.media);
  extend_played_runs(record_time, number);
  record_.first_play_time = std::min(record_.first_play_time, record_time);
  totals_.played_bytes += segment.commit.media_size;
  ++totals_.active_sender_counts[active_sender_count_];
  const Duration latest_delay = record_.find_live_delay(time, config_.live_delay);
  ++totals_.live_delay_counts[static_cast<int>(latest_delay / 1ms)];
  ingest_delay_ = time - delay - (content.media ? std::chrono::floor<Duration>(content.media->start_time) : 0s);

  // In a loop, the bytes do not tell their media time.
  if (content.media && !content.media->is_empty() && !config_.source.overlaps_loop(*content.media))
    record_stall(time, *content.media, record_.profile.releases_early ? latest_delay - delay : kPlayerBuffer);
}

// A player's clock runs in media time, so a later ingest time or deadline does not spare it a stall.
void ViewerRecorder::record_stall(TrueTime time, const MediaRange& media, Duration buffer_duration) {
  const Duration delay = time - std::chrono::floor<Duration>(media.start_time);
  if (std::exchange(played_encoder_, media.encoder) != media.encoder) player_delay_ = delay + buffer_duration;
  stall_duration_ += std::max(delay - player_delay_, Duration{0});
  player_delay_ = std::max(player_delay_, delay);
}

SegmentNumber ViewerRecorder::get_last_played_segment() const {
  const std::vector<SegmentRun>& runs = record_.played_runs;
  return runs.empty() ? 0 : runs.back().first + runs.back().count - 1;
}

ViewerRecord ViewerRecorder::get_record(TrueTime time) const {
  ViewerRecord record = record_;
  record.end_time = record.planned_end_time = to_record_time(time);
  record.sender_spans.insert(record.sender_spans.end(), open_spans_.begin(), open_spans_.end());
  record.stall_duration = to_record_time(stall_duration_);
  // Replacing one sender by another is one change.
  record.sender_change_count = std::max(added_sender_count_, removed_sender_count_);
  const double sender_seconds =
      active_sender_seconds_ + active_sender_count_ * to_seconds(time - last_sender_change_time_);
  if (tcp_flow_rate_ > DataRate{} && sender_seconds > 0) {
    record.tcp_share_ratio =
        static_cast<float>(DataRate{static_cast<double>(received_bytes_) / sender_seconds} / tcp_flow_rate_);
  }
  return record;
}

std::unique_ptr<ViewerRecorder> ViewerRecorder::switch_stream(TrueTime time, const ViewerProfile& profile,
                                                              StreamNumber stream) {
  auto next = std::make_unique<ViewerRecorder>(collector_, profile, time);
  next->request_meter_ = std::move(request_meter_);
  next->stream_ = stream;
  next->active_sender_count_ = active_sender_count_;
  finish_record(time, time);
  return next;
}

void ViewerRecorder::finish_record(TrueTime time, TrueTime planned_end_time) {
  if (request_meter_) request_meter_->check_remaining_jobs();
  collector_.get_records().viewers.emplace_back(get_record(time)).planned_end_time = to_record_time(planned_end_time);
}

}  // namespace braidcast
