#include "media/outputs/browser_feed.h"

#include <nlohmann/json.hpp>

#include "media/outputs/entry_segment.h"

namespace braidcast {
namespace {

// A browser frees its buffer from one seek point to the next.
constexpr Duration kSeekPointInterval = 4s;

void append_size(Bytes& output, std::size_t size) {
  for (const int shift : {24, 16, 8, 0}) output.push_back(static_cast<std::uint8_t>(size >> shift));
}

}  // namespace

Bytes BrowserFeed::make_record(const PlayerSegment& segment, Duration age) {
  selector_.read_segment(segment);
  bool is_break = segment.follows_break();
  // After a long time without a keyframe, the publisher flags every segment as one. Those lack parameter sets.
  bool can_start_decoder = false;
  // Other tracks need a new decoder, which can start only here.
  if (segment.flags.starts_with_keyframe) {
    const TrackSelection previous = std::exchange(selection_, selector_.select_tracks());
    is_break |= previous.pmt_entries != selection_.pmt_entries;
    // Chromium stalls if mpegts.js passes on another picture size, profile or level.
    const Bytes parameters = find_picture_format(*segment.media, selection_.video);
    is_break |= !parameters.empty() && !sequence_parameters_.empty() && parameters != sequence_parameters_;
    if (!parameters.empty()) sequence_parameters_ = parameters;
    can_start_decoder = !parameters.empty() || selection_.video.pid == kNullPid;
  }
  Bytes tracks = filter_media(segment);
  const bool changes_audio_format = audio_filter_.filter_packets(tracks, selection_.audio);
  const bool is_seek_point = segment.flags.starts_with_keyframe && seek_point_age_ >= kSeekPointInterval;
  seek_point_age_ = (is_seek_point ? 0s : seek_point_age_) + segment.duration;
  const auto [media, entry_media] = segment.flags.starts_with_keyframe
                                        ? adapt_keyframe_segment(std::move(tracks), selection_.video, is_seek_point)
                                        : KeyframeSegment{std::move(tracks)};
  const ElementaryStream& main_track = selection_.video.pid == kNullPid ? selection_.audio : selection_.video;
  const std::string description = nlohmann::json{
      {"number", segment.number},
      {"starts_with_keyframe", segment.flags.starts_with_keyframe},
      {"can_start_decoder", can_start_decoder},
      {"is_break", is_break},
      {"changes_audio_format", changes_audio_format},
      {"audio_pid", selection_.audio.pid},
      {"age_ms", age / 1ms},
      {"duration_ms", segment.duration / 1ms},
      {"has_frames", selector_.is_in_last_segment(main_track.pid)},
      {"entry_size", entry_media.size()},
      {"video_codec", selection_.video.codec_name},
      {"audio_codec", selection_.audio.codec_name},
      {"unplayable_video", selection_.unplayable_video},
      {"unplayable_audio",
       selection_.unplayable_audio}}.dump();
  Bytes record;
  append_size(record, description.size());
  append_size(record, media.size() + entry_media.size());
  record.insert(record.end(), description.begin(), description.end());
  append_bytes(record, media);
  append_bytes(record, entry_media);
  return record;
}

Bytes BrowserFeed::filter_media(const PlayerSegment& segment) const {
  if (selection_.pmt_entries.empty()) return {};
  Bytes output = segment.flags.starts_with_keyframe ? make_tables(selection_) : Bytes{};
  visit_packets(*segment.media, [&](TsPacket packet) {
    const std::uint16_t pid = packet.get_pid();
    if (pid != kNullPid && (pid == selection_.video.pid || pid == selection_.audio.pid || pid == selection_.pcr_pid)) {
      append_bytes(output, packet.get_bytes());
    }
  });
  return output;
}

}  // namespace braidcast
