// The encoder's bytes on their whole way: format check, framing, segmenting, and the players' hub with its playlist.
// The input is a program that builds packets, because a fuzzer does not guess sync bytes and checksums.
#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi/psi.h>
#include <fuzzer/FuzzedDataProvider.h>

#include <set>

#include "fuzz/fuzz_support.h"
#include "media/outputs/stream_hub.h"
#include "media/sources/repeat_filter.h"
#include "media/ts/duplicate_filter.h"
#include "media/ts/format_check.h"
#include "media/ts/input_loss_detector.h"
#include "media/ts/packet_framer.h"
#include "media/ts/segmenter.h"

namespace braidcast {
namespace {

constexpr std::uint8_t kPmtPid = 0x20;
constexpr std::uint8_t kFirstStreamPid = 0x21;

class PacketGenerator {
 public:
  explicit PacketGenerator(FuzzedDataProvider& input) : input_(input) {}

  Bytes generate_data() {
    const auto stream_pid = input_.ConsumeIntegralInRange<std::uint8_t>(kFirstStreamPid, kFirstStreamPid + 1);
    switch (input_.ConsumeIntegralInRange(0, 6)) {
      case 0:
        return make_packet(0, true, make_section(0, append_input({0, 1, 0xE0, kPmtPid})));
      case 1:
        return make_packet(
            kPmtPid, true,
            make_section(2, append_input({0xE0, kFirstStreamPid, 0xF0, 0, input_.ConsumeIntegral<std::uint8_t>(), 0xE0,
                                          stream_pid, 0xF0, 0})));
      case 2:
        return input_.ConsumeBool() ? make_packet(kPmtPid, true, make_section(2, append_input({})))
                                    : make_packet(0, true, make_section(0, append_input({})));
      case 3:
        return make_packet(stream_pid, true, append_input(make_pes_header()));
      case 4:
        return make_packet(input_.PickValueInArray<std::uint8_t>({0, kPmtPid, stream_pid}), input_.ConsumeBool(),
                           append_input({}));
      case 5:
        return make_adaptation_packet(stream_pid);
      default:
        return append_input({});
    }
  }

 private:
  Bytes append_input(Bytes bytes) {
    const std::string text = input_.ConsumeRandomLengthString(kTsPacketSize);
    bytes.insert(bytes.end(), text.begin(), text.end());
    return bytes;
  }

  // Returns a pointer field and a section with a valid CRC.
  static Bytes make_section(std::uint8_t table_id, const Bytes& body) {
    Bytes bytes{0, table_id, 0xB0, 0, 0, 1, 0xC1, 0, 0};
    bytes.insert(bytes.end(), body.begin(), body.end());
    bytes.resize(bytes.size() + PSI_CRC_SIZE);
    psi_set_length(&bytes[1], bytes.size() - 1 - PSI_HEADER_SIZE);
    psi_set_crc(&bytes[1]);
    return bytes;
  }

