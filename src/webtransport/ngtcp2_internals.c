#include "ngtcp2_internals.h"

#include "ngtcp2_conn.h"
#include "ngtcp2_vec.h"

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

size_t write_untracked_datagram(ngtcp2_conn* connection, ngtcp2_path* path, uint8_t* output, size_t output_size,
                                size_t packet_number_size, const ngtcp2_vec* parts, size_t part_count) {
  const ngtcp2_transport_params* peer = connection->remote.transport_params;
  ngtcp2_dcid* destination = &connection->dcid.current;
  if (connection->state != NGTCP2_CS_POST_HANDSHAKE || (destination->flags & NGTCP2_DCID_FLAG_PATH_VALIDATED) == 0 ||
      peer->max_udp_payload_size < output_size ||
      peer->max_datagram_frame_size < ngtcp2_pkt_datagram_framelen(ngtcp2_vec_len(parts, part_count))) {
    return 0;
  }
  ngtcp2_pktns* space = &connection->pktns;
  ngtcp2_crypto_cc keys = {.aead = space->crypto.ctx.aead,
                           .hp = space->crypto.ctx.hp,
                           .ckm = space->crypto.tx.ckm,
                           .hp_ctx = space->crypto.tx.hp_ctx,
                           .encrypt = connection->callbacks.encrypt,
                           .hp_mask = connection->callbacks.hp_mask};
  const uint8_t flags = (keys.ckm->flags & NGTCP2_CRYPTO_KM_FLAG_KEY_PHASE_ONE) != 0 ? NGTCP2_PKT_FLAG_KEY_PHASE : 0;
  ngtcp2_pkt_hd header;
  ngtcp2_pkt_hd_init(&header, flags, NGTCP2_PKT_1RTT, &destination->cid, NULL, space->tx.last_pkt_num + 1,
                     packet_number_size, connection->negotiated_version);
  ngtcp2_frame frame = {.datagram = {.type = NGTCP2_FRAME_DATAGRAM, .datacnt = part_count, .data = (ngtcp2_vec*)parts}};
  ngtcp2_ppe encoder;
  ngtcp2_ppe_init(&encoder, output, output_size, 0, &keys);
  if (ngtcp2_ppe_encode_hd(&encoder, &header) != 0 || ngtcp2_ppe_encode_frame(&encoder, &frame) != 0) return 0;
  // The next tracked packet updates the key if this count has reached the cipher's limit.
  ++keys.ckm->use_count;
  ++space->tx.last_pkt_num;
  ngtcp2_path_copy(path, &destination->ps.path);
  const ngtcp2_ssize size = ngtcp2_ppe_final(&encoder, NULL);
  return size > 0 ? (size_t)size : 0;
}
