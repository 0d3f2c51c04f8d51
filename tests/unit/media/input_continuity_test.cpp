// Random broadcasts with loops, still pictures, encoder restarts, outages, reconnections and late copies. The oracle is
// the true source offset of each packet, which the input cannot see.
#include <fmt/core.h>

#include "common/random.h"
#include "datagram_feed.h"
#include "protocol/continuity.h"
#include "test_files.h"

namespace braidcast {
namespace {

constexpr Duration kFrameInterval = 40ms;
constexpr Duration kMaxEstimateError = 100ms;
constexpr Duration kMaxCopyLead = 1s;
constexpr Duration kBroadcastDuration = 75s;
constexpr std::size_t kDatagramPacketCount = 7;

struct Clip {
  Bytes bytes;
  std::vector<Duration> packet_times;  // The highest DTS so far, from that of the first packet.
  Duration duration;
};

Clip encode_clip(Duration duration, int index, const std::string& frame_selection = "1") {
  const TemporaryPath file;
  const std::string command = fmt::format(
      "ffmpeg -nostdin -loglevel error -y -f lavfi -i testsrc2=size=96x54:rate=25:duration={0} -f lavfi -i "
      "anoisesrc=seed={1}:duration={0} -vf \"hue=h={1}*40,select='{2}'\" -fps_mode vfr -c:v libx264 -preset ultrafast "
      "-tune zerolatency -g 25 -b:v 100k -c:a mp2 -b:a 48k -pes_payload_size 0 -max_interleave_delta 0 -threads 1 "
      "-output_ts_offset {1}000 -f mpegts '{3}'",
      to_seconds(duration), index, frame_selection, file.path);
  EXPECT_EQ(std::system(command.c_str()), 0);
  Clip clip{read_file_bytes(file.path), {}, duration};
  std::optional<std::uint64_t> origin;
  Duration time{};
  visit_packets(clip.bytes, [&](TsPacket packet) {
    if (const std::optional<std::uint64_t> timestamp = parse_decoding_timestamp(packet)) {
      origin = origin.value_or(*timestamp);
      time = std::clamp(std::chrono::round<Duration>(subtract_timestamps(*timestamp, *origin)), time, duration);
    }
    clip.packet_times.push_back(time);
  });
  return clip;
}

struct Broadcast {
  Bytes bytes;
  std::vector<Duration> packet_times;
  Duration duration{};
  Duration loop_start_time = Duration::max();
  Duration loop_period{};
  bool has_loop = false;
  bool has_restart = false;

