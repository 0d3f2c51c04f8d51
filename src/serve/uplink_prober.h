// Measures a seeder's own link with the help of other seeders, whether or not it has viewers.
//
// It sends a train of UplinkProbes at once. The first and the last go to one peer, which answers with their arrival
// times, and those between go to another. The gap is therefore that of a link that both paths share, and not of the
// peer's downlink. Viewers have no influence on the result.
#pragma once

#include <vector>

#include "common/random.h"
#include "protocol/control_messages.h"
#include "serve/paced_output.h"
#include "serve/uplink_estimator.h"

namespace braidcast {

class UplinkProber {
 public:
  // `output` must outlive the prober.
  UplinkProber(const MessageKey& control_key, DataRate upload_cap, const Secret& entropy, PacedOutput& output)
      : control_key_(control_key),
        id_key_(derive_mac_key(entropy, "uplink probe IDs")),
        random_(derive_random_seed(entropy, "uplink probes")),
        output_(output),
        estimator_(upload_cap) {}

  // Requires get_next_timeout <= `now`. Sends nothing unless two of `members` are other seeders.
  void send_train(TimePoint now, std::span<const MemberRecord> members, const Endpoint& own_endpoint,
                  bool has_waiting_copies = false);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_train_time_; }
  // Answers a peer's probe, or takes the answer to one of its own. Requires an authentic `probe`.
  void receive_probe(TimePoint now, const Datagram& datagram, const UplinkProbe& probe);
  // Also for a publisher's request, with the key of its stream. All answers share one budget.
  void send_answer(TimePoint now, const Datagram& request, std::uint64_t id, const MessageKey& key,
                   DataSize received_size = {});

  void set_upload_cap(DataRate upload_cap) { estimator_.set_upload_cap(upload_cap); }
  // At most the upload cap.
  [[nodiscard]] DataRate get_rate() const { return estimator_.get_rate(); }
  [[nodiscard]] double get_rate_fraction() const { return estimator_.get_rate_fraction(); }

  [[nodiscard]] bool has_recent_loss(TimePoint now) const { return now < loss_expiry_time_; }

 private:
  struct Train {
    Endpoint peer;
    std::uint64_t id = 0;  // Of its first probe. The last has the next one.
    DataSize size;         // Without the first probe.
    std::array<std::optional<TimePoint>, 2> arrival_times;

    [[nodiscard]] bool is_complete() const { return arrival_times[0] && arrival_times[1]; }
  };

  void charge_budget(TimePoint now, DataSize size);
  void schedule_train(TimePoint time);

  MessageKey control_key_;
  MacKey id_key_;  // A peer that could predict an ID could answer in the name of all others.
  Random random_;
  PacedOutput& output_;
  UplinkEstimator estimator_;
  std::vector<Train> trains_;  // The latest few, oldest first.
  Endpoint sampled_peer_;      // Successive samples come from different peers, so that none decides the estimate.
  TimePoint next_train_time_ = kDistantPast;
  TimePoint loss_expiry_time_ = kDistantPast;
  TokenBucket budget_;
  TokenBucket answer_budget_;
  std::size_t sample_count_ = 0;
  int lost_count_ = 0;  // Of successive trains.
  bool pauses_media_ = false;
};

}  // namespace braidcast
