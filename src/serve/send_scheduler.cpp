#include "serve/send_scheduler.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// A viewer asks for a sample of the members once a second for this long.
constexpr Duration kNewMemberDuration = 3s;
// Longer than the range of JobSchedule::due_deadline, so that adding it moves a connection to the next priority class.
constexpr Duration kPriorityClassOffset = 1h;
enum PriorityClass : std::uint8_t {
  kSeederClass,
  kViewerClass,
  kTokenExcessClass,
  kExcessClass,
  kNewSessionClass,
  kYieldingClass,  // Replaces kExcessClass for streams that must yield.
  kSpareClass
};
// A backlog within the grants drains best by deadline. A deficit of the grants lasts this long after a partial one.
constexpr Duration kDeficitLifetime = 2s;
// In a deficit, the latest session waits this much longer than the earliest. A strict order would leave the buffers of
// the earlier sessions unused, which absorb a short deficit.
constexpr Duration kMaxSeniorityDelay = 600ms;
// Of the earliest session's bursts, the part that does not count against its grant, which lags behind a rising bitrate.
constexpr double kMaxSeniorityDiscount = 0.6;
// A viewer whose jobs wait less is among those that the capacity suffices for, and need not slow down.
constexpr Duration kMinDeficitBacklog = 100ms;
// All connections of a token return to their class together, so this bounds the work for that.
constexpr Duration kMinTokenExcessDuration = 100ms;
// A Status that has waited this long shows that they have a backlog.
constexpr Duration kMaxStatusDelay = 100ms;
// While a commit is overdue, between a viewer's last Status and the announcement of a further part. Its jobs wait for
// those, and their bursts show the edge. While the CPU is scarce, this applies to all announcements.
constexpr Duration kMinAnnouncementInterval = 500ms;
// A viewer may have no job until a Status names a segment, so a backlog of bursts delays it by no more than this.
constexpr Duration kMaxStatusSilence = 1s;
// A later call finds the pacer's bucket full. While that recurs, the thread limits the rate, and not the cap.
constexpr Duration kMaxCallDelay = 8ms;
constexpr Duration kLateCallWindow = 50ms;
// Per call. Under a CPU backlog, their ratio bounds the work that carries no media.
constexpr int kMaxBurstCount = 64;
constexpr int kMaxBackloggedStatusCount = 16;
constexpr int kShortBatchBurstCount = 8;
// The first viewers of a crowd would otherwise pass their backlog on to the last.
constexpr Duration kMaxNewSessionDuration = 10s;
constexpr int kMaxPrefetchCount = 400;  // Of connections that fit the L2 cache.
// Seeders above their committed rates outrank viewers for this share of the capacity, and for all of it for as long as
// restoring three holders may take.
constexpr double kReplicationShare = 0.15;
constexpr Duration kReplicationBurstDuration = 1700ms;
// A shorter backlog is only the pacing of a few bursts.
constexpr Duration kMinUrgentBacklogDuration = 10ms;
// Viewers' bursts hide the seeders' jobs that wait behind them.
constexpr Duration kSpareBacklogLifetime = 100ms;
// Limits the Statuses of a client that has no grant.
constexpr DataRate kMinConnectionRate = DataRate::from_kbps(50);
// A segment proves the earlier ones of its epoch. Those this close to it, more than a window, are of that epoch.
constexpr SegmentNumber kMaxImpliedSegmentCount = 1000;
// An ingest record that the viewer has not confirmed is repeated this rarely, because its other senders have it too.
constexpr Duration kProofInterval = 1s;

// A client takes silence for a failure, so one whose job waits in the queue is told so.
TimePoint compute_notice_time(const Connection& connection) {
  const bool has_reported_backlog = connection.status_time >= connection.oldest_due_time + kMinBacklog;
  return std::max(connection.oldest_due_time, connection.status_time) +
         (has_reported_backlog ? compute_backlog_notice_interval(connection.grant.committed_rate)
                               : kBacklogNoticeDelay);
}

SegmentNumber get_segment(const Commit* commit) { return commit != nullptr ? commit->descriptor.segment : 0; }

