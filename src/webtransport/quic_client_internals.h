// What imitating a browser needs of ngtcp2, and its public interface lacks. Only clients use it.
#pragma once

#include <ngtcp2/ngtcp2.h>

#ifdef __cplusplus
extern "C" {
#endif

// Replaces the congestion controller with a constant window.
void install_fixed_window(ngtcp2_conn* connection);
// Cancels the ACK frame that ngtcp2 has scheduled for 1-RTT packets. Returns whether there was one.
int cancel_acknowledgement(ngtcp2_conn* connection);
// Makes the next 1-RTT packet carry an ACK frame.
void schedule_acknowledgement(ngtcp2_conn* connection);
// Selects whether the next 1-RTT packet gets a PING frame if it would otherwise elicit no acknowledgement.
void set_ping_required(ngtcp2_conn* connection, int is_required);
// Returns whether a control frame, a path response or a retransmission waits for a 1-RTT packet.
int has_unsent_frames(const ngtcp2_conn* connection);
// Returns the packet number in the unprotected short header `header`.
int64_t decode_short_header_number(const ngtcp2_conn* connection, const uint8_t* header, size_t header_size);
// Returns the size of the frame at the start of `frames`, or a negative value if ngtcp2 cannot parse it.
ngtcp2_ssize measure_frame(const uint8_t* frames, size_t size);

#ifdef __cplusplus
}
#endif
