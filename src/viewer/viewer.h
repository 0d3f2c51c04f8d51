#pragma once

#include <memory>
#include <vector>

#include "fetch/offer_reporter.h"
#include "protocol/stream_verifier.h"
#include "viewer/epoch_reporter.h"
#include "viewer/playout.h"
#include "viewer/refusal_monitor.h"
#include "viewer/sender_selector.h"
#include "viewer/stream_query.h"

namespace braidcast {

struct ViewerConfig {
  // See select_stream.
  ViewerToken token;
  Secret entropy{};  // Fresh for each viewer.
  std::vector<Endpoint> bootstrap_seeders;
  Duration live_delay = 4s;
  FetchPolicy policy;
  SignatureCache* signature_cache = nullptr;
  // The HOST:PORT texts of `bootstrap_seeders`, for a driver that resolves them again.
  std::vector<std::string> bootstrap_addresses;
  // As with WebTransport, a probe of a seeder that was not used recently costs that seeder a TLS handshake.
  bool has_sessions = false;
  // At the end of a stream, the viewer emits a StreamEndedEvent and waits for the next one, instead of finishing.
  bool outlives_stream = false;
  std::vector<WebSocketUrl> websocket_urls;    // The bootstrap seeders of Transport::kWebSocket.
  Transport transport = Transport::kDatagram;  // Until Viewer::select_transport.
  // For a player that presents each segment at its deadline. It gets a segment as soon as that is complete and in
  // order. The first ones may be preroll: they begin with a keyframe, may be past their deadlines, and do not count as
  // played.
  bool releases_early = false;
  // It fetches nothing until Viewer::switch_stream. Implied if `token` neither selects a name nor covers the default
  // stream.
  bool starts_idle = false;
  // It chooses the shortest delay up to `live_delay` that its link sustains, and emits a LiveDelayEvent at each change.
  bool adapts_live_delay = false;
  std::optional<std::uint32_t> viewer_id;  // Viewers with one ID count as one. By default, it is random.
};

// Stands for "auto" where a live delay is a number of milliseconds.
inline constexpr int kAutomaticLiveDelayMs = -1;

inline void set_live_delay(ViewerConfig& config, int live_delay_ms) {
  config.adapts_live_delay = live_delay_ms == kAutomaticLiveDelayMs;
  config.live_delay = config.adapts_live_delay ? ViewerConfig{}.live_delay : live_delay_ms * 1ms;
}

struct SenderStatistics {
  Endpoint endpoint;
  DataRate receive_rate;
  DataRate usable_rate;
  double loss = 0;
  Duration rtt{};
  bool is_suspected = false;
};

struct SegmentProgress {
  SegmentNumber segment = 0;
  int packet_count = 0;  // An estimate until the last part is known.
  std::vector<std::pair<Endpoint, int>> received_packet_counts;
};

struct ViewerStatistics {
  std::vector<SenderStatistics> senders;
  std::vector<SegmentProgress> segments;
  int candidate_count = 0;
  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t received_packet_count = 0;
  std::uint64_t duplicate_packet_count = 0;
  std::uint64_t corrupt_packet_count = 0;
  Duration playout_delay{};               // From the ingest of the last played segment until its player needs it.
  TimePoint contact_time = kDistantPast;  // When a seeder last answered.
  TimePoint absence_time = kDistantPast;  // When a seeder last refused it because it does not carry the stream.
  Commit newest_commit;
  StreamEnd reached_end;            // The last that the playout has reached, or all zeros.
  bool is_waiting = false;          // For room in a full pool.
  bool has_stream_started = false;  // According to a seeder, whose window may be empty by now.

  [[nodiscard]] std::vector<Endpoint> list_answering_senders() const;
};

// Fetches the stream from several seeders, and plays its segments in order and reports those that it skips.
class Viewer : public Node, private FetchObserver {
 public:
  Viewer(const ViewerConfig& config, NodeOutput& output);

  // Continues with the stream `name` on the present connections. All later events are of that stream, which starts as
  // after a join. Throws a UserError, and changes nothing, unless the accepted token covers it. Like the next two, it
  // must not be called from the NodeOutput.
  void switch_stream(TimePoint now, std::string_view name);
  // Moves the connections to `token` once a seeder has accepted it, and emits a TokenRenewalEvent in either case. A
  // later call supersedes it. Throws a UserError if `token` is of other keys, or does not cover the stream. No
  // refusal of the present token ends the viewer meanwhile.
  void renew_token(TimePoint now, const ViewerToken& token);
  [[nodiscard]] bool has_pending_renewal() const { return renewal_query_ != nullptr; }
  [[nodiscard]] bool is_idle() const { return is_idle_; }
  // Leads to one StreamListEvent, which also answers the calls until then. It waits for a pending renewal.
  void request_stream_list(TimePoint now);
  // For a player that has waited for media during `duration`, after its first picture and apart from skips. It may
  // report a long stall in pieces, of which all but the first are continuations. Only the session log uses it.
  void report_stall(Duration duration, bool is_continuation = false) {
    fetcher_.get_quality_meter().add_player_stall(duration, is_continuation);
  }
  // For a played segment of the present stream that the driver has dropped, and reported as skipped with `reason`. The
  // session log then counts it as skipped. The NodeOutput may call it.
  void report_dropped_segment(Duration duration, std::string_view reason) {
    fetcher_.get_quality_meter().add_dropped_segment(duration, reason);
  }
  // With the name and the content secret of the present stream.
  [[nodiscard]] const ViewerToken& get_token() const { return config_.token; }
  // By which the seeders count it against the viewer limit of its token.
  [[nodiscard]] std::uint32_t get_id() const;

