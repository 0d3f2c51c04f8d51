// Sends MPEG-TS through a network input's classes in virtual time, and compares what a viewer gets with the source.
#pragma once

#include <gtest/gtest.h>

#include "media/ts/input_loss_detector.h"
#include "media/ts/segmenter.h"
#include "scripted_source.h"
#include "segment_recorder.h"
#include "stream_builder.h"

namespace braidcast {

struct TimedDatagram {
  Duration time;
  Bytes bytes;
  std::size_t offset = 0;  // In the source.
  std::string sender = "encoder";

  bool operator==(const TimedDatagram&) const = default;
};

// A stream, and where its frames start.
struct SourceStream {
  struct IndexedFrame {
    std::size_t offset = 0;
    std::size_t end_offset = 0;
    Frame frame;
  };

  Bytes bytes;
  std::vector<IndexedFrame> frames;
  std::map<std::uint16_t, std::size_t> first_offsets;  // By PID.
  std::set<std::size_t> flush_offsets;                 // Where ffmpeg sends a short datagram: after each PES packet.

  // Ends the stream with its last frame before `duration`.
  explicit SourceStream(Bytes stream, Duration duration = Duration::max()) : bytes(std::move(stream)) {
    StreamParser parser;
    std::optional<std::size_t> start_offset;
    for (std::size_t offset = 0; offset < bytes.size(); offset += kTsPacketSize) {
      const TsPacket packet(&bytes[offset]);
      first_offsets.try_emplace(packet.get_pid(), offset);
      const PacketAnalysis analysis = parser.read_packet(packet);
      if (analysis.has_boundary_payload && packet.starts_unit()) start_offset = offset;
      if (analysis.frame && analysis.frame->position >= duration) {
        bytes.resize(frames.back().end_offset);
        break;
      }
      if (analysis.frame) frames.push_back({std::exchange(start_offset, std::nullopt).value(), 0, *analysis.frame});
      if (analysis.has_boundary_payload && !start_offset) frames.back().end_offset = offset + kTsPacketSize;
      if (packet.has_stuffing()) flush_offsets.insert(offset + kTsPacketSize);
    }
    flush_offsets.insert(bytes.size());
  }

  // The first frame that ends after `offset`, or else the last.
  [[nodiscard]] const IndexedFrame& find_frame(std::size_t offset) const {
    return *std::ranges::upper_bound(frames.begin(), frames.end() - 1, offset, {}, &IndexedFrame::end_offset);
  }

  // Each frame is sent as one burst.
  [[nodiscard]] std::vector<TimedDatagram> split_datagrams(std::size_t size, bool flushes_pes = false) const {
    std::vector<TimedDatagram> datagrams;
    for (std::size_t offset = 0; offset < bytes.size(); offset += datagrams.back().bytes.size()) {
      const std::size_t end = std::min(offset + size, flushes_pes ? *flush_offsets.upper_bound(offset) : bytes.size());
      datagrams.push_back(
          {find_frame(end - 1).frame.position, join_bytes({ByteView(bytes).first(end).subspan(offset)}), offset});
    }
    return datagrams;
  }
};

inline void add_rtp_headers(std::vector<TimedDatagram>& datagrams) {
  for (int number = 0; TimedDatagram & datagram : datagrams) {
    datagram.bytes = join_bytes({make_rtp_header(number++), datagram.bytes});
  }
}

inline SegmentRecorder ingest_datagrams(const std::vector<TimedDatagram>& datagrams) {
  ScriptedSource source;
  for (const TimedDatagram& datagram : datagrams) source.add_message(datagram.time, datagram.sender, datagram.bytes);
  SegmentRecorder recorder;
  InputLossDetector detector;
  Segmenter segmenter(InputKind::kNetwork, recorder.make_handler());
  const auto forward_runs = [&](TimePoint now) {
    recorder.now = std::max(recorder.now, now);
    for (const PacketRun& run : detector.take_runs(recorder.now)) {
      segmenter.append_packets(run.ingest_time, run.packets, run.continuity, run.sender_change);
    }
  };
  for (PacketRun& run : source.read_runs()) {
    forward_runs(run.ingest_time);
    detector.add_run(std::move(run));
    forward_runs(recorder.now);
  }
  forward_runs(recorder.now + 10s);
  segmenter.process_timeouts(recorder.now);
  return recorder;
}

// Checks that the segments that a viewer plays are ascending ranges of whole source frames, that it resumes at a
// keyframe, and that its skips add up to what is missing.
inline testing::AssertionResult check_playback(const SourceStream& source, const SegmentRecorder& recorder) {
  std::size_t end_offset = 0;
  Duration skipped_duration{};
  for (const RecordedSegment& segment : recorder.segments) {
    skipped_duration += segment.gap;
    if ((skipped_duration > 0s || end_offset == 0) && !segment.flags.starts_with_keyframe) {
      skipped_duration += segment.duration;
      continue;
    }
    const auto fail_check = [&] { return testing::AssertionFailure() << "after source offset " << end_offset << ", "; };
    ByteView media = segment.media;
    const auto is_table = [](TsPacket packet) { return !packet.has_presentation_timestamp(); };
    while (skipped_duration > 0s && !media.empty() && is_table(TsPacket(media.data()))) {
      media = media.subspan(kTsPacketSize);
    }
    const auto is_at = [&](std::size_t offset) {
      return std::ranges::equal(ByteView(source.bytes).subspan(offset, media.size()), media);
    };
    std::size_t offset = end_offset;
    while (offset + media.size() <= source.bytes.size() && !is_at(offset)) offset += kTsPacketSize;
    if (offset + media.size() > source.bytes.size()) return fail_check() << "a segment is no later range of the source";
    if ((offset == end_offset) != (skipped_duration == 0s) && skipped_duration != 1ms) {
      return fail_check() << offset - end_offset << " bytes are missing, and the skips disagree";
    }
    if (offset != end_offset) {
      const SourceStream::IndexedFrame& first_missing = source.find_frame(end_offset);
      const SourceStream::IndexedFrame& next = source.find_frame(offset);
      if (first_missing.offset < end_offset) return fail_check() << "the rest of a played frame is missing";
      if (next.offset < offset || !next.frame.is_keyframe) return fail_check() << "playback resumes without a keyframe";
      const Duration missing_duration = next.frame.position - first_missing.frame.position;
      if (abs(missing_duration - skipped_duration) > 100ms) {
        return fail_check() << missing_duration / 1ms << " ms are missing and " << skipped_duration / 1ms << " skipped";
      }
    }
    end_offset = offset + media.size();
    skipped_duration = {};
  }
  if (end_offset == source.bytes.size() || skipped_duration > 0s) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "the bytes from offset " << end_offset << " are neither played nor skipped";
}

}  // namespace braidcast
