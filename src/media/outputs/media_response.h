#pragma once

#include "media/player_segment.h"
#include "runtime/http/http_message.h"

namespace braidcast {

inline constexpr const char* kTransportStreamType = "video/mp2t";
inline constexpr const char* kPlaylistType = "application/vnd.apple.mpegurl";

// Returns an error if there are no `pieces`.
inline HttpResponse make_media_segment_response(std::vector<SharedBytes> pieces) {
  if (pieces.empty()) return make_http_error(404, "the media segment is not in the live window");
  return {.headers = {{"Content-Type", kTransportStreamType}}, .body = std::move(pieces)};
}

}  // namespace braidcast