// The whole audience then asks for announcements. A commit that precedes the server's start is part of a restoration.
bool is_commit_overdue(TimePoint now, const ServedStream& stream) {
  const ServerContent& content = *stream.content;
  const Commit* commit = content.window.get_newest_commit();
  if (commit == nullptr) return false;
  const ClockReading clock = content.read_clock(now);
  const StreamTime publication_time = commit->descriptor.ingest_time + commit->ingest_duration + commit->commit_delay;
  const Duration age = clock.time - publication_time;
  return clock.epoch != commit->descriptor.epoch ||
         (age > commit->descriptor.target_duration * 3 / 2 && now - age > stream.first_member_time);
}

bool starts_epoch(SegmentNumber segment, SegmentNumber previous_segment) {
  return previous_segment != 0 && segment > previous_segment + kMaxImpliedSegmentCount;
}

}  // namespace

void SendScheduler::set_content(TimePoint now, std::shared_ptr<const ServerContent> content) {
  const StreamIndex stream_index = streams_.add_stream(content->stream);
  ServedStream& stream = streams_[stream_index];
  retain_sent_content(stream);
  const auto previous = std::exchange(stream.content, std::move(content));
  if (const auto& members = stream.content->members; members && !members->empty()) {
    stream.first_member_time = std::min(stream.first_member_time, now);
    // The members that a seeder learns at its start are not new.
    if (now - stream.first_member_time > kNewMemberDuration && members->size() > previous->members->size())
      stream.growth_time = now;
  }
  const SegmentWindow& window = stream.content->window;
  const Edge edge = window.get_edge();
  const Edge previous_edge = std::exchange(stream.edge, edge);
  const Commit* previous_commit = std::exchange(stream.newest_commit, window.get_newest_commit());

  if (window.shares_all_entries(previous->window)) return;
  const SegmentNumber previous_held_segment = stream.holdings.published.get_newest_segment();
  stream.holdings = window.get_holdings();
  const bool has_news = edge.segment != previous_edge.segment || edge.part_index != previous_edge.part_index ||
                        get_segment(stream.newest_commit) != get_segment(previous_commit);
  // After a takeover, all jobs wait for numbers that will not come, so no burst would tell the viewers. They learn of
  // a published segment once it is complete, because their Statuses would delay its way through the pool.
  const bool is_takeover = (starts_epoch(edge.segment, previous_edge.segment) &&
                            get_segment(stream.newest_commit) <= previous_edge.segment) ||
                           starts_epoch(stream.holdings.published.get_newest_segment(), previous_held_segment);
  const bool ends_pause = has_news && now - std::exchange(stream.news_time, now) > kMinAnnouncementInterval;
  const bool is_new_segment =
      edge.segment != previous_edge.segment || get_segment(stream.newest_commit) != get_segment(previous_commit);
  const bool is_urgent =
      !is_cpu_bound_ && (ends_pause || is_new_segment || is_takeover || !is_commit_overdue(now, stream));
  const auto is_due = [&](const Connection& connection) {
    return connection.role != Claims::Role::kViewer ||
           ((has_news || is_takeover) && (is_urgent || now - connection.status_time >= kMinAnnouncementInterval));
  };
  request_statuses(now, stream.subscribers, is_due);
  if (is_takeover) {
    request_statuses(now, timers_, [&](const Connection& connection) {
      const bool knows_epoch = connection.role == Claims::Role::kViewer && connection.known_segment != 0 &&
                               !starts_epoch(edge.segment, connection.known_segment);
      return connection.stream_index == stream_index && !knows_epoch && is_due(connection);
    });
  }
  scratch_entries_.assign(stream.waiting_connections.get_entries().begin(),
                          stream.waiting_connections.get_entries().end());
  prefetch_connections(scratch_entries_);
  for (const IndexedHeap::Entry& entry : scratch_entries_) schedule_connection(now, entry.index);
}

void SendScheduler::remove_stream(StreamIndex stream_index) {
  retain_sent_content(streams_[stream_index]);
  streams_.remove_stream(stream_index);
}

void SendScheduler::retain_sent_content(ServedStream& stream) {
  if (std::exchange(stream.has_sent_burst, false)) sent_contents_.push_back(stream.content);
}

void SendScheduler::request_statuses(TimePoint now, const IndexedHeap& connections,
                                     absl::FunctionRef<bool(const Connection&)> needs_status) {
  scratch_entries_.assign(connections.get_entries().begin(), connections.get_entries().end());
  for (const IndexedHeap::Entry& entry : scratch_entries_) {
    if (!needs_status(connections_[entry.index])) continue;
    connections_[entry.index].needs_status = true;
    schedule_connection(now, entry.index);
  }
}

