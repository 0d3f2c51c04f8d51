# RTMP input

The documented `ffmpeg -listen 1` loop put any stream key on air, and refused a reconnection until the old connection had timed out.

## 0.4.0: libavformat

| option | verdict then |
| --- | --- |
| librtmp, which has server primitives | Its last release is from 2015, and it would parse unauthenticated input. |
| An RTMP server of our own | A handshake, chunk streams and AMF to maintain, none of it particular to this product. |
| libavformat, refusing on its "Unexpected stream" warning | Fails open: a client that never publishes, or a reworded warning, passes. |
| libavformat with a placeholder name, so that it logs every real application and key | Chosen. It fails closed, and the end-to-end test notices a rewording. |

That choice was wrong. It took 400 lines, and independent tests then found seven faults beside the two that were known.

## 0.4.1: a server and a remuxer of our own

The plan was one repair step before `av_write_frame`. I went through the faults to see which of them such a step could reach:

| fault | where libavformat 5.1 has it | reachable before the muxer |
| --- | --- | --- |
| Equal or lower timestamps | The muxer | Yes |
| New sequence headers, parameter sets at recovery points, damaged frames | The muxer's bitstream filters | Only by converting H.264 and AAC ourselves |
| A track that begins late | The muxer fixes its PMT in the header | Only with a new muxer, whose counters restart |
| Wrong names for Enhanced RTMP | The demuxer | Only by parsing the tags ourselves |
| Extended timestamps | The chunk reader | No |
| Eight idle clients exclude the encoder; the port closes after each connection | The protocol cannot serve a socket that we have accepted | Only with a proxy to a loopback listener |

What would have remained of the library was the handshake and the writing of packets, behind `dlopen`, a blocking thread for each client, and a key check that parses
log formats. I built neither that nor the proxy. The replacement has about 1,700 lines, is sans-I/O, and so can be fuzzed and tested in virtual time, which the old one could not.
It runs on the input's thread, and the package no longer needs libavformat. biTStream still writes the tables and the headers.

Decisions within it:

- **The PMT's version is a function of its content.** A counter would need state across connections, and two publishers would disagree.
- **Tables follow the timestamps**, not a count since the connection began. Two connections then have equal payloads from a keyframe on. The repeat filter, which ignores
  counters, recognizes a reconnection that resends media, and a standby can [compare segment sizes](bugs/rtmp-late-standby.md).
- **The first frames wait up to 1 s for the other track**, as before, because ffmpeg and others stop probing after the first PMT and 100 kB. I considered trusting the metadata
  alone, but a wrong `audiocodecid` would list a dead track. It is trusted only for video, which relays begin at the next keyframe.
- **An unknown codec ID in a running track is damage until it recurs**, because one flipped byte must not disconnect the encoder.
- **Each frame ends with stuffing.** One frame in 184 would fit its packets exactly, and the segmenter would then wait for the next one.

## The property test

It scrambles real x264 and AAC clips (timestamps, tag boundaries, length sizes, Enhanced RTMP, aggregates, chunk sizes), and compares what ffmpeg decodes with the plain FLV file.
My first oracle for a late join was the end of the whole file's pictures. It failed on 2 of 36 seeds; in the one that I examined, every picture was right but one near the join was absent.
ffmpeg gives the same pictures as ours when it starts the plain FLV at that keyframe, so that is the oracle now.
