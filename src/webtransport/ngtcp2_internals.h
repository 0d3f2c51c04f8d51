// What ngtcp2's public API cannot do. The implementation is the only user of its private headers, and
// tests/unit/webtransport/webtransport_test.cpp guards both functions.
#pragma once

#include <ngtcp2/ngtcp2.h>

#ifdef __cplusplus
extern "C" {
#endif

// Replaces the congestion controller with a constant window, so that the viewer's rate control and the seeder's grants
// alone limit the traffic, as they do over UDP. None of Reno, CUBIC and BBR carries the stream at 10% loss.
void install_fixed_window(ngtcp2_conn* connection);

// Writes a packet with one DATAGRAM frame for the current path, and keeps no record of it: the viewer repairs its own
// losses. Returns its size, or 0 if ngtcp2_conn_writev_datagram must decide, as before the path is validated.
size_t write_untracked_datagram(ngtcp2_conn* connection, ngtcp2_path* path, uint8_t* output, size_t output_size,
                                size_t packet_number_size, const ngtcp2_vec* parts, size_t part_count);

#ifdef __cplusplus
}
#endif
