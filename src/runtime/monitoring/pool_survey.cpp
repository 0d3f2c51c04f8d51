#include "runtime/monitoring/pool_survey.h"

#include <algorithm>

#include "protocol/cdn_access.h"

namespace braidcast {
namespace {

// Each repetition covers a lost datagram and draws a new member sample.
constexpr Duration kHelloInterval = 200ms;
// At most 5,000 Hellos per second, whose Welcomes are 45 Mbit/s, and as many queries.
constexpr Duration kBatchInterval = 10ms;
constexpr int kMaxBatchSize = 50;
constexpr SegmentNumber kMaxLagCount = 4;  // Two segments, each after an unused number.
// Each seeder dates its own copy, so an older segment may have left the window of a healthy one.
constexpr Duration kMaxComparedAge = 28s;
// More in a row are no random loss.
constexpr int kMaxUnansweredCount = 7;

}  // namespace

PoolSurvey::PoolSurvey(const PoolSurveyConfig& config, NodeOutput& output)
    : output_(output),
      hello_{.nonce = config.nonce,
             .claims = config.token.credential.claims,
             .member_count = kMaxWelcomeMemberCount,
             .is_survey = true,
             .refusal_token = static_cast<std::uint32_t>(config.nonce >> 32)},
      handshake_key_(derive_handshake_key(config.token.credential)),
      query_key_(derive_access_key({config.token.credential.claims, config.token.credential.secret})),
      verifier_(config.token) {
  for (const Endpoint& endpoint : config.bootstrap_seeders) add_entry(endpoint);
}

std::vector<SurveyedSeeder> PoolSurvey::get_seeders() const {
  std::map<ProcessId, Endpoint> listed_endpoints;
  for (const auto& [endpoint, entry] : entries_) {
    if (entry.is_live() && (entry.is_member || !listed_endpoints.contains(entry.process_id)))
      listed_endpoints[entry.process_id] = endpoint;
  }
  std::vector<SurveyedSeeder> seeders;
  for (const auto& [endpoint, entry] : entries_) {
    if (!entry.is_live() || listed_endpoints.at(entry.process_id) == endpoint)
      seeders.push_back(describe_seeder(entry));
  }
  return seeders;
}

// A Welcome is about one stream, so it says nothing about a host on which that stream is not live.
SurveyedSeeder PoolSurvey::describe_seeder(const Entry& entry) const {
  SurveyedSeeder seeder = entry.seeder;
  const auto stream = std::ranges::find(entry.streams, "", &SurveyedStream::name);
  const bool is_carried = !entry.host || stream != entry.streams.end();
  if (entry.host && seeder.is_live && is_carried && stream->is_live) {
    seeder.available_rate = std::min(seeder.available_rate, entry.host->available_rate);
  } else if (entry.host) {
    seeder = *entry.host;
    seeder.newest_segment = entry.seeder.newest_segment;
    seeder.media_rate = entry.seeder.media_rate;
  }
  seeder.is_lagging =
      is_carried && has_current_stream() && commits_.rbegin()->first != expiring_segment_ && is_lagging(entry);
  if (seeder.is_lagging) seeder.available_rate = {};
  return seeder;
}

// The Welcomes have different ages, so a segment that was published after a seeder's last one is no evidence.
bool PoolSurvey::is_lagging(const Entry& entry) const {
  const auto later = commits_.upper_bound(entry.seeder.newest_segment + kMaxLagCount);
  if (later == commits_.end()) return false;
  const Commit& commit = later->second;
  return !entry.seeder.is_live || entry.clock.epoch != commit.descriptor.epoch ||
         entry.clock.time >= commit.descriptor.ingest_time + commit.ingest_duration + commit.commit_delay;
}

int PoolSurvey::count_incomplete_lists() const {
  return static_cast<int>(std::ranges::count_if(get_seeders(), [this](const SurveyedSeeder& seeder) {
    return seeder.is_live && entries_.at(seeder.endpoint).next_stream;
  }));
}

std::map<std::string, SurveyedStream> PoolSurvey::sum_streams() const {
  std::map<std::string, SurveyedStream> streams;
  for (const SurveyedSeeder& seeder : get_seeders()) {
    for (const SurveyedStream& stream : entries_.at(seeder.endpoint).streams) {
      SurveyedStream& sum = streams[stream.name];
      sum = {{stream.name, sum.is_live || stream.is_live, std::max(sum.media_rate, stream.media_rate)},
             sum.viewer_hundredths + stream.viewer_hundredths};
    }
  }
  return streams;
}

DataRate PoolSurvey::compute_media_rate() const {
  DataRate rate;
  for (const SurveyedSeeder& seeder : get_seeders()) {
    if (!seeder.is_lagging) rate = std::max(rate, seeder.media_rate);
  }
  return rate;
}

bool PoolSurvey::has_current_stream() const {
  return !commits_.empty() && !commits_.rbegin()->second.flags.is_end_of_stream;
}

void PoolSurvey::receive_datagram(TimePoint /*now*/, const Datagram& datagram) {
  const auto entry = entries_.find(datagram.source);
  if (entry == entries_.end()) return;
  if (const auto refusal = decode_message<Refusal>(datagram.payload);
      refusal && refusal->token == hello_.refusal_token) {
    refusal_ = refusal;
  }
  if (const auto answer = authenticate_control_message<SurveyAnswer>(datagram.payload, query_key_))
    return receive_answer(entry->second, *answer);
  const auto welcome = decode_message<Welcome>(datagram.payload);
  if (!welcome || welcome->nonce != hello_.nonce || !verify_mac(datagram.payload, handshake_key_)) return;
  verifier_.add_certificate(welcome->certificate);

  const SegmentNumber newest_segment = welcome->newest_commit ? welcome->newest_commit->descriptor.segment : 0;
  // Waiting viewers take partial grants and return them, so one Welcome can overstate what is free.
  const SurveyedSeeder& previous = entry->second.seeder;
  const DataRate available_rate =
      std::min(welcome->available_rate, previous.is_live ? previous.available_rate : welcome->upload_cap);
  entry->second.seeder = {datagram.source, true, welcome->upload_cap, available_rate, welcome->load, newest_segment};
  entry->second.seeder.media_rate = welcome->media_rate.value_or(DataRate{});
  entry->second.process_id = welcome->process_id;
  entry->second.clock = welcome->clock;
  entry->second.unanswered_count = 0;
  if (newest_segment != 0 && !commits_.contains(newest_segment) &&
      verify_record(*welcome->newest_commit, verifier_.get_verifier())) {
    commits_.emplace(newest_segment, *welcome->newest_commit);
  }
  if (const auto commit = commits_.find(newest_segment); commit != commits_.end()) {
    const SegmentDescriptor& descriptor = commit->second.descriptor;
    if (welcome->clock.epoch == descriptor.epoch && welcome->clock.time > descriptor.ingest_time + kMaxComparedAge)
      expiring_segment_ = std::max(expiring_segment_, newest_segment);
  }
  for (const MemberRecord& member : welcome->members) {
    const auto known = entries_.find(member.endpoint);
    if ((known != entries_.end() && known->second.is_member) || !verify_record(member, verifier_.get_verifier()))
      continue;
    Entry& member_entry = add_entry(member.endpoint);
    member_entry.is_member = true;
    member_entry.seeder.upload_cap = member.upload_cap;
  }
}

void PoolSurvey::send_query(const Entry& entry) {
  MessageBuffer buffer;
  const SurveyQuery query{hello_.nonce, hello_.claims, entry.next_stream.value_or(UINT32_MAX)};
  output_.send_message(entry.seeder.endpoint, encode_message(query, query_key_, buffer));
}

void PoolSurvey::receive_answer(Entry& entry, const SurveyAnswer& answer) {
  if (answer.nonce != hello_.nonce) return;
  if (answer.first_stream == entry.next_stream) {
    entry.streams.insert(entry.streams.end(), answer.streams.begin(), answer.streams.end());
    entry.next_stream = answer.next_stream > answer.first_stream ? std::optional(answer.next_stream) : std::nullopt;
    if (entry.next_stream) send_query(entry);
  }
  if (!is_pool_survey()) return;
  entry.host = {entry.seeder.endpoint, true, answer.upload_cap, answer.available_rate, answer.load};
  entry.process_id = answer.process_id;
  entry.unanswered_count = 0;
  for (const Endpoint& peer : answer.peers) add_entry(peer);
}

void PoolSurvey::process_timeouts(TimePoint now) {
  if (now < next_send_time_) return;
  MessageBuffer buffer;
  const ByteView message = encode_message(hello_, handshake_key_, buffer);
  for (int count = 0; count < kMaxBatchSize && !hello_queue_.empty() && hello_queue_.begin()->first <= now; ++count) {
    auto item = hello_queue_.extract(hello_queue_.begin());
    output_.send_message(item.mapped(), message);
    Entry& entry = entries_.at(item.mapped());
    if (entry.next_stream || is_pool_survey()) send_query(entry);
    if (++entry.unanswered_count > kMaxUnansweredCount) {
      entry.seeder = {item.mapped(), false, entry.host.value_or(entry.seeder).upload_cap};
      entry.host.reset();
    }
    item.key() = now + kHelloInterval;
    hello_queue_.insert(std::move(item));
  }
  next_send_time_ = now + kBatchInterval;
}

void PoolSurvey::begin_shutdown(TimePoint /*now*/) {
  next_send_time_ = kNever;
  output_.emit_event(FinishedEvent{});
}

PoolSurvey::Entry& PoolSurvey::add_entry(const Endpoint& endpoint) {
  const auto [entry, is_new] = entries_.try_emplace(endpoint, Entry{.seeder = {endpoint}});
  if (is_new) hello_queue_.emplace(kDistantPast, endpoint);
  return entry->second;
}

}  // namespace braidcast
