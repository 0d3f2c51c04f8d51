#pragma once

extern "C" {
#include <libavformat/avformat.h>
}

#include <string>

namespace braidcast {

// FFmpeg's libavformat. It is loaded on first use, because it brings over a hundred shared libraries that no other
// role or input needs.
class FfmpegLibrary {
  [[nodiscard]] static void* find_symbol(const char* name);

 public:
  // Throws UserError if it is not installed.
  static const FfmpegLibrary& get_instance();

  [[nodiscard]] std::string format_error(int error) const;

// NOLINTNEXTLINE(bugprone-macro-parentheses): `name` is declared.
#define BRAIDCAST_FFMPEG_FUNCTION(name) decltype(&::name) name = reinterpret_cast<decltype(&::name)>(find_symbol(#name))
  BRAIDCAST_FFMPEG_FUNCTION(av_dict_free);
  BRAIDCAST_FFMPEG_FUNCTION(av_dict_parse_string);
  BRAIDCAST_FFMPEG_FUNCTION(av_find_input_format);
  BRAIDCAST_FFMPEG_FUNCTION(av_free);
  BRAIDCAST_FFMPEG_FUNCTION(av_log_set_callback);
  BRAIDCAST_FFMPEG_FUNCTION(av_packet_alloc);
  BRAIDCAST_FFMPEG_FUNCTION(av_packet_free);
  BRAIDCAST_FFMPEG_FUNCTION(av_packet_rescale_ts);
  BRAIDCAST_FFMPEG_FUNCTION(av_packet_unref);
  BRAIDCAST_FFMPEG_FUNCTION(av_read_frame);
  BRAIDCAST_FFMPEG_FUNCTION(av_strerror);
  BRAIDCAST_FFMPEG_FUNCTION(av_write_frame);
  BRAIDCAST_FFMPEG_FUNCTION(av_write_trailer);
  BRAIDCAST_FFMPEG_FUNCTION(avcodec_get_name);
  BRAIDCAST_FFMPEG_FUNCTION(avcodec_parameters_copy);
  BRAIDCAST_FFMPEG_FUNCTION(avformat_alloc_context);
  BRAIDCAST_FFMPEG_FUNCTION(avformat_alloc_output_context2);
  BRAIDCAST_FFMPEG_FUNCTION(avformat_close_input);
  BRAIDCAST_FFMPEG_FUNCTION(avformat_find_stream_info);
  BRAIDCAST_FFMPEG_FUNCTION(avformat_free_context);
  BRAIDCAST_FFMPEG_FUNCTION(avformat_new_stream);
  BRAIDCAST_FFMPEG_FUNCTION(avformat_open_input);
  BRAIDCAST_FFMPEG_FUNCTION(avformat_write_header);
  BRAIDCAST_FFMPEG_FUNCTION(avio_close);
  BRAIDCAST_FFMPEG_FUNCTION(avio_close_dyn_buf);
  BRAIDCAST_FFMPEG_FUNCTION(avio_open2);
  BRAIDCAST_FFMPEG_FUNCTION(avio_open_dyn_buf);
#undef BRAIDCAST_FFMPEG_FUNCTION
};

// Owns an AVDictionary.
class FfmpegOptions {
 public:
  // `text` is NAME=VALUE[,NAME=VALUE...].
  explicit FfmpegOptions(const std::string& text) {
    FfmpegLibrary::get_instance().av_dict_parse_string(&dictionary_, text.c_str(), "=", ",", 0);
  }
  FfmpegOptions(const FfmpegOptions&) = delete;
  FfmpegOptions& operator=(const FfmpegOptions&) = delete;
  ~FfmpegOptions() { FfmpegLibrary::get_instance().av_dict_free(&dictionary_); }

  AVDictionary** get_pointer() { return &dictionary_; }

 private:
  AVDictionary* dictionary_ = nullptr;
};

}  // namespace braidcast
