#include "testbed/check/server_recorders.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "testbed/check/wire_observer.h"

namespace braidcast {
namespace {

constexpr Duration kCapWindow = 1s;
// Several windows of segments, so that junk with made-up numbers cannot grow the record without bound.
constexpr std::size_t kMaxReceivedSegmentCount = 256;

auto match_holding(std::optional<int> stream_index, SegmentNumber segment) {
  return
      [=](const HoldingRecord& holding) { return holding.segment == segment && holding.stream_index == stream_index; };
}

NumberedSegmentRecord* find_latest_record(std::vector<NumberedSegmentRecord>& records, SegmentNumber segment) {
  const auto record = std::ranges::find(records.rbegin(), records.rend(), segment, &NumberedSegmentRecord::segment);
  return record == records.rend() ? nullptr : &*record;
}

}  // namespace

DataSize compute_burst_ip_size(const Burst& burst) {
  const DataSize header_size = burst.destination.get_header_size();
  DataSize size;
  for (const PacketSelection& selection : burst.selections) {
    size += (DataSize{kPacketSize} + header_size) * std::popcount(selection.packets);
  }
  if (!burst.message.empty()) size += DataSize{static_cast<std::int64_t>(burst.message.size())} + header_size;
  return size;
}

bool PublisherRecorder::record_sent(const Burst& burst) {
  record_.sent_bytes += compute_burst_ip_size(burst).bytes;
  bool has_located_segment = false;
  for (const PacketSelection& selection : burst.selections) has_located_segment |= sample_segment(*selection.part);
  return has_located_segment;
}

bool PublisherRecorder::sample_segment(const Part& part) {
  const PacketHeader& header = part.get_manifest().header;
  const auto entry = observations_.find(header.segment);
  if (entry == observations_.end() || entry->second.has_sample) return false;
  const std::optional<SourcePosition> position =
      source_.locate_media(collector_.decrypt_media(record_.stream_index, {.parts = {part.shared_from_this()}}));
  if (!position) return false;
  entry->second.sample_position = *position;
  entry->second.sample_offset = static_cast<std::int64_t>(header.part_index * kPartMediaSize);
  entry->second.has_sample = true;
  return true;
}

std::int64_t PublisherRecorder::locate_segment(NumberedSegmentRecord& segment, std::int64_t end_offset) const {
  const ObservedSegment& observed = observations_.at(segment.segment);
  if (!observed.has_sample) return input_log_.find_latest_cut(observed.input_segment_count, end_offset);
  SourcePosition position{observed.sample_position.encoder, observed.sample_position.offset - observed.sample_offset};
  if (source_.overlaps_loop(source_.compute_range(observed.sample_position, 1))) {
    std::optional<std::int64_t> offset = input_log_.find_latest_occurrence(source_, observed, end_offset);
    // A commit whose time precedes every occurrence selects none.
    InputLog::Observation undated = observed;
    undated.max_arrival_time = MediaTime::max();
    if (!offset) offset = input_log_.find_latest_occurrence(source_, undated, end_offset);
    position.offset = offset.value_or(position.offset);
  }
  if (position.offset < 0) return 0;
  segment.media =
      source_.compute_range(position, observed.size > 0 ? observed.size : source_.count_remaining_bytes(position));
  return position.offset;
}

// A segment that is numbered as it arrives is the newest input. One of a backlog precedes its successor in the epoch,
// unless it was withdrawn and got a new number later.
PublisherRecord PublisherRecorder::get_record() const {
  PublisherRecord record = record_;
  record.input_ranges = input_log_.list_ranges(source_);
  std::int64_t next_offset = INT64_MAX;
  const NumberedSegmentRecord* next = nullptr;
  for (auto segment = record.segments.rbegin(); segment != record.segments.rend(); ++segment) {
    // A later segment of which no byte was seen may be an empty end marker, which takes no input.
    const bool precedes_next = next != nullptr && next->epoch == segment->epoch &&
                               (next->number_time == segment->number_time ||
                                (segment->publish_time != kNoRecordTime && !next->media.is_empty()));
    next = &*segment;
    if (!precedes_next) next_offset = INT64_MAX;
    const bool is_empty = segment->publish_time != kNoRecordTime && segment->size_bytes == 0;
    if (!is_empty) next_offset = locate_segment(*segment, next_offset);
  }
  return record;
}

Duration PublisherRecorder::compute_arrival_time(const Commit& commit) const {
  const CheckConfig& config = collector_.get_config(record_.stream_index);
  const Duration declared_delay =
      config.declares_feed_delays && source_.get_encoder(1) == 0
          ? source_.get_feed_delay(record_.index) - std::min(source_.get_feed_delay(0), source_.get_feed_delay(1))
          : 0s;
  return commit.descriptor.ingest_time - config.stream_clock_origin - commit.ingest_delay + declared_delay;
}

void PublisherRecorder::record_event(TrueTime time, const Event& event) {
  if (const auto* started = std::get_if<IngestStartedEvent>(&event)) {
    const SegmentDescriptor& descriptor = started->descriptor;
    record_.segments.push_back({descriptor.segment, descriptor.epoch, descriptor.previous_epoch_last_segment});
    record_.segments.back().number_time = to_record_time(time);
    record_.segments.back().signed_ingest_time =
        to_record_time(descriptor.ingest_time - collector_.get_config(record_.stream_index).stream_clock_origin);
    observations_[descriptor.segment] = {{.input_segment_count = input_log_.get_segment_count()}};
  } else if (const auto* published = std::get_if<PublishedEvent>(&event)) {
    if (NumberedSegmentRecord* segment = find_latest_record(record_.segments, published->commit.descriptor.segment)) {
      segment->publish_time = std::min(segment->publish_time, to_record_time(time));
      segment->media_sha256 = published->media_sha256;
      segment->size_bytes = published->commit.media_size;
      ObservedSegment& observed = observations_.at(segment->segment);
      observed.size = segment->size_bytes;
      if (source_.is_file()) return;
      observed.max_end_offset = input_log_.get_end_offset();
      observed.max_arrival_time = compute_arrival_time(published->commit) + kGapTolerance;
      observed.publisher_index = record_.index;
    }
  } else if (std::holds_alternative<FinishedEvent>(event)) {
    record_.finish_time = to_record_time(time);
  }
}

SeederRecorder::SeederRecorder(RecordCollector& collector, const SeederProfile& profile, TrueTime start_time)
    : collector_(collector), record_{.profile = profile, .start_time = to_record_time(start_time)} {}

void SeederRecorder::record_received(const Datagram& datagram, bool is_from_other_site) {
  const std::optional<PacketHeader> header = observe_media_header(datagram.payload);
  const std::optional<int> stream_index = header ? collector_.find_stream_index(header->stream) : std::nullopt;
  if (!header || !stream_index) return;
  if (is_from_other_site) ++record_.remote_packet_counts[*stream_index];
  auto& segments = received_segments_[header->stream];
  if (segments.size() > kMaxReceivedSegmentCount) segments.erase(segments.begin());
  ReceivedSegment& segment = segments[header->segment];
  if (segment.missing_packets.size() <= header->part_index) {
    segment.missing_packets.resize(header->part_index + 1, ~PacketMask{0});
  }
  segment.missing_packets[header->part_index] &=
      make_prefix_mask(header->packet_count) & ~(PacketMask{1} << header->packet_index);
  if (header->is_last_part) segment.last_part_mask |= std::uint64_t{1} << header->part_index;
}

void SeederRecorder::record_sent(TrueTime time, const Burst& burst, int peer_group) {
  const DataSize size = compute_burst_ip_size(burst);
  record_.sent_bytes_by_peer_group[peer_group] += size.bytes;
  if (time >= 0s) {
    const auto second = static_cast<std::size_t>(time / 1s);
    if (sent_bytes_by_second_.size() <= second) sent_bytes_by_second_.resize(second + 1);
    sent_bytes_by_second_[second] += size.bytes;
  }

  if (sliding_window_.empty() || sliding_window_.back().time != time) sliding_window_.push_back({time});
  sliding_window_.back().size += size;
  sliding_window_size_ += size;
  for (; sliding_window_.front().time + kCapWindow <= time; sliding_window_.pop_front()) {
    sliding_window_size_ -= sliding_window_.front().size;
  }
  if (sliding_window_size_ > record_.profile.upload_cap * kCapWindow && time >= next_violation_time_) {
    next_violation_time_ = time + kCapWindow;
    collector_.get_records().violations.add_violation(
        Promise::kUploadCap, to_record_time(time),
        fmt::format("seeder {} sent {:.3f} Mbit in 1 s; its cap is {:.3f} Mbit/s", record_.profile.index,
                    (sliding_window_size_ / kCapWindow).to_mbps(), record_.profile.upload_cap.to_mbps()));
  }
}

void SeederRecorder::record_event(TrueTime time, const Event& event) {
  if (const auto* stored = std::get_if<StoredEvent>(&event)) {
    const ReceivedSegment& segment = received_segments_[stored->stream][stored->segment];
    const auto incomplete_part =
        std::ranges::find_if(segment.missing_packets, [](PacketMask mask) { return mask != 0; });
    if (std::countr_zero(segment.last_part_mask) < incomplete_part - segment.missing_packets.begin()) {
      record_.holdings.push_back(
          {stored->segment, to_record_time(time), kNoRecordTime, collector_.find_stream_index(stored->stream).value()});
    } else {
      ++record_.refuted_claim_count;
    }
  } else if (const auto* evicted = std::get_if<EvictedEvent>(&event)) {
    received_segments_[evicted->stream].erase(evicted->segment);
    const auto holding = std::find_if(record_.holdings.rbegin(), record_.holdings.rend(),
                                      match_holding(collector_.find_stream_index(evicted->stream), evicted->segment));
    if (holding != record_.holdings.rend()) holding->end_time = std::min(holding->end_time, to_record_time(time));
  }
}

int SeederRecorder::get_part_count(StreamNumber stream, SegmentNumber segment) const {
  const auto& segments = received_segments_.at(stream);
  const auto entry = segments.find(segment);
  if (entry == segments.end() || entry->second.last_part_mask == 0) return 0;
  return std::countr_zero(entry->second.last_part_mask) + 1;
}

void SeederRecorder::record_audit(StreamNumber stream, SegmentNumber segment, bool is_served) {
  ++record_.audit_count;
  if (is_served) return;
  ++record_.refuted_claim_count;
  std::erase_if(record_.holdings, match_holding(collector_.find_stream_index(stream), segment));
}

SeederRecord SeederRecorder::get_record(TrueTime time) const {
  SeederRecord record = record_;
  record.end_time = to_record_time(time);
  for (const std::int64_t bytes : sent_bytes_by_second_) {
    record.sent_kilobytes.push_back(static_cast<std::uint32_t>(bytes / 1000));
  }
  return record;
}

}  // namespace braidcast
