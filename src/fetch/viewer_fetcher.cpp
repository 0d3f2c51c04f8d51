#include "fetch/viewer_fetcher.h"

#include <algorithm>
#include <bit>

#include "common/random.h"
#include "fetch/client_report.h"
#include "fetch/pool_delay.h"
#include "fetch/request_repetition.h"

namespace braidcast {
namespace {

constexpr Duration kDeadlineTolerance = 100ms;  // More than the clock estimate usually moves.
// The bounds of the time without media after which the subscription is idle.
constexpr Duration kMinIdleDuration = 400ms;
constexpr Duration kMaxIdleDuration = 1500ms;
// A seeder that is several hops from the publisher has a part this long after the first.
constexpr Duration kMaxReplicationDelay = 400ms;
// A playing viewer's requests are its only keep-alives, and its polls back off so that a stalled pool can recover.
constexpr PollIntervals kViewerPollIntervals{2200ms, 120ms, 600ms, 0.75};
constexpr Duration kBackoffPollInterval = 500ms;
constexpr Duration kStalledRequestInterval = 600ms;  // To each sender of a stalled pool.
constexpr Duration kRequestSpacing = 2500us;         // What a request with a few jobs takes on an uplink of 0.5 Mbit/s.
// For the edge of a seeder that refuses the viewer. A segment is due seconds after it begins, so several can be lost.
constexpr Duration kEdgeRequestInterval = 500ms;
constexpr Duration kEdgeRequestDelay = 1s;  // Without a commit or an answer of a sender.
// A connection's totals are modulo 256, so its unacknowledged counts must stay below that. It takes one large piece of
// a backlog at a time, which leaves room for the last piece and for the segments until the connection times out.
constexpr int kMaxReportedCount = 160;
constexpr int kMaxAddedCount = 32;

// From when `path` should hold the part after its edge. About kNever while that part is not known to exist.
TimePoint compute_lag_time(const FetchState& state, const Path& path) {
  const Edge& edge = path.get_status().edge;
  const Download* download = find_download(state.subscription.downloads, edge.segment + (edge.is_last_part ? 1 : 0));
  if (download == nullptr) return kNever;
  return download->get_known_time(edge.is_last_part ? 0 : edge.part_index + 1) + kMaxReplicationDelay +
         state.pool_delay + std::max<Duration>(path.get_rtt() - state.shortest_rtt, 0ms);
}

// If only failed senders have jobs for a part, no packet shows that it exists, and those jobs never time out. An edge
// does, but its part index is not signed and can make honest senders look late, so it counts only near the deadline.
void mark_announced_part(TimePoint now, FetchState& state, const Path& path) {
  const Edge& edge = path.get_status().edge;
  Download* download = find_download(state.subscription.downloads, edge.segment);
  if (download == nullptr || download->get_known_part_count() == 0 || download->has_end() ||
      edge.part_index * kPacketsPerPart >= state.subscription.profile.get_high_packet_count() ||
      state.compute_round_count(now, download->deadline) > kScarceRoundCount + 1)
    return;
  download->mark_known(now, edge.part_index);
}

// Returns kNever while a backlog, a refusal, a reconnection or a stall of the pool could explain the silence. Seeders
// that resume answer before they have the backlog, so the silence counts from the end of that condition.
TimePoint compute_idle_time(TimePoint now, const FetchState& state, TimePoint progress_time) {
  const Duration idle_duration =
      std::clamp(2 * state.subscription.profile.get_part_duration(), kMinIdleDuration, kMaxIdleDuration);
  const auto is_limited = [](const auto& path) {
    return path->is_saturated() || path->get_backlog() > kMinBacklog ||
           (path->is_open() && path->get_usable_rate() <= DataRate{});
  };
  const auto is_answering = [](const auto& path) { return path->is_open() && !path->is_suspected(); };
  const bool is_explained = state.pool_delay > 0ms || std::ranges::any_of(state.paths, is_limited) ||
                            2 * std::ranges::count_if(state.paths, is_answering) <= std::ssize(state.paths);
  if (!state.subscription.has_played || is_explained) return kNever;
  const TimePoint previous_time = state.subscription.idle_time;
  return std::max(progress_time + idle_duration, previous_time == kNever ? now + idle_duration : previous_time);
}

bool has_job_below_edge(const Path& path) {
  const Edge& edge = path.get_status().edge;
  return std::ranges::any_of(path.get_jobs(), [&](const PendingJob& job) {
    const int last_part_index = job.part_index + (job.awaits_next_part ? 1 : 0);
    return std::pair(job.segment, last_part_index) <= std::pair<SegmentNumber, int>(edge.segment, edge.part_index);
  });
}

// Counts are lost with their connection. Receive times would not do, since a suspended viewer reads old datagrams.
bool can_take_report(TimePoint now, const Path& path) {
  return path.is_open() && !path.is_suspected() &&
         path.get_liveness().get_acknowledged_request_time() > now - kConnectionIdleTimeout + 1s;
}

}  // namespace

ViewerFetcher::ViewerFetcher(const FetcherConfig& config, NodeOutput& output, FetchObserver& observer)
    : Fetcher(config, output, observer, kViewerPollIntervals),
      phase_(Random(derive_random_seed(config.entropy, "phase")).draw_fraction()),
      start_monitor_(output),
      quality_meter_(derive_random_seed(config.entropy, "session id"), config.credential.claims.is_in_session, output) {
}

void ViewerFetcher::switch_stream(TimePoint now, const Credential& credential, const Verifier& verifier) {
  for (auto& path : state_.paths) {
    const ClientReport report{.quality = quality_meter_.make_final_report(now, *path)};
    const bool has_jobs = !path->get_jobs().empty();
    get_job_table().release_jobs(*path);
    if ((has_jobs || quality_meter_.is_recipient(*path)) && path->is_open())
      send_message(now, *path,
                   {.is_playing = is_playing_, .report = make_client_report(*path, state_.senders, report)});
  }
  quality_meter_.restart_session(now);
  const bool has_played = state_.subscription.has_played || state_.subscription.follows_playback;
  replace_subscription(now, credential, verifier);
  state_.subscription.follows_playback = has_played;
  edge_verifier_ = {};
  epoch_gate_.reset_state();
  epoch_time_ = kDistantPast;
  is_playing_ = false;
}

void ViewerFetcher::schedule_segment(TimePoint now, SegmentNumber segment, TimePoint deadline, TimePoint ingest_time) {
  if (Download* download = find_download(state_.subscription.downloads, segment)) {
    if (download->first_request_time != kNever && download->get_known_time(0) == kNever &&
        deadline - download->deadline > state_.subscription.profile.get_segment_duration() / 2) {
      // The segment begins much later than predicted, so its jobs would expire before it exists.
      get_job_table().drop_jobs(now, segment, get_job_monitor());
      *download = Download(segment);
    }
    if (std::chrono::abs(deadline - download->deadline) > kDeadlineTolerance) schedule_timeout(now);
  }
  add_segment(now, segment, deadline);
  const SegmentNumber epoch = state_.subscription.newest_epoch;
  find_download(state_.subscription.downloads, segment)->ingest_time =
      ingest_time + (segment >= epoch ? state_.subscription.profile.get_feed_lag(epoch) : 0ms);
}

void ViewerFetcher::remove_segment(TimePoint now, SegmentNumber segment) {
  if (const Download* download = find_segment(segment)) {
    start_monitor_.record_outcome(state_, *download);
    state_.record_outcome(*download);
    state_.subscription.backlog_cutoff.record_outcome(now, state_, *download);
    state_.overload_control.record_outcome(now, state_, *download);
  }
  Fetcher::remove_segment(now, segment);
}

std::vector<PartAssembler> ViewerFetcher::extract_segment(TimePoint now, SegmentNumber segment) {
  Download* download = find_download(state_.subscription.downloads, segment);
  if (download == nullptr) return {};
  std::vector<PartAssembler> parts(download->get_parts().size());
  for (int index = 0; index < std::ssize(parts); ++index) {
    PartAssembler& assembler = download->get_part(index).assembler;
    if (!assembler.get_part()) std::swap(parts[index], assembler);
  }
  discard_segment(now, segment);
  return parts;
}

void ViewerFetcher::supply_part(TimePoint now, SegmentNumber segment, const PartPointer& part) {
  if (Download* download = find_download(state_.subscription.downloads, segment))
    download->supply_part(now, part->get_manifest().header);
}

void ViewerFetcher::reserve_packets(SegmentNumber segment, int part_index, PacketMask packets) {
  find_download(state_.subscription.downloads, segment)->get_part(part_index).supplied = packets;
}

void ViewerFetcher::supply_packets(TimePoint now, PacketHeader header, ByteView part_bytes) {
  PartDownload& part = find_download(state_.subscription.downloads, header.segment)->get_part(header.part_index);
  for (; part.supplied != 0; part.supplied &= part.supplied - 1) {
    header.packet_index = static_cast<std::uint8_t>(std::countr_zero(part.supplied));
    if (header.packet_index >= header.packet_count) continue;
    part.assembler.add_packet(header, part_bytes.subspan(header.packet_index * kPacketSize, kPacketSize), nullptr,
                              get_verifier());
  }
  if (const PartPointer& complete_part = part.assembler.get_part()) get_observer().handle_part(now, complete_part);
  schedule_timeout(now);
}

TimePoint ViewerFetcher::get_commit_due_time() const {
  const Duration duration = state_.subscription.profile.get_segment_duration();
  // Only polls bring the commits, and the host delays each poll and each answer.
  if (state_.overload_control.is_backing_off())
    return get_newest_commit_time() + duration * 3 / 2 + 2 * (kBackoffPollInterval + state_.host.get_delay());
  TimePoint part_time = kDistantPast;
  for (const Download& download : state_.subscription.downloads) {
    if (const int count = download.get_known_part_count())
      part_time = std::max(part_time, download.get_known_time(count - 1));
  }
  return std::clamp(part_time + state_.subscription.profile.get_part_timeout() + 2 * state_.pool_delay,
                    get_newest_commit_time() + duration, get_newest_commit_time() + duration * 3 / 2);
}

bool ViewerFetcher::is_publication_stalled(TimePoint now) const {
  return state_.subscription.has_played && now >= get_commit_due_time() + kEdgeRequestDelay;
}

void ViewerFetcher::poll_all_senders(TimePoint now) {
  for (const auto& path : state_.paths) poll_sender(now, path->get_endpoint());
  has_urgent_polls_ = true;
}

void ViewerFetcher::report_segment(bool is_played) {
  is_playing_ = is_playing_ || is_played;
  state_.subscription.has_played = state_.subscription.has_played || is_played;
  ++(is_played ? unsent_played_count_ : unsent_skipped_count_);
}

ClientReport ViewerFetcher::take_unsent_report(const Path& path) {
  const auto take_count = [&](int& unsent_count) {
    const bool must_wait = unsent_count > kMaxAddedCount && has_unacknowledged_counts(path);
    const int count = must_wait ? 0 : std::min(unsent_count, kMaxReportedCount);
    unsent_count -= count;
    return static_cast<std::uint8_t>(count);
  };
  return {.played_count = take_count(unsent_played_count_), .skipped_count = take_count(unsent_skipped_count_)};
}

void ViewerFetcher::apply_status(TimePoint now, Path& path) {
  const Status& status = path.get_status();
  path.is_reliable() ? reliable_monitor_.add_status(now, path) : state_.link.add_status(now, path);
  if (const std::optional<Duration> rtt = path.find_rtt_sample(now)) state_.queue_backoff.add_rtt(now, state_, *rtt);
  if (!receive_edge(now, status) && path.get_reputation().add_invalid_signature(now, get_verifier()))
    send_probe(now, path.get_endpoint(), 0);
  // A Status that has waited in the home link's queue shows what its sender held before that.
  const TimePoint time = now - (state_.may_delay_statuses() ? path.compute_status_delay(now) : 0us);
  if (path.is_reliable()) state_.link.record_entry_time(time);
  if (!status.omits_edge)
    path.set_lagging(is_behind(time, status.edge.segment, path.get_rtt()) || time >= compute_lag_time(state_, path));
  mark_announced_part(now, state_, path);
  epoch_gate_.classify_sender(now, path, state_.paths);
  // One pass after the burst's reordered packets then handles all of it.
  schedule_timeout(std::min(now + kReorderingWindow, path.get_next_send_time()));
}

bool ViewerFetcher::receive_edge(TimePoint now, const Status& status) {
  if (status.edge.segment == 0) return true;
  const std::optional<SegmentDescriptor> descriptor = edge_verifier_.verify_edge(status, get_verifier());
  if (descriptor && adopt_epoch(now, *descriptor)) get_observer().handle_edge(now, *descriptor);
  return descriptor.has_value();
}

bool ViewerFetcher::adopt_epoch(TimePoint now, const SegmentDescriptor& descriptor) {
  const bool is_overdue = get_recent_commits().empty() || now > get_commit_due_time();
  if (!epoch_gate_.admit_epoch(now, descriptor, is_overdue ? nullptr : &get_recent_commits().back(), state_.paths))
    return false;
  if (descriptor.epoch > state_.subscription.newest_epoch) epoch_time_ = now;
  state_.subscription.newest_epoch = std::max(state_.subscription.newest_epoch, descriptor.epoch);
  return true;
}

// With under three seeders nothing is published, so only a Status shows the segments that the viewer must report.
void ViewerFetcher::handle_empty_offer(TimePoint now, const ConnectionOffer& offer) {
  const auto is_answering = [&](const auto& path) { return path->get_silence(now) < kEdgeRequestDelay; };
  if (!is_publication_stalled(now) || offer.load.is_cpu_limited ||
      offer.clock.epoch < state_.subscription.newest_epoch || now - edge_request_time_ < kEdgeRequestInterval ||
      std::ranges::any_of(state_.paths, is_answering))
    return;
  edge_request_time_ = now;
  request_status(now, offer);
}

void ViewerFetcher::update_senders() {
  select_usable_senders(state_, state_.subscription.profile.get_rate());
  if (state_.senders.empty()) return;
  state_.has_reliable_senders =
      2 * std::ranges::count_if(state_.senders, &Path::is_reliable) > std::ssize(state_.senders);
}

JobMonitor& ViewerFetcher::get_job_monitor() {
  if (state_.has_reliable_senders) return reliable_monitor_;
  return job_monitor_;
}

bool ViewerFetcher::update_queue_backoff(TimePoint now) {
  if (state_.queue_backoff.update_state(now, state_)) {
    // The estimates are those of the queue.
    state_.link = LinkModel(state_.policy.rate_control, std::bit_cast<std::uint64_t>(phase_));
    for (auto& path : state_.paths) {
      path->record_pause(now);
      path->get_estimates() = {};
      path->get_estimates().add_rtt(state_.queue_backoff.get_last_rtt());
    }
    state_.link.update_rates(now, state_.paths, state_.subscription.profile.get_rate());
  }
  if (!state_.queue_backoff.is_active()) return false;
  for (auto& path : state_.paths) get_job_table().release_jobs(*path);
  get_job_table().finish_jobs(now, get_job_monitor());
  update_senders();
  for (const Download& download : state_.subscription.downloads)
    get_job_table().set_abandonment(download.get_segment(), SkipReason::kCongestion);
  return true;
}

void ViewerFetcher::send_backoff_poll(TimePoint now) {
  const ClientState client_state{.is_playing = is_playing_};
  for (auto& path : state_.paths) {
    // Announcements would continue until the connection expires.
    if (path->has_connection() && path->has_announcements()) send_message(now, *path, client_state);
  }
  if (now >= state_.queue_backoff.get_poll_time()) {
    state_.queue_backoff.record_poll(now);
    const auto path = std::ranges::min_element(state_.paths, {}, &Path::get_last_send_time);
    if (path != state_.paths.end()) {
      (*path)->get_liveness().schedule_poll();
      send_message(now, **path, client_state);
    }
  }
  schedule_timeout(state_.queue_backoff.get_poll_time());
}

void ViewerFetcher::update_jobs(TimePoint now) {
  if (update_queue_backoff(now)) return;
  is_playing_ = is_playing_ || has_granted_stream(state_);
  state_.subscription.idle_time = std::max(compute_idle_time(now, state_, get_progress_time()), get_commit_due_time());
  schedule_timeout(outage_detector_.check_senders(now, state_, state_.paths));
  if (state_.senders.empty() && std::ranges::any_of(state_.paths, &Path::is_reliable)) update_senders();
  schedule_timeout(state_.overload_control.update_backoff(now, state_));
  if (state_.overload_control.is_backing_off()) poll_next_sender(now);
  if (state_.has_reliable_senders) return update_reliable_jobs(now);
  get_job_table().finish_jobs(now, job_monitor_);
  schedule_timeout(job_monitor_.probe_link_queue(now, state_.paths));
  update_senders();
  state_.subscription.backlog_cutoff.update_cutoff(now, state_, get_last_packet_time());
  if (!has_ample_spare_capacity(state_)) job_monitor_.record_shortage(now);
  schedule_timeout(scheduler_.schedule_jobs(now));
}

// Announcements would cost the host as many datagrams as the media. Keep-alives that take turns also show each segment.
void ViewerFetcher::poll_next_sender(TimePoint now) {
  if (state_.senders.empty()) return;
  const auto [next, last] = std::ranges::minmax(state_.senders, {}, &Path::get_last_send_time);
  if (now - last->get_last_send_time() >= kBackoffPollInterval) poll_sender(now, next->get_endpoint());
}

void ViewerFetcher::update_reliable_jobs(TimePoint now) {
  reliable_monitor_.update_estimates(now, get_packet_counts().received, state_.paths);
  get_job_table().finish_jobs(now, reliable_monitor_);
  update_senders();
  state_.subscription.backlog_cutoff.update_cutoff(now, state_, get_last_packet_time());
  schedule_timeout(reliable_scheduler_.schedule_jobs(now));
  if (reliable_scheduler_.is_window_full()) state_.window.mark_full();
}

void ViewerFetcher::send_requests(TimePoint now) {
  if (state_.queue_backoff.is_active()) return send_backoff_poll(now);
  // While commits are overdue, only announcements show the segments that can be fetched ahead of them. A successor's
  // epoch is itself one. Without any sender, the home link is the likelier cause.
  const TimePoint overdue_time = std::min(get_last_packet_time() + kMaxIdleDuration, get_commit_due_time());
  const TimePoint successor_time =
      state_.subscription.has_played ? epoch_time_ + state_.subscription.profile.get_segment_duration() : kDistantPast;
  const TimePoint announcement_time = state_.senders.empty() ? kNever : std::max(overdue_time, successor_time);
  const bool is_idle = state_.subscription.is_idle(now) && !state_.senders.empty();
  // A viewer that omits a segment gets no burst that would show it the next one.
  const bool omits_segment =
      state_.has_reliable_senders && std::ranges::any_of(state_.subscription.downloads, &Download::is_abandoned);
  const bool needs_announcements =
      (now > announcement_time || omits_segment) && !state_.overload_control.is_backing_off();
  if (!needs_announcements && now <= announcement_time) schedule_timeout(announcement_time + 1ms);
  // Jobs that wait for a part would otherwise leave together when it arrives.
  const DataRate pacing_rate = state_.has_reliable_senders ? DataRate{} : state_.link.get_pacing_rate();
  const bool has_exact_timing = !state_.has_reliable_senders && state_.link.has_shallow_queue();
  // After the end of the stream, silence is no stall, and a throttle would cost the last segment its repair rounds.
  const bool has_ended = !get_recent_commits().empty() && get_recent_commits().back().flags.is_end_of_stream;
  const bool has_urgent_polls = std::exchange(has_urgent_polls_, false);
  const bool is_stalled = !has_urgent_polls && !has_ended && is_pool_stalled(now, state_.paths, state_.pool_delay);
  const auto compute_send_time = [&](const Path& path) {
    const bool is_throttled =
        is_stalled && path.has_connection() && path.get_last_send_time() > path.get_last_receive_time();
    const TimePoint repetition_time = is_stalled ? kNever : compute_repetition_time(state_, path);
    return std::max({std::min(path.get_next_send_time(), repetition_time), uplink_idle_time_,
                     is_throttled ? path.get_last_send_time() + kStalledRequestInterval : kDistantPast});
  };
  absl::InlinedVector<Path*, 12> paths;
  for (auto& path : state_.paths) {
    if (needs_announcements && !path->has_announcements()) path->schedule_request();
    if (now >= compute_send_time(*path)) paths.push_back(path.get());
  }
  if (has_exact_timing && !paths.empty()) {
    // The uplink's queue may be as shallow as the downlink's.
    uplink_idle_time_ = now + kRequestSpacing;
    paths = {std::ranges::min(paths, {}, &Path::get_last_send_time)};
  }
  for (Path* path : paths) {
    // No burst will acknowledge the request.
    if (is_idle && !has_job_below_edge(*path)) path->get_liveness().schedule_poll();
    ClientReport counts = can_take_report(now, *path) ? take_unsent_report(*path) : ClientReport{};
    counts.quality = quality_meter_.take_due_report(now, *path, state_, can_take_report);
    const ClientState client_state{.pacing_rate = pacing_rate,
                                   .needs_announcements = needs_announcements || is_idle || has_urgent_polls,
                                   .is_playing = is_playing_,
                                   .has_exact_timing = has_exact_timing,
                                   .report = make_client_report(*path, state_.senders, counts),
                                   .known_segment = edge_verifier_.get_known_segment()};
    // The polls of a silent sender have their own intervals. An outage must leave the budget for the recovery.
    if (path->is_open() && !path->is_suspected())
      state_.message_budget.charge_messages(has_exact_timing ? 1 : path->get_request_copy_count());
    send_message(now, *path, client_state);
  }
  for (const auto& path : state_.paths) schedule_timeout(compute_send_time(*path));
}

}  // namespace braidcast