  // Ends with a start code.
  Bytes make_pes_header() {
    constexpr std::uint64_t kTicksPerStep = 3000;
    Bytes bytes{0, 0, 1, PES_STREAM_ID_VIDEO_MPEG, 0, 0, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
    timestamp_ += input_.ConsumeBool() ? input_.ConsumeIntegral<std::uint64_t>()
                                       : input_.ConsumeIntegral<std::int8_t>() * kTicksPerStep;
    pes_set_pts(bytes.data(), timestamp_);
    return bytes;
  }

  Bytes make_adaptation_packet(std::uint8_t pid) {
    Bytes packet = make_packet(pid, input_.ConsumeBool(), append_input({}));
    packet[3] ^= input_.ConsumeIntegral<std::uint8_t>();
    return packet;
  }

  Bytes make_packet(std::uint8_t pid, bool is_unit_start, const Bytes& payload) {
    Bytes packet{0x47, static_cast<std::uint8_t>(is_unit_start ? 0x40 : 0), pid,
                 static_cast<std::uint8_t>(0x10 | (continuity_counters_.at(pid)++ & 0xF))};
    packet.insert(packet.end(), payload.begin(), payload.end());
    packet.resize(kTsPacketSize, 0xFF);
    return packet;
  }

  FuzzedDataProvider& input_;
  ByteArray<256> continuity_counters_{};
  std::uint64_t timestamp_ = 0;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  ignore_user_error([&] { check_input_format("input", {data, size}); });

  Bytes framed;
  Bytes segmented;
  Bytes open_segment;
  SegmentNumber segment_number = 0;
  StreamHub hub;
  const auto player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  FuzzedDataProvider input(data, size);
  const InputKind kind = input.PickValueInArray({InputKind::kFile, InputKind::kPipe, InputKind::kNetwork});
  TimePoint now{};
  TimePoint ingest_time{};
  Segmenter segmenter(kind, [&](const InputEvent& event) {
    if (const auto* chunk = std::get_if<MediaChunk>(&event)) {
      assert_invariant(chunk->ingest_time >= ingest_time && chunk->ingest_time <= now, "ingest times ascend up to now");
      ingest_time = chunk->ingest_time;
      open_segment.insert(open_segment.end(), chunk->media.begin(), chunk->media.end());
    } else if (const auto* end = std::get_if<SegmentEnd>(&event)) {
      segmented.insert(segmented.end(), open_segment.begin(), open_segment.end());
      hub.write_segment({++segment_number, std::make_shared<Bytes>(std::exchange(open_segment, {})), end->flags});
    } else if (const auto* gap = std::get_if<InputBreak>(&event)) {
      assert_invariant(open_segment.empty() && gap->min_duration <= gap->duration && gap->duration <= gap->max_duration,
                       "a break lies between segments, and its bounds contain its estimate");
    }
  });

  InputLossDetector loss_detector;
  DuplicateFilter duplicate_filter;
  RepeatFilter repeat_filter;
  const auto append_packets = [&](const PacketFramer::Result& result) {
    framed.insert(framed.end(), result.packets.begin(), result.packets.end());
    const auto continuity =
        static_cast<Continuity>(kind == InputKind::kNetwork ? input.ConsumeIntegralInRange(0, 3) : 0);
    if (continuity == Continuity::kNewSender) repeat_filter.change_sender(now, {});
    std::vector<PacketRun> runs;
    repeat_filter.filter_run({now, result.packets, continuity}, runs);
    for (const PacketRun& run : runs) segmenter.append_packets(now, run.packets, run.continuity, run.sender_change);
    if (result.packets.empty()) return;
    const bool is_repeated =
        duplicate_filter.read_datagram(now, result.packets, 0) != DuplicateFilter::Classification::kNew;
    loss_detector.add_run({now, result.packets, continuity, true, result.discarded_size > 0, is_repeated});
    loss_detector.take_runs(now);
  };
  PacketGenerator generator(input);
  PacketFramer framer;
  while (input.remaining_bytes() > 0) {
    append_packets(framer.append_data(generator.generate_data()));
    now += input.ConsumeIntegral<std::uint8_t>() * 10ms;
    segmenter.process_timeouts(now);
    assert_invariant(segmenter.get_next_timeout() > now, "no timeout is due after process_timeouts");
  }
  append_packets(framer.finish_stream());
  segmenter.finish_stream(now);
  assert_invariant(kind == InputKind::kNetwork || segmented == framed, "segmenting changes no byte of a file or pipe");
  std::set<std::size_t> packet_hashes;
  visit_packets(framed, [&](TsPacket packet) { packet_hashes.insert(hash_bytes(packet.get_bytes())); });
  visit_packets(segmented, [&](TsPacket packet) {
    assert_invariant(packet_hashes.contains(hash_bytes(packet.get_bytes())), "each packet is one of the input");
  });
  hub.format_playlist();
  hub.add_player(StreamHub::StartPoint::kPreviousKeyframe);
  return 0;
}

}  // namespace braidcast
