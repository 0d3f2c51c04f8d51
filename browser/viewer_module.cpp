// The functions that the WebAssembly module exports. site/viewer_core.js is the other side of this interface.
#include "browser_viewer.h"
#include "protocol/cdn_access.h"

namespace braidcast {
namespace {

std::optional<BrowserViewer> instance;
std::optional<BrowserFeed> hls_feed;
Bytes input;
std::vector<Endpoint> sources;

std::string get_input_text() { return {input.begin(), input.end()}; }

}  // namespace

// Returns where to write the input of the next call.
[[clang::export_name("resizeInput")]] std::uint8_t* resize_input(std::size_t size) {
  input.resize(size);
  return input.data();
}

// The input is a JSON object.
[[clang::export_name("startViewer")]] void start_viewer() { instance.emplace(Json::parse(input)); }

// The input is a JSON object.
[[clang::export_name("setSeeders")]] void set_seeders() { instance->set_seeders(Json::parse(input)); }

// The input is an address. Returns its index.
[[clang::export_name("addSource")]] std::size_t add_source() {
  sources.push_back(parse_address(get_input_text()));
  return sources.size() - 1;
}

// The payload is a range of the input. Returns the time of the viewer's next timeout.
[[clang::export_name("receiveDatagram")]] double receive_datagram(std::size_t source_index, std::size_t offset,
                                                                  std::size_t size) {
  instance->get_viewer().receive_datagram(read_clock(), {sources[source_index], ByteView(input).subspan(offset, size)});
  return to_milliseconds(instance->get_viewer().get_next_timeout().time_since_epoch());
}

// The input is an address.
[[clang::export_name("probeSeeder")]] void probe_seeder() {
  instance->get_viewer().probe_seeder(read_clock(), parse_address(get_input_text()));
}

// The input of this and the next is a name.
[[clang::export_name("selectTransport")]] void select_transport() {
  instance->get_viewer().select_transport(read_clock(), parse_transport(get_input_text()));
}

[[clang::export_name("switchStream")]] void switch_stream() { instance->switch_stream(get_input_text()); }

// The input is a token.
[[clang::export_name("renewToken")]] void renew_token() {
  instance->get_viewer().renew_token(read_clock(), parse_viewer_token(get_input_text()));
}

[[clang::export_name("reportStall")]] void report_stall(double duration_ms, bool is_continuation) {
  instance->get_viewer().report_stall(from_milliseconds(duration_ms), is_continuation);
}

// The input is the reason.
[[clang::export_name("reportDroppedSegment")]] void report_dropped_segment(double duration_ms) {
  instance->get_viewer().report_dropped_segment(from_milliseconds(duration_ms), get_input_text());
}

[[clang::export_name("verifyClock")]] void verify_clock() { instance->get_viewer().verify_clock(read_clock()); }

// Returns the milliseconds until the next call is due. Any other call may shorten that time.
[[clang::export_name("processTimeouts")]] double process_timeouts() {
  return to_milliseconds(instance->process_timeouts());
}

// The input is a JSON array with the names of the video codecs. This and the next need no viewer.
[[clang::export_name("startDemuxer")]] void start_demuxer() {
  hls_feed.emplace(Json::parse(input).get<std::vector<std::string>>());
}

// The input is an HLS media segment. Posts its record.
[[clang::export_name("demuxSegment")]] void demux_segment(double duration_ms, bool is_break, bool is_end) {
  const PlayerSegment segment{.media = std::make_shared<Bytes>(std::move(input)),
                              .flags = {.is_discontinuity = is_break, .is_end_of_stream = is_end},
                              .duration = from_milliseconds(duration_ms)};
  post_json(Json::object(), hls_feed->make_record(segment, {}));
}

// The input is a JSON object with a `token` and the `stream` that the fan requests. Posts the credential, which is for
// all streams of the token, as a message. It has no scope proofs if `stream` is null. It needs no viewer.
[[clang::export_name("deriveCdnCredential")]] void post_cdn_credential(double expiry_unix_s) {
  const Json arguments = Json::parse(input);
  ViewerToken token = parse_viewer_token(arguments.at("token").get<std::string>());
  const CdnCredential credential = derive_cdn_credential(token.credential, static_cast<std::uint64_t>(expiry_unix_s));
  if (arguments.at("stream").is_null()) return post_json({{"message", format_cdn_credential({credential})}});
  const auto stream_name = arguments.at("stream").get<std::string>();
  if (token.credential.claims.covers_stream(stream_name)) token = select_stream(token, stream_name);
  post_json({{"message", format_cdn_credential(add_scope_proofs(credential, token))}});
}

// The input is a JSON object with a `token`, and possibly a `stream` that it must cover. Posts what the token claims,
// which only a seeder can confirm. It needs no viewer.
[[clang::export_name("readTokenClaims")]] void post_token_claims() {
  const Json arguments = Json::parse(input);
  ViewerToken token = parse_viewer_token(arguments.at("token").get<std::string>());
  if (arguments.contains("stream")) token = select_stream(token, arguments.at("stream").get<std::string>());
  Json prefixes = Json::array();
  for (const Scope& scope : token.scopes) prefixes.push_back(scope.prefix);
  post_json({{"expiry_s", token.credential.claims.expiry_unix_s},
             {"key_fingerprint", compute_key_fingerprint(token.publisher_public_key)},
             {"covers_default_stream", token.credential.claims.covers_stream("")},
             {"prefixes", prefixes}});
}

[[clang::export_name("stopViewer")]] void stop_viewer() { instance->get_viewer().begin_shutdown(read_clock()); }

}  // namespace braidcast
