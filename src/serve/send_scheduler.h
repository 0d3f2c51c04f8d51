// Decides which connection is served next, and sends its bursts and Statuses.
//
// Connections with a due job are served by priority class, then by earliest deadline, which JobList limits to 1 s after
// the job became due, and moves 1 s earlier for a repair. The classes are: seeders within their committed rate or a
// share that all seeders have in common, viewers within their committed rate, those of them whose token exceeds the sum
// of its rates, everything above those rates, and spare jobs.
// While the CPU is the scarcer resource, a viewer above its message rate counts as above its committed rate, and new
// sessions come after it, so that admitting too many harms only the latest.
// While the upload cap is too small for the viewers, the later sessions wait longer. The clients of a stream above its
// admitted rate share the viewers' class within their rates, and follow all but spare jobs above them.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/indexed_heap.h"
#include "serve/connection.h"
#include "serve/flow_control.h"
#include "serve/paced_output.h"
#include "serve/seniority_ranking.h"
#include "serve/server_statistics.h"
#include "serve/stream_table.h"
#include "serve/token_pacer.h"

namespace braidcast {

// Connections are identified by their index in `connections`. The constructor's arguments must outlive the scheduler.
class SendScheduler {
 public:
  SendScheduler(std::vector<Connection>& connections, StreamTable& streams, const SheddingOrder& tokens,
                PacedOutput& output, ServerStatistics& statistics)
      : connections_(connections), streams_(streams), tokens_(tokens), output_(output), statistics_(statistics) {}

  void set_content(TimePoint now, std::shared_ptr<const ServerContent> content);
  // Requires that the stream has no connection.
  void remove_stream(StreamIndex stream_index);
  void request_all_statuses(TimePoint now) {
    request_statuses(now, timers_, [](const Connection&) { return true; });
  }
  // `capacity` is that of all servers that share the upload cap.
  void set_capacity(TimePoint now, DataRate capacity);
  // Must follow a rise of the output's limit that should take effect before the next timeout.
  void resume_bursts(TimePoint now) {
    if (!ready_.is_empty()) burst_time_ = std::min(burst_time_, now);
  }
  [[nodiscard]] ReplicationBacklog get_replication_backlog(TimePoint now) const;
  void set_flow_control(FlowControl* flow_control) { flow_control_ = flow_control; }
  void set_load(const ServerLoad& load) { load_ = load; }
  void set_cpu_bound(bool is_cpu_bound) { is_cpu_bound_ = is_cpu_bound; }
  // The sessions that have begun until `now` have the priority of established ones.
  void establish_sessions(TimePoint now) { established_start_time_ = now; }
  // For a playing viewer that was granted less than it asked for.
  void record_deficit(TimePoint now) { deficit_time_ = now; }
  // For the next send_due_messages: how long the latest request waited in the socket.
  void set_receive_delay(Duration delay) { receive_delay_ = delay; }
  [[nodiscard]] Duration get_viewer_delay() const { return viewer_delay_; }
  // Until when a viewer has the priority of a new session.
  [[nodiscard]] TimePoint get_established_time(const Connection& connection) const;
  // Makes the next send_due_messages return sooner, so that the driver reads more Hellos.
  void shorten_next_batch() { is_batch_short_ = true; }
  // For how long the thread has had more bursts to send than its calls take.
  [[nodiscard]] Duration get_cpu_backlog_duration(TimePoint now) const {
    return now - std::min(now, cpu_backlog_time_);
  }

  // Must follow each change to a connection, and its timer.
  void schedule_connection(TimePoint now, std::uint32_t index);
  void set_announcements(std::uint32_t index, bool needs_announcements);
  void remove_connection(std::uint32_t index);
  // A connection that has expired, or needs schedule_connection.
  [[nodiscard]] std::optional<std::uint32_t> find_elapsed_timer(TimePoint now) const;

  // A connection leaves the cache between its messages. Loading several at once overlaps their cache misses.
  void prefetch_connections(std::span<const IndexedHeap::Entry> entries) const;
  void prefetch_elapsed_timers(TimePoint now);

