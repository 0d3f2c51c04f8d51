#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/node.h"
#include "protocol/token_messages.h"

namespace braidcast {

// A revocation on this many servers outlasts the loss of one.
inline constexpr std::size_t kMinRevocationCopyCount = 2;

struct RevocationSubmitterConfig {
  IssuerKey key;
  std::vector<std::uint64_t> token_ids;
  std::vector<Endpoint> servers;
};

// Sends signed revocations to the servers, until kMinRevocationCopyCount of them or of their peers have saved each.
// All seeders have one key, so a dishonest one can confirm under several server IDs. It therefore also waits for a
// second listed server's confirmation, unless the others are silent.
class RevocationSubmitter : public Node {
 public:
  RevocationSubmitter(const RevocationSubmitterConfig& config, NodeOutput& output);

  // The fewest servers that have saved any one revocation, up to kMinRevocationCopyCount.
  [[nodiscard]] std::size_t get_copy_count() const;
  // Whether the confirmations of every revocation came from two listed addresses.
  [[nodiscard]] bool has_independent_confirmations() const;
  [[nodiscard]] bool has_answer() const { return has_answer_; }

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override { return send_time_; }
  void begin_shutdown(TimePoint now) override;

 private:
  struct Submission {
    Revocation revocation;
    std::set<std::uint64_t> server_ids;  // Of those that have saved it. One server may have several addresses.
    std::set<Endpoint> sources;          // Of those confirmations.

    [[nodiscard]] bool needs_confirmation_from(const Endpoint& server) const;
  };
  // Each index in `submissions_` is in one of the two, until it is confirmed.
  struct Progress {
    std::deque<std::pair<TimePoint, std::size_t>> queue;  // With the earliest send times.
    std::map<std::size_t, TimePoint> unanswered_send_times;
    // The IDs are unpredictable, so that neither an old answer nor another server's confirms anything.
    std::map<std::uint32_t, std::size_t> indexes_by_submission_id;
    std::optional<std::uint64_t> server_id;  // The first with which this address has itself answered.
    TimePoint answer_time = kNever;          // Until the first answer, that of the first submission.
  };

  [[nodiscard]] bool is_finished(TimePoint now) const;
  // A restarted server has a new ID, but the same file.
  void record_server_id(Progress& progress, std::uint64_t server_id);
  [[nodiscard]] std::uint64_t get_first_server_id(std::uint64_t server_id) const;
  std::uint32_t assign_submission_id(const Endpoint& server, std::size_t index, Progress& progress) const;
  void fill_window(TimePoint now, const Endpoint& server, Progress& progress);

  NodeOutput& output_;
  MessageKey key_;
  MacKey submission_id_key_;
  std::vector<Submission> submissions_;
  std::map<Endpoint, Progress> servers_;
  std::map<std::uint64_t, std::uint64_t> first_server_ids_;  // By the later IDs of the same servers.
  bool has_answer_ = false;
  TimePoint send_time_ = kDistantPast;
};

}  // namespace braidcast
