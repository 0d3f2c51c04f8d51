#include "publisher/publisher.h"

#include <fmt/core.h>

#include <algorithm>

namespace braidcast {
namespace {

// The resolution of failure detection and takeover. Parts, acknowledgements and commits do not wait for it.
constexpr Duration kUpdateInterval = 50ms;
// Heartbeats without a fresh cookie do not end a silence, and a large pool sends thousands of them.
constexpr Duration kMinRenewalInterval = 10ms;
// An encoder writes at least once a second, even at the lowest frame rates.
constexpr Duration kInputTimeout = 1s;
// Seeders that start together with the publisher have registered by then.
constexpr Duration kShortageWarningDelay = 1s;
constexpr Duration kWarningInterval = 10s;
// Bounds the wait for seeders that do not confirm the last commit. They can still fetch it from their peers.
constexpr Duration kFinishTimeout = 2s;

}  // namespace

Publisher::Publisher(const PublisherConfig& config, NodeOutput& output)
    : clock_offset_(config.unix_time_offset),
      output_(output),
      signer_(derive_signer(config.key)),
      control_key_(derive_control_key(derive_seeder_key(config.key))),
      server_({.key = derive_seeder_key(config.key),
               .entropy = derive_secret(config.entropy, "server"),
               .upload_cap = config.upload_cap,
               .accepts_viewers = false,
               .unix_time_offset = config.unix_time_offset},
              output),
      registry_({config.entropy, config.upload_cap, clock_offset_}, signer_),
      epoch_controller_(signer_, config.is_standby, derive_random_seed(config.entropy, "epoch jitter")),
      pipeline_(signer_, derive_content_secret(config.key), config.entropy, clock_offset_, config.live_delay, output),
      mirror_(derive_seeder_key(config.key), derive_secret(config.entropy, "mirror"), server_) {}

bool Publisher::is_ready() const {
  return registry_.get_live_count() >= kMinHolderCount && (get_epoch() != 0 || epoch_controller_.is_on_standby());
}

PublisherStatistics Publisher::get_statistics() const {
  const Commit* newest_commit = pipeline_.get_window().get_newest_commit();
  return {.epoch = get_epoch(),
          .is_on_standby = epoch_controller_.is_on_standby(),
          .has_input = has_input(next_update_time_),
          .live_seeder_count = registry_.get_live_count(),
          .fed_seeder_count = registry_.get_fed_count(),
          .quorum = registry_.get_quorum(),
          .newest_holder_count = newest_commit == nullptr ? 0 : count_holders(newest_commit->descriptor.segment),
          .published_count = published_count_,
          .unpublished_count = pipeline_.get_unpublished_count(),
          .stream_rate = pipeline_.get_stream_rate(),
          .server = server_.get_statistics()};
}

void Publisher::append_media(TimePoint now, TimePoint ingest_time, ByteView media) {
  if (has_input_ended_) return;
  last_input_time_ = now;
  if (pipeline_.append_media(ingest_time, media)) update_content(now);
}

void Publisher::finish_segment(TimePoint now, SegmentFlags flags, Duration duration) {
  if (has_input_ended_) return;
  has_input_ended_ = flags.is_end_of_stream;
  if (pipeline_.finish_segment(now, flags, duration)) update_content(now);
}

void Publisher::add_input_gap(TimePoint /*now*/, Duration duration) { pipeline_.add_gap(duration); }

void Publisher::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (is_control_message(datagram.payload)) {
    receive_control_message(now, datagram);
  } else {
    // Each ignores the other's message types.
    server_.receive_datagram(now, datagram);
    mirror_.receive_datagram(now, datagram);
  }
}

void Publisher::process_timeouts(TimePoint now) {
  if (now >= next_update_time_) {
    next_update_time_ = now + kUpdateInterval;
    registry_.update_registrations(now, pipeline_.get_stream_rate());
    keep_connections(now);
    update_epoch(now);
    update_mirror(now);
    commit_acknowledged_segments(now);  // A failure may have lowered the quorum.
    report_seeder_shortage(now);
    finish_if_done(now);
  }
  mirror_.process_timeouts(now);
  server_.process_timeouts(now);
}

