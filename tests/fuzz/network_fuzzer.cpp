// Whole nodes against peers that hold valid keys and lie. The input edits datagrams of a working pool and recomputes
// their MACs, so the edits reach the state machines in every phase. It also loses, delays, replays and misroutes
// datagrams, and restarts nodes.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzzed_network.h"
#include "protocol/control_messages.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

constexpr int kStepCount = 7s / FuzzedNetwork::kStepDuration;
// The primary is cut off during these steps, so that each run has a takeover and the return of a fenced publisher.
constexpr int kOutageStartStep = 2500ms / FuzzedNetwork::kStepDuration;
constexpr int kOutageEndStep = 5s / FuzzedNetwork::kStepDuration;

// Learns the keys of the connections from the datagrams that open them.
class KeyRing {
 public:
  void observe_payload(ByteView payload) {
    if (const auto hello = decode_message<Hello>(payload)) {
      add_key(derive_handshake_key(derive_credential(FuzzedNetwork::kSeederKey, hello->claims)));
    } else if (const auto request = decode_message<Request>(payload); request && request->opening) {
      add_key(derive_connection_key(derive_credential(FuzzedNetwork::kSeederKey, request->opening->claims),
                                    request->opening->nonce, request->connection_id));
    }
  }

  [[nodiscard]] std::optional<MessageKey> find_key(ByteView payload) const {
    const auto key = std::ranges::find_if(keys_, [&](const MessageKey& other) { return verify_mac(payload, other); });
    return key == keys_.end() ? std::nullopt : std::optional(*key);
  }

 private:
  void add_key(const MessageKey& key) {
    if (std::ranges::find(keys_, key) == keys_.end()) keys_.push_back(key);
  }

  std::vector<MessageKey> keys_{derive_control_key(FuzzedNetwork::kSeederKey)};
};

class Adversary {
 public:
  Adversary(const std::uint8_t* data, std::size_t size) : input_(data, size) { choose_target(); }

  // Returns how many epochs the viewer has played.
  std::size_t run_network() {
    for (; step_ < kStepCount; ++step_) {
      network_.run_step();
      if (pending_action_) std::exchange(pending_action_, nullptr)();
    }
    return network_.count_played_epochs();
  }

 private:
  // Counting within one message type keeps the rare types within reach.
  void choose_target() {
    constexpr auto kControl = static_cast<std::uint8_t>(MessageType::kFirstControl);
    has_target_ = input_.remaining_bytes() > 0;
    target_type_ = input_.PickValueInArray<std::uint8_t>({1, 2, 3, 5, 6, 7, 8, 9, kControl, kControl + 1, kControl + 3,
                                                          kControl + 4, kControl + 5, kControl + 9, kControl + 10});
    remaining_pass_count_ = input_.ConsumeIntegral<std::uint8_t>() >> input_.ConsumeIntegralInRange(0, 7);
  }

  void filter_datagram(RoutedDatagram datagram) {
    if (step_ >= kOutageStartStep && step_ < kOutageEndStep &&
        (datagram.source_index == FuzzedNetwork::kPublisherIndex ||
         datagram.destination_index == FuzzedNetwork::kPublisherIndex)) {
      return;
    }
    keys_.observe_payload(datagram.payload);
    if (!has_target_ || datagram.payload.front() != target_type_ || remaining_pass_count_-- > 0) {
      return network_.queue_datagram(FuzzedNetwork::kStepDuration, std::move(datagram));
    }
    const int node_index = input_.ConsumeIntegralInRange(0, FuzzedNetwork::kNodeCount - 1);
    const Duration delay = input_.ConsumeIntegral<std::uint8_t>() * FuzzedNetwork::kStepDuration;
    if (input_.ConsumeBool()) network_.queue_datagram(delay + FuzzedNetwork::kStepDuration, datagram);
    switch (input_.ConsumeIntegralInRange(0, 15)) {
      case 0:
        pending_action_ = [this, node_index] { network_.restart_node(node_index); };
        break;
      case 1:
        pending_action_ = [this, node_index] { network_.shut_down_node(node_index); };
        break;
      case 2:
        pending_action_ = [this, delay] { network_.suspend_nodes(20 * delay); };
        break;
      case 3:
        datagram.source_index = node_index;
        break;
      case 4:
        datagram.destination_index = node_index;
        break;
      case 5:
        datagram.payload.back() ^= 1;  // A wrong MAC draws the refusals.
        break;
      default:
        edit_payload(datagram.payload);
    }
    network_.queue_datagram(FuzzedNetwork::kStepDuration, std::move(datagram));
    choose_target();
  }

  void edit_payload(Bytes& payload) {
    const std::optional<MessageKey> key = keys_.find_key(payload);
    if (key) payload.resize(payload.size() - kMacSize);
    do {
      const auto offset = input_.ConsumeIntegralInRange<std::size_t>(0, payload.size());
      const std::string replacement = input_.ConsumeRandomLengthString(kPacketSize);
      const std::size_t removed_size =
          input_.ConsumeBool() ? input_.ConsumeIntegral<std::uint8_t>() : replacement.size();
      payload.erase(payload.begin() + offset, payload.begin() + std::min(offset + removed_size, payload.size()));
      payload.insert(payload.begin() + offset, replacement.begin(), replacement.end());
    } while (input_.ConsumeBool());
    if (!key) return;
    const auto mac = std::bit_cast<ByteArray<kMacSize>>(compute_mac(key->mac_key, payload));
    payload.insert(payload.end(), mac.begin(), mac.end());
  }

  FuzzedDataProvider input_;
  KeyRing keys_;
  int step_ = 0;
  bool has_target_ = false;
  std::uint8_t target_type_ = 0;
  int remaining_pass_count_ = 0;
  std::function<void()> pending_action_;
  FuzzedNetwork network_{[this](RoutedDatagram datagram) { filter_datagram(std::move(datagram)); }};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::size_t epoch_count = Adversary(data, size).run_network();
  assert_invariant(size > 0 || epoch_count == 2, "without edits, the viewer plays the primary and the standby");
  return 0;
}

}  // namespace braidcast
