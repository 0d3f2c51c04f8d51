#include "publisher/publisher.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/media_digest.h"
#include "publisher/feed_selection.h"

namespace braidcast {
namespace {

// The resolution of failure detection and takeover. Parts, acknowledgements and commits do not wait for it.
constexpr Duration kUpdateInterval = 50ms;
// Heartbeats without a fresh cookie do not end a silence, and a large pool sends thousands of them.
constexpr Duration kMinRenewalInterval = 10ms;
// Without input for this long, it tells the seeders, and a standby whose input continues takes over.
constexpr Duration kIdleDelay = kMaxFeedOffset + 100ms;
// Some viewers may use the default live delay, whatever the publisher is told.
constexpr Duration kMinSegmentLifetime = 4s;
// Seeders that start together with the publisher have registered by then.
constexpr Duration kShortageWarningDelay = 1s;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kMaxFeedDelay = 250ms;  // From the end of a segment. Then it measures its uplink.
constexpr Duration kBacklogDuration = 2s;  // After a takeover.
// A commit seems younger by a heartbeat's delay, which must not suppress a replay that starts right after an end.
constexpr Duration kMaxCommitAgeError = 1s;

// Counts IP bytes. The pipeline of a standby has had no segment, and knows only a default rate.
std::optional<DataRate> compute_input_rate(const InputBuffer& buffer) {
  DataSize size;
  Duration duration{};
  for (const InputSegment& segment : buffer.get_segments()) {
    if (!segment.is_finished()) continue;
    size += kMaxIpPacketSize * compute_packet_count(segment.media.size());
    duration += segment.duration;
  }
  return duration >= 1s ? std::optional(size / duration) : std::nullopt;
}

}  // namespace

Publisher::Publisher(const PublisherConfig& config, NodeOutput& output)
    : input_config_{derive_digest_key(derive_content_secret(config.key)),
                    std::max(config.live_delay, kMinSegmentLifetime),
                    config.unix_time_offset,
                    config.is_input_finite,
                    config.file,
                    config.is_standby,
                    config.broadcast_id,
                    config.feed_delay},
      clock_offset_(config.unix_time_offset),
      output_(output),
      signer_(derive_signer(config.key)),
      control_key_(derive_control_key(derive_seeder_key(config.key))),
      delivery_meter_(config.entropy, output),
      server_({.key = derive_seeder_key(config.key),
               .entropy = derive_secret(config.entropy, "server"),
               .upload_cap = config.upload_cap,
               .accepts_viewers = false,
               .unix_time_offset = config.unix_time_offset,
               .process_id = derive_random_seed(config.entropy, "process ID")},
              delivery_meter_),
      revocations_(derive_seeder_key(config.key), config.upload_cap, config.revocation_storage, config.entropy,
                   std::bind_front(&Server::send_message, &server_)),
      registry_({config.entropy, config.upload_cap, clock_offset_}, signer_),
      uplink_(control_key_, config.upload_cap, delivery_meter_, server_, registry_),
      handover_(static_cast<StandbyId>(derive_random_seed(config.entropy, "standby ID"))),
      epoch_controller_(
          {config.is_standby, handover_.get_own_id(), derive_random_seed(config.entropy, "epoch jitter"),
           config.saved_epoch, config.save_epoch, config.save_discontinuity_count, config.saved_end_segment,
           config.checkpoint, config.save_checkpoint, input_config_.max_segment_age, config.broadcast_id},
          signer_, registry_, signing_keys_),
      pipeline_(signer_, derive_content_secret(config.key), config.entropy, clock_offset_, config.segment_duration,
                config.saved_discontinuity_count, output),
      mirror_(derive_seeder_key(config.key), derive_secret(config.entropy, "mirror"), server_, sequencer_.get_tracker(),
              signing_keys_) {
  if (config.key.certificate)
    announcer_.emplace(config.key, config.entropy, config.advertised_endpoint, server_, output, signing_keys_)
        .set_seeders(config.seeders);
}

bool Publisher::is_ready() const {
  // The active publisher may have the seeders that a standby has lost.
  if (epoch_controller_.is_on_standby()) return true;
  return registry_.get_live_count() >= kMinHolderCount && get_epoch() != 0 && !sequencer_.is_retrying();
}

PublisherStatistics Publisher::get_statistics() const {
  const Commit* newest_commit = pipeline_.get_window().get_newest_commit();
  const bool has_holder_count = newest_commit != nullptr && newest_commit->descriptor.epoch == get_epoch();
  return {.epoch = get_epoch(),
          .is_on_standby = epoch_controller_.is_on_standby(),
          .has_input = input_.is_flowing(next_update_time_),
          .is_stalled = progress_.is_stalled(),
          .live_seeder_count = registry_.get_live_count() - registry_.get_lagging_count(),
          .fed_seeder_count = registry_.get_fed_count(),
          .quorum = registry_.get_quorum(),
          .newest_holder_count =
              has_holder_count ? std::optional(count_holders(newest_commit->descriptor.segment)) : std::nullopt,
          .published_count = published_count_,
          .unpublished_count = pipeline_.get_unpublished_count(),
          .stream_rate = pipeline_.get_window().get_media_rate(),
          .feed_problem = feed_problem_,
          .server = server_.get_statistics()};
}

void Publisher::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (announcer_ && has_message_type(datagram.payload, ControlType::kLeaseReply)) {
    announcer_->receive_reply(now, datagram);
  } else if (is_control_message(datagram.payload)) {
    if (!revocations_.receive_datagram(now, datagram)) receive_control_message(now, datagram);
  } else {
    // Each ignores the other's message types.
    server_.receive_datagram(now, datagram);
    mirror_.receive_datagram(now, datagram);
  }
}

