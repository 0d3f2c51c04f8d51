// Drives one Viewer in a browser's worker. site/viewer_core.js is the other side of this interface.
#include <arpa/inet.h>

#include <cerrno>  // nlohmann omits it.
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "media/outputs/browser_feed.h"
#include "media/outputs/entry_segment.h"
#include "protocol/cdn_access.h"
#include "viewer/gap_accumulator.h"
#include "viewer/release_gate.h"
#include "viewer/stream_status.h"
#include "worker_imports.h"

namespace braidcast {
namespace {

using Json = nlohmann::json;

constexpr Duration kStatusInterval = 200ms;

TimePoint read_clock() { return TimePoint(from_milliseconds(read_clock_ms())); }

void post_json(const Json& event, ByteView record = {}) {
  const std::string text = event.dump();
  post_event(text.data(), text.size(), record.data(), record.size());
}

// The inverse of format_endpoint.
Endpoint parse_endpoint(const std::string& text) {
  const std::size_t separator = std::min(text.rfind(':'), text.size() - 1);
  const std::string host =
      text.starts_with('[') ? text.substr(1, separator - 2) : "::ffff:" + text.substr(0, separator);
  Endpoint endpoint{.port = static_cast<std::uint16_t>(std::strtoul(text.c_str() + separator + 1, nullptr, 10))};
  if (inet_pton(AF_INET6, host.c_str(), endpoint.address.data()) != 1 || format_endpoint(endpoint) != text) {
    throw UserError("a seeder's address is \"{}\"; expected IP:PORT as \"braidcast page-config\" writes it", text);
  }
  return endpoint;
}

std::vector<Endpoint> parse_endpoints(const Json& addresses) {
  std::vector<Endpoint> endpoints;
  for (const Json& address : addresses) endpoints.push_back(parse_endpoint(address));
  return endpoints;
}

ViewerConfig make_viewer_config(const Json& options) {
  ViewerConfig config{.token = parse_viewer_token(options.at("token").get<std::string>()),
                      .entropy = generate_secret(),
                      .live_delay = from_milliseconds(options.at("live_delay_ms")),
                      .has_sessions = true,
                      .outlives_stream = true};
  config.bootstrap_seeders = parse_endpoints(options.at("seeders"));
  return config;
}

class BrowserViewer : private NodeOutput {
 public:
  explicit BrowserViewer(const Json& options)
      : config_(make_viewer_config(options)),
        viewer_(config_, *this),
        feed_(options.at("codecs").get<std::vector<std::string>>()),
        status_tracker_(read_clock(), config_.live_delay) {}

  Viewer& get_viewer() { return viewer_; }

  // Returns the time until the next call is due.
  Duration process_timeouts() {
    const TimePoint now = read_clock();
    if (viewer_.get_next_timeout() <= now) viewer_.process_timeouts(now);
    if (!has_picture_) post_preview();
    if (status_time_ <= now) post_status(now);
    return std::min(viewer_.get_next_timeout(), status_time_) - read_clock();
  }

 private:
  void send_burst(const Burst& burst) override {
    const std::string address = format_endpoint(burst.destination);
    send_datagram(address.data(), address.size(), burst.message.data(), burst.message.size());
  }

  void emit_event(Event event) override {
    if (const auto* played = std::get_if<PlayedEvent>(&event)) {
      play_segment(*played);
    } else if (const auto* skipped = std::get_if<SkippedEvent>(&event)) {
      post_skip(*skipped);
    } else if (const auto* gap = std::get_if<GapEvent>(&event)) {
      post_gap(*gap);
    } else if (const auto* log = std::get_if<LogEvent>(&event)) {
      post_json({{"type", "log"}, {"message", log->message}});
    } else if (std::holds_alternative<StreamEndedEvent>(event)) {
      status_tracker_.record_end();
      post_json({{"type", "ended"}, {"message", ""}});
    } else if (const auto* finished = std::get_if<FinishedEvent>(&event); finished && !finished->error.empty()) {
      post_json({{"type", "error"}, {"message", finished->error}});
    }
  }

  [[nodiscard]] PlayerSegment make_player_segment(const Segment& segment) const {
    const auto media = std::make_shared<Bytes>();
    decrypt_segment(segment, config_.token.content_secret, *media);
    return {segment.commit.descriptor.segment, media, segment.commit.flags, false, segment.commit.duration};
  }

  void post_preview() {
    const std::optional<Segment> segment = viewer_.find_preview_segment();
    if (!segment) return;
    has_picture_ = true;
    // A copy of the feed, which must get each segment once.
    post_json({{"type", "preview"}}, BrowserFeed(feed_).make_record(make_player_segment(*segment)));
  }

  void play_segment(const PlayedEvent& event) {
    PlayerSegment segment = make_player_segment(event.segment);
    const std::string digest = format_hex(compute_sha256(*segment.media));
    if (const auto reason = release_gate_.check_segment(read_clock(), event)) {
      post_gap(make_exact_gap(segment.duration));
      return post_skip({segment.number, *reason, segment.duration});
    }
    status_tracker_.record_play(read_clock());
    has_picture_ = true;
    segment.follows_gap = event.follows_gap || release_gate_.follows_skip();
    post_json({{"type", "played"},
               {"segment", segment.number},
               {"size_bytes", segment.media->size()},
               {"sha256", digest},
               {"requiredSegmentCount", release_gate_.get_required_segment_count()}},
              feed_.make_record(segment));
  }

