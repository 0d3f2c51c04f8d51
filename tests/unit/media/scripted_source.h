#pragma once

#include <bitstream/ietf/rtp.h>

#include "media/sources/network_source.h"

namespace braidcast {

inline Bytes make_rtp_header(int sequence_number, std::uint32_t ssrc = 0) {
  Bytes header(RTP_HEADER_SIZE);
  rtp_set_hdr(header.data());
  rtp_set_type(header.data(), RTP_TYPE_TS);
  rtp_set_seqnum(header.data(), static_cast<std::uint16_t>(sequence_number));
  rtp_set_int_ssrc(header.data(), ssrc);
  return header;
}

// Receives scripted messages in virtual time.
class ScriptedSource : public NetworkSource {
 public:
  ScriptedSource()
      : NetworkSource({[this] { return now_; },
                       [this](const InputEvent& event) { log += std::get<LogEvent>(event).message + '\n'; }}) {}

  void add_message(Duration time, const std::string& sender, const Bytes& bytes,
                   Continuity continuity = Continuity::kContinuous) {
    messages_.emplace(TimePoint{time}, SenderMessage{sender, bytes, TimePoint{time}, continuity});
  }

  // Reads from `start_time` until 2 s after the last message.
  std::vector<PacketRun> read_runs(Duration start_time = {}) {
    std::vector<PacketRun> runs;
    now_ = TimePoint{start_time};
    for (TimePoint end_time = now_ + 2s; now_ < end_time;) {
      if (!messages_.empty()) end_time = now_ + 2s;
      for (PacketRun& run : read_data(100ms).runs) {
        max_hold_duration = std::max(max_hold_duration, now_ - run.ingest_time);
        runs.push_back(std::move(run));
      }
    }
    return runs;
  }

  std::string log;
  Duration max_hold_duration{};

 private:
  std::optional<SenderMessage> receive_message(Duration timeout) override {
    const TimePoint arrival_time = messages_.empty() ? kNever : messages_.begin()->first;
    now_ = std::max(now_, std::min(now_ + timeout, arrival_time));
    if (arrival_time > now_) return std::nullopt;
    return std::move(messages_.extract(messages_.begin()).mapped());
  }

  TimePoint now_{};
  std::multimap<TimePoint, SenderMessage> messages_;
};

}  // namespace braidcast