  void append_clip(const Clip& clip) {
    append_bytes(bytes, clip.bytes);
    for (const Duration time : clip.packet_times) packet_times.push_back(duration + time);
    duration += clip.duration;
  }
  // The time without media from `end_offset` to the end of the next segment, whose first packets may precede a restart.
  [[nodiscard]] Duration measure_loss(std::size_t end_offset, std::size_t next_offset, std::size_t next_size) const {
    const auto times = std::span(packet_times).subspan(next_offset / kTsPacketSize, next_size / kTsPacketSize);
    Duration loss = times.front() - packet_times.at(end_offset / kTsPacketSize - 1) - kFrameInterval / 2;
    for (std::size_t index = 1; index < times.size(); ++index) {
      if (const Duration step = times[index] - times[index - 1]; step > kMaxEstimateError) loss += step;
    }
    return std::max<Duration>(loss, 0s);
  }
  [[nodiscard]] std::size_t find_packet(Duration time) const {
    return std::ranges::lower_bound(packet_times, time) - packet_times.begin();
  }
};

Broadcast draw_broadcast(Random& random) {
  static const Clip kMatches[] = {encode_clip(kBroadcastDuration, 1),
                                  encode_clip(kBroadcastDuration, 2, "lt(mod(t,13),6)"), encode_clip(22s, 3),
                                  encode_clip(21s, 4, "lt(t,16)")};
  static const Clip kSlates[] = {encode_clip(1s, 5), encode_clip(3s, 6), encode_clip(7s, 7), encode_clip(15s, 8),
                                 encode_clip(9s, 9, "lt(t,3)")};
  Broadcast broadcast;
  if (random.draw_bernoulli(0.5)) {
    broadcast.append_clip(kMatches[2 + random.draw_index(2)]);
    if (random.draw_bernoulli(0.6)) broadcast.duration += kFrameInterval * (8 + random.draw_index(150));
    broadcast.has_restart = true;
  }
  broadcast.has_loop = random.draw_bernoulli(0.5);
  const Clip& clip = broadcast.has_loop ? kSlates[random.draw_index(5)] : kMatches[random.draw_index(2)];
  if (broadcast.has_loop) {
    broadcast.loop_start_time = broadcast.duration;
    broadcast.loop_period = clip.duration;
  }
  while (broadcast.duration < kBroadcastDuration) broadcast.append_clip(clip);
  return broadcast;
}

// What reaches the port. Each datagram has a unique arrival time, by which the oracle finds its source offset.
class Delivery {
 public:
  Delivery(const Broadcast& broadcast, Random& random) : broadcast_(broadcast), random_(random) {
    Duration start_time{};
    for (const Duration min_time : {13s, 40s}) {
      const Duration fault_time = min_time + draw_duration(12s);
      send_range(start_time, fault_time);
      const std::size_t kind = random.draw_index(4);
      start_time = fault_time + kFrameInterval + draw_duration(random.draw_bernoulli(0.5) ? 2s : 14s);
      if (kind == 0) {
        sequence_number_ += 100;
      } else {
        ++sender_index_;
        sequence_number_ += 10'000;
      }
      // A late copy, which has been sending for a long time or starts only after the failure.
      if (kind >= 2 && lag == 0s) {
        lag = 100ms + draw_duration(random.draw_bernoulli(0.5) ? 1s : 11'900ms);
        start_time = kind == 2 ? min_time - (min_time == 13s ? 13s : 500ms) : fault_time - lag + draw_duration(3s);
      }
      description += fmt::format("kind {} at {:.2f} s, then from {:.2f} s with a lag of {:.2f} s; ", kind,
                                 to_seconds(fault_time), to_seconds(start_time), to_seconds(lag));
    }
    send_range(start_time, kBroadcastDuration);
  }

  [[nodiscard]] bool has_one_sender() const { return sender_index_ == 0; }

  std::map<Duration, TimedDatagram> datagrams;
  Duration lag{};  // Of the late copy, if any.
  std::string description;

 private:
  Duration draw_duration(Duration limit) { return random_.draw_between(Duration{}, limit); }

  void send_range(Duration start_time, Duration end_time) {
    const std::size_t end = broadcast_.find_packet(end_time);
    Duration time{};
    for (std::size_t index = broadcast_.find_packet(start_time); index < end;) {
      const Duration source_time = broadcast_.packet_times[index];
      const std::size_t count = std::min(broadcast_.find_packet(source_time + 1us) - index, kDatagramPacketCount);
      time = std::max(time, source_time + lag + draw_duration(10ms));
      while (datagrams.contains(time)) time += 1us;
      const ByteView payload = ByteView(broadcast_.bytes).subspan(index * kTsPacketSize, count * kTsPacketSize);
      datagrams[time] = {time, join_bytes({make_rtp_header(sequence_number_++), payload}), index * kTsPacketSize,
                         std::to_string(sender_index_)};
      index += count;
    }
  }

  const Broadcast& broadcast_;
  Random& random_;
  int sender_index_ = 0;
  int sequence_number_ = 0;
};

// Returns the source offset of `media`, near that of a datagram that arrived at about `ingest_time`.
std::optional<std::size_t> locate_media(const Broadcast& broadcast, const Delivery& delivery, TimePoint ingest_time,
                                        ByteView media) {
  auto entry = delivery.datagrams.lower_bound(ingest_time.time_since_epoch());
  for (; entry != delivery.datagrams.end() && TimePoint{entry->first} < ingest_time + 100ms; ++entry) {
    for (std::size_t index = 0; index < 2 * kDatagramPacketCount; ++index) {
      const std::size_t offset = entry->second.offset + (index - kDatagramPacketCount) * kTsPacketSize;
      if (offset <= broadcast.bytes.size() - media.size() &&
          std::ranges::equal(ByteView(broadcast.bytes).subspan(offset, media.size()), media))
        return offset;
    }
  }
  return std::nullopt;
}

void check_break(const Broadcast& broadcast, const Delivery& delivery, const InputBreak& event, Duration loss,
                 Duration silence, Duration run_duration) {
  SCOPED_TRACE(fmt::format("kind={} min_ms={} estimate_ms={} max_ms={} loss_ms={} silence_ms={}",
                           static_cast<int>(event.kind), event.min_duration / 1ms, event.duration / 1ms,
                           event.max_duration / 1ms, loss / 1ms, silence / 1ms));
  EXPECT_LE(event.min_duration, loss);
  EXPECT_GE(event.max_duration, loss);
  // Where the timestamps do not continue, nothing tells a late copy from a reconnection.
  const bool is_ambiguous = broadcast.has_loop || broadcast.has_restart;
  // Until a loop has repeated, a later iteration equals a late copy, or a stall, of a feed that does not loop.
  const bool has_unseen_loop = broadcast.has_loop && run_duration < broadcast.loop_period + kMaxEstimateError;
  if (!(is_ambiguous && delivery.lag > 0s) && !(has_unseen_loop && event.kind == InputBreak::Kind::kOverlap)) {
    EXPECT_LE(abs(event.duration - loss), kMaxEstimateError);
  }
  const bool has_unknown_lag = !delivery.has_one_sender() && is_ambiguous;
  const Duration max_error =
      kDatingTolerance + 2 * kMaxEstimateError + (has_unknown_lag ? kMaxCopyLead + kMaxCopyLag : 0s);
  EXPECT_LE(event.max_duration - std::max(loss + delivery.lag, silence), max_error);
  if (event.kind == InputBreak::Kind::kLoss && !has_unseen_loop) {
    EXPECT_LE(loss - event.min_duration, max_error);
  }
}

void check_broadcast(std::uint64_t seed) {
  Random random(seed);
  const Broadcast broadcast = draw_broadcast(random);
  const Delivery delivery(broadcast, random);
  SCOPED_TRACE(fmt::format("seed={} has_loop={} has_restart={}: {}", seed, broadcast.has_loop, broadcast.has_restart,
                           delivery.description));
  std::vector<TimedDatagram> datagrams;
  datagrams.reserve(delivery.datagrams.size());
  for (const auto& entry : delivery.datagrams) datagrams.push_back(entry.second);
  const SegmentRecorder recorder = ingest_datagrams(datagrams);

  std::size_t end_offset = 0;
  TimePoint end_time{};
  Duration run_duration{};
  for (std::size_t index = 0; index < recorder.segments.size(); ++index) {
    const RecordedSegment& segment = recorder.segments[index];
    SCOPED_TRACE(fmt::format("ingest_time_s={}", to_seconds(segment.ingest_time.time_since_epoch())));
    const auto event = recorder.breaks.find(index);
    ByteView media = segment.media;
    std::optional<std::size_t> offset = locate_media(broadcast, delivery, segment.ingest_time, media);
    if (!offset && segment.flags.starts_with_keyframe) {
      media = media.subspan(2 * kTsPacketSize);  // The PAT and the PMT that a loss took.
      offset = locate_media(broadcast, delivery, segment.ingest_time, media);
    }
    ASSERT_TRUE(offset) << "a segment is no range of the source";
    ASSERT_GE(offset.value(), end_offset) << "media is repeated";
    const Duration loss = index == 0 ? 0s : broadcast.measure_loss(end_offset, *offset, media.size());
    if (event != recorder.breaks.end()) {
      check_break(broadcast, delivery, event->second, loss, segment.ingest_time - end_time,
                  std::exchange(run_duration, {}));
    } else {
      ASSERT_TRUE(*offset == end_offset && loss <= kMaxEstimateError) << loss / 1ms << " ms are not reported";
    }
    end_time = segment.ingest_time + segment.duration;
    end_offset = *offset + media.size();
    const Duration loop_time = broadcast.packet_times[end_offset / kTsPacketSize - 1] - broadcast.loop_start_time;
    run_duration = std::min(run_duration + segment.duration, loop_time >= 0s ? loop_time : Duration::max());
  }
  EXPECT_GE(broadcast.packet_times.at(end_offset / kTsPacketSize - 1), kBroadcastDuration - kMaxEstimateError);
}

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(InputContinuityTest, NothingRepeatsAndEachLossLiesWithinNarrowBounds) {
  const std::uint64_t first_seed = read_environment_number("FIRST_SEED", 1);
  for (std::uint64_t index = 0; index < read_environment_number("SEED_COUNT", 60); ++index)
    check_broadcast(first_seed + index);
}

}  // namespace
}  // namespace braidcast
