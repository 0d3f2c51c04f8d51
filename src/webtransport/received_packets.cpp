#include "webtransport/received_packets.h"

#include "webtransport/quic_frames.h"

namespace braidcast {
namespace {

constexpr int kAckDelayExponent = 3;  // The default of RFC 9000, Section 18.2.

}  // namespace

bool ReceivedPackets::add_number(TimePoint now, std::int64_t number) {
  if (number < min_number_) return false;
  if (number > get_largest_number()) largest_number_time_ = now;
  Range* const end = ranges_.data() + range_count_;
  Range* range = ranges_.data();
  while (range != end && range->first > number + 1) ++range;
  if (range == end || range->last < number - 1) {
    std::copy_backward(range, end, end + 1);
    *range = {number, number};
    if (++range_count_ > kMaxRangeCount) min_number_ = ranges_[--range_count_].last + 1;
  } else if (number > range->last) {
    range->last = number;
  } else if (number >= range->first) {
    return false;
  } else if (range + 1 != end && range[1].last == number - 1) {
    range->first = range[1].first;
    std::copy(range + 2, end, range + 1);
    --range_count_;
  } else {
    range->first = number;
  }
  has_unreported_packets_ = true;
  return true;
}

void ReceivedPackets::append_ack_frame(TimePoint now, Bytes& output) const {
  if (!has_unreported_packets_) return;
  output.push_back(QuicFrameType::kAck);
  append_quic_integer(output, get_largest_number());
  append_quic_integer(output, (now - largest_number_time_) / 1us >> kAckDelayExponent);
  append_quic_integer(output, range_count_ - 1);
  for (std::size_t index = 0; index < range_count_; ++index) {
    if (index > 0) append_quic_integer(output, ranges_[index - 1].first - ranges_[index].last - 2);
    append_quic_integer(output, ranges_[index].last - ranges_[index].first);
  }
}

void ReceivedPackets::record_sent_ack() {
  ack_deadline_ = kNever;
  unacknowledged_size_ = 0;
  has_unreported_packets_ = false;
}

}  // namespace braidcast
