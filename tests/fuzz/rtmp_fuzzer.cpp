// The bytes of an RTMP client, or the tags of an encoder that has the key, through the session and the remuxer.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "media/sources/rtmp/flv_remuxer.h"
#include "media/sources/rtmp/rtmp_session.h"
#include "media/ts/continuity_counter.h"
#include "unit/media/rtmp_client.h"

namespace braidcast {
namespace {

class CheckedRemuxer {
 public:
  void append_tag(const RtmpMessage& tag) {
    remuxer_.append_tag(tag);
    while (const std::optional<FlvRemuxer::Run> run = remuxer_.take_run()) {
      assert_invariant(!run->packets.empty() && run->packets.size() % kTsPacketSize == 0, "a run is whole packets");
      visit_packets(run->packets, [&](TsPacket packet) {
        assert_invariant(packet.get_bytes()[0] == kTsSyncByte && !packet.get_payload().empty(), "a packet is valid");
        assert_invariant(counters_[packet.get_pid()].read_packet(packet) != ContinuityCounter::Step::kJump,
                         "continuity counters are consecutive");
      });
    }
  }

 private:
  FlvRemuxer remuxer_;
  std::map<std::uint16_t, ContinuityCounter> counters_;
};

void feed_session(FuzzedDataProvider& input, CheckedRemuxer& remuxer) {
  constexpr std::size_t kHandshakeSize = 1 + 2 * 1536;
  const bool has_key = input.ConsumeBool();
  RtmpSession session(has_key ? kRtmpPath : std::string(4096, 'k'));  // That is longer than any input.
  const auto handle_tag = [&](const RtmpMessage& tag) {
    assert_invariant(has_key, "no tag passes without the key");
    remuxer.append_tag(tag);
  };
  const Bytes opening = make_rtmp_opening();
  session.receive_data(ByteView(opening).first(has_key ? opening.size() : kHandshakeSize), handle_tag);
  const std::size_t read_size = input.ConsumeIntegralInRange<std::size_t>(1, 256);
  while (input.remaining_bytes() > 0) session.receive_data(input.ConsumeBytes<std::uint8_t>(read_size), handle_tag);
}

void feed_remuxer(FuzzedDataProvider& input, CheckedRemuxer& remuxer) {
  remuxer.append_tag({RtmpType::kAudio, 0, kAacHeaderTag});
  remuxer.append_tag({RtmpType::kVideo, 0, kAvcHeaderTag});
  remuxer.append_tag(make_audio_tag(0));
  remuxer.append_tag(make_video_tag(0, true));
  while (input.remaining_bytes() > 0) {
    remuxer.append_tag({input.PickValueInArray({RtmpType::kAudio, RtmpType::kVideo, RtmpType::kData}),
                        input.ConsumeBool() ? 0 : input.ConsumeIntegral<std::uint32_t>(),
                        input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>())});
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  CheckedRemuxer remuxer;
  ignore_user_error([&] { input.ConsumeBool() ? feed_session(input, remuxer) : feed_remuxer(input, remuxer); });
  return 0;
}

}  // namespace braidcast
