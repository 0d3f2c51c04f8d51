#include "fetch/handshaker.h"

#include <algorithm>
#include <bit>

namespace braidcast {
namespace {

// A nonce is 18 bits of the send time, in ticks of 64 us, above 46 bits of MAC. The ticks wrap after 16 s.
constexpr int kTickLog2 = 6;
static_assert(Duration{1 << kTickLog2} == kHelloTimeResolution);
constexpr int kMacBitCount = 46;
constexpr std::int64_t kTickMask = (std::int64_t{1} << (64 - kMacBitCount)) - 1;
constexpr Duration kMaxHandshakeRtt = 5s;

}  // namespace

Handshaker::Handshaker(const Credential& credential, const Secret& entropy, NodeOutput& output)
    : claims_(credential.claims),
      handshake_key_(derive_handshake_key(credential)),
      nonce_key_(derive_mac_key(entropy, "hello nonce")),
      output_(output) {}

void Handshaker::set_credential(const Credential& credential) {
  // A late Refusal of the previous token must not count against this one.
  if (credential.claims != claims_) nonce_key_ = derive_mac_key(credential.secret, "hello nonce", nonce_key_);
  claims_ = credential.claims;
  handshake_key_ = derive_handshake_key(credential);
}

std::uint64_t Handshaker::compute_nonce(const Endpoint& endpoint, std::int64_t tick) const {
  ByteArray<sizeof(endpoint) + sizeof(tick)> input{};
  std::memcpy(input.data(), &endpoint, sizeof(endpoint));
  std::memcpy(input.data() + sizeof(endpoint), &tick, sizeof(tick));
  const std::uint64_t nonce =
      static_cast<std::uint64_t>(tick) << kMacBitCount | compute_mac(nonce_key_, input) >> (64 - kMacBitCount);
  // The low byte selects the server's thread, and the first one orders the jobs of all seeders.
  return claims_.role == Claims::Role::kSeeder ? nonce & ~std::uint64_t{0xFF} : nonce;
}

std::uint32_t Handshaker::compute_refusal_token(const Endpoint& endpoint) const {
  return static_cast<std::uint32_t>(compute_mac(nonce_key_, std::bit_cast<ByteArray<sizeof endpoint>>(endpoint)));
}

bool Handshaker::is_own_refusal(TimePoint now, const Endpoint& source, const Refusal& refusal) const {
  if (refusal.stream != handshake_key_.stream) return false;
  if (refusal.reason == Refusal::Reason::kUnsupportedVersion) return refusal.token == compute_refusal_token(source);
  return find_hello_time(now, source, refusal.nonce).has_value();
}

void Handshaker::send_hello(TimePoint now, const Endpoint& endpoint, int member_count, bool is_playing,
                            std::uint16_t probe_cycle_size) const {
  const Hello hello{.nonce = compute_nonce(endpoint, now.time_since_epoch().count() >> kTickLog2),
                    .claims = claims_,
                    .member_count = static_cast<std::uint8_t>(member_count),
                    .is_playing = is_playing,
                    .is_waiting = has_waited_ && !is_playing,
                    .refusal_token = compute_refusal_token(endpoint),
                    .probe_cycle_size = probe_cycle_size};
  MessageBuffer buffer;
  output_.send_message(endpoint, encode_message(hello, handshake_key_, buffer));
}

void Handshaker::send_stream_list_query(TimePoint now, const Endpoint& endpoint, const std::string& cursor) const {
  const Hello hello{.nonce = compute_nonce(endpoint, now.time_since_epoch().count() >> kTickLog2),
                    .claims = claims_,
                    .refusal_token = compute_refusal_token(endpoint),
                    .stream_list_cursor = cursor};
  MessageBuffer buffer;
  output_.send_message(endpoint, encode_message(hello, handshake_key_, buffer));
}

void Handshaker::send_epoch_report(const Endpoint& endpoint, EpochReport epoch_report) const {
  epoch_report.claims = claims_;
  MessageBuffer buffer;
  output_.send_message(endpoint, encode_message(epoch_report, handshake_key_, buffer));
}

std::optional<TimePoint> Handshaker::find_hello_time(TimePoint now, const Endpoint& endpoint,
                                                     std::uint64_t nonce) const {
  const std::int64_t now_tick = now.time_since_epoch().count() >> kTickLog2;
  const std::int64_t tick = now_tick - ((now_tick - static_cast<std::int64_t>(nonce >> kMacBitCount)) & kTickMask);
  const TimePoint hello_time{Duration{tick << kTickLog2}};
  if (now - hello_time > kMaxHandshakeRtt || compute_nonce(endpoint, tick) != nonce) return std::nullopt;
  return hello_time;
}

std::optional<ConnectionOffer> Handshaker::accept_welcome(TimePoint now, const Datagram& datagram,
                                                          const Welcome& welcome) const {
  const std::optional<TimePoint> hello_time = find_hello_time(now, datagram.source, welcome.nonce);
  if (!hello_time || !is_authentic(datagram.payload) || welcome.upload_cap <= DataRate{}) {
    return std::nullopt;
  }
  // The wait in the server's receive queue is no part of the round trip, and does not age the offer.
  const TimePoint start_time = std::min(*hello_time + welcome.hello_age, now);
  return ConnectionOffer{.endpoint = datagram.source,
                         .nonce = welcome.nonce,
                         .connection_id = welcome.connection_id,
                         .hello_time = start_time,
                         .rtt = now - start_time,
                         .upload_cap = welcome.upload_cap,
                         .available_rate = std::min(welcome.available_rate, welcome.upload_cap),
                         .load = welcome.load,
                         .clock = welcome.clock,
                         .published_segment = welcome.newest_commit ? welcome.newest_commit->descriptor.segment : 0,
                         .process_id = welcome.process_id,
                         .logs_sessions = welcome.logs_sessions};
}

}  // namespace braidcast
