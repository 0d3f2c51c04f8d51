// The part of Seeder that names other seeders where no publisher has: to its own replicas, and to the viewers of the
// streams that it does not carry. Those get a Welcome without a rate, as from a seeder that is catching up.
#include <algorithm>

#include "seeder/seeder.h"

namespace braidcast {

void Seeder::update_referrals(TimePoint now) {
  // Seeders with other publishers may share the catalog, but their default stream is another one.
  const auto select_seeders = [&](StreamNumber stream, auto seeders) {
    if (stream == kDefaultStream && !config_.publishers.empty())
      std::erase_if(seeders, [&](const auto& seeder) { return !is_same_pool(seeder.pool_tag, config_.pool_tag); });
    return seeders;
  };
  const std::vector<Contact> contacts = catalog_exchange_.list_tagged_contacts();
  std::map<StreamNumber, StreamMember> own_members;
  for (const auto& replica : replicas_.get_replicas()) {
    replica->get_publisher_client().set_contacts(now, select_seeders(replica->get_stream(), contacts));
    replicas_.update_timeout(*replica);
    const std::vector<MemberRecord>& members = *replica->get_members();
    const auto record = std::ranges::find(members, replica->get_own_endpoint(), &MemberRecord::endpoint);
    if (record != members.end()) own_members[replica->get_stream()] = {*record, replica->get_content()->live_rate};
  }
  catalog_exchange_.set_own_members(std::move(own_members));

  std::vector<StreamNumber> referred_streams;
  const auto& catalog_streams = catalog_exchange_.get_catalog().get_streams();
  for (const auto& [stream, referral] : catalog_exchange_.get_referrals()) {
    const auto entry = catalog_streams.find(stream);
    const std::vector<MemberRecord> members = select_seeders(stream, referral.members);
    if (Replica* replica = replicas_.find_replica(stream)) {
      replica->add_referred_members(now, members);
      continue;
    }
    if (members.empty() || (stream != kDefaultStream && entry == catalog_streams.end())) continue;
    const auto content = std::make_shared<const ServerContent>(ServerContent{
        .stream = stream,
        .members = std::make_shared<const std::vector<MemberRecord>>(members),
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
