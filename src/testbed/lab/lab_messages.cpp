#include "testbed/lab/lab_messages.h"

#include <cereal/archives/portable_binary.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/vector.hpp>
#include <sstream>

#include "common/error.h"

namespace {

struct BoundedInputArchive : cereal::PortableBinaryInputArchive {
  BoundedInputArchive(std::istream& stream, std::size_t size) : PortableBinaryInputArchive(stream), input_size(size) {}
  std::size_t input_size;
};

}  // namespace

namespace cereal {

// cereal calls this after it has read a container's size, and before it allocates the elements.
template <>
void epilogue(PortableBinaryInputArchive& archive, const SizeTag<size_type&>& tag) {
  const std::size_t input_size = dynamic_cast<BoundedInputArchive&>(archive).input_size;
  if (tag.size > input_size) throw Exception(fmt::format("{} elements do not fit in {} bytes", tag.size, input_size));
}

// cereal's own would copy any byte into the bool.
template <>
void load(PortableBinaryInputArchive& archive, bool& value) {
  std::uint8_t byte = 0;
  archive(byte);
  if (byte > 1) throw Exception(fmt::format("a flag is {}; expected 0 or 1", byte));
  value = byte == 1;
}

}  // namespace cereal

namespace braidcast {

// The structured binding fails to compile if a field is missing from the list.
#define BRAIDCAST_SERIALIZE(Type, ...)                                                                              \
  template <typename Archive>                                                                                       \
  void serialize(Archive& archive, std::type_identity_t<Type>& value) { /* NOLINT(readability-identifier-naming) */ \
    auto& [__VA_ARGS__] = value;                                                                                    \
    archive(__VA_ARGS__);                                                                                           \
  }

// Omits `announced_media`, which is empty in a lab run.
template <typename Archive>
void serialize(Archive& archive, RunRecords& value) {  // NOLINT(readability-identifier-naming)
  auto& [publishers, seeders, viewers, faults, contents, group_totals, violations, announced_media] = value;
  archive(publishers, seeders, viewers, faults, contents, group_totals, violations);
}

BRAIDCAST_SERIALIZE(DataRate, bytes_per_second)
BRAIDCAST_SERIALIZE(Endpoint, address, port, transport)
BRAIDCAST_SERIALIZE(Violation, time, promise, detail, impossibility)
BRAIDCAST_SERIALIZE(ViolationLog, counts, impossible_counts, examples)
BRAIDCAST_SERIALIZE(MediaRange, start_time, end_time, encoder, is_keyframe)
BRAIDCAST_SERIALIZE(NumberedSegmentRecord, segment, epoch, previous_epoch_last_segment, media, publish_time,
                    media_sha256, size_bytes, number_time, signed_ingest_time)
BRAIDCAST_SERIALIZE(PublisherRecord, segments, sent_bytes, index, finish_time, input_ranges, stream_index)
BRAIDCAST_SERIALIZE(SeederProfile, index, group_index, endpoint, upload_cap, uplink_rate, loss, rtt)
BRAIDCAST_SERIALIZE(HoldingRecord, segment, start_time, end_time, stream_index)
BRAIDCAST_SERIALIZE(SeederRecord, profile, start_time, end_time, holdings, audit_count, refuted_claim_count,
                    sent_kilobytes, sent_bytes_by_peer_group, remote_packet_counts)
BRAIDCAST_SERIALIZE(ViewerProfile, index, group_index, downlink_rate, loss, rtt, tcp_flow_count, path_loss, path_rtt,
                    stream_index, follows_switch, releases_early)
BRAIDCAST_SERIALIZE(SegmentRun, first, count)
BRAIDCAST_SERIALIZE(KnownSegment, segment, learn_time)
BRAIDCAST_SERIALIZE(SkipRecord, segment, report_time, reason, duration, previous_played_segment)
BRAIDCAST_SERIALIZE(GapRecord, segment, min_duration, max_duration, previous_played_segment)
BRAIDCAST_SERIALIZE(LiveDelayRecord, time, live_delay)
BRAIDCAST_SERIALIZE(SenderSpan, sender, first_time, last_time, reassign_time, packet_count)
BRAIDCAST_SERIALIZE(TraceSample, start_time, sender, packet_count)
BRAIDCAST_SERIALIZE(ViewerRecord, profile, join_time, end_time, planned_end_time, first_play_time, first_preroll_time,
                    continues_preroll, last_send_time, known_segments, played_runs, skips, gaps, live_delays,
                    sender_spans, trace, stall_duration, sender_change_count, tcp_share_ratio)
BRAIDCAST_SERIALIZE(GroupTotals, played_bytes, offered_bytes, active_sender_counts, live_delay_counts)
BRAIDCAST_SERIALIZE(PlayedContentRecord, segment, epoch, media_sha256, earliest_play_time, latest_play_time, play_count,
                    late_play_count, previous_epoch_last_segment, estimated_deadline, media, target_duration,
                    is_end_of_stream, stream_index)
BRAIDCAST_SERIALIZE(FaultRecord, start_time, end_time, role, index, effect, link_rate, loss, process_state,
                    corrupt_ratio, rtt, site_index, stream_index)
BRAIDCAST_SERIALIZE(TimeInterval, start_time, end_time)
BRAIDCAST_SERIALIZE(ScenarioOverrides, seed, scale, duration_s, policy)
BRAIDCAST_SERIALIZE(LinkProfile, uplink, downlink, queue_limit, downlink_queue_type, loss_ratio, loss_burst_packets,
                    rtt, jitter, reorder_ratio, duplicate_ratio)
BRAIDCAST_SERIALIZE(NodeCondition, link, is_partitioned, is_isolated_from_publisher, corrupt_ratio, is_split,
                    has_lost_feed)
BRAIDCAST_SERIALIZE(LabPlan, scenario_name, scenario_text, trace_texts, overrides, hosts, host_count, host_index,
                    base_port, has_dedicated_publisher, start_unix_time, clock_tolerance, poll_interval,
                    packets_per_datagram, hashes_all_packets, is_verbose)
BRAIDCAST_SERIALIZE(PublisherState, epoch, checkpoint)
BRAIDCAST_SERIALIZE(WorkerCommand, kind, node, condition, bootstrap_seeders, restart_time, start_time, publisher_state)
BRAIDCAST_SERIALIZE(ProcessUsage, role, cpu_time, peak_memory_bytes, max_timer_lateness, socket_drop_count, sent_bytes,
                    received_bytes, remote_received_bytes, remote_activity)
BRAIDCAST_SERIALIZE(WorkerSnapshot, records, usage, publisher_state)
BRAIDCAST_SERIALIZE(HostRecords, plan, is_complete, end_time, records, processes, cpu_utilization, failures,
                    unheard_host_count, columns)

template <typename Message>
std::string serialize_message(const Message& message) {
  std::ostringstream stream;
  cereal::PortableBinaryOutputArchive{stream}(message);
  return std::move(stream).str();
}

template <typename Message>
Message deserialize_message(const std::string& bytes) {
  std::istringstream stream(bytes);
  Message message;
  try {
    BoundedInputArchive{stream, bytes.size()}(message);
  } catch (const std::exception& error) {
    throw UserError("the records are damaged or from another version: {}", error.what());
  }
  return message;
}

template std::string serialize_message(const LabPlan&);
template std::string serialize_message(const WorkerCommand&);
template std::string serialize_message(const WorkerSnapshot&);
template std::string serialize_message(const HostRecords&);
template LabPlan deserialize_message(const std::string&);
template WorkerCommand deserialize_message(const std::string&);
template WorkerSnapshot deserialize_message(const std::string&);
template HostRecords deserialize_message(const std::string&);

}  // namespace braidcast
