// Which stream each viewer watches at each time. It follows from the seed alone.
#pragma once

#include "testbed/scenario/world.h"

namespace braidcast {

struct StreamChoice {
  int stream_index = 0;
  Duration start_time{};                // The viewer's join, or a switch.
  Duration end_time = Duration::max();  // The next switch.
};

// In the order of time. The first begins at the viewer's join.
std::vector<StreamChoice> list_stream_choices(const World& world, NodeIndex viewer);
// The one in effect at `time`.
StreamChoice find_stream_choice(const World& world, NodeIndex viewer, Duration time);

}  // namespace braidcast
