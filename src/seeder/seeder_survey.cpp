// The part of Seeder that answers `braidcast status`.
#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/cdn_access.h"
#include "protocol/survey_messages.h"
#include "seeder/seeder.h"
#include "serve/access_responder.h"

namespace braidcast {

void Seeder::receive_survey_query(TimePoint now, const Datagram& datagram) {
  const auto query = decode_control_message<SurveyQuery>(datagram.payload);
  if (!query || query->claims.is_issued || !server_.get_output().can_queue_handshake_reply()) return;
  const MessageKey key = derive_access_key(derive_credential(config_.key, query->claims));
  if (!verify_mac(datagram.payload, key) ||
      has_expired(query->claims, now.time_since_epoch() + server_.get_unix_time_offset()))
    return;

  SeederStatistics statistics = get_statistics();
  std::vector<std::string_view> names(statistics.streams.size());
  std::ranges::transform(statistics.streams, names.begin(), &ReplicaStatistics::stream_name);
  const Denials denials{revocations_.get_log().get_token_ids()};
  if (denials.find_host_reason(query->claims, names)) return;
  const ServerStatistics& server = statistics.server;
  SurveyAnswer answer{
      .nonce = query->nonce,
      .process_id = server_.get_process_id(),
      .upload_cap = config_.upload_cap,
      .available_rate = statistics.is_accepting && !statistics.is_draining ? server.unreserved_rate : DataRate{},
      .load = {.utilization = static_cast<float>(std::min(1.0, server.committed_rate / config_.upload_cap)),
               .is_draining = statistics.is_draining},
      .peers = catalog_exchange_.list_contacts(),
      .first_stream = query->first_stream};
  for (const MemberRecord& member : *neighbors_) answer.peers.push_back(member.endpoint);
  for (Random random(now.time_since_epoch().count()); answer.peers.size() > SurveyAnswer::kMaxPeerCount;
       answer.peers.pop_back())
    std::swap(answer.peers[random.draw_index(answer.peers.size())], answer.peers.back());

  std::ranges::sort(statistics.streams, {}, &ReplicaStatistics::stream);
  for (const ReplicaStatistics& stream : statistics.streams) {
    const std::string& name = stream.stream_name;
    if (stream.stream < query->first_stream || !denials.permits_stream(query->claims, name)) continue;
    answer.streams.push_back({{name, stream.is_live && !stream.has_stopped(), stream.media_rate},
                              static_cast<std::uint64_t>(std::llround(100 * stream.viewer_count))});
  }
  truncate_streams(answer);
  MessageBuffer buffer;
  server_.get_output().send_handshake_reply(now, datagram.source, encode_message(answer, key, buffer));
}

}  // namespace braidcast
