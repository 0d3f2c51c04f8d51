#include "media/outputs/browser_feed.h"

#include <algorithm>
#include <cerrno>  // nlohmann omits it.
#include <nlohmann/json.hpp>

#include "media/demux/bit_stream.h"

namespace braidcast {
namespace {

using Json = nlohmann::json;

double convert_ticks(Ticks ticks) { return static_cast<double>(ticks) / kTicksPerSecond; }

// The field names are those of web/types.d.ts.
class RecordWriter {
 public:
  explicit RecordWriter(std::optional<Ticks>& latest_time) : latest_time_(latest_time) {}

  Json write_frames(const std::vector<Frame>& frames) {
    Json list = Json::array();
    for (const Frame& frame : frames) {
      latest_time_ = unwrap_time(frame.decode_time);
      Json entry{{"data", write_data(frame.data)},
                 {"format", write_format(frame.format.get())},
                 {"time", convert_ticks(unwrap_time(frame.presentation_time))}};
      if (frame.sample_count > 0) {
        entry["duration"] = static_cast<double>(frame.sample_count) / frame.format->sample_rate;
      } else {
        entry["duration"] = convert_ticks(frame.duration);
        entry["decode_time"] = convert_ticks(*latest_time_);
        entry["is_keyframe"] = frame.is_keyframe;
      }
      if (!frame.entry_data.empty()) entry["entry_data"] = write_data(frame.entry_data);
      for (const Bytes& picture : frame.lead_in) entry["lead_in"].push_back(write_data(picture));
      list.push_back(std::move(entry));
    }
    return list;
  }

  Json write_time(std::optional<Ticks> time) {
    if (!latest_time_) latest_time_ = time;
    return time ? Json(convert_ticks(unwrap_time(*time))) : Json();
  }

  Json write_cue(const SpliceCue& cue) {
    return {{"data", write_data(cue.section)},
            {"time", write_time(cue.time)},
            {"command_type", cue.command_type},
            {"event_id", cue.event_id ? Json(*cue.event_id) : Json()},
            {"is_canceled", cue.is_canceled},
            {"is_out_of_network", cue.is_out_of_network},
            {"duration_s", cue.duration ? Json(convert_ticks(*cue.duration)) : Json()}};
  }

  Bytes finish_record(Json description) {
    description["formats"] = std::move(format_list_);
    const std::string text = description.dump();
    Bytes record = BitWriter().write_bits(32, text.size()).write_bits(32, data_size_).take_bytes();
    record.reserve(record.size() + text.size() + data_size_);
    record.insert(record.end(), text.begin(), text.end());
    for (const ByteView piece : pieces_) append_bytes(record, piece);
    return record;
  }

 private:
  [[nodiscard]] Ticks unwrap_time(Ticks time) const {
    return latest_time_ ? *latest_time_ + subtract_timestamps(time, *latest_time_) : time;
  }

  // Returns its start and end offsets.
  Json write_data(ByteView data) {
    pieces_.push_back(data);
    data_size_ += data.size();
    return Json::array({data_size_ - data.size(), data_size_});
  }

  // Returns its index.
  std::size_t write_format(const TrackFormat* format) {
    const auto [entry, is_new] = format_indexes_.emplace(format, format_list_.size());
    if (is_new) {
      format_list_.push_back({{"codec", format->codec},
                              {"configuration", format->configuration},
                              {"width", format->width},
                              {"height", format->height},
                              {"pixel_aspect_ratio", format->pixel_aspect_ratio},
                              {"sample_rate", format->sample_rate},
                              {"channel_count", format->channel_count}});
    }
    return entry->second;
  }

  std::optional<Ticks>& latest_time_;
  std::vector<ByteView> pieces_;
  std::size_t data_size_ = 0;
  std::map<const TrackFormat*, std::size_t> format_indexes_;
  Json format_list_ = Json::array();
};

}  // namespace

Bytes BrowserFeed::make_record(const PlayerSegment& segment, TimePoint now) {
  const DemuxedSegment frames = demuxer_.read_segment(segment);
  RecordWriter writer(latest_time_);
  Json description{
      {"number", segment.number},
      {"duration_ms", segment.duration / 1ms},
      {"starts_with_keyframe", segment.flags.starts_with_keyframe && !segment.flags.is_video_paused},
      {"is_break", frames.is_break},
      {"is_end", segment.flags.is_end_of_stream},
      {"video_codec", frames.video_codec},
      {"unplayable_video", frames.unplayable_video},
      {"video_frames_before_break", writer.write_frames(frames.video_frames_before_break)},
      {"video_frames", writer.write_frames(frames.video_frames)},
      {"omitted_video_duration", convert_ticks(frames.omitted_video_duration)},
      {"continues_video", frames.is_break && !frames.video_frames.empty() && !frames.video_frames[0].is_keyframe},
      {"start_time", writer.write_time(frames.start_time)},
      {"audio_tracks", Json::array()},
      {"cues", Json::array()}};
  if (segment.deadline != kNever) {
    description["time_to_presentation_ms"] = to_milliseconds(segment.deadline - now);
    description["live_delay_ms"] = to_milliseconds(segment.deadline - segment.local_ingest_time);
  }
  if (const std::optional<Commit>& commit = segment.commit)
    description["program_time_ms"] = (commit->descriptor.ingest_time - commit->ingest_delay).time_since_epoch() / 1ms;
  for (const AudioTrack& track : frames.audio_tracks) {
    description["audio_tracks"].push_back({{"id", track.stream.pid},
                                           {"codec", track.stream.codec_name},
                                           {"language", track.language},
                                           {"is_active", track.is_active},
                                           {"is_scrambled", track.is_scrambled},
                                           {"frames", writer.write_frames(track.frames)}});
  }
  for (const SpliceCue& cue : frames.cues) description["cues"].push_back(writer.write_cue(cue));
  return writer.finish_record(std::move(description));
}

}  // namespace braidcast
