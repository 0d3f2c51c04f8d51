# A lost datagram joined the halves of two packets

Found by an independent test of the inputs (`udp_loss_joins_two_packets`). With ffmpeg's 1,472-byte datagrams, viewers
got packets that the source never had. A change of the source port within a packet cost a group of pictures
(`udp_source_port_change`).

**Cause.** The framer treated one sender's datagrams as an unbroken byte stream, and two senders' as unrelated.

**Fix.** A datagram whose sync bytes are not where the previous one implies follows a loss, and the fragment is discarded.
A loss can also keep the alignment, so a packet that spans datagrams confirms nothing, and is removed if the counters
show a loss there. Fragments from two senders are joined under the same check.

**Tests.** `InputPropertyTest`, `ProvenLossTest.LossThatKeepsTheAlignmentJoinsNoPackets`,
`IntactInputTest.SourcePortMayChangeWithinAPacket`.
