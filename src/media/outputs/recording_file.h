#pragma once

#include <string>

#include "common/file_descriptor.h"

namespace braidcast {

// Opens `path` for appending, and creates it if necessary. Throws a UserError that calls it `name` if it is a regular
// file that holds anything but MPEG-TS, or that another viewer is writing.
FileDescriptor open_recording(const std::string& path, const std::string& name);

// Completes the packet at which a crash cut off a recording, so that what follows is aligned. Returns 0 or errno.
int pad_partial_packet(int descriptor);

}  // namespace braidcast
