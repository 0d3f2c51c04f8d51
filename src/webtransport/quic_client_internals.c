#include "quic_client_internals.h"

#include "ngtcp2_conn.h"

_Static_assert(NGTCP2_VERSION_NUM == 0x010b00, "this file writes to the private structures of ngtcp2 1.11.0");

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

int cancel_acknowledgement(ngtcp2_conn* connection) {
  const int was_scheduled = connection->pktns.acktr.first_unacked_ts != UINT64_MAX;
  ngtcp2_acktr_commit_ack(&connection->pktns.acktr);
  return was_scheduled;
}

void schedule_acknowledgement(ngtcp2_conn* connection) {
  connection->pktns.acktr.first_unacked_ts = 0;
  ngtcp2_acktr_immediate_ack(&connection->pktns.acktr);
}

void set_ping_required(ngtcp2_conn* connection, int is_required) {
  connection->pktns.tx.non_ack_pkt_start_ts = is_required ? 0 : UINT64_MAX;
}

int has_unsent_frames(const ngtcp2_conn* connection) {
  return connection->pktns.tx.frq != NULL || !ngtcp2_pq_empty(&connection->tx.strmq) ||
         ngtcp2_ringbuf_len(&connection->rx.path_challenge.rb) > 0;
}

int64_t decode_short_header_number(const ngtcp2_conn* connection, const uint8_t* header, size_t header_size) {
  const size_t number_size = (header[0] & NGTCP2_PKT_NUMLEN_MASK) + 1;
  int64_t truncated_number = 0;
  for (size_t index = header_size - number_size; index < header_size; ++index) {
    truncated_number = truncated_number << 8 | header[index];
  }
  return ngtcp2_pkt_adjust_pkt_num(connection->pktns.acktr.max_pkt_num, truncated_number, number_size);
}

ngtcp2_ssize measure_frame(const uint8_t* frames, size_t size) {
  ngtcp2_max_frame frame;
  return ngtcp2_pkt_decode_frame(&frame.fr, frames, size);
}
