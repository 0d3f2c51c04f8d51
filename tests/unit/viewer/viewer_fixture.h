#pragma once

#include <gmock/gmock.h>

#include "fetch/viewer_fetcher.h"
#include "support/control_output.h"

namespace braidcast {

// A viewer's fetcher whose senders never answer.
class ViewerFixture : public testing::Test, public FetchObserver {
 protected:
  static constexpr TimePoint kStartTime{100s};

  // An offer of seeder `index`, whose stream clock for `epoch` equals the viewer's clock.
  static ConnectionOffer make_offer(TimePoint now, int index, SegmentNumber epoch = 1) {
    return {.endpoint = Endpoint::from_ipv4(index, 7000),
            .hello_time = now,
            .upload_cap = DataRate::from_mbps(100),
            .available_rate = DataRate::from_mbps(50),
            .clock = {epoch, StreamTime{now.time_since_epoch()}}};
  }

  void handle_part(TimePoint /*now*/, const PartPointer& /*part*/) override {}
  void handle_commit(TimePoint /*now*/, const Commit& /*commit*/) override {}

  ControlOutput output;
  Verifier verifier{PublicKey{}};
  ViewerFetcher fetcher{{.verifier = verifier}, output, *this};
};

}  // namespace braidcast