void SendScheduler::schedule_connection(TimePoint now, std::uint32_t index) {
  Connection& connection = connections_[index];
  BRAIDCAST_ASSERT(connection.id != 0);
  ServedStream& stream = streams_[connection.stream_index];
  const JobSchedule schedule = connection.jobs.update_jobs(now, stream.content->window, statistics_.expired_job_count);
  TimePoint timer = std::min(schedule.next_due_time, connection.get_expiry_time());
  TimePoint priority = kNever;
  bool can_send_status = false;

  connection.oldest_due_time = connection.is_blocked ? kNever : schedule.oldest_due_time;
  connection.job_priority = schedule.priority;
  if (schedule.priority == JobPriority::kLive && !connection.is_blocked) {
    const TimePoint notice_time = compute_notice_time(connection);
    connection.needs_status |= notice_time <= now && sends_backlog_notices(now);
    timer = std::min(timer, notice_time <= now ? now + kBacklogNoticeDelay : notice_time);
  }
  if (schedule.due_deadline != kNever || connection.needs_status) {
    const DataSize allowance = get_allowance(now, connection);
    can_send_status = connection.needs_status && allowance >= DataSize{};
    if (allowance < kMaxIpPacketSize) {
      timer = std::min(timer, connection.sent_counter.get_slot_end());
    } else if (schedule.due_deadline != kNever && !connection.is_blocked) {
      priority = compute_priority(now, connection, schedule.due_deadline, timer);
      burst_time_ = std::min(burst_time_, now);
    }
  }

  timers_.set_time(index, timer);
  exact_timers_.set_time(index, connection.needs_exact_timing ? schedule.next_due_time : kNever);
  ready_.set_time(index, priority);
  stream.waiting_connections.set_time(index, schedule.is_waiting_for_content ? TimePoint{} : kNever);
  if (!can_send_status) {
    statuses_.remove_index(index);
    excess_statuses_.remove_index(index);
  } else if (!statuses_.has_index(index) && !excess_statuses_.has_index(index)) {
    queue_status(now, index);
  }
}

void SendScheduler::queue_status(TimePoint now, std::uint32_t index) {
  const Connection& connection = connections_[index];
  // A viewer's urgent Statuses are the one with its first grant, the one that ends it, and one after a long silence.
  const bool is_urgent = connection.role == Claims::Role::kSeeder || connection.status_sequence == 0 ||
                         connection.is_shed || now - connection.status_time > kMaxStatusSilence;
  // A grant pays for the Statuses of its message rate. Further ones must not delay those, or handshakes. A CPU backlog
  // delays all alike, and has its own limits.
  if (connection.role == Claims::Role::kViewer && connection.status_sequence > 0 && !connection.is_shed &&
      !is_cpu_bound_ &&
      (!excess_statuses_.is_empty() || statuses_.get_first_time() < now - kMaxStatusDelay ||
       output_.has_stalled_handshake_reply(now)) &&
      (connection.grant.committed_rate < kMinPartialRate || connection.message_budget.is_exhausted(now))) {
    return excess_statuses_.set_time(index, now);
  }
  const TimePoint status_priority =
      is_urgent && is_cpu_bound_ ? now - kPriorityClassOffset * (connection.role == Claims::Role::kSeeder ? 2 : 1)
                                 : now;
  statuses_.set_time(index, status_priority);
}

TimePoint SendScheduler::compute_priority(TimePoint now, const Connection& connection, TimePoint deadline,
                                          TimePoint& timer) const {
  if (connection.job_priority == JobPriority::kSpareCopy) return deadline + int{kSpareClass} * kPriorityClassOffset;
  const bool is_viewer = connection.role == Claims::Role::kViewer;
  const bool is_yielding = must_yield(connection);
  if (has_deficit(now, connection))
    deadline += scale_duration(kMaxSeniorityDelay, seniority_.compute_rank(connection.session));
  if (const TimePoint end_time = get_established_time(connection); is_viewer && is_cpu_bound_ && now < end_time) {
    timer = std::min(timer, end_time);
    return deadline + int{kNewSessionClass} * kPriorityClassOffset;
  }
  // A yielding stream's viewers need its copies, so those share kViewerClass while they are within their rates.
  int priority_class = is_viewer || is_yielding ? kViewerClass : kSeederClass;
  TimePoint refill_time = get_refill_time(connection);
  if (is_viewer && is_cpu_bound_) refill_time = std::max(refill_time, connection.message_budget.get_refill_time());
  if (refill_time > now) {
    priority_class = is_yielding ? kYieldingClass : kExcessClass;
    timer = std::min(timer, refill_time);
  } else if (is_viewer && token_pacer_.get_refill_time(connection.session.token_id) > now) {
    priority_class = kTokenExcessClass;
    timer = std::min(timer, now + kMinTokenExcessDuration);
  }
  return deadline + priority_class * kPriorityClassOffset;
}

