# One media path for all transports

The page had two paths: mpegts.js behind a C++ filter that rewrote MPEG-TS for it, and hls.js with seven files that patched its internals. Twenty bugs in
`bugs/` were fixed on one path at a time, and fifteen were open. Nearly all had one of three causes: a library guessed at a timeline, an element waited for
a track without media, or a decoder started without its references. Figures are from one machine, with Chromium 156, Firefox 153 and ffmpeg 5.1.

## The libraries

Each got the sample streams in Node, in pieces of 25 frames, and ffprobe counted the video and audio frames that decode from its MP4. mediabunny got
each file whole, because it pulls. The table has the 11 of 20 streams on which one of them lost more than its last few frames. "!" marks decode errors.

| stream | ffmpeg | mux.js 7.1.0 | hls.js 1.7.5 | mpegts.js 1.8.2 | mediabunny 1.66.10 |
| --- | --- | --- | --- | --- | --- |
| Encoder restart | 450/846 | 425/805 | 450/806 | 423/564 | an exception |
| HEVC | 300/564 | 0/564 | 300/564 | 298/563 | 300/564 |
| Join within a GOP | 250/548 | an exception | 0/548 | 248/467 | 250/548 |
| Join of open GOPs | 200/430 | an exception | 0/430 | 198/384 | 200/430 |
| Join of intra refresh | 162/445 | an exception | 0/445 | 160/384 | 162/445 |
| Pictures not aligned with PES packets | 300/564 | 300!/564 | 300!/566 | 298!/563 | 300/564 |
| A listed audio track without packets | 300/0 | 300/0 | 300/0 | 0/0 | 300/0 |
| A radio program first | 300/564 | 0/564 | 0/564 | 0/563 | 0/564 |
| AAC in LATM | 300/564 | 300/0 | 300/0 | 298/562 | 300/0 |
| Opus | 300/601 | 300/0 | 300/0 | 298/600 | 300/0 |
| E-AC-3 | 300/375 | 300/0 | 300/0 | 298/374 | 300/375 |

mux.js also lost MP3, and three of the four lost AAC with a program config element, which browsers refuse anyway. The harness drove internal classes of
hls.js and mpegts.js, and kept only the first initialization segment, so the zeros of hls.js at joins may be partly its own. Shaka's transmuxer was not run.
Chromium is stricter than ffprobe: see the lead-in below.

mediabunny was best. But it is made for files: it reads the tables once, has no place for a break, and lacks two audio formats that the page played.
Its codec parsers are not exported. The choice was already leaning away from all four after reading their interfaces, since none lets a caller fill or
re-read a track, which replay and "audio never blocks" need. The table confirmed it.

**Chosen:** biTStream, the library that the publisher already parses MPEG-TS with, under a demultiplexer in C++ (`src/media/demux`). It reuses the
publisher's table parser and H.264 reader, runs off the page's thread, and is fuzzed with the rest. The page writes the MP4 boxes in 120 lines.
The cost is that the HLS fallback needs WebAssembly. Without it, the browser's own HLS player is used.

## The invariants

| invariant | what it ended |
| --- | --- |
| The page keeps 60 s of frames on one timeline without holes. The element's buffer is only a cache of it. | Restarts that repeated or omitted media. A failure, a seek and a change of tracks are all "write again from here". |
| The audio track is written without holes, by counting samples. What is missing when the element needs it becomes silence. | Stalls at audio that ends, begins late or changes its codec, and Firefox's freezes with MP3. |
| A frame's duration is the distance to the next, so the demultiplexer withholds the latest frame. | One frame per segment, frames divided between segments, unaligned PES packets. |
| Every decoder starts at an IDR picture. | See below. |

## The lead-in

Chromium fails when a picture refers to one that its decoder lacks. ffmpeg's decoder conceals that only if the keyframe's `frame_num` is far enough from 0, which
is why some recovery points of intra refresh played and others never did. After a gap, a running decoder also kept its old references and order count.

So a keyframe that is not an IDR picture gets a lead-in: a gray IDR picture, and skipped P pictures whose frame numbers count up to the keyframe's. With
them the stream is valid, so the leading pictures are decoded too, instead of being removed. At first all of these got timestamps in the 5 ms before the keyframe.
Wrong guess: that a browser would never show pictures that short. Chromium showed a gray one at the start of a MediaSource, and after a gap. So
a lead-in is always entered by a seek to its keyframe, no video is appended before that seek, and leading pictures keep their own timestamps. Under load a gray first picture still showed in two full test runs, and in 4 of 17 repetitions with the video appended 100 ms after the seek. With a duration in the initialization segment, against Chromium's low-delay mode, it showed in 2 of 21. Both changes were reverted.
**The cause is open.** It was always the first picture of the first MediaSource, in place of the keyframe, and never one after a gap.
picture failed for the commands that release older pictures; the filter for those stays. The recovery point message is removed from this form, or
a seek would land behind the lead-in.

`DemuxerEntryTest` starts ffmpeg with Chromium's strictness at every keyframe of seven x264 configurations. No hardware decoder was tried.

**What remains.** A seek that the page does not make itself, to a position within the element's few buffered seconds of open GOPs, starts the decoder before the
`seeking` event. Chromium then fails, and the page continues at that position with a new MediaSource. Hiding the seek points only moves the problem, since
a browser frees its buffer only up to one. Replacing the element's `currentTime` would not cover its own controls.
