#pragma once

#include "media/ts/program_tracker.h"

namespace braidcast {

// Gives each decoder audio of one format: profile, sample rate and channels. Browsers fail or stall if mpegts.js passes
// on a change.
class AudioFormatFilter {
 public:
  // Keeps only those PES packets of `audio` that have the format with which `media` ends. Returns whether the previous
  // segment ended with another.
  bool filter_packets(Bytes& media, const ElementaryStream& audio);

 private:
  std::uint32_t format_ = 0;  // Bits of a frame header, or 0 while unknown.
};

}  // namespace braidcast