void Publisher::process_timeouts(TimePoint now) {
  if (now >= next_update_time_) {
    start_time_ = std::min(start_time_, now);
    next_update_time_ = now + kUpdateInterval;
    if (epoch_controller_.is_on_standby()) standby_time_ = now;
    registry_.update_registrations(now, pipeline_.get_peak_stream_rate(), now - standby_time_ < kBacklogDuration);
    keep_connections(now);
    update_epoch(now);
    if (ready_time_ == kNever && is_ready()) ready_time_ = now;
    update_mirror(now);
    update_feed_problem();
    pipeline_.evict_segments(now);
    check_progress(now);
    commit_acknowledged_segments(now);  // A failure may have lowered the quorum.
    report_seeder_shortage(now);
    revocations_.send_due_messages(now, {}, {});
    if (announcer_) announcer_->renew_leases(now, registry_);
    finish_if_done(now);
  }
  mirror_.process_timeouts(now);
  server_.process_timeouts(now);
  uplink_.send_padding(now);
}

TimePoint Publisher::get_next_timeout() const {
  return std::min(
      {next_update_time_, mirror_.get_next_timeout(), server_.get_next_timeout(), uplink_.get_next_timeout()});
}

void Publisher::receive_control_message(TimePoint now, const Datagram& datagram) {
  MessageBuffer buffer;
  if (auto heartbeat = decode_control_message<Heartbeat>(datagram.payload)) {
    if (heartbeat->version != kProtocolVersion || !verify_mac(datagram.payload, control_key_)) {
      return refuse_heartbeat(now, datagram.source, *heartbeat);
    }
    keep_connections(now);
    const Duration queue_delay = now - std::min(datagram.arrival_time, now);
    registry_.record_queue_delay(now, queue_delay);
    if (registry_.is_stale(now, datagram.source, *heartbeat)) return;
    // After a pause of this process, the commit is older than the heartbeat says, and another epoch may have begun.
    if (auto& age = heartbeat->newest_commit_age) *age += queue_delay;
    if (queue_delay > kFastHeartbeatInterval) heartbeat->is_epoch_stopped = false;
    HeartbeatReply reply = handle_heartbeat(now, datagram.source, *heartbeat, false);
    registry_.add_directory_update(*heartbeat, false, reply);
    server_.send_message(now, datagram.source, encode_message(reply, control_key_, buffer));
  } else if (const auto probe = authenticate_control_message<UplinkProbe>(datagram.payload, control_key_)) {
    uplink_.receive_message(now, datagram.source, *probe);
  } else if (const auto notice = authenticate_control_message<Notice>(datagram.payload, control_key_)) {
    StreamTracker& tracker = sequencer_.get_tracker();
    const std::optional<Commit>& commit = notice->commit;
    if (commit && commit->flags.is_end_of_stream && now < next_final_request_time_ + kMaxReplyAge &&
        !tracker.get_records().contains(commit->descriptor.segment) && epoch_controller_.verify_commit(*commit))
      tracker.add_commit(*commit);
  } else if (auto relay = authenticate_control_message<Relay>(datagram.payload, control_key_)) {
    const auto relayed_heartbeat = authenticate_control_message<Heartbeat>(relay->message, control_key_);
    if (!relayed_heartbeat || relayed_heartbeat->version != kProtocolVersion) return;
    HeartbeatReply reply = handle_heartbeat(now, relay->seeder, *relayed_heartbeat, true);
    registry_.add_directory_update(*relayed_heartbeat, true, reply);
    const ByteView message = encode_message(reply, control_key_, buffer);
    const Relay answer{.seeder = relay->seeder, .message = {message.begin(), message.end()}};
    server_.send_message(now, datagram.source, encode_message(answer, control_key_, buffer));
  }
}

