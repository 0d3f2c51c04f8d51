#include "browser_viewer.h"

#include <arpa/inet.h>

#include "common/error.h"

namespace braidcast {
namespace {

constexpr Duration kStatusInterval = 200ms;
constexpr Duration kPlayingListInterval = 10s;
constexpr Duration kWaitingListInterval = 2s;
constexpr Duration kListAnswerTimeout = 2s;

std::vector<Endpoint> parse_seeders(const Json& config) {
  std::vector<Endpoint> endpoints;
  for (const Json& address : config.at("seeders")) endpoints.push_back(parse_address(address));
  return endpoints;
}

std::vector<WebSocketUrl> parse_websocket_urls(const Json& config) {
  std::vector<WebSocketUrl> urls;
  for (const std::string& text : config.value("websocket_urls", std::vector<std::string>{})) {
    const std::optional<WebSocketUrl> url = parse_websocket_url(text);
    if (!url || format_websocket_url(*url) != text)
      throw UserError("a WebSocket URL is \"{}\"; expected wss://NAME:PORT as \"braidcast page-config\" writes it",
                      text);
    urls.push_back(*url);
  }
  return urls;
}

ViewerConfig make_viewer_config(const Json& options) {
  ViewerConfig config{.token = parse_viewer_token(options.at("token").get<std::string>()),
                      .entropy = generate_secret(),
                      .has_sessions = true,
                      .outlives_stream = true,
                      .releases_early = true};
  const auto& live_delay = options.at("live_delay_ms");
  set_live_delay(config, live_delay == "auto" ? kAutomaticLiveDelayMs : live_delay.get<int>());
  if (options.contains("stream")) config.token = select_stream(config.token, options.at("stream").get<std::string>());
  config.bootstrap_seeders = parse_seeders(options);
  config.websocket_urls = parse_websocket_urls(options);
  config.transport = parse_transport(options.at("transport").get<std::string>());
  return config;
}

}  // namespace

Endpoint parse_address(const std::string& text) {
  if (text.starts_with("ws")) return make_websocket_endpoint(parse_websocket_url(text).value_or(WebSocketUrl{}));
  const std::size_t separator = std::min(text.rfind(':'), text.size() - 1);
  const std::string host =
      text.starts_with('[') ? text.substr(1, separator - 2) : "::ffff:" + text.substr(0, separator);
  Endpoint endpoint{.port = static_cast<std::uint16_t>(std::strtoul(text.c_str() + separator + 1, nullptr, 10))};
  if (inet_pton(AF_INET6, host.c_str(), endpoint.address.data()) != 1 || format_endpoint(endpoint) != text) {
    throw UserError("a seeder's address is \"{}\"; expected IP:PORT as \"braidcast page-config\" writes it", text);
  }
  return endpoint;
}

Transport parse_transport(std::string_view name) {
  return name == "websocket" ? Transport::kWebSocket : Transport::kDatagram;
}

BrowserViewer::BrowserViewer(const Json& options)
    : config_(make_viewer_config(options)),
      codec_names_(options.at("codecs").get<std::vector<std::string>>()),
      omits_digests_(options.at("omitsDigests")),
      viewer_(config_, *this) {
  if (config_.token.credential.claims.covers_stream(config_.token.stream_name))
    output_.emplace(viewer_, codec_names_, config_.live_delay, omits_digests_);
}

void BrowserViewer::set_seeders(const Json& config) {
  viewer_.set_bootstrap_seeders(parse_seeders(config));
  viewer_.set_websocket_urls(parse_websocket_urls(config));
}

void BrowserViewer::switch_stream(std::string_view name) {
  viewer_.switch_stream(read_clock(), name);
  output_.emplace(viewer_, codec_names_, config_.live_delay, omits_digests_);
}

Duration BrowserViewer::process_timeouts() {
  const TimePoint now = read_clock();
  if (viewer_.get_next_timeout() <= now) viewer_.process_timeouts(now);
  if (status_time_ <= now) post_status(now);
  return std::min(viewer_.get_next_timeout(), status_time_) - read_clock();
}

void BrowserViewer::send_burst(const Burst& burst) {
  const std::string address = viewer_.format_address(burst.destination);
  send_datagram(address.data(), address.size(), burst.message.data(), burst.message.size());
}

void BrowserViewer::emit_event(Event event) {
  if (const auto* log = std::get_if<LogEvent>(&event)) {
    post_json({{"type", "log"}, {"message", log->message}});
  } else if (const auto* list = std::get_if<StreamListEvent>(&event)) {
    post_stream_list(*list);
  } else if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event)) {
    post_json({{"type", "renewal"}, {"error", renewal->error}});
    list_time_ = kDistantPast;
  } else if (const auto* finished = std::get_if<FinishedEvent>(&event); finished && !finished->error.empty()) {
    post_json({{"type", "error"}, {"message", finished->error}});
  } else if (output_) {
    output_->handle_event(event);
  }
}

void BrowserViewer::post_stream_list(const StreamListEvent& event) {
  list_request_time_ = kNever;
  list_time_ = read_clock();
  Json streams = Json::array();
  for (const StreamListEntry& entry : event.streams)
    streams.push_back({{"name", entry.name}, {"is_live", entry.is_live}});
  if (event.error.empty()) {
    post_json({{"type", "streams"}, {"streams", streams}});
  } else if (!output_) {
    post_json({{"type", "error"}, {"message", event.error}});
  }
}

void BrowserViewer::post_status(TimePoint now) {
  status_time_ = now + kStatusInterval;
  const ViewerStatistics statistics = viewer_.get_statistics();
  Json senders = Json::array();
  for (const SenderStatistics& sender : statistics.senders) {
    senders.push_back({{"address", viewer_.format_address(sender.endpoint)},
                       {"receive_rate_kbps", sender.receive_rate.to_kbps()},
                       {"loss", sender.loss},
                       {"rtt_ms", to_milliseconds(sender.rtt)}});
  }
  // An idle viewer's only contact is its stream list.
  StreamState state = list_time_ == kDistantPast ? StreamState::kConnecting : StreamState::kNotStarted;
  if (now - list_request_time_ > kListAnswerTimeout) state = StreamState::kNoSeeder;
  if (output_) state = output_->update_state(now, statistics);
  const bool is_isolated = output_ ? viewer_.is_isolated(now) : state != StreamState::kNotStarted;
  post_json(
      {{"type", "status"}, {"state", format_stream_state(state)}, {"senders", senders}, {"isIsolated", is_isolated}});

  // The retries of an isolated viewer's request would open sessions that it has no other use for.
  const Duration list_interval = state == StreamState::kPlaying ? kPlayingListInterval : kWaitingListInterval;
  if (viewer_.get_token().scopes.empty() || list_request_time_ != kNever || now - list_time_ < list_interval ||
      (output_ && is_isolated))
    return;
  list_request_time_ = now;
  viewer_.request_stream_list(now);
}

}  // namespace braidcast
