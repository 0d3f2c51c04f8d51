// What `sim` and `lab` give to a publisher process at its start.
#pragma once

#include "publisher/publisher.h"
#include "testbed/scenario/publisher_feed.h"
#include "testbed/scenario/world.h"

namespace braidcast {

// The caller adds the entropy, the clock and the seeders. The publisher loads and saves `state`, which must outlive it.
PublisherConfig make_publisher_config(const World& world, NodeIndex node, const SourceStream& source,
                                      PublisherState& state);
// `source` must outlive the result.
std::unique_ptr<ScenarioInput> create_input(const SourceStream& source, const PublisherFeed::Settings& settings);

}  // namespace braidcast
