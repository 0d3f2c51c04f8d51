#include "media/sources/feed.h"

#include <bitstream/ietf/rtp.h>
#include <fmt/core.h>

#include <algorithm>

#include "media/ts/format_check.h"

namespace braidcast {
namespace {

constexpr std::size_t kMaxSenderCount = 8;
// A sender of plain MPEG-TS can change to RTP only after a pause this long.
constexpr Duration kMinRestartDuration = 300ms;
// Together with the publisher's own timeout, it covers the lag of any second path.
constexpr Duration kMaxDuplicateDuration = RtpReceiver::kMergeTimeout / 2;

}  // namespace

Feed::Feed(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet)
    : name_(message.sender + (rtp_packet ? " over RTP" : "")),
      transport_{message.is_numbered || rtp_packet, message.delay, {}, message.is_remuxed} {
  if (!message.destination.empty()) transport_.flow = fmt::format("{} to {}", message.sender, message.destination);
  if (rtp_packet) rtp_.emplace(message.arrival_time, *rtp_packet);
}

bool Feed::claim_message(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet) {
  if (!rtp_) {
    // A datagram from the middle of a plain stream can resemble RTP or RTCP.
    return senders_.contains({message.sender, 0}) &&
           (!rtp_packet || message.arrival_time - last_packet_time_ < kMinRestartDuration);
  }
  if (!rtp_packet) return false;
  // Only its content identifies a copy, because many encoders use a constant SSRC.
  const std::pair sender(message.sender, rtp_packet->ssrc);
  if (rtp_->has_conflict(*rtp_packet)) {
    if (senders_.size() > 1) senders_.erase(sender);
    return false;
  }
  return has_received(*rtp_packet) || (senders_.contains(sender) && rtp_->is_in_sequence(*rtp_packet));
}

void Feed::merge_feed(const Feed& copy) {
  senders_.insert(copy.senders_.begin(), copy.senders_.end());
  if (rtp_ && copy.rtp_) rtp_->merge_receiver(*copy.rtp_);
}

void Feed::receive_message(const SenderMessage& message, const std::optional<RtpPacket>& rtp_packet) {
  if (senders_.size() > kMaxSenderCount) senders_.clear();  // Those that still send are recognized again.
  senders_.emplace(message.sender, rtp_packet ? rtp_packet->ssrc : 0);
  last_message_time_ = message.arrival_time;
  if (rtp_ && rtp_packet) {
    if (rtp_media_detector_.read_packets(rtp_packet->payload)) rtp_media_time_ = message.arrival_time;
    rtp_->receive_packet(message.arrival_time, *rtp_packet);
    process_timeouts(message.arrival_time);
  } else {
    const bool has_overflowed = std::exchange(overflow_time_, kDistantPast) != kDistantPast;
    const Continuity continuity = has_overflowed ? Continuity::kBroken : message.continuity;
    if (!message.is_numbered) return append_datagram(message.arrival_time, message.bytes, continuity);
    append_data(message.bytes, {.ingest_time = message.arrival_time,
                                .continuity = has_packets() ? message.continuity : Continuity::kContinuous});
  }
}

void Feed::process_timeouts(TimePoint now) {
  while (const std::optional<PacketRun> run = rtp_ ? rtp_->take_payload(now) : std::nullopt) {
    const bool has_overflowed =
        run->continuity == Continuity::kAfterLoss && run->ingest_time - overflow_time_ < RtpReceiver::kMergeTimeout;
    append_data(run->packets, {.ingest_time = run->ingest_time,
                               .continuity = has_overflowed ? Continuity::kBroken : run->continuity,
                               .rtp_digest = run->rtp_digest});
  }
}

TimePoint Feed::get_next_timeout() const { return rtp_ ? rtp_->get_next_timeout() : kNever; }

// After a failure of the faster path, the slower one has only duplicates until it has caught up.
TimePoint Feed::get_held_media_time() const {
  const bool has_only_duplicates = rtp_media_time_ > last_media_time_ + RtpReceiver::kReorderTimeout &&
                                   rtp_media_time_ <= last_media_time_ + kMaxDuplicateDuration;
  return get_horizon() != kNever || has_only_duplicates ? rtp_media_time_ : kDistantPast;
}

void Feed::take_over(Feed* previous, RepeatFilter& filter) {
  if (previous != nullptr) {
    previous->lock_ = {.next_index = filter.get_next_index()};
    if (!has_overlap(*previous)) complete_last_packet(*previous);
  }
  first_fragment_.clear();
  filter.change_sender(first_media_time_, std::exchange(lock_, {}));
}

// The sender's address may have changed within a packet.
void Feed::complete_last_packet(const Feed& previous) {
  const ByteView last_fragment = previous.framer_.get_fragment();
  if (runs_.empty() || first_fragment_.empty() || last_fragment.size() + first_fragment_.size() != kTsPacketSize)
    return;
  PacketRun& run = runs_.front();
  run.packets.insert(run.packets.begin(), first_fragment_.begin(), first_fragment_.end());
  run.packets.insert(run.packets.begin(), last_fragment.begin(), last_fragment.end());
  run.starts_within_packet = true;
  discarded_size_ -= first_fragment_.size();
}

void Feed::take_runs(RepeatFilter& filter, std::vector<PacketRun>& output) {
  for (; !runs_.empty(); runs_.pop_front()) filter.filter_run(std::move(runs_.front()), output);
}

void Feed::discard_runs_before(TimePoint time, const PacketHistory& history) {
  for (; !runs_.empty() && runs_.front().ingest_time < time; runs_.pop_front()) {
    if (const std::optional<Duration> lag = history.measure_lag(runs_.front())) lock_.lag = lag;
    lock_.next_index.reset();
    first_fragment_.clear();
  }
}

std::optional<std::string> Feed::identify_unsupported_format() const {
  if (unframed_prefix_.size() < kFormatProbeSize) return std::nullopt;
  const ByteView first = unframed_prefix_;
  const ByteView last = first.subspan(last_datagram_offset_);
  if (last.size() < first.size() && last.size() >= RTP_HEADER_SIZE && rtp_check_hdr(first.data()) &&
      rtp_check_hdr(last.data()) && rtp_get_int_ssrc(first.data()) == rtp_get_int_ssrc(last.data())) {
    return fmt::format("RTP with payload type {} and no 188-byte packets", rtp_get_type(first.data()));
  }
  return std::string(identify_format(first.first(kFormatProbeSize)));
}

void Feed::append_datagram(TimePoint arrival_time, ByteView datagram, Continuity continuity) {
  using Classification = DuplicateFilter::Classification;
  const Classification classification =
      duplicate_filter_.read_datagram(arrival_time, datagram, framer_.get_packet_offset());
  if (classification == Classification::kDuplicate) datagram = {};
  if (has_packets() && !framer_.keeps_alignment(datagram)) continuity = std::max(continuity, Continuity::kAfterLoss);
  append_data(datagram, {.ingest_time = arrival_time,
                         .continuity = continuity,
                         .is_unverified = true,
                         .starts_within_packet = has_packets() && framer_.get_packet_offset() > 0 &&
                                                 std::max(continuity, continuity_) == Continuity::kContinuous,
                         .is_repeated = classification == Classification::kRepeated});
}

void Feed::append_data(ByteView data, PacketRun run) {
  const TimePoint arrival_time = run.ingest_time;
  // The halves of two different packets must not be joined.
  if (run.continuity != Continuity::kContinuous) discarded_size_ += std::exchange(framer_, {}).get_fragment().size();
  continuity_ = std::max(continuity_, run.continuity);
  PacketFramer::Result result = rtp_ ? PacketFramer::Result{{data.begin(), data.end()}} : framer_.append_data(data);
  discarded_size_ += result.discarded_size;
  if (result.packets.empty()) {
    if (unframed_prefix_.size() >= kFormatProbeSize) return;
    last_datagram_offset_ = unframed_prefix_.size();
    return append_bytes(unframed_prefix_, data);
  }
  if (!has_packets() && discarded_size_ < kTsPacketSize) {
    first_fragment_ = unframed_prefix_;
    append_bytes(first_fragment_, data);
    first_fragment_.resize(discarded_size_);
  }
  unframed_prefix_.clear();
  last_packet_time_ = arrival_time;
  if (media_detector_.read_packets(result.packets)) {
    first_media_time_ = std::min(first_media_time_, arrival_time);
    last_media_time_ = std::max(last_media_time_, arrival_time);
  }
  run.packets = std::move(result.packets);
  run.continuity = std::exchange(continuity_, Continuity::kContinuous);
  runs_.push_back(std::move(run));
}

}  // namespace braidcast
