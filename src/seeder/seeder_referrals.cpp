// The part of Seeder that answers for the streams of the pool that it does not carry. Their viewers get a Welcome
// with other seeders and no rate, as from a seeder that is catching up.
#include <algorithm>

#include "seeder/seeder.h"

namespace braidcast {

void Seeder::update_referrals(TimePoint now) {
  std::map<StreamNumber, StreamMember> own_members;
  for (const auto& replica : replicas_.get_replicas()) {
    const std::vector<MemberRecord>& members = *replica->get_members();
    const auto record = std::ranges::find(members, replica->get_own_endpoint(), &MemberRecord::endpoint);
    if (record != members.end()) own_members[replica->get_stream()] = {*record, replica->get_content()->live_rate};
  }
  catalog_exchange_.set_own_members(std::move(own_members));

  std::vector<StreamNumber> referred_streams;
  const auto& catalog_streams = catalog_exchange_.get_catalog().get_streams();
  for (const auto& [stream, referral] : catalog_exchange_.get_referrals()) {
    const auto entry = catalog_streams.find(stream);
    if (replicas_.find_replica(stream) != nullptr || (stream != kDefaultStream && entry == catalog_streams.end()))
      continue;
    const auto content = std::make_shared<const ServerContent>(ServerContent{
        .stream = stream,
        .members = std::make_shared<const std::vector<MemberRecord>>(referral.members),
        .is_accepting = false,
        .has_open_stream = referral.live_rate.has_value(),
        .key = std::make_shared<const SeederKey>(
            stream == kDefaultStream ? config_.key : derive_stream_seeder_key(config_.key, entry->second.certificate)),
        .live_rate = referral.live_rate});
    for (ContentSink* sink : sinks_) sink->set_content(now, content);
    referred_streams.push_back(stream);
  }
  for (const StreamNumber stream : std::exchange(referred_streams_, referred_streams)) {
    if (replicas_.find_replica(stream) != nullptr || std::ranges::count(referred_streams, stream) > 0) continue;
    for (ContentSink* sink : sinks_) sink->remove_stream(now, stream);
  }
}

}  // namespace braidcast