  // Sends what is due and what the rate allows, but returns within about 1 ms, so that the driver can read its sockets.
  void send_due_messages(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  // The first timeout that does not tolerate a delay of a few milliseconds.
  [[nodiscard]] TimePoint get_next_exact_timeout() const {
    return is_rate_limited() ? kDistantPast : exact_timers_.get_first_time();
  }

 private:
  [[nodiscard]] bool is_rate_limited() const { return rate_limit_time_ != kNever; }
  [[nodiscard]] bool is_saturated(TimePoint now) const { return now - rate_limit_time_ > kSaturationDuration; }
  [[nodiscard]] bool is_saturated(TimePoint now, const Connection& connection) const {
    return now - (must_yield(connection) ? rate_limit_time_ : admitted_limit_time_) > kSaturationDuration;
  }
  [[nodiscard]] bool must_yield(const Connection& connection) const {
    return streams_.must_yield(connection.stream_index) && !is_restoration(connection.job_priority);
  }
  // Whether `connection` is a viewer's, and the upload cap is too small for all of those.
  [[nodiscard]] bool has_deficit(TimePoint now, const Connection& connection) const;
  // Notices to all viewers cost as much CPU time as their media.
  [[nodiscard]] bool sends_backlog_notices(TimePoint now) const {
    return is_rate_limited() && cpu_backlog_time_ == kNever && !load_.is_cpu_limited &&
           !(is_cpu_bound_ && is_saturated(now));
  }
  // What may still be sent to the client in the current second, apart from one Status.
  [[nodiscard]] static DataSize get_allowance(TimePoint now, Connection& connection);
  void prefetch_first_connections(const IndexedHeap& heap, TimePoint max_time, int max_count);
  void request_statuses(TimePoint now, const IndexedHeap& connections,
                        absl::FunctionRef<bool(const Connection&)> needs_status);
  void retain_sent_content(ServedStream& stream);
  // Returns the connection's position in `ready_`, and lowers `timer` to when that changes.
  TimePoint compute_priority(TimePoint now, const Connection& connection, TimePoint deadline, TimePoint& timer) const;
  void send_bursts(TimePoint now);
  // Returns when the rate limit allows the burst. It is sent unless that is after `now`, or its connection is blocked.
  TimePoint try_send_burst(TimePoint now, std::uint32_t index);
  void update_backlog(TimePoint now);
  DataSize send_burst(TimePoint now, Connection& connection, const BurstPlan& plan);
  void charge_burst(TimePoint now, Connection& connection, DataSize size);
  // From when the connection is within a rate that has priority.
  [[nodiscard]] TimePoint get_refill_time(const Connection& connection) const;
  void queue_status(TimePoint now, std::uint32_t index);
  void send_control_messages(TimePoint now);
  // Returns whether the connection no longer waits for a lone Status, because a burst has carried one.
  bool try_replace_status(TimePoint now, std::uint32_t index);
  void send_statuses(TimePoint now, IndexedHeap& queue);
  [[nodiscard]] Duration compute_backlog(TimePoint now, const Connection& connection) const;
  // Adds the ingest record of the edge to a viewer's `status`, or removes the edge, unless the viewer knows it.
  void prove_edge(TimePoint now, Connection& connection, Status& status) const;
  ByteView encode_status(TimePoint now, Connection& connection, const BurstPlan& plan, MessageBuffer& buffer) const;

  std::vector<Connection>& connections_;
  StreamTable& streams_;
  const SheddingOrder& tokens_;
  PacedOutput& output_;
  ServerStatistics& statistics_;
  FlowControl* flow_control_ = nullptr;

  // Replaced content that keeps the parts of the latest bursts alive for the driver.
  std::vector<std::shared_ptr<const ServerContent>> sent_contents_;
  ServerLoad load_;
  bool is_cpu_bound_ = false;
  bool is_batch_short_ = false;
  Duration receive_delay_{};
  Duration viewer_delay_{};         // The lateness of the latest bursts, with 0 for those of new sessions.
  TokenBucket replication_bucket_;  // Shared by the seeders that are above their committed rates.
  TokenBucket restoration_bucket_;  // The same, but only for restoration jobs, which are charged to both.
  TokenPacer token_pacer_;
  SeniorityRanking seniority_;

  IndexedHeap timers_;           // All connections.
  IndexedHeap exact_timers_;     // Those that need exact timing, by their next job.
  IndexedHeap ready_;            // Those with a due job, by priority.
  IndexedHeap statuses_;         // Those that need a Status: the urgent ones, then the oldest.
  IndexedHeap excess_statuses_;  // The same for viewers above their message rate, while Statuses have a backlog.
  std::vector<IndexedHeap::Entry> scratch_entries_;
  TimePoint established_start_time_ = kDistantPast;
  TimePoint burst_time_ = kNever;           // When send_bursts can next make progress.
  TimePoint rate_limit_time_ = kNever;      // Since when due bursts have been waiting for the rate limit.
  TimePoint admitted_limit_time_ = kNever;  // The same, without the excess of streams that must yield.
  TimePoint deficit_time_ = kDistantPast;
  TimePoint cpu_backlog_time_ = kNever;      // The same, for the thread.
  TimePoint late_call_time_ = kDistantPast;  // When bursts last waited for the thread although the rate allowed them.
  TimePoint control_time_ = kDistantPast;    // Before this, no lone Status is sent.
  TimePoint urgent_backlog_time_ = kNever;   // The same, for seeders' bursts that precede viewers.
  TimePoint spare_backlog_time_ = kDistantPast;  // When another burst of a seeder last waited.
};

}  // namespace braidcast
