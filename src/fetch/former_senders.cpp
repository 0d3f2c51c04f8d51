#include "fetch/former_senders.h"

#include <algorithm>

namespace braidcast {
namespace {

constexpr Duration kRetention = RequestBudget::kHorizon + 2s;
// A paused sender keeps its connection for any length of time, and may then be the only one to announce a segment.
// So this many connections outlast kRetention.
constexpr std::size_t kMinRetainedCount = 32;
// A sender that was paused or cut off may return before the connection expires. It would keep the grant, and refuse
// the viewers that need its capacity just then.
constexpr Duration kCloseInterval = 250ms;

// A seeder that has just shed or refused many viewers has no CPU time for their closes, and keeps no grant for them.
bool needs_close(const Path& path) {
  const bool is_refused =
      path.get_grant().get_committed_rate() == DataRate{} && (path.get_grant().was_granted() || !path.is_open());
  return path.get_latest_connection() && !(is_refused && path.get_status().load.is_cpu_limited);
}

}  // namespace

void FormerSenders::add_sender(TimePoint now, const Path& path, ClientReport report, int close_count) {
  report.has_corrupt_packet = path.get_reputation().get_corruption_time() != kDistantPast;
  insert_sender({.endpoint = path.get_endpoint(),
                 .process_id = path.get_process_id(),
                 .budget = path.get_budget(),
                 .connection = path.get_latest_connection(),
                 .removal_time = now,
                 .close_time = needs_close(path) ? now : kNever,
                 .is_silent = path.get_unanswered_time() != kNever && !path.get_status().load.is_cpu_limited,
                 .report = report});
  send_closes(now);
  for (int count = 1; count < close_count; ++count) {
    senders_.front().close_time = path.has_connection() ? now : kNever;
    send_closes(now);
  }
}

void FormerSenders::request_status(TimePoint now, ClientConnection connection) {
  Request request{.needs_status = true};
  connection.send_request(now, request, output_);
  const ConnectionOffer& offer = connection.get_offer();
  insert_sender({.endpoint = offer.endpoint,
                 .budget = get_budget(offer.endpoint),
                 .connection = connection,
                 .removal_time = now,
                 .close_time = now + offer.rtt});
}

void FormerSenders::insert_sender(const Sender& sender) {
  senders_.insert(senders_.begin(), sender);
  while (senders_.size() > kMinRetainedCount && sender.removal_time - senders_.back().removal_time > kRetention)
    senders_.pop_back();
}

RequestBudget FormerSenders::get_budget(const Endpoint& endpoint) const {
  const auto sender = std::ranges::find(senders_, endpoint, &Sender::endpoint);
  return sender == senders_.end() ? RequestBudget{} : sender->budget;
}

const RequestBudget* FormerSenders::find_alias_budget(const ConnectionOffer& offer) const {
  const auto sender = std::ranges::find(senders_, offer.process_id, &Sender::process_id);
  const bool is_alias = offer.process_id != 0 && sender != senders_.end() && sender->endpoint != offer.endpoint;
  return is_alias ? &sender->budget : nullptr;
}

std::optional<Status> FormerSenders::decode_status(const Datagram& datagram) const {
  for (const Sender& sender : senders_) {
    if (sender.endpoint != datagram.source || !sender.connection) continue;
    if (std::optional<Status> status = sender.connection->decode_status(datagram.payload)) return status;
  }
  return std::nullopt;
}

TimePoint FormerSenders::send_closes(TimePoint now) {
  TimePoint next_time = kNever;
  for (Sender& sender : senders_) {
    if (sender.connection && sender.close_time <= now) {
      Request request{.is_closing = true, .report = sender.report};
      sender.connection->send_request(now, request, output_);
      sender.report.played_count = sender.report.skipped_count = 0;
      const bool is_repeated = sender.is_silent && now - sender.removal_time < kConnectionIdleTimeout;
      sender.close_time = is_repeated ? now + kCloseInterval : kNever;
    }
    next_time = std::min(next_time, sender.close_time);
  }
  return next_time;
}

}  // namespace braidcast
