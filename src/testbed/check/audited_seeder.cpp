#include "testbed/check/audited_seeder.h"

#include <algorithm>
#include <map>

#include "common/random.h"
#include "protocol/messages.h"

namespace braidcast {
namespace {

// In the documentation range of RFC 5737, so that no real peer has it. Nothing is sent to it.
constexpr Endpoint kAuditorEndpoint = Endpoint::from_ipv4(0xC0000201, 9);
constexpr Duration kAuditInterval = 1s;
// A seeder that is busy or catching up may discard a job, so only repeated silence refutes a claim.
constexpr int kMaxAttemptCount = 3;
// The last attempt must fall within the 30 s window.
constexpr Duration kMaxAuditAge = 25s;
// A seeder that is catching up stores a whole window at once. The limit keeps the audit's traffic negligible.
constexpr std::size_t kMaxJobCount = 3;
constexpr DataRate kAuditRate = DataRate::from_kbps(40);

}  // namespace

class AuditedSeeder::AuditClient {
 public:
  AuditClient(const SeederKey& key, std::uint16_t port, SeederRecorder& recorder)
      : endpoint_{kAuditorEndpoint.address, port},
        credential_(derive_credential(key, {.role = Claims::Role::kSeeder})),
        recorder_(recorder) {}

  [[nodiscard]] TimePoint get_next_timeout() const {
    return audits_.empty() ? kNever : std::min(next_audit_time_, request_time_);
  }

  // The age depends on the segment alone, so that all of its holders are tested together.
  void add_claim(TimePoint now, SegmentNumber segment) {
    audits_[segment] = {.due_time = now + Random(segment).draw_between(0s, kMaxAuditAge)};
  }
  void remove_claim(SegmentNumber segment) { audits_.erase(segment); }

  void receive_burst(TimePoint now, const Burst& burst) {
    if (burst.destination != endpoint_) return;
    for (const PacketSelection& selection : burst.selections) {
      const SegmentNumber segment = selection.part->get_manifest().descriptor.segment;
      if (selection.packets != 0 && audits_.erase(segment) != 0)
        recorder_.record_audit(credential_.stream, segment, true);
    }
    if (const auto welcome = decode_message<Welcome>(burst.message)) {
      if (has_connection_) return;
      request_.connection_id = welcome->connection_id;
      request_.opening = {welcome->nonce, credential_.claims};
      connection_key_ = derive_connection_key(credential_, welcome->nonce, welcome->connection_id);
      request_.desired_rate = kAuditRate;
      request_.sequence = 0;
      has_connection_ = true;
      request_time_ = now + 1ms;
    } else if (decode_message<Reset>(burst.message)) {
      has_connection_ = false;
    } else if (decode_message<Status>(burst.message)) {
      request_.opening.reset();
    }
  }

  void send_requests(TimePoint now, Node& seeder) {
    if (now < get_next_timeout()) return;
    request_time_ = kNever;
    if (now < next_audit_time_) return send_request(now, seeder);
    if (now - next_audit_time_ > kAuditInterval) has_connection_ = false;  // It may have expired during a pause.
    next_audit_time_ = now + kAuditInterval;
    MessageBuffer buffer;
    if (!has_connection_) {
      const Hello hello{.nonce = ++nonce_, .claims = credential_.claims};
      seeder.receive_datagram(now, {endpoint_, encode_message(hello, derive_handshake_key(credential_), buffer)});
    }
    request_.jobs.clear();
    for (auto entry = audits_.begin(); entry != audits_.end() && request_.jobs.size() < kMaxJobCount;) {
      auto& [segment, audit] = *entry;
      if (audit.attempt_count == kMaxAttemptCount) {
        recorder_.record_audit(credential_.stream, segment, false);
        entry = audits_.erase(entry);
        continue;
      }
      if (audit.due_time <= now) {
        ++audit.attempt_count;
        request_.jobs.push_back(draw_job(segment));
      }
      ++entry;
    }
    send_request(now, seeder);
  }

 private:
  struct Audit {
    TimePoint due_time;
    int attempt_count = 0;
  };

  void send_request(TimePoint now, Node& seeder) {
    if (!has_connection_) return;
    ++request_.sequence;
    MessageBuffer buffer;
    seeder.receive_datagram(now, {endpoint_, encode_message(request_, connection_key_, buffer)});
  }

  // Any packet of a full part. A segment of one part may have only its manifest.
  Job draw_job(SegmentNumber segment) {
    Job job{.id = next_job_id_++, .segment = segment, .packets = 1, .deadline_delay = 900ms};
    if (const int full_part_count = recorder_.get_part_count(credential_.stream, segment) - 1; full_part_count > 0) {
      Random random(segment + job.id);
      job.part_index = static_cast<std::uint8_t>(random.draw_index(full_part_count));
      job.packets <<= random.draw_index(kPacketsPerPart);
    }
    return job;
  }

  Endpoint endpoint_;
  Credential credential_;
  SeederRecorder& recorder_;
  std::map<SegmentNumber, Audit> audits_;
  TimePoint next_audit_time_ = kDistantPast;
  TimePoint request_time_ = kNever;  // Of an attempt that began with a Hello, and would otherwise request nothing.
  std::uint64_t nonce_ = 0;
  bool has_connection_ = false;
  MessageKey connection_key_{};
  Request request_;
  JobId next_job_id_ = 0;
};

AuditedSeeder::AuditedSeeder(const SeederFactory& create_seeder, std::span<const SeederKey> keys,
                             SeederRecorder& recorder, NodeOutput& output)
    : output_(output), seeder_(create_seeder(*this)) {
  std::uint16_t port = kAuditorEndpoint.port;
  for (const SeederKey& key : keys) clients_[key.stream] = std::make_unique<AuditClient>(key, port++, recorder);
}

AuditedSeeder::~AuditedSeeder() = default;

void AuditedSeeder::receive_datagram(TimePoint now, const Datagram& datagram) {
  now_ = now;
  seeder_->receive_datagram(now, datagram);
}

void AuditedSeeder::process_timeouts(TimePoint now) {
  now_ = now;
  if (!is_shutting_down_ && audit_timeout_ <= now) {
    for (const auto& [stream, client] : clients_) client->send_requests(now, *seeder_);
    update_audit_timeout();
  }
  seeder_->process_timeouts(now);
}

TimePoint AuditedSeeder::get_next_timeout() const {
  return std::min(seeder_->get_next_timeout(), is_shutting_down_ ? kNever : audit_timeout_);
}

void AuditedSeeder::begin_shutdown(TimePoint now) {
  now_ = now;
  is_shutting_down_ = true;
  seeder_->begin_shutdown(now);
}

void AuditedSeeder::send_burst(const Burst& burst) {
  if (burst.destination.address == kAuditorEndpoint.address) {
    for (const auto& [stream, client] : clients_) client->receive_burst(now_, burst);
    update_audit_timeout();
  } else {
    output_.send_burst(burst);
  }
}

void AuditedSeeder::emit_event(Event event) {
  if (const auto* stored = std::get_if<StoredEvent>(&event))
    clients_.at(stored->stream)->add_claim(now_, stored->segment);
  if (const auto* evicted = std::get_if<EvictedEvent>(&event))
    clients_.at(evicted->stream)->remove_claim(evicted->segment);
  update_audit_timeout();
  output_.emit_event(std::move(event));
}

void AuditedSeeder::update_audit_timeout() {
  audit_timeout_ = kNever;
  for (const auto& [stream, client] : clients_) audit_timeout_ = std::min(audit_timeout_, client->get_next_timeout());
}

}  // namespace braidcast
