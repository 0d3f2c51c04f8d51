// The part of Server that tells viewers the end of a stream that it no longer carries.
#include <algorithm>

#include "serve/server.h"

namespace braidcast {

// The stream's name may be unknown by now. Only a viewer that has played the stream knows its timeline.
void Server::send_final_commit(TimePoint now, const Datagram& datagram) {
  const auto report = decode_control_message<EpochReport>(datagram.payload);
  if (!report || !report->commit || !host_state_.final_commits) return;
  const SegmentDescriptor& reported = report->commit->descriptor;
  const auto commit = std::ranges::find_if(*host_state_.final_commits, [&](const Commit& each) {
    return each.descriptor.timeline == reported.timeline && each.descriptor.stream == reported.stream &&
           each.descriptor.segment > reported.segment;
  });
  if (commit == host_state_.final_commits->end() || peek_stream(datagram.payload) != reported.stream) return;
  // As for a list of streams, the token need not name a stream that the server carries.
  const auto result =
      authenticator_.verify_hello(now, datagram, {.claims = report->claims, .stream_list_cursor = ""}, nullptr);
  const auto* key = std::get_if<MessageKey>(&result);
  if (key == nullptr || find_denial(datagram, report->claims)) return;
  MessageBuffer buffer;
  output_.send_handshake_reply(now, datagram.source, encode_message(Notice{.commit = *commit}, *key, buffer),
                               report->claims.token_id);
}

}  // namespace braidcast
