#pragma once

#include "viewer/candidate_pool.h"

namespace braidcast {

// Scores senders and candidates by loss per unit of usable bandwidth. Lower is better.
class SenderRanking {
 public:
  // `share_rate` is what the viewer asks of one sender.
  SenderRanking(const FetchState& state, DataRate share_rate);

  [[nodiscard]] double compute_score(const Candidate& candidate) const;
  [[nodiscard]] double compute_score(const Path& path, const Candidate* candidate) const;
  // The loss of `path` beyond that of the home link.
  [[nodiscard]] double get_excess_loss(const Path& path) const;

 private:
  struct Properties {
    double excess_loss = 0;
    Duration rtt{};
    DataRate granted_rate;
    double utilization = 0;
    double tie_break = 1;
    bool is_remote = false;
  };

  [[nodiscard]] double compute_score(const Properties& properties) const;

  const FetchState& state_;
  DataRate share_rate_;
  double home_loss_ = 0;  // The loss that most senders have in common.
};

}  // namespace braidcast
