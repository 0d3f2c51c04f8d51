#pragma once

#include "fetch/path.h"

namespace braidcast {

// Closes the connections of removed senders, and keeps their keys and request budgets.
class FormerSenders {
 public:
  explicit FormerSenders(NodeOutput& output) : output_(output) {}

  // The closing request carries the segment counts of `report`, and is sent `close_count` times at once.
  void add_sender(TimePoint now, const Path& path, ClientReport report = {}, int close_count = 1);
  // Opens a connection without a grant for one Status, and closes it after a round trip.
  void request_status(TimePoint now, ClientConnection connection);
  // What a removed sender was asked for still counts against its cap if it is added again.
  [[nodiscard]] RequestBudget get_budget(const Endpoint& endpoint) const;
  // That of the process of `offer`, if it was last a sender at another address. Otherwise null.
  [[nodiscard]] const RequestBudget* find_alias_budget(const ConnectionOffer& offer) const;
  // Returns the Status in `datagram` if it is from a removed sender.
  [[nodiscard]] std::optional<Status> decode_status(const Datagram& datagram) const;
  // Returns when it must be called again.
  TimePoint send_closes(TimePoint now);

 private:
  struct Sender {
    Endpoint endpoint;
    ProcessId process_id = 0;
    RequestBudget budget;
    std::optional<ClientConnection> connection;
    TimePoint removal_time{};
    TimePoint close_time = kNever;
    bool is_silent = false;
    ClientReport report;
  };

  void insert_sender(const Sender& sender);

  NodeOutput& output_;
  std::vector<Sender> senders_;  // Newest first.
};

}  // namespace braidcast