  void post_skip(const SkippedEvent& event) {
    status_tracker_.record_skip(read_clock(), event.reason);
    post_json({{"type", "skipped"},
               {"segment", event.segment},
               {"reason", format_skip_reason(event.reason)},
               {"duration_ms", event.duration / 1ms}});
  }

  // The page's thread can drop segments too, so it adds these up and dispatches the sum.
  static void post_gap(const GapEvent& event) {
    const RoundedGap gap = round_gap(event);
    post_json({{"type", "gap"},
               {"min_duration_ms", gap.min_duration_ms},
               {"max_duration_ms", gap.max_duration_ms ? Json(*gap.max_duration_ms) : Json()}});
  }

  void post_status(TimePoint now) {
    status_time_ = now + kStatusInterval;
    const ViewerStatistics statistics = viewer_.get_statistics();
    Json senders = Json::array();
    for (const SenderStatistics& sender : statistics.senders) {
      senders.push_back({{"address", format_endpoint(sender.endpoint)},
                         {"receive_rate_kbps", sender.receive_rate.to_kbps()},
                         {"loss", sender.loss},
                         {"rtt_ms", to_milliseconds(sender.rtt)}});
    }
    const StreamStatus status = status_tracker_.update_status(now, statistics);
    post_json({{"type", "status"}, {"state", format_stream_state(status.state)}, {"senders", senders}});
  }

  ViewerConfig config_;
  Viewer viewer_;
  ReleaseGate release_gate_;
  BrowserFeed feed_;
  StreamStatusTracker status_tracker_;
  TimePoint status_time_ = kDistantPast;
  bool has_picture_ = false;
};

std::optional<BrowserViewer> instance;
Bytes input;

Endpoint parse_input_address(std::size_t size) { return parse_endpoint({input.begin(), input.begin() + size}); }

}  // namespace

// Returns where to write the input of the next call.
[[clang::export_name("resizeInput")]] std::uint8_t* resize_input(std::size_t size) {
  input.resize(size);
  return input.data();
}

// The input is a JSON object.
[[clang::export_name("startViewer")]] void start_viewer() { instance.emplace(Json::parse(input)); }

// The input is a JSON array of addresses.
[[clang::export_name("setSeeders")]] void set_seeders() {
  instance->get_viewer().set_bootstrap_seeders(parse_endpoints(Json::parse(input)));
}

// The input is the source address, then the payload.
[[clang::export_name("receiveDatagram")]] void receive_datagram(std::size_t address_size) {
  instance->get_viewer().receive_datagram(read_clock(),
                                          {parse_input_address(address_size), ByteView(input).subspan(address_size)});
}

// The input is an address.
[[clang::export_name("probeSeeder")]] void probe_seeder() {
  instance->get_viewer().probe_seeder(read_clock(), parse_input_address(input.size()));
}

[[clang::export_name("verifyClock")]] void verify_clock() { instance->get_viewer().verify_clock(read_clock()); }

// Returns the milliseconds until the next call is due. Any other call may shorten that time.
[[clang::export_name("processTimeouts")]] double process_timeouts() {
  return to_milliseconds(instance->process_timeouts());
}

// The input is an HLS media segment with H.264 in `pid`. If that starts with parameter sets but no IDR picture, posts
// its replacement. It needs no viewer. With `hides_seek_point`, a seek decodes from an earlier keyframe.
[[clang::export_name("adaptSegment")]] void adapt_segment(std::uint16_t pid, bool starts_decoder,
                                                          bool hides_seek_point) {
  const ElementaryStream video{pid, StreamKind::kH264Video};
  if (input.size() % kTsPacketSize != 0 || find_picture_format(input, video).empty()) return;
  const auto [media, entry_media] = adapt_keyframe_segment(input, video, !hides_seek_point);
  if (entry_media.empty()) return;
  // hls.js needs no PCR, and would take the stuffing of its packets for a payload.
  Bytes output;
  visit_packets(starts_decoder ? entry_media : media, [&](TsPacket packet) {
    if (!packet.get_payload().empty()) append_bytes(output, packet.get_bytes());
  });
  post_json(Json::object(), output);
}

// The input is a token. Posts the credential as a message, and needs no viewer.
[[clang::export_name("deriveCdnCredential")]] void post_cdn_credential(double expiry_unix_s) {
  const Credential credential = parse_viewer_token(std::string(input.begin(), input.end())).credential;
  post_json({{"message",
              format_cdn_credential(derive_cdn_credential(credential, static_cast<std::uint64_t>(expiry_unix_s)))}});
}

[[clang::export_name("stopViewer")]] void stop_viewer() { instance->get_viewer().begin_shutdown(read_clock()); }

}  // namespace braidcast