void Publisher::refuse_heartbeat(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat) {
  MessageBuffer buffer;
  // A seeder of another version would take this for a wrong key. The Refusal of its Hello names the cause.
  const bool has_same_version = heartbeat.version == kProtocolVersion;
  if (has_same_version)
    server_.send_message(now, source,
                         encode_message(HeartbeatRefusal{heartbeat.session_id, control_key_.stream}, buffer));
  if (now < next_key_warning_time_) return;
  next_key_warning_time_ = now + kWarningInterval;
  const std::string cause =
      has_same_version ? "wrong key; its seeder key does not belong to this publisher key"
                       : fmt::format("it uses protocol version {}; expected {}", heartbeat.version, kProtocolVersion);
  output_.emit_event(
      LogEvent{LogEvent::Level::kWarning, fmt::format("refused the seeder at {}: {}", format_endpoint(source), cause)});
}

HeartbeatReply Publisher::handle_heartbeat(TimePoint now, const Endpoint& source, const Heartbeat& heartbeat,
                                           bool is_relayed) {
  const bool has_stepped_down = epoch_controller_.observe_heartbeat(now, heartbeat);
  if (has_stepped_down) {
    epoch_controller_.record_outcome(progress_.is_stalled(), progress_.has_kept_up());
    end_epoch(now);
    output_.emit_event(
        LogEvent{LogEvent::Level::kWarning, "another publisher has a higher epoch; this one steps down to standby"});
  }
  if (const auto& commit = epoch_controller_.get_newest_commit(); commit && heartbeat.newest_commit) {
    sequencer_.get_tracker().add_commit(*commit);
  }
  sequencer_.set_announced_segment(epoch_controller_.get_announced_segment());
  if (heartbeat.standby_id != 0) handover_.record_standby();
  HeartbeatReply reply = registry_.accept_heartbeat(now, source, heartbeat, is_relayed);
  if (has_stepped_down && heartbeat.is_epoch_stopped) update_epoch(now);
  // Viewers cannot reliably relate two timelines that begin together, so it continues the other one.
  if (sequencer_.has_missed_timeline_start() && !handover_.is_shutting_down()) {
    epoch_controller_.restart_epoch();
    end_epoch(now);
    update_epoch(now);
  }
  if (const auto segment = pipeline_.get_segment_awaiting_quorum();
      segment && reply.is_registered && heartbeat.acknowledgements.has_segment(*segment)) {
    commit_acknowledged_segments(now);
  }

  reply.process_id = server_.get_process_id();
  reply.clock = read_clock(now);
  if (reply.is_registered && !is_relayed && (get_epoch() == 0 || !reply.directory_update))
    reply.missed_timeline = request_final_commits(now);
  if (get_epoch() == 0) {
    if (const SegmentNumber segment = get_newest_held_segment()) reply.next_segment = segment + 1;
    reply.standby_id = epoch_controller_.is_start_delayed() ? kStartingPrimaryId : get_offered_standby_id(now);
    reply.standby_end_timestamp = handover_.get_end_timestamp();
    if (reply.is_registered && heartbeat.is_relay) registry_.await_relayed_seeders(now);
    return reply;
  }
  if (registry_.get_live_count() >= kMinHolderCount) {
    // A file is silent between still pictures, and no standby has more of it.
    const bool is_idle = (!input_.has_ended && !input_config_.file &&
                          now - std::max(input_.last_arrival_time, held_input_time_) > kIdleDelay) ||
                         handover_.needs_any_successor() || sequencer_.is_far_behind_stream(now);
    reply.activity = is_idle ? PublisherActivity::kIdle : PublisherActivity::kIngesting;
    if (progress_.should_yield(now)) reply.activity = PublisherActivity::kStalled;
  }
  reply.standby_id = handover_.get_successor_id();
  reply.first_pending_segment = pipeline_.get_first_pending_segment();
  reply.next_segment = pipeline_.get_next_segment();
  if (!reply.is_registered) return reply;
  if (heartbeat.epoch < get_epoch()) reply.epoch_record = epoch_controller_.get_epoch_record();
  // Only a direct source is validated. A seeder can advertise any endpoint, and a relay can name any source.
  if (!is_relayed) {
    for (const ForwardedReport& report : heartbeat.corruption_reports)
      corruption_flag_table_.add_report(now, source, report, pipeline_.get_stream_rate());
  }
  if (!reply.epoch_record) reply.corruption_flags = corruption_flag_table_.list_corruption_flags(now);
  const Commit* commit = pipeline_.get_window().get_newest_commit();
  if (commit != nullptr && heartbeat.newest_commit_segment < commit->descriptor.segment) reply.newest_commit = *commit;
  return reply;
}