TimePoint Publisher::get_next_timeout() const {
  return std::min({next_update_time_, mirror_.get_next_timeout(), server_.get_next_timeout()});
}

void Publisher::begin_shutdown(TimePoint now) {
  has_input_ended_ = true;
  finish_deadline_ = std::min(finish_deadline_, now + kFinishTimeout);
}

void Publisher::receive_control_message(TimePoint now, const Datagram& datagram) {
  MessageBuffer buffer;
  if (const auto heartbeat = decode_control_message<Heartbeat>(datagram.payload)) {
    if (heartbeat->version != kProtocolVersion || !verify_mac(datagram.payload, control_key_)) {
      return refuse_heartbeat(now, datagram.source, *heartbeat);
    }
    keep_connections(now);
    if (registry_.is_stale(now, datagram.source, *heartbeat)) return;
    const HeartbeatReply reply = handle_heartbeat(now, datagram.source, *heartbeat, false);
    server_.send_message(now, datagram.source, encode_message(reply, control_key_, buffer));
  } else if (auto relay = authenticate_control_message<Relay>(datagram.payload, control_key_)) {
    const auto relayed_heartbeat = authenticate_control_message<Heartbeat>(relay->message, control_key_);
    if (!relayed_heartbeat) return;
    const HeartbeatReply reply = handle_heartbeat(now, relay->seeder, *relayed_heartbeat, true);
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
    server_.send_message(now, source, encode_message(HeartbeatRefusal{heartbeat.session_id}, buffer));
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
  if (epoch_controller_.observe_heartbeat(heartbeat)) {
    pipeline_.end_epoch();
    update_content(now);
    output_.emit_event(
        LogEvent{LogEvent::Level::kWarning, "another publisher has a higher epoch; this one steps down to standby"});
  }
  HeartbeatReply reply = registry_.accept_heartbeat(now, source, heartbeat, is_relayed);
  if (const auto segment = pipeline_.get_segment_awaiting_quorum();
      segment && reply.is_registered && heartbeat.acknowledgements.has_segment(*segment)) {
    commit_acknowledged_segments(now);
  }

  reply.clock = read_clock(now);
  if (get_epoch() == 0) {
    if (const SegmentNumber segment = get_newest_held_segment()) reply.next_segment = segment + 1;
    return reply;
  }
  if (registry_.get_live_count() >= kMinHolderCount) {
    reply.activity = has_input(now) ? PublisherActivity::kIngesting : PublisherActivity::kIdle;
  }
  reply.first_pending_segment = pipeline_.get_first_pending_segment();
  reply.next_segment = pipeline_.get_next_segment();
  if (!reply.is_registered) return reply;
  if (heartbeat.epoch < get_epoch()) reply.epoch_record = epoch_controller_.get_epoch_record();
  // Only a direct source is validated. A seeder can advertise any endpoint, and a relay can name any source.
  if (!is_relayed) {
    for (const ForwardedReport& report : heartbeat.corruption_reports)
      verdict_table_.add_report(now, source, report, pipeline_.get_stream_rate());
  }
  if (!reply.epoch_record) reply.verdicts = verdict_table_.list_verdicts(now);
  const Commit* commit = pipeline_.get_window().get_newest_commit();
  if (commit != nullptr && heartbeat.newest_commit_segment < commit->descriptor.segment) reply.newest_commit = *commit;
  return reply;
}

void Publisher::commit_acknowledged_segments(TimePoint now) {
  if (pipeline_.remove_expired_segments(now)) update_content(now);
  while (const auto segment = pipeline_.get_segment_awaiting_quorum()) {
    const int holder_count = count_holders(*segment);
    if (holder_count < registry_.get_quorum()) return;
    const Commit commit = pipeline_.commit_segment(now, holder_count);
    ++published_count_;
    epoch_controller_.record_commit(commit);
    update_content(now);
    // The seeders' commit jobs deliver a second copy, and each reply to a seeder that lacks it another.
    send_notice(now, {.commit = commit});
  }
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
    if (registration.is_live && !registration.is_relayed && (registration.is_fed || notice.epoch_record)) {
      server_.send_message(now, source, message);
    }
  }
}

