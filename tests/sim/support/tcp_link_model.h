// One viewer's link with TCP connections, as their applications see it: nothing is lost, a loss delays all that follows
// it on its connection, and all connections share the downlink's queue. It has no congestion window and no flow
// control.
#pragma once

#include <algorithm>
#include <map>

#include "common/random.h"
#include "common/units.h"

namespace braidcast {

struct TcpLinkProfile {
  double loss_ratio = 0;
  Duration rtt = 30ms;
  DataRate downlink_rate = DataRate::from_mbps(20);
};

class TcpLinkModel {
 public:
  TcpLinkModel(const TcpLinkProfile& profile, std::uint64_t random_seed) : profile_(profile), random_(random_seed) {}

  // Returns when the application at the other end of the connection with `seeder_port` gets the datagram.
  TimePoint transmit_datagram(TimePoint now, int seeder_port, bool is_downlink, DataSize size) {
    // The retransmission timeout doubles with each attempt in an outage.
    Duration delay{};
    for (Duration timeout = profile_.rtt + kMinRetransmissionTimeout; now + delay < outage_end_time_; timeout *= 2)
      delay += timeout;
    delay += profile_.rtt / 2;
    int transmission_count = 1;
    // The first loss shows in the next acknowledgements, and each further one takes a timeout.
    for (; random_.draw_bernoulli(profile_.loss_ratio); ++transmission_count)
      delay += transmission_count == 1 && is_downlink ? profile_.rtt * 5 / 4 : profile_.rtt + kMinRetransmissionTimeout;
    if (is_downlink) {
      downlink_size_ += size * transmission_count;
      now = idle_time_ = std::max(now, idle_time_) + size * transmission_count / profile_.downlink_rate;
    }
    TimePoint& delivery_time = delivery_times_[{seeder_port, is_downlink}];
    return delivery_time = std::max(delivery_time, now + delay);
  }

  void set_profile(const TcpLinkProfile& profile) { profile_ = profile; }
  void start_outage(TimePoint end_time) { outage_end_time_ = end_time; }
  [[nodiscard]] DataSize get_downlink_size() const { return downlink_size_; }

 private:
  static constexpr Duration kMinRetransmissionTimeout = 200ms;

  TcpLinkProfile profile_;
  Random random_;
  TimePoint idle_time_{};
  TimePoint outage_end_time_ = kDistantPast;
  DataSize downlink_size_;
  std::map<std::pair<int, bool>, TimePoint> delivery_times_;
};

}  // namespace braidcast
