#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "protocol/part_assembler.h"
#include "protocol/stream_verifier.h"
#include "runtime/host/node_decorator.h"

namespace braidcast {

// The parts that the viewers of one thread have received, each hashed once. A packet that equals one of theirs in every
// byte is passed on by reference, so its viewer neither hashes nor copies it. Any other reaches its viewer unchanged.
class VerifiedPartCache {
 public:
  explicit VerifiedPartCache(const ViewerToken& token) : VerifiedPartCache(std::span(&token, 1)) {}
  // One token for each stream.
  explicit VerifiedPartCache(std::span<const ViewerToken> tokens);

  // The result is valid until the next call.
  Datagram share_packet(const Datagram& datagram);

 private:
  using Key = std::tuple<StreamNumber, SegmentNumber, int>;

  PartAssembler& get_assembler(const Key& key);

  std::map<StreamNumber, StreamVerifier> verifiers_;
  absl::flat_hash_map<Key, PartAssembler> assemblers_;
  std::deque<Key> keys_;  // Oldest first.
  std::pair<Key, PartAssembler*> last_entry_{};
};

class PartSharingNode : public NodeDecorator {
 public:
  PartSharingNode(NodeOutput& output, VerifiedPartCache& cache) : NodeDecorator(output), cache_(cache) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    NodeDecorator::receive_datagram(now, cache_.share_packet(datagram));
  }

 private:
  VerifiedPartCache& cache_;
};

}  // namespace braidcast