bool SendScheduler::has_deficit(TimePoint now, const Connection& connection) const {
  return now - deficit_time_ < kDeficitLifetime && connection.role == Claims::Role::kViewer && !is_cpu_bound_ &&
         is_saturated(now, connection);
}

TimePoint SendScheduler::get_established_time(const Connection& connection) const {
  const TimePoint start_time = connection.session.start_time;
  if (start_time <= established_start_time_) return start_time;
  const bool has_joined_in_backlog = cpu_backlog_time_ < start_time + kNewSessionDuration / 2;
  return start_time + (has_joined_in_backlog ? kMaxNewSessionDuration : kNewSessionDuration);
}

TimePoint SendScheduler::get_refill_time(const Connection& connection) const {
  // Within committed rates, one seeder's background jobs would pass another's that are more urgent.
  const TimePoint refill_time =
      connection.job_priority == JobPriority::kLive ? connection.committed_bucket.get_refill_time({1}) : kNever;
  if (connection.role != Claims::Role::kSeeder) return refill_time;
  const TokenBucket& bucket = is_restoration(connection.job_priority) ? restoration_bucket_ : replication_bucket_;
  return std::min(refill_time, bucket.get_refill_time({1}));
}

DataSize SendScheduler::get_allowance(TimePoint now, Connection& connection) {
  return std::max(connection.grant.burst_rate, kMinConnectionRate) * 1s - connection.sent_counter.get_total(now) -
         kMaxStatusSize;
}

void SendScheduler::set_capacity(TimePoint now, DataRate capacity) {
  for (TokenBucket* bucket : {&replication_bucket_, &restoration_bucket_}) {
    bucket->set_rate(now, capacity * kReplicationShare, capacity * kReplicationBurstDuration);
  }
}

ReplicationBacklog SendScheduler::get_replication_backlog(TimePoint now) const {
  if (now - urgent_backlog_time_ >= kMinUrgentBacklogDuration) return ReplicationBacklog::kBeforeViewers;
  return now - spare_backlog_time_ < kSpareBacklogLifetime ? ReplicationBacklog::kAfterViewers
                                                           : ReplicationBacklog::kNone;
}

void SendScheduler::set_announcements(std::uint32_t index, bool needs_announcements) {
  streams_[connections_[index].stream_index].subscribers.set_time(index, needs_announcements ? TimePoint{} : kNever);
}

void SendScheduler::remove_connection(std::uint32_t index) {
  ServedStream& stream = streams_[connections_[index].stream_index];
  for (IndexedHeap* heap : {&timers_, &exact_timers_, &ready_, &statuses_, &excess_statuses_,
                            &stream.waiting_connections, &stream.subscribers})
    heap->remove_index(index);
}

std::optional<std::uint32_t> SendScheduler::find_elapsed_timer(TimePoint now) const {
  if (timers_.get_first_time() > now) return std::nullopt;
  return timers_.get_first_index();
}

void SendScheduler::prefetch_connections(std::span<const IndexedHeap::Entry> entries) const {
  for (const IndexedHeap::Entry& entry : entries) {
    prefetch_memory(&connections_[entry.index], sizeof(Connection));
    for (const IndexedHeap* heap : {&timers_, &ready_}) heap->prefetch_position(entry.index);
  }
  for (const IndexedHeap::Entry& entry : entries) {
    const Connection& connection = connections_[entry.index];
    connection.jobs.prefetch_jobs();
    streams_[connection.stream_index].waiting_connections.prefetch_position(entry.index);
  }
}

void SendScheduler::prefetch_first_connections(const IndexedHeap& heap, TimePoint max_time, int max_count) {
  heap.collect_entries(max_time, max_count, scratch_entries_);
  prefetch_connections(scratch_entries_);
}

