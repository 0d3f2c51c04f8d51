#pragma once

#include <vector>

#include "fetch/client_connection.h"
#include "fetch/quality_meter.h"

namespace braidcast {

// Sends the quality reports of a viewer that has no sender, as while it waits for room in a full pool. Each is one
// request that opens the connection of a Welcome and closes it, so it takes no capacity and gets no answer.
class OfferReporter {
 public:
  OfferReporter(QualityMeter& meter, NodeOutput& output) : meter_(meter), output_(output) {}

  // Returns whether it has used `offer`, which then opens no other connection.
  bool add_offer(TimePoint now, const ConnectionOffer& offer, const Credential& credential);
  // Call it before `paths` get `datagram`. A seeder that has reset a connection still takes its final report.
  void observe_datagram(const Datagram& datagram, const Paths& paths);
  // Ends the session. It sends the final report unless one of `paths` takes that.
  void finish_session(TimePoint now, const Paths& paths);

 private:
  [[nodiscard]] TimePoint compute_report_time() const;
  void keep_connection(ClientConnection connection);
  void send_report(TimePoint now, ClientConnection connection, const QualityReport& report);

  QualityMeter& meter_;
  NodeOutput& output_;
  TimePoint first_offer_time_ = kNever;
  std::vector<ClientConnection> connections_;  // The latest offered or reset ones, for the final report. Oldest first.
};

}  // namespace braidcast
