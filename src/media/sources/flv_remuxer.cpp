#include "media/sources/flv_remuxer.h"

#include <absl/cleanup/cleanup.h>

#include <map>
#include <utility>

#include "common/error.h"

namespace braidcast {
namespace {

// The analysis ends as soon as video and audio have both appeared. Its frames are kept.
constexpr const char* kDemuxerOptions = "analyzeduration=1000000,fpsprobesize=0";
// The PCR precedes the timestamps as in the ffmpeg program. Audio frames do not wait for each other.
constexpr const char* kMuxerOptions = "max_delay=700000,pes_payload_size=0";

void check_result(int result) {
  if (result < 0) throw UserError("its stream is unreadable: {}", FfmpegLibrary::get_instance().format_error(result));
}

// Returns the new streams by the index of their originals.
std::map<int, AVStream*> copy_streams(const AVFormatContext& demuxer, AVFormatContext& muxer) {
  const FfmpegLibrary& ffmpeg = FfmpegLibrary::get_instance();
  std::map<int, AVStream*> streams;
  for (const AVMediaType type : {AVMEDIA_TYPE_VIDEO, AVMEDIA_TYPE_AUDIO}) {
    for (const AVStream* original : std::span(demuxer.streams, demuxer.nb_streams)) {
      if (original->codecpar->codec_type != type) continue;
      const AVCodecID codec = original->codecpar->codec_id;
      if (codec != AV_CODEC_ID_H264 && codec != AV_CODEC_ID_AAC && codec != AV_CODEC_ID_MP3)
        throw UserError("its codec is {}; expected H.264, AAC or MP3", ffmpeg.avcodec_get_name(codec));
      AVStream* stream = ffmpeg.avformat_new_stream(&muxer, nullptr);
      if (stream == nullptr) throw std::bad_alloc();
      check_result(ffmpeg.avcodec_parameters_copy(stream->codecpar, original->codecpar));
      streams[original->index] = stream;
    }
  }
  return streams;
}

}  // namespace

void remux_flv(AVIOContext& input, const std::function<void(Bytes)>& handle_packets) {
  const FfmpegLibrary& ffmpeg = FfmpegLibrary::get_instance();
  AVFormatContext* demuxer = ffmpeg.avformat_alloc_context();
  AVFormatContext* muxer = nullptr;
  AVPacket* packet = ffmpeg.av_packet_alloc();
  const absl::Cleanup cleanup = [&] {
    ffmpeg.av_packet_free(&packet);
    ffmpeg.avformat_free_context(muxer);
    ffmpeg.avformat_close_input(&demuxer);
  };
  if (demuxer == nullptr || packet == nullptr) throw std::bad_alloc();
  demuxer->pb = &input;
  check_result(ffmpeg.avformat_open_input(&demuxer, "", ffmpeg.av_find_input_format("live_flv"),
                                          FfmpegOptions(kDemuxerOptions).get_pointer()));
  check_result(ffmpeg.avformat_find_stream_info(demuxer, nullptr));
  check_result(ffmpeg.avformat_alloc_output_context2(&muxer, nullptr, "mpegts", nullptr));
  const std::map<int, AVStream*> streams = copy_streams(*demuxer, *muxer);

  const auto capture_output = [&](const auto& write_output) {
    check_result(ffmpeg.avio_open_dyn_buf(&muxer->pb));
    const int result = write_output();
    std::uint8_t* data = nullptr;
    const int size = ffmpeg.avio_close_dyn_buf(std::exchange(muxer->pb, nullptr), &data);
    Bytes packets(data, data + size);
    ffmpeg.av_free(data);
    check_result(result);
    if (!packets.empty()) handle_packets(std::move(packets));
  };
  capture_output([&] { return ffmpeg.avformat_write_header(muxer, FfmpegOptions(kMuxerOptions).get_pointer()); });
  for (; ffmpeg.av_read_frame(demuxer, packet) >= 0; ffmpeg.av_packet_unref(packet)) {
    const AVStream& original = *demuxer->streams[packet->stream_index];
    const auto stream = streams.find(original.index);
    if (stream == streams.end()) {
      const AVMediaType type = original.codecpar->codec_type;
      if (type != AVMEDIA_TYPE_VIDEO && type != AVMEDIA_TYPE_AUDIO) continue;
      throw UserError("its video and audio begin over 1 s apart");
    }
    packet->stream_index = stream->second->index;
    ffmpeg.av_packet_rescale_ts(packet, original.time_base, stream->second->time_base);
    capture_output([&] { return ffmpeg.av_write_frame(muxer, packet); });
  }
  capture_output([&] { return ffmpeg.av_write_trailer(muxer); });
}

}  // namespace braidcast