void SendScheduler::prefetch_elapsed_timers(TimePoint now) {
  prefetch_first_connections(timers_, now, kMaxPrefetchCount);
}

void SendScheduler::send_due_messages(TimePoint now) {
  sent_contents_.clear();
  output_.flush_owner_messages(now);
  // Bursts go first while the rate suffices, because their Statuses make lone ones unnecessary.
  if (is_rate_limited()) send_control_messages(now);
  send_bursts(now);
  update_backlog(now);
  send_control_messages(now);
  receive_delay_ = {};
}

void SendScheduler::update_backlog(TimePoint now) {
  // Spare jobs delay no one.
  const bool has_backlog =
      !ready_.is_empty() && connections_[ready_.get_first_index()].job_priority != JobPriority::kSpareCopy;
  rate_limit_time_ = has_backlog ? std::min(rate_limit_time_, now) : kNever;
  const bool is_yielding = has_backlog && must_yield(connections_[ready_.get_first_index()]);
  const bool is_within_rate = has_backlog && get_refill_time(connections_[ready_.get_first_index()]) <= now;
  const bool is_admitted = has_backlog && (!is_yielding || is_within_rate);
  admitted_limit_time_ = is_admitted ? std::min(admitted_limit_time_, now) : kNever;
  if (is_saturated(now)) seniority_.update_sample(now, connections_);
  output_.set_media_backlog(has_backlog);
  const bool is_seeder = !ready_.is_empty() && connections_[ready_.get_first_index()].role == Claims::Role::kSeeder;
  const bool is_urgent = is_seeder && !is_yielding && is_within_rate;
  urgent_backlog_time_ = is_urgent ? std::min(urgent_backlog_time_, now) : kNever;
  if (is_seeder && !is_urgent) spare_backlog_time_ = now;
}

TimePoint SendScheduler::get_next_timeout() const {
  const TimePoint status_time = std::min(statuses_.get_first_time(), excess_statuses_.get_first_time());
  return std::min(
      {timers_.get_first_time(), burst_time_, output_.get_queue_timeout(),
       status_time == kNever ? kNever : std::max({status_time, control_time_, output_.get_control_time()})});
}

void SendScheduler::send_bursts(TimePoint now) {
  if (is_rate_limited() && now - burst_time_ > kMaxCallDelay) late_call_time_ = now;
  const TimePoint backlog_time = cpu_backlog_time_;
  if (backlog_time != kNever) prefetch_first_connections(ready_, ready_.get_first_time() + 1ms, kMaxBurstCount);
  const int max_burst_count = std::exchange(is_batch_short_, false) ? kShortBatchBurstCount : kMaxBurstCount;
  for (int burst_count = 0; !ready_.is_empty();) {
    if (burst_count == max_burst_count) {
      cpu_backlog_time_ = std::min(backlog_time, now);
      burst_time_ = now + 1us;
      return;
    }
    const std::uint32_t index = ready_.get_first_index();
    // Its jobs may have expired or lost their content while it waited.
    schedule_connection(now, index);
    if (ready_.is_empty() || ready_.get_first_index() != index) continue;

    burst_time_ = try_send_burst(now, index);
    if (burst_time_ > now) {
      cpu_backlog_time_ = now - late_call_time_ < kLateCallWindow ? std::min(backlog_time, now) : kNever;
      return;
    }
    burst_count += connections_[index].is_blocked ? 0 : 1;
  }
  burst_time_ = cpu_backlog_time_ = kNever;
}

TimePoint SendScheduler::try_send_burst(TimePoint now, std::uint32_t index) {
  Connection& connection = connections_[index];
  if (connection.endpoint.is_reliable() && flow_control_ != nullptr &&
      !flow_control_->poll_writable(connection.endpoint, connection.id)) {
    connection.is_blocked = true;
    ready_.remove_index(index);
    return now;
  }
  const int max_packet_count =
      static_cast<int>(std::min<double>(output_.get_max_burst_packet_count(connection.endpoint.is_reliable()),
                                        get_allowance(now, connection) / kMaxIpPacketSize));
  ServedStream& stream = streams_[connection.stream_index];
  const BurstPlan plan =
      connection.jobs.plan_burst(now, stream.content->window, max_packet_count, load_.is_cpu_limited);
  const TimePoint burst_time = output_.get_burst_time(plan.packet_count);
  if (burst_time > now) return burst_time;
  BRAIDCAST_ASSERT(plan.packet_count <= kMaxBurstPacketCount || connection.endpoint.is_reliable());
  const DataSize size = send_burst(now, connection, plan);
  stream.has_sent_burst = true;
  if (connection.role == Claims::Role::kViewer) {
    const bool is_new = now < get_established_time(connection);
    viewer_delay_ += ((is_new ? Duration{} : now - plan.due_time) - viewer_delay_) / kMaxBurstCount;
  }
  if (connection.job_priority != JobPriority::kSpareCopy) charge_burst(now, connection, size);
  schedule_connection(now, index);
  return burst_time;
}

