// Splits segments of MPEG-TS into the frames of one program: one video track, all audio tracks and the SCTE-35 cues.
// It performs no I/O, and runs in `watch` and in the browser. See journal/media-path.md.
#pragma once

#include "media/demux/audio_parser.h"
#include "media/demux/splice_parser.h"
#include "media/demux/track_selector.h"
#include "media/demux/video_parser.h"

namespace braidcast {

struct AudioTrack {
  ElementaryStream stream;
  std::string language;    // By ISO 639-2, or empty.
  bool is_active = false;  // It has had packets recently.
  bool is_scrambled = false;
  std::vector<Frame> frames;
};

struct DemuxedSegment {
  // Its timestamps are unrelated to earlier ones. Its video starts with a keyframe, or continues the previous pictures.
  bool is_break = false;
  std::optional<Ticks> start_time;  // The first decoding time of its video, or else of its audio.
  std::vector<Frame> video_frames_before_break;
  std::vector<Frame> video_frames;
  Ticks omitted_video_duration = 0;  // Of the pictures that cannot be decoded, for lack of a keyframe.
  std::string_view video_codec;      // Empty if no video is selected.
  std::string_view unplayable_video;
  std::vector<AudioTrack> audio_tracks;
  std::vector<SpliceCue> cues;
};

class Demuxer {
 public:
  // `video_codec_names` are those that the browser decodes, as in ElementaryStream.
  explicit Demuxer(std::vector<std::string> video_codec_names);

  // Pass segments in order.
  DemuxedSegment read_segment(const PlayerSegment& segment);

 private:
  struct VideoTrack {
    std::uint16_t program_number = 0;
    ElementaryStream stream;
    VideoParser parser{stream.codec_name};
    bool has_frames = false;  // Since the latest break.

    std::vector<Frame> read_frames(const PlayerSegment& segment);
  };
  struct AudioEntry {
    Bytes pmt_entry;
    AudioParser parser;
  };

  void read_video(const PlayerSegment& segment, const TrackSelection& selection, DemuxedSegment& result);
  AudioTrack read_audio(const PlayerSegment& segment, const ElementaryStream& stream, const Bytes& pmt_entry);

  TrackSelector selector_;
  VideoTrack video_;
  VideoTrack next_video_;                      // It replaces `video_` at its first keyframe.
  std::map<std::uint16_t, AudioEntry> audio_;  // This and the next are by PID.
  std::map<std::uint16_t, SpliceParser> splice_parsers_;
};

}  // namespace braidcast
