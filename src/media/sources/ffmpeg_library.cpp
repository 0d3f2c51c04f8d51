#include "media/sources/ffmpeg_library.h"

#include <dlfcn.h>

#include <array>

#include "common/error.h"

namespace braidcast {

void* FfmpegLibrary::find_symbol(const char* name) {
  static void* const handle = dlopen("libavformat.so." AV_STRINGIFY(LIBAVFORMAT_VERSION_MAJOR), RTLD_NOW);
  void* symbol = handle == nullptr ? nullptr : dlsym(handle, name);
  if (symbol == nullptr) {
    throw UserError("an rtmp:// input needs {} of FFmpeg; install the package libavformat{}", name,
                    LIBAVFORMAT_VERSION_MAJOR);
  }
  return symbol;
}

const FfmpegLibrary& FfmpegLibrary::get_instance() {
  static const FfmpegLibrary library;
  return library;
}

std::string FfmpegLibrary::format_error(int error) const {
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  av_strerror(error, text.data(), text.size());
  return text.data();
}

}  // namespace braidcast