// Traffic above the rates is not charged, so that it does not demote the client's later traffic.
void SendScheduler::charge_burst(TimePoint now, Connection& connection, DataSize size) {
  // What a viewer takes while no one waits is at no one's expense.
  if (connection.role == Claims::Role::kViewer && !is_saturated(now, connection)) return;
  if (has_deficit(now, connection)) {
    const double discount = kMaxSeniorityDiscount * (1 - seniority_.compute_rank(connection.session));
    size.bytes = std::llround(static_cast<double>(size.bytes) * (1 - discount));
  }
  if (connection.job_priority == JobPriority::kLive && connection.committed_bucket.has_tokens(now, {1})) {
    connection.committed_bucket.consume_tokens(now, size);
    const std::uint64_t token_id = connection.session.token_id;
    if (connection.role == Claims::Role::kViewer && tokens_.has_several_tokens())
      token_pacer_.add_sent_size(now, token_id, tokens_.get_usage(token_id), size);
  } else if (connection.role == Claims::Role::kSeeder && replication_bucket_.has_tokens(now, {1})) {
    replication_bucket_.consume_tokens(now, size);
  }
  if (connection.role == Claims::Role::kSeeder && is_restoration(connection.job_priority) &&
      restoration_bucket_.has_tokens(now, {1})) {
    restoration_bucket_.consume_tokens(now, size);
  }
}

DataSize SendScheduler::send_burst(TimePoint now, Connection& connection, const BurstPlan& plan) {
  connection.jobs.complete_burst(now, plan);
  MessageBuffer buffer;
  const ByteView status = plan.job_indexes.empty() ? ByteView{} : encode_status(now, connection, plan, buffer);
  const DataSize size = output_.send_burst(now, {connection.endpoint, plan.selections, status}, plan.packet_count);
  connection.sent_counter.add_size(now, size);
  if (connection.role == Claims::Role::kViewer)
    output_.add_viewer_overhead(size - kMaxIpPacketSize * plan.packet_count);
  connection.count_message(now);
  connection.has_sent_media |= plan.packet_count > 0;

  ++(plan.packet_count > 0 ? statistics_.burst_count : statistics_.lone_status_count);
  const auto* bound = std::lower_bound(kLatenessBounds.begin(), kLatenessBounds.end(), now - plan.due_time);
  statistics_.packet_counts_by_lateness[bound - kLatenessBounds.begin()] += plan.packet_count;
  return size;
}

void SendScheduler::send_control_messages(TimePoint now) {
  send_statuses(now, statuses_);
  output_.flush_handshake_replies(now);
  send_statuses(now, excess_statuses_);
}

// A message costs about the same CPU time with and without media. Under a CPU backlog, lone Statuses for the viewers
// that wait longest would take the time that their bursts need.
bool SendScheduler::try_replace_status(TimePoint now, std::uint32_t index) {
  const Connection& connection = connections_[index];
  if (!is_cpu_bound_ || cpu_backlog_time_ == kNever || connection.role != Claims::Role::kViewer) return false;
  schedule_connection(now, index);
  if (ready_.has_index(index) && get_refill_time(connection) <= now) try_send_burst(now, index);
  burst_time_ = std::max(burst_time_, now + 1us);
  return !statuses_.has_index(index) && !excess_statuses_.has_index(index);
}

