// Replaces ngtcp2's congestion controller with a constant window, so that the viewer's rate control and the seeder's
// grants alone limit the traffic, as they do over UDP. The public API offers only Reno, CUBIC and BBR, none of which
// carries the stream at 10% loss. This is the only user of ngtcp2's private headers, and
// WebTransportTest.LossDoesNotLimitTheRate guards it.
#include "ngtcp2_conn.h"

// Above what a viewer requests during the longest outage that its connection survives.
enum { kWindowBytes = 16 << 20 };

// ngtcp2 also calls this after a change of the peer's address.
static void reset_window(ngtcp2_cc* controller, ngtcp2_conn_stat* statistics, ngtcp2_tstamp now) {
  (void)controller;
  (void)now;
  statistics->cwnd = kWindowBytes;
}

void install_fixed_window(ngtcp2_conn* connection) {
  connection->cc = (ngtcp2_cc){.log = connection->cc.log, .reset = reset_window};
  reset_window(&connection->cc, &connection->cstat, 0);
}
