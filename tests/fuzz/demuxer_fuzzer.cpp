// Elementary streams of each codec and SCTE-35 sections, through the demultiplexer and into the page's records.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "media/outputs/browser_feed.h"
#include "unit/media/player_segments.h"
#include "unit/media/stream_builder.h"

namespace braidcast {
namespace {

void check_frames(const std::vector<Frame>& frames) {
  for (const Frame& frame : frames) {
    assert_invariant(!frame.data.empty() && !frame.format->codec.empty(), "a frame has data and a codec");
    assert_invariant(frame.duration > 0 || (frame.sample_count > 0 && frame.format->sample_rate > 0),
                     "a frame has a duration");
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  // The second stream may be video or cues too. Without the first, it is selected.
  StreamBuilder builder{.audio_stream_type = input.PickValueInArray<std::uint8_t>(
                            {PMT_STREAMTYPE_AUDIO_ADTS, PMT_STREAMTYPE_AUDIO_LATM, PMT_STREAMTYPE_AUDIO_MPEG1,
                             PMT_STREAMTYPE_ATSC_A52E, PMT_STREAMTYPE_VIDEO_HEVC, PMT_STREAMTYPE_SCTE_35})};
  Demuxer demuxer({"H.264", "HEVC"});
  BrowserFeed feed({"H.264", "HEVC"});
  VideoParser av1_parser("AV1");
  while (input.remaining_bytes() > 0) {
    Bytes media = builder.build_tables();
    for (int count = input.ConsumeIntegralInRange(0, 4); count > 0; --count) {
      const std::uint16_t pid = input.ConsumeBool() ? builder.video_pid : builder.audio_pid;
      const Bytes payload = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>());
      append_bytes(media, input.ConsumeBool()
                              ? builder.build_pes(pid, input.ConsumeIntegral<std::uint8_t>() * 40ms, payload)
                              : builder.build_packets(pid, payload, input.ConsumeBool()));
    }
    const PlayerSegment segment =
        make_segment(media, {.is_discontinuity = input.ConsumeBool(), .is_end_of_stream = input.ConsumeBool()});
    const DemuxedSegment result = demuxer.read_segment(segment);
    check_frames(result.video_frames);
    for (const AudioTrack& track : result.audio_tracks) check_frames(track.frames);
    if (const AudioSyntax* opus = find_audio_syntax("Opus"); input.ConsumeBool()) {
      AudioParser parser(*opus, make_opus_format(input.ConsumeIntegral<std::uint8_t>()));
      visit_packets(media, [&](TsPacket packet) { parser.read_packet(packet); });
      check_frames(parser.take_frames());
    }
    visit_packets(media, [&](TsPacket packet) { av1_parser.read_packet(packet); });
    check_frames(av1_parser.take_frames());
    feed.make_record(segment, {});
  }
  return 0;
}

}  // namespace braidcast
