#include "testbed/scenario/publisher_setup.h"

#include "protocol/wire.h"
#include "testbed/scenario/file_feed.h"

namespace braidcast {
namespace {

void attach_state(PublisherState& state, PublisherConfig& config) {
  config.saved_epoch = state.epoch;
  config.save_epoch = [&state](SegmentNumber epoch) { state.epoch = epoch; };
  if (WireReader reader(state.checkpoint); !state.checkpoint.empty()) config.checkpoint = reader.read_commit();
  config.save_checkpoint = [&state](const Commit& commit) {
    ByteArray<kMaxCommitSize> buffer{};
    WireWriter writer(buffer);
    writer.write_commit(commit);
    state.checkpoint.assign(writer.get_written().begin(), writer.get_written().end());
  };
}

}  // namespace

PublisherConfig make_publisher_config(const World& world, NodeIndex node, const SourceStream& source,
                                      PublisherState& state) {
  const NodeProfile& profile = world.get_node(node);
  const PublisherSettings& settings = world.get_streams()[profile.stream_index].publisher;
  PublisherConfig config{.key = world.derive_stream_key(profile.stream_index),
                         .upload_cap = profile.upload_cap,
                         .is_standby = profile.group_index > 0,
                         .live_delay = world.get_live_delay(),
                         .segment_duration = source.get_segment_duration(),
                         .is_input_finite = source.is_file()};
  if (source.is_file()) {
    config.file = {.fingerprint = 1,
                   .size = static_cast<std::uint64_t>(source.get_segment_offset(source.get_segment_count()))};
  }
  if (settings.declares_feed_delay && !settings.has_independent_encoders) {
    config.feed_delay =
        source.get_feed_delay(profile.group_index) - std::min(source.get_feed_delay(0), source.get_feed_delay(1));
  }
  if (settings.keeps_state) attach_state(state, config);
  return config;
}

std::unique_ptr<ScenarioInput> create_input(const SourceStream& source, const PublisherFeed::Settings& settings) {
  if (source.is_file()) return std::make_unique<FileFeed>(source, settings.start_time);
  return std::make_unique<PublisherFeed>(source, settings);
}

}  // namespace braidcast