void Publisher::commit_acknowledged_segments(TimePoint now) {
  feed_pipeline(now);  // Withdraws what is too old to publish.
  while (const auto segment = pipeline_.get_segment_awaiting_quorum()) {
    if (!registry_.has_quorum(now, get_epoch(), *segment)) return;
    const int holder_count = count_holders(*segment);
    sequencer_.check_confirmations(now, registry_);
    const Commit commit = pipeline_.commit_segment(now, holder_count);
    ++published_count_;
    progress_.record_commit(now, commit);
    epoch_controller_.record_commit(commit);
    sequencer_.record_commit(now, commit);
    feed_pipeline(now);
    // The seeders' commit jobs deliver a second copy, and each reply to a seeder that lacks it another.
    send_notice(now, {.commit = commit});
  }
}

void Publisher::check_progress(TimePoint now) {
  const std::optional<SegmentNumber> segment = pipeline_.get_segment_awaiting_quorum();
  if (segment) progress_.check_pending_segment(now, *segment, pipeline_.get_finish_time());
  progress_.check_published_segments(now, segment || pipeline_.has_open_segment());
  const bool has_late_feeds = segment && now - pipeline_.get_finish_time() >= kMaxFeedDelay &&
                              registry_.has_late_feeds(now, get_epoch(), *segment);
  uplink_.update_estimate(now, compute_input_rate(sequencer_.get_buffer()).value_or(pipeline_.get_stream_rate()),
                          has_late_feeds, progress_.is_stalled());
}

// While it is cut off or lacks seeders, it keeps the fed seeders' connections. Each heartbeat then causes a Status to
// all of them, which saves one that returns the wait for its next probe and two round trips.
void Publisher::keep_connections(TimePoint now) {
  if (!registry_.is_awaiting_seeders(now) || now < next_renewal_time_) return;
  next_renewal_time_ = now + kMinRenewalInterval;
  server_.renew_connections(now);
}

