#include "media/sources/rtmp/flv_remuxer.h"

#include <utility>

#include "media/sources/rtmp/flv_tag.h"

namespace braidcast {
namespace {

using AudioCodec = TsMuxer::AudioCodec;

constexpr std::uint32_t kMaxProbeDurationMs = 1000;
constexpr std::size_t kMaxProbeFrameCount = 120;
// A damaged header can look like another codec, but only a real one recurs. Each tag in an unsupported format adds the
// penalty to a score, and each other tag subtracts 1.
constexpr int kUnsupportedPenalty = 50;
constexpr int kMaxUnsupportedScore = 5 * kUnsupportedPenalty;

// A tag need not begin with a frame header, whose ID bit tells MPEG-1 from the lower rates of MPEG-2.
AudioCodec identify_mp3_version(ByteView payload, AudioCodec previous_codec) {
  if (previous_codec >= AudioCodec::kMpeg1) return previous_codec;
  const bool has_header = payload.size() >= 2 && payload[0] == 0xFF && payload[1] >= 0xE0;
  return has_header && (payload[1] & 0x08) == 0 ? AudioCodec::kMpeg2 : AudioCodec::kMpeg1;
}

}  // namespace

std::optional<std::string> FlvRemuxer::append_tag(const RtmpMessage& tag) {
  if (tag.type == RtmpType::kData) {
    try {
      // A relay sends audio at once, but video only from the next keyframe.
      program_.has_video |= announces_video(tag.body);
    } catch (const MalformedInputError&) {  // The media does not depend on it.
    }
    return std::nullopt;
  }
  const bool is_video = tag.type == RtmpType::kVideo;
  Track& track = is_video ? video_ : audio_;
  const auto discard_tag = [&](const UserError& error) {
    // While a track stays unreadable, the other one continues without further gaps.
    has_loss_ |= track.has_frames && ++track.discarded_count == 1;
    if (is_video) picture_timestamp_ms_.reset();
    return fmt::format("a damaged {} tag: {}", is_video ? "video" : "audio", error.what());
  };
  try {
    std::optional<TsMuxer::Frame> frame = is_video ? read_video_tag(tag) : read_audio_tag(tag);
    unsupported_score_ = std::max(unsupported_score_ - 1, 0);
    if (!frame) return std::nullopt;
    has_loss_ |= track.discarded_count > 1;  // The first gap may have ended before the last of them.
    track = {.has_frames = true};
    queue_frame(std::move(*frame));
    return std::nullopt;
  } catch (const UnsupportedTagError& error) {
    unsupported_score_ += kUnsupportedPenalty;
    if (!track.has_frames || unsupported_score_ > kMaxUnsupportedScore) throw;
    return discard_tag(error);
  } catch (const MalformedInputError& error) {
    return discard_tag(error);
  }
}

std::optional<FlvRemuxer::Run> FlvRemuxer::take_run() {
  if (is_probing_ || queue_.empty()) return std::nullopt;
  const QueuedFrame entry = std::move(queue_.front());
  queue_.pop_front();
  return Run{muxer_.write_frame(entry.program, entry.frame), entry.follows_loss};
}

std::optional<TsMuxer::Frame> FlvRemuxer::read_video_tag(const RtmpMessage& tag) {
  const FlvTag video = parse_video_tag(tag.body);
  std::optional<AvcConverter::AccessUnit> unit;
  if (video.kind == FlvTag::Kind::kSequenceHeader) avc_converter_.read_sequence_header(video.payload);
  if (video.kind == FlvTag::Kind::kFrame)
    unit = avc_converter_.convert_frame(video.payload, video.is_keyframe, picture_timestamp_ms_ == tag.timestamp_ms);
  program_.has_video |= avc_converter_.has_parameter_sets();
  if (!unit) return std::nullopt;
  picture_timestamp_ms_ = tag.timestamp_ms;
  return TsMuxer::Frame{true,
                        tag.timestamp_ms,
                        video.composition_offset_ms,
                        std::move(unit->data),
                        unit->is_entry_point,
                        unit->continues_picture};
}

std::optional<TsMuxer::Frame> FlvRemuxer::read_audio_tag(const RtmpMessage& tag) {
  const FlvTag audio = parse_audio_tag(tag.body);
  if (audio.kind == FlvTag::Kind::kOther) return std::nullopt;
  if (audio.kind == FlvTag::Kind::kSequenceHeader) {
    adts_converter_.read_sequence_header(audio.payload);
    program_.audio_codec = AudioCodec::kAac;
    return std::nullopt;
  }
  if (audio.payload.size() > TsMuxer::kMaxAudioFrameSize)
    throw MalformedInputError("it has {} bytes; expected at most {}", audio.payload.size(),
                              TsMuxer::kMaxAudioFrameSize);
  Bytes data =
      audio.is_mp3 ? Bytes(audio.payload.begin(), audio.payload.end()) : adts_converter_.convert_frame(audio.payload);
  program_.audio_codec = audio.is_mp3 ? identify_mp3_version(audio.payload, program_.audio_codec) : AudioCodec::kAac;
  return TsMuxer::Frame{.timestamp_ms = tag.timestamp_ms, .data = std::move(data)};
}

void FlvRemuxer::queue_frame(TsMuxer::Frame frame) {
  queue_.push_back({std::move(frame), program_, std::exchange(has_loss_, false)});
  if (!is_probing_) return;
  for (QueuedFrame& entry : queue_) {
    entry.program.has_video = program_.has_video;
    if (entry.frame.is_video) entry.program.audio_codec = program_.audio_codec;
  }
  const std::uint32_t duration_ms = queue_.back().frame.timestamp_ms - queue_.front().frame.timestamp_ms;
  is_probing_ = (!program_.has_video || program_.audio_codec == AudioCodec::kNone) &&
                duration_ms < kMaxProbeDurationMs && queue_.size() < kMaxProbeFrameCount;
}

}  // namespace braidcast
