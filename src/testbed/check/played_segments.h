// Reconstructs the stream from viewers' records alone, as `load` must.
#pragma once

#include "testbed/check/segment_table.h"

namespace braidcast {

// Each number that any viewer played, in ascending order. The media of a new timeline follows that of the previous one.
std::vector<StreamSegment> list_played_segments(const CheckConfig& config, const RunRecords& records);

// The media of `played_segments`, each byte once, and segments of about 1 s for all that nobody played. The encoder is
// taken to run until a viewer plays the end of the stream.
std::vector<StreamSegment> infer_source_segments(const RunRecords& records,
                                                 const std::vector<StreamSegment>& played_segments);

}  // namespace braidcast
