#pragma once

#include <map>

#include "protocol/node.h"
#include "protocol/token_messages.h"

namespace braidcast {

struct RevocationSubmitterConfig {
  IssuerKey key;
  std::vector<std::uint64_t> token_ids;
  std::vector<Endpoint> servers;
};

// Sends signed revocations to each server until it has saved them. It finishes when all have, or shortly after one has.
class RevocationSubmitter : public Node {
 public:
  RevocationSubmitter(const RevocationSubmitterConfig& config, NodeOutput& output);

  // The servers that have saved every revocation.
  [[nodiscard]] int count_finished_servers() const;
  [[nodiscard]] bool has_answer() const { return has_answer_; }

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override { return send_time_; }
  void begin_shutdown(TimePoint now) override;

 private:
  struct Progress {
    std::size_t sent_count = 0;
    std::map<std::size_t, TimePoint> unanswered_send_times;  // By index in `revocations_`.
    std::vector<std::size_t> unsaved_indexes;                // Accepted, and to be submitted again.
  };

  void fill_window(TimePoint now, const Endpoint& server, Progress& progress, bool includes_unsaved);
  void submit_revocation(const Endpoint& server, std::size_t index);

  NodeOutput& output_;
  MacKey key_;
  std::uint64_t first_index_;  // On the wire. It is random, so that an old answer confirms nothing.
  std::vector<Revocation> revocations_;
  std::map<Endpoint, Progress> servers_;
  bool has_answer_ = false;
  TimePoint send_time_ = kDistantPast;
  TimePoint end_time_ = kNever;
};

}  // namespace braidcast
