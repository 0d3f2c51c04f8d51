// The functions that the WebAssembly module exports. site/viewer_core.js is the other side of this interface.
#include "browser_viewer.h"
#include "media/outputs/entry_segment.h"
#include "protocol/cdn_access.h"

namespace braidcast {
namespace {

std::optional<BrowserViewer> instance;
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
  const Credential credential = parse_viewer_token(get_input_text()).credential;
  post_json({{"message",
              format_cdn_credential(derive_cdn_credential(credential, static_cast<std::uint64_t>(expiry_unix_s)))}});
}

[[clang::export_name("stopViewer")]] void stop_viewer() { instance->get_viewer().begin_shutdown(read_clock()); }

}  // namespace braidcast