void Publisher::send_notice(TimePoint now, const Notice& notice) {
  MessageBuffer buffer;
  const ByteView message = encode_message(notice, control_key_, buffer);
  for (const auto& [source, registration] : registry_.get_registrations()) {
    // A large pool learns of an epoch from its peers. The heartbeats that notices cause would delay the first commit.
    // A seeder that the predecessor feeds has no peers.
    const bool is_urgent =
        registration.is_fed || (notice.epoch_record && (registration.is_voter() || registration.heartbeat.origin));
    if (can_be_fed(registration) && is_urgent) server_.send_message(now, source, message);
  }
}

void Publisher::update_epoch(TimePoint now) {
  if (get_epoch() != 0 || !awaits_publication(now)) return;
  // A file or pipe is there from the start of the process, although it is read only later.
  const auto confirm_commit = [&] {
    if (input_config_.file || (input_config_.is_input_finite && !is_ready()))
      sequencer_.get_tracker().join_stream(epoch_controller_.get_highest_epoch(), has_started_before_newest_commit());
  };
  epoch_controller_.restore_checkpoint(now, read_clock(now).time, is_input_file());
  const std::optional<Duration> commit_clock_offset = epoch_controller_.estimate_commit_clock_offset();
  if (const auto& commit = epoch_controller_.get_newest_commit()) {
    sequencer_.get_tracker().add_commit(*commit);
    if (commit_clock_offset) sequencer_.get_tracker().set_clock_offset(commit->descriptor.epoch, *commit_clock_offset);
  }
  // Until the pool knows an epoch, a final commit may yet supersede the checkpoint.
  if (registry_.get_live_count() >= kMinHolderCount && epoch_controller_.get_highest_epoch() != 0) confirm_commit();
  sequencer_.update_locks(now);
  // The mirror may have a commit before the heartbeats do, and the epoch record must name the one that it continues.
  if (const Commit* commit = sequencer_.get_tracker().get_newest_commit()) epoch_controller_.record_commit(*commit);
  update_input_state(now);
  const Commit* own_predecessor = sequencer_.find_own_predecessor(now);
  input_.own_predecessor = own_predecessor == nullptr ? 0 : own_predecessor->descriptor.segment;
  const bool was_on_standby = epoch_controller_.is_on_standby();
  if (const auto record =
          epoch_controller_.update_state(now, read_clock(now).time, input_, !uplink_.is_insufficient(now))) {
    const auto is_held = [&](const Commit& commit) {
      return epoch_controller_.is_segment_held(now, commit.descriptor);
    };
    confirm_commit();
    progress_.set_epoch(now, record->epoch);
    uplink_.set_active(now, true);
    sequencer_.begin_epoch(now, *record, is_held, epoch_controller_.estimate_commit_clock_offset(),
                           epoch_controller_.get_wait_start_time(now));
    update_content(now);
    send_notice(now, {.epoch_record = record});
    output_.emit_event(
        LogEvent{LogEvent::Level::kInfo,
                 fmt::format("{} with {} seeders, from segment {}, because {}",
                             was_on_standby ? "taking over from standby" : "publishing", registry_.get_live_count(),
                             record->epoch, describe_epoch_state(epoch_controller_.get_state()))});
  } else if (epoch_controller_.is_on_standby() && !was_on_standby) {
    output_.emit_event(LogEvent{
        LogEvent::Level::kInfo,
        fmt::format("on standby: keeping the latest input, to continue the stream if the active publisher fails; {}",
                    describe_epoch_state(epoch_controller_.get_state()))});
  }
}

void Publisher::end_epoch(TimePoint now) {
  progress_.set_epoch(now, 0);
  uplink_.set_active(now, false);
  sequencer_.end_epoch();
  handover_.end_epoch();
  update_content(now);
}

