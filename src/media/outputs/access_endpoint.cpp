#include "media/outputs/access_endpoint.h"

#include <fmt/core.h>

#include "runtime/address/socket_address.h"
#include "runtime/loop/clock.h"

namespace braidcast {
namespace {

// A revocation takes this much longer at the CDN, and each fan costs one query per period.
constexpr const char* kCacheControl = "max-age=10";

HttpResponse make_access_response(AccessResult result, std::string_view extra_parameters = {}) {
  if (result == AccessResult::kGranted) return {204, {{"Cache-Control", kCacheControl}}};
  HttpResponse response = make_http_error(401, format_access_result(result));
  response.headers.emplace("Cache-Control", kCacheControl);
  // The page dates its credentials by this time, because the clock of a fan's device may be wrong.
  response.headers.emplace("WWW-Authenticate",
                           fmt::format("Braidcast error={}, time={}{}", format_access_result(result),
                                       read_unix_time() / 1s, extra_parameters));
  return response;
}

}  // namespace

AccessEndpoint::AccessEndpoint(const ViewerToken& token)
    : has_operator_token_(!token.credential.claims.is_issued),
      socket_({.uses_gro = false, .uses_gso = false}),
      checker_(token, generate_secret(), std::bind_front(&AccessEndpoint::send_query, this)) {}

void AccessEndpoint::set_token(const ViewerToken& token) {
  const std::lock_guard lock(mutex_);
  has_operator_token_ = !token.credential.claims.is_issued;
  checker_.set_token(token);
}

void AccessEndpoint::set_seeders(std::vector<Endpoint> seeders) {
  const std::lock_guard lock(mutex_);
  checker_.set_seeders(std::move(seeders));
}

HttpResponse AccessEndpoint::handle_request(const HttpRequest& request, std::string stream_name) {
  const std::lock_guard lock(mutex_);
  if (!has_operator_token_)
    return make_http_error(503, "--token-file has a fan's token; expected an operator's to check credentials");
  const std::optional<ProvenCdnCredential> credential = parse_cdn_credential(request.get_parameter("credential"));
  if (!credential) return make_access_response(AccessResult::kInvalidCredential);
  if (!checker_.covers_stream(stream_name))
    return make_http_error(403, "the parameter directory names a stream that the origin's token does not cover");
  if (!checker_.has_seeders())
    return make_http_error(503, "credentials are checked over UDP; expected --seeders beside --websocket-urls");
  const std::uint64_t check_id = checker_.begin_check(read_clock(), *credential, stream_name);
  return {.poll_response = [this, check_id, name = std::move(stream_name)] { return poll_response(check_id, name); }};
}

std::optional<HttpResponse> AccessEndpoint::poll_response(std::uint64_t check_id, const std::string& stream_name) {
  const std::lock_guard lock(mutex_);
  for (MessageBuffer buffer;;) {
    SocketAddress source{};
    socklen_t source_size = sizeof source;
    const ssize_t size =
        recvfrom(socket_.get_descriptor(), buffer.data(), buffer.size(), 0, &source.generic, &source_size);
    if (size < 0) break;
    checker_.receive_datagram({to_endpoint(source), ByteView(buffer).first(size)});
  }
  const AccessChecker::Outcome outcome = checker_.poll_check(read_clock(), check_id);
  if (!outcome.is_final) return std::nullopt;
  // The page cannot know which stream is in the root. Only a token that covers the stream learns its name.
  if (outcome.lacks_scope_proof)
    return make_access_response(AccessResult::kInvalidCredential, fmt::format(", stream=\"{}\"", stream_name));
  return outcome.result ? make_access_response(*outcome.result) : make_http_error(503, "no seeder answers");
}

// A failure is like a lost datagram.
void AccessEndpoint::send_query(const Endpoint& seeder, ByteView message) const {
  const SocketAddress address = to_socket_address(seeder, socket_.get_family());
  sendto(socket_.get_descriptor(), message.data(), message.size(), 0, &address.generic, sizeof address);
}

}  // namespace braidcast
