// Initial packets with any frames, which anyone can encrypt, and any bytes coalesced after them.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "support/handshake_runner.h"
#include "webtransport/packet_keys.h"
#include "webtransport/webtransport_client.h"
#include "webtransport/webtransport_server.h"

namespace braidcast {
namespace {

struct Recorder : TunnelOutput, TransportBudget {
  void send_segments(const Endpoint& /*destination*/, ByteView packets, std::size_t /*segment_size*/) override {
    sent_bytes.insert(sent_bytes.end(), packets.begin(), packets.end());
  }
  void deliver_datagram(const Datagram& /*datagram*/) override {
    assert_invariant(false, "a datagram needs a complete handshake");
  }
  [[nodiscard]] bool has_budget(TimePoint /*now*/, TrafficClass /*traffic_class*/) const override { return true; }
  void consume_budget(TimePoint /*now*/, DataSize /*size*/, TrafficClass /*traffic_class*/) override {}
  void add_burst_overhead(DataSize /*size*/) override {}

  Bytes sent_bytes;
};

Bytes make_client_hello() {
  Recorder output;
  WebTransportClient client(output);
  client.send_burst({}, {});
  client.process_timeouts({});
  return output.sent_bytes;
}

Bytes encode_initial_packet(PacketEncryptor& encryptor, ByteView destination_id, ByteView frames) {
  const std::size_t length = 4 + frames.size() + kGcmTagSize;
  Bytes packet{0xC3, 0, 0, 0, kQuicVersion, static_cast<std::uint8_t>(destination_id.size())};
  packet.insert(packet.end(), destination_id.begin(), destination_id.end());
  packet.insert(packet.end(), {0, 0, static_cast<std::uint8_t>(0x40 | length >> 8), static_cast<std::uint8_t>(length)});
  const Bytes header = packet;
  packet.resize(header.size() + length);
  encryptor.encrypt_packets(header, std::array{PacketPayload{frames, 4}}, 0, packet.data());
  return packet;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Bytes kClientHello = make_client_hello();
  static const Bytes kDestinationId = parse_initial_packet({}, {}, {}, kClientHello).value().destination_id;
  // The server lasts, because deriving its certificate would take most of the time.
  static Recorder output;
  static WebTransportServer server({.read_unix_time = [] { return 1'800'000'000s; }}, output, output);
  static TimePoint now;
  output.sent_bytes.clear();
  std::size_t received_size = 0;
  PacketEncryptor encryptor(derive_initial_secrets(kDestinationId).client);
  for (FuzzedDataProvider input(data, size); input.remaining_bytes() > 0 && received_size < 20'000;) {
    Bytes datagram =
        encode_initial_packet(encryptor, kDestinationId, view_bytes(input.ConsumeRandomLengthString(1400)));
    std::ranges::copy(input.ConsumeRandomLengthString(), std::back_inserter(datagram));
    if (input.ConsumeBool()) datagram.resize(std::max(datagram.size(), kMinInitialDatagramSize));
    if (input.ConsumeBool()) datagram = kClientHello;
    received_size += datagram.size();
    server.receive_packet(now, {Endpoint{}, datagram});
    now += input.ConsumeIntegral<std::uint8_t>() * 5ms;
    if (input.remaining_bytes() == 0 || !input.ConsumeBool()) run_all_handshakes(now, server);
    server.process_timeouts(now);
    assert_invariant(output.sent_bytes.size() <= 3 * received_size, "a client gets at most three times its bytes");
  }
  run_all_handshakes(now, server);
  now += 10s;
  server.process_timeouts(now);
  assert_invariant(server.get_session_count() == 0, "a session without a token ends after 10 s");
  return 0;
}

}  // namespace braidcast
