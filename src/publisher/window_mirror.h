// Fetches the segments that other publisher processes published, so that a restarted or standby publisher can restore
// three holders as fast as the original one could. It precedes the seeders' viewers only for segments
// that have under three holders, or will once the draining seeders exit.
#pragma once

#include "publisher/registration.h"
#include "publisher/stream_tracker.h"
#include "replicate/replica_fetcher.h"
#include "serve/replica_store.h"
#include "serve/server.h"

namespace braidcast {

class WindowMirror : private FetchObserver, private NodeOutput {
 public:
  // It sends through `server` and passes commits to `tracker`. Both must outlive it.
  WindowMirror(const SeederKey& key, const Secret& entropy, Server& server, StreamTracker& tracker,
               std::shared_ptr<const std::vector<PublicKey>> signing_keys = nullptr);

  // Chooses the senders, and fetches what they announce up to `newest_segment`, unless `own_window` has it. With
  // `newest_segment` 0 it only evicts. Call it periodically.
  void update_plan(TimePoint now, const Registrations& registrations, SegmentNumber newest_segment,
                   const SegmentWindow& own_window);
  void receive_datagram(TimePoint now, const Datagram& datagram);
  void process_timeouts(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return fetcher_.get_next_timeout(); }
  [[nodiscard]] const SegmentWindow& get_window() const { return store_.get_window(); }

 private:
  void handle_part(TimePoint now, const PartPointer& part) override { store_.add_part(now, part); }
  void handle_commit(TimePoint now, const Commit& commit) override;
  bool accept_pool_tag(TimePoint now, const Endpoint& source, const Welcome& welcome) override;
  void send_burst(const Burst& burst) override { server_.send_message(now_, burst.destination, burst.message); }
  void emit_event(Event /*event*/) override {}
  void update_senders(TimePoint now, const Registrations& registrations);
  [[nodiscard]] bool has_enough_senders(const Registrations& registrations) const;
  void add_sender(TimePoint now, const Endpoint& endpoint, bool is_origin);
  [[nodiscard]] bool is_under_replicated(TimePoint now, const Registrations& registrations,
                                         SegmentNumber segment) const;

  Server& server_;
  StreamTracker& tracker_;
  ReplicaStore store_{*this};
  ReplicaFetcher fetcher_;
  std::map<Endpoint, PoolTag> sender_tags_;
  TimePoint now_ = kDistantPast;
  TimePoint rotation_time_ = kDistantPast;
  Endpoint last_added_endpoint_;
};

}  // namespace braidcast