bool Publisher::has_started_before_newest_commit() const {
  const std::optional<Duration> clock_offset = epoch_controller_.estimate_commit_clock_offset();
  if (!clock_offset) return false;
  const Commit& commit = epoch_controller_.get_newest_commit().value();
  const TimePoint ingest_time{commit.descriptor.ingest_time.time_since_epoch() - *clock_offset};
  return start_time_ < ingest_time + commit.ingest_duration - kMaxCommitAgeError;
}

void Publisher::update_mirror(TimePoint now) {
  SegmentNumber newest_segment = epoch_controller_.get_newest_commit_segment();
  if (const auto& record = epoch_controller_.get_epoch_record()) {
    const bool has_live_predecessor = now - pipeline_.get_epoch_start_time() < kRetentionDuration;
    newest_segment = has_live_predecessor ? record->previous_epoch_last_segment : 0;
  }
  // A large pool keeps three holders by itself, and its registrations need all of a new publisher's processor time.
  if (registry_.get_live_count() > kDirectoryBucketCount) newest_segment = 0;
  mirror_.update_plan(now, registry_.get_registrations(), newest_segment, pipeline_.get_window());
  if (!mirror_.get_window().shares_all_entries(served_mirror_window_)) update_content(now);
}

std::optional<SegmentNumber> Publisher::request_final_commits(TimePoint now) {
  std::optional<SegmentNumber> timeline = sequencer_.get_tracker().find_missed_timeline(now);
  // Another publisher may have ended the stream of the checkpoint.
  if (const auto& commit = epoch_controller_.get_newest_commit(); commit && epoch_controller_.get_highest_epoch() == 0)
    timeline = commit->descriptor.timeline + (commit->flags.is_end_of_stream ? 1 : 0);
  if (!timeline || now < next_final_request_time_) return std::nullopt;
  next_final_request_time_ = now + kUpdateInterval;
  return timeline;
}

void Publisher::update_content(TimePoint now) {
  served_mirror_window_ = mirror_.get_window();
  SegmentWindow window = served_own_window_ = pipeline_.get_window();
  window.add_missing_segments(served_mirror_window_);
  server_.set_content(now, std::make_shared<const ServerContent>(
                               ServerContent{.stream = signer_.get_stream(),
                                             .window = std::move(window),
                                             .members = std::make_shared<const std::vector<MemberRecord>>(),
                                             .clock_epoch = get_epoch(),
                                             .clock_offset = clock_offset_}));
}

void Publisher::report_seeder_shortage(TimePoint now) {
  const int live_count = registry_.get_live_count();
  if (live_count >= kMinHolderCount) {
    next_shortage_warning_time_ = kNever;
    if (std::exchange(has_reported_shortage_, false) && get_epoch() != 0) {
      output_.emit_event(
          LogEvent{LogEvent::Level::kInfo, fmt::format("{} seeders are live; publication resumes", live_count)});
    }
  } else if (next_shortage_warning_time_ == kNever) {
    next_shortage_warning_time_ = get_epoch() == 0 ? now + kShortageWarningDelay : now;
  } else if (now >= next_shortage_warning_time_) {
    next_shortage_warning_time_ = now + kWarningInterval;
    has_reported_shortage_ = true;
    output_.emit_event(LogEvent{LogEvent::Level::kWarning,
                                fmt::format("fewer than three seeders are live ({} of the required {}); nothing is "
                                            "published until more seeders register",
                                            live_count, kMinHolderCount)});
  }
}

SegmentNumber Publisher::get_newest_held_segment() const {
  SegmentNumber segment = 0;
  for (const SegmentWindow* window : {&pipeline_.get_window(), &served_mirror_window_}) {
    if (const Commit* commit = window->get_newest_commit()) segment = std::max(segment, commit->descriptor.segment);
  }
  return segment;
}

ClockReading Publisher::read_clock(TimePoint now) const {
  return {get_epoch(), StreamTime{now.time_since_epoch() + clock_offset_}};
}

SegmentNumber Publisher::get_epoch() const {
  const auto& record = epoch_controller_.get_epoch_record();
  return record ? record->epoch : 0;
}

}  // namespace braidcast
