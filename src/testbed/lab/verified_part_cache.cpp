#include "testbed/lab/verified_part_cache.h"

#include "protocol/messages.h"

namespace braidcast {
namespace {

// The whole window of a 4 Mbit/s stream.
constexpr std::size_t kMinCachedPartCount = 256;
// What its viewers fetch within the default live delay.
constexpr std::size_t kCachedPartCountPerStream = 40;

}  // namespace

VerifiedPartCache::VerifiedPartCache(std::span<const ViewerToken> tokens) {
  for (const ViewerToken& token : tokens) verifiers_.try_emplace(token.credential.stream, token);
}

Datagram VerifiedPartCache::share_packet(const Datagram& datagram) {
  if (datagram.origin != nullptr) return datagram;
  const auto entry = verifiers_.find(peek_stream(datagram.payload).value_or(kDefaultStream));
  if (entry == verifiers_.end()) return datagram;
  auto& [stream, verifier] = *entry;
  if (has_message_type(datagram.payload, MessageType::kWelcome) && stream != kDefaultStream) {
    if (const auto welcome = decode_message<Welcome>(datagram.payload)) verifier.add_certificate(welcome->certificate);
  }
  const std::optional<PacketHeader> header = parse_packet_header(datagram.payload);
  if (!header) return datagram;
  PartAssembler& assembler = get_assembler({stream, header->segment, header->part_index});
  if (!assembler.get_part()) assembler.add_packet(*header, datagram.payload, nullptr, verifier.get_verifier());
  const Part* part = assembler.get_part().get();
  if (part == nullptr || header->packet_index >= part->get_packet_count()) return datagram;
  const ByteView packet = part->get_packets(header->packet_index);
  if (std::memcmp(packet.data(), datagram.payload.data(), kPacketSize) != 0) return datagram;
  return {datagram.source, packet, part, datagram.arrival_time};
}

PartAssembler& VerifiedPartCache::get_assembler(const Key& key) {
  if (last_entry_.second != nullptr && last_entry_.first == key) return *last_entry_.second;
  if (!assemblers_.contains(key)) keys_.push_back(key);
  if (keys_.size() > std::max(kMinCachedPartCount, kCachedPartCountPerStream * verifiers_.size())) {
    assemblers_.erase(keys_.front());
    keys_.pop_front();
  }
  last_entry_ = {key, &assemblers_[key]};
  return *last_entry_.second;
}

}  // namespace braidcast
