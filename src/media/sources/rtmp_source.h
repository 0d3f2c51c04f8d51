#pragma once

#include <memory>

#include "media/sources/input_url.h"
#include "media/sources/source.h"

namespace braidcast {

// Listens for encoders that publish to the application and stream key of `url`, and remuxes their streams to MPEG-TS.
std::unique_ptr<Source> open_rtmp_source(const InputUrl& url, SourceContext context);

}  // namespace braidcast