void SendScheduler::send_statuses(TimePoint now, IndexedHeap& queue) {
  const bool has_backlog = cpu_backlog_time_ != kNever || receive_delay_ > kMinBacklog;
  for (int count = 0; !queue.is_empty() && std::max(control_time_, output_.get_control_time()) <= now; ++count) {
    const bool is_urgent = queue.get_first_time() <= now - kPriorityClassOffset;
    if (count >= (has_backlog && !is_urgent ? kMaxBackloggedStatusCount : kMaxBurstCount)) {
      control_time_ = now + 1us;
      break;
    }
    const std::uint32_t index = queue.get_first_index();
    Connection& connection = connections_[index];
    if (try_replace_status(now, index)) continue;
    MessageBuffer buffer;
    const ByteView status = encode_status(now, connection, {}, buffer);
    const DataSize size = output_.send_control(now, connection.endpoint, status);
    connection.sent_counter.add_size(now, size);
    if (connection.role == Claims::Role::kViewer) output_.add_viewer_overhead(size);
    ++statistics_.lone_status_count;
    queue.remove_index(index);
  }
}

// A CPU backlog sends no notices, so it tells a viewer in advance how long its next job will wait.
Duration SendScheduler::compute_backlog(TimePoint now, const Connection& connection) const {
  const Duration own_backlog = now - std::min(now, connection.oldest_due_time);
  if (connection.role != Claims::Role::kViewer || !is_cpu_bound_) return own_backlog;
  if (cpu_backlog_time_ == kNever) return std::max(own_backlog, receive_delay_);
  const bool is_new = now < get_established_time(connection);
  return std::max({own_backlog, receive_delay_, viewer_delay_,
                   is_new ? std::min<Duration>(now - cpu_backlog_time_, 1s) : Duration{}});
}

void SendScheduler::prove_edge(TimePoint now, Connection& connection, Status& status) const {
  const ServedStream& stream = streams_[connection.stream_index];
  const Edge& edge = stream.edge;
  if (edge.segment == 0 || connection.known_segment - edge.segment <= kMaxImpliedSegmentCount) return;
  // A viewer that is paced by announcements needs each new part.
  const bool is_new = edge.segment != connection.proven_segment ||
                      (edge.part_index != connection.proven_part_index && connection.needs_status);
  if (!is_new && now - connection.proof_time < kProofInterval) {
    status.edge = {};
    status.omits_edge = true;
    return;
  }
  const Manifest& manifest = stream.content->window.find_part(edge.segment, edge.part_index)->get_manifest();
  status.ingest_record = {manifest.descriptor, manifest.ingest_signature};
  connection.proven_segment = edge.segment;
  connection.proven_part_index = edge.part_index;
  connection.proof_time = now;
}

ByteView SendScheduler::encode_status(TimePoint now, Connection& connection, const BurstPlan& plan,
                                      MessageBuffer& buffer) const {
  const ServedStream& stream = streams_[connection.stream_index];
  Status status{.sequence = ++connection.status_sequence,
                .send_time_us = static_cast<std::uint32_t>(now.time_since_epoch().count()),
                .request_sequence = connection.requests.get_highest(),
                .request_mask = connection.requests.get_mask(),
                .request_age = now - connection.request_time,
                .backlog = compute_backlog(now, connection),
                .clock = stream.content->read_clock(now),
                .edge = stream.edge,
                .committed_rate = connection.grant.committed_rate,
                .burst_rate = connection.grant.burst_rate,
                .load = load_,
                .burst_packet_count = static_cast<std::uint8_t>(plan.packet_count),
                .burst_job_count = static_cast<std::uint8_t>(plan.job_indexes.size()),
                .sent_jobs = connection.jobs.get_sent_jobs()};
  const bool is_spared = has_deficit(now, connection) && status.backlog < kMinDeficitBacklog;
  status.load.is_saturated =
      (is_saturated(now, connection) && !is_spared) || (is_cpu_bound_ && status.backlog > kSaturationDuration);
  status.load.is_cpu_limited |= is_cpu_bound_ && status.load.is_saturated;
  status.has_new_members = now - stream.growth_time < kNewMemberDuration;
  const Commit* commit = plan.commit;
  if (commit == nullptr && get_segment(stream.newest_commit) > connection.newest_sent_commit)
    commit = stream.newest_commit;
  if (commit != nullptr) status.commit = *commit;
  connection.newest_sent_commit = std::max(connection.newest_sent_commit, get_segment(commit));
  if (connection.role == Claims::Role::kSeeder) {
    status.holdings = stream.holdings;
  } else {
    prove_edge(now, connection, status);
    status.corruption_flags = stream.content->corruption_flags;
  }
  connection.needs_status = false;
  connection.status_time = now;
  return encode_status_within_limit(status, connection.key, buffer);
}

}  // namespace braidcast