  [[nodiscard]] ViewerStatistics get_statistics() const;
  // Whether no seeder has answered recently.
  [[nodiscard]] bool is_isolated(TimePoint now) const;
  // For a driver whose clock may have stood still. The viewer plays nothing until a sender confirms the time.
  void verify_clock(TimePoint now);
  void set_bootstrap_seeders(const std::vector<Endpoint>& seeders);
  void set_websocket_urls(const std::vector<WebSocketUrl>& urls) { selector_.get_pool().set_bootstrap_urls(urls); }
  // From now on, the viewer probes and adds senders only on `transport`, and replaces its other senders one by one.
  void select_transport(TimePoint now, Transport transport) {
    fetcher_.get_quality_meter().set_transport(transport);
    if (!is_finished_) selector_.select_transport(now, transport);
  }
  // Null unless `endpoint` is a WebSocket destination of this viewer. The output may call it.
  [[nodiscard]] const WebSocketUrl* find_websocket_url(const Endpoint& endpoint) const {
    return selector_.get_pool().find_url(endpoint);
  }
  // That URL, or else as format_endpoint.
  [[nodiscard]] std::string format_address(const Endpoint& endpoint) const;
  // For a recorder, before any other call. It plays nothing that precedes `cursor`, and reports what follows it.
  void resume_from_cursor(const PlaybackCursor& cursor) { playout_->resume_from_cursor(cursor); }
  // Before any other call. With a long live delay, it can then start before the last takeover that `other` has played.
  void adopt_played_epochs(const Viewer& other) { playout_->adopt_played_epochs(*other.playout_); }
  // Includes the event that is being emitted.
  [[nodiscard]] const PlaybackCursor& get_cursor() const { return playout_->get_cursor(); }
  // See Playout.
  [[nodiscard]] Duration get_settled_lead() const { return playout_->get_settled_lead(); }
  // The last commit that an earlier process has recorded. It is passed to seeders that know no epoch.
  void set_recorded_commit(const std::optional<Commit>& commit) { epoch_reporter_->set_recorded_commit(commit); }
  // For a transport that discards the datagrams for `seeder` until it has connected, and now has.
  void probe_seeder(TimePoint now, const Endpoint& seeder);

  // With `has_sessions`, an empty datagram means that the session with its source has ended, or has failed to open.
  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  void begin_shutdown(TimePoint now) override;

 private:
  void handle_part(TimePoint now, const PartPointer& part) override;
  void handle_commit(TimePoint now, const Commit& commit) override;
  void handle_manifest(TimePoint now, const Manifest& manifest) override;
  void handle_edge(TimePoint now, const SegmentDescriptor& descriptor) override;
  void handle_welcome(TimePoint now, const ConnectionOffer& offer, const Welcome& welcome) override;
  bool accept_pool_tag(TimePoint now, const Endpoint& source, const Welcome& welcome) override {
    return selector_.get_pool().accept_pool_tag(now, source, welcome, selector_.get_contact_time());
  }
  void handle_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal) override;
  // Whether no seeder that carries the stream has answered recently.
  [[nodiscard]] bool lacks_contact(TimePoint now) const;
  // Tells the user why no seeder serves the viewer.
  void check_contact(TimePoint now);
  void request_certificate(TimePoint now);
  void finish_viewer(TimePoint now, std::string error);
  [[nodiscard]] std::unique_ptr<Playout> make_playout();
  [[nodiscard]] std::unique_ptr<StreamQuery> make_query(const ViewerToken& token, const std::string& stream_name);
  void start_renewal_query();
  void process_queries(TimePoint now);
  void finish_renewal(TimePoint now, std::string error);

  ViewerConfig config_;
  NodeOutput& output_;
  bool is_idle_;
  bool is_finished_ = false;
  TimePoint last_call_time_ = kDistantPast;
  RefusalMonitor refusals_;
  StreamVerifier stream_verifier_;
  ViewerFetcher fetcher_;
  OfferReporter offer_reporter_{fetcher_.get_quality_meter(), output_};
  SenderSelector selector_;
  std::unique_ptr<Playout> playout_;
  std::unique_ptr<EpochReporter> epoch_reporter_ = std::make_unique<EpochReporter>(fetcher_);
  std::uint64_t earlier_played_count_ = 0;  // This and the next are of the streams before the last switch.
  std::uint64_t earlier_skipped_count_ = 0;
  bool needs_stream_list_ = false;
  std::unique_ptr<StreamQuery> list_query_;     // Null during a renewal, whose result decides which token it uses.
  std::unique_ptr<StreamQuery> renewal_query_;  // Tests `next_token_`.
  ViewerToken next_token_;
  Secret query_entropy_ = config_.entropy;
  Commit newest_commit_;
  bool has_stream_started_ = false;
  TimePoint certificate_request_time_ = kNever;
  TimePoint warning_time_ = kNever;
};

}  // namespace braidcast
