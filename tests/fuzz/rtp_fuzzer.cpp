// Datagrams from several senders, through feed selection and the RTP receiver.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "unit/media/scripted_source.h"

namespace braidcast {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::size_t kMaxHeaderSize = 100;
  constexpr std::uint8_t kSyncByte = 0x47;
  parse_rtp_packet({data, size});

  FuzzedDataProvider input(data, size);
  ScriptedSource source;
  Duration time{};
  std::uint16_t sequence_number = 0;
  std::size_t input_size = 0;
  while (input.remaining_bytes() > 0) {
    // A valid or an arbitrary header, and padding, around whole transport packets.
    sequence_number += input.ConsumeBool() ? 1 : input.ConsumeIntegral<std::uint16_t>();
    Bytes datagram =
        input.ConsumeBool()
            ? make_rtp_header(sequence_number)
            : input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, kMaxHeaderSize));
    datagram.insert(datagram.end(), input.ConsumeIntegralInRange(0, 2) * kTsPacketSize, kSyncByte);
    if (input.ConsumeBool()) datagram.push_back(input.ConsumeIntegral<std::uint8_t>());
    input_size += datagram.size();
    source.add_message(time, std::to_string(input.ConsumeIntegralInRange(0, 11)), datagram,
                       input.PickValueInArray({Continuity::kContinuous, Continuity::kAfterLoss, Continuity::kBroken}));
    time += input.ConsumeIntegral<std::uint8_t>() * 2ms;
  }
  std::size_t output_size = 0;
  for (const PacketRun& run : source.read_runs()) {
    assert_invariant(run.packets.size() % kTsPacketSize == 0, "a run is whole packets");
    assert_invariant(run.ingest_time <= TimePoint{time}, "a run has the arrival time of a message");
    output_size += run.packets.size();
  }
  assert_invariant(output_size <= input_size, "the output is no larger than the input");
  return 0;
}

}  // namespace braidcast