void Publisher::update_epoch(TimePoint now) {
  if (get_epoch() != 0 || has_input_ended_) return;
  const auto count_reports = [&](PublisherActivity activity) {
    return registry_.count_live_seeders([&](const Heartbeat& heartbeat) { return heartbeat.activity == activity; });
  };
  const bool was_on_standby = epoch_controller_.is_on_standby();
  const PoolObservation observation{registry_.get_live_count(),
                                    registry_.count_seeders_live_since(now - kLearningDelay),
                                    count_reports(PublisherActivity::kIdle),
                                    count_reports(PublisherActivity::kIngesting),
                                    registry_.get_max_heartbeat_interval(),
                                    has_input(now)};
  if (const auto record = epoch_controller_.update_state(now, read_clock(now).time, observation)) {
    pipeline_.begin_epoch(now, *record);
    update_content(now);
    send_notice(now, {.epoch_record = record});
    output_.emit_event(LogEvent{
        LogEvent::Level::kInfo,
        fmt::format("{} with {} seeders, from segment {}", was_on_standby ? "taking over from standby" : "publishing",
                    observation.live_count, record->epoch)});
  } else if (epoch_controller_.is_on_standby() && !was_on_standby) {
    output_.emit_event(LogEvent{LogEvent::Level::kInfo,
                                "on standby: input is discarded until the seeders report no other active publisher"});
  }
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

void Publisher::update_content(TimePoint now) {
  served_mirror_window_ = mirror_.get_window();
  SegmentWindow window = pipeline_.get_window();
  window.add_missing_segments(served_mirror_window_);
  server_.set_content(now, std::make_shared<const ServerContent>(
                               ServerContent{.window = std::move(window),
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

void Publisher::finish_if_done(TimePoint now) {
  if (!has_input_ended_ || is_finished_) return;
  // Seeders that restart may need its copies, and their 2 s begin when there are three of them.
  const int staying_count = registry_.count_live_seeders([](const Heartbeat& each) { return !each.is_draining; });
  const bool lacks_holders = staying_count < kMinHolderCount && get_newest_held_segment() != 0;
  has_awaited_holders_ |= lacks_holders && finish_deadline_ == kNever;
  if (!pipeline_.get_segment_awaiting_quorum() && !lacks_holders) {
    finish_deadline_ = std::min(finish_deadline_, now + kFinishTimeout);
    const Commit* commit = pipeline_.get_window().get_newest_commit();
    const auto lacks_commit = [&](const Heartbeat& heartbeat) {
      const SegmentNumber segment = commit->descriptor.segment;
      return heartbeat.newest_commit_segment < segment || !heartbeat.acknowledgements.has_segment(segment);
    };
    // Seeders that are still fetching the window may have no other source.
    const auto burst_count = server_.get_statistics().burst_count;
    const bool is_idle = std::exchange(final_burst_count_, burst_count) == burst_count;
    const bool is_complete =
        get_epoch() == 0 || commit == nullptr ? !has_awaited_holders_ : registry_.count_live_seeders(lacks_commit) == 0;
    if (is_idle && is_complete) finish_deadline_ = now;
  }
  if (now < finish_deadline_) return;
  is_finished_ = true;
  output_.emit_event(FinishedEvent{});
}

int Publisher::count_holders(SegmentNumber segment) const {
  return registry_.count_live_seeders([&](const Heartbeat& heartbeat) {
    return heartbeat.epoch == get_epoch() && heartbeat.acknowledgements.has_segment(segment);
  });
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

bool Publisher::has_input(TimePoint now) const { return now - last_input_time_ <= kInputTimeout; }

}  // namespace braidcast
