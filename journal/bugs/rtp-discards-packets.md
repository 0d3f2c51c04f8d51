# The RTP receiver discarded packets that had arrived in time

Found by an independent test of the inputs.

| script | cause | fix |
| --- | --- | --- |
| `rtp_faster_path_return` | A second path was forgotten after 10 s, so the slower one got only 50 ms. | It is never forgotten. The long wait also applies while a hole is being filled. |
| `rtp_first_packet_reordered` | The first two packets in sequence fixed the start. | The start waits 600 ms. |
| `rtp_low_rate_after_outage` | After a large jump, the confirming packet had to come within 50 ms. | The next packet confirms it, whenever that comes. |

**Cost.** After one duplicate or late packet, a real loss or a change of encoder is acted on 550 ms later.

**Tests.** `RtpRecoveryTest`.
