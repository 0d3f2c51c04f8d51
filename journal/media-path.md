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
It was always the first picture of the first MediaSource, and [its cause](#the-gray-first-picture) was found later. A lead-in alone failed for the commands that
release older pictures, so the filter for those stays. The recovery point message is removed from this form, or
a seek would land behind the lead-in.

`DemuxerEntryTest` starts ffmpeg with Chromium's strictness at every keyframe of seven x264 configurations. No hardware decoder was tried.

## The gray first picture

Only the first MediaSource has media near position 0. Chromium's source explains the rest: a new pipeline reads from 0, takes any range that starts within
1 s of that (`kSeekToStartFudgeRoom`), and defers the page's seek until it has started. So no order of calls could help. The timeline now has no lead-in before 1.01 s.

| condition, with a new browser for each start unless noted | gray starts before | after |
| --- | --- | --- |
| One browser for all starts, 30 shared cores | 0 of 25 | 0 of 25 |
| 30 shared cores | 0 of 20 | 0 of 20 |
| One core, the page's thread blocked for 150 ms after each append | 0 of 12 | 0 of 12 |
| One core, three runs | 14 of 48 | 0 of 48 |

Wrong guess: that a blocked page would provoke it. It needs a slow start of the pipeline. Starting every timeline at 1 s would be one rule instead of two, but
would move the positions of all streams for the sake of a few.

## Seeks that the page does not make

A seek within the element's buffer starts the decoder before the `seeking` event, at a keyframe without its lead-in, and Chromium fails.

| option | result |
| --- | --- |
| Hide those keyframes | A browser frees its buffer only up to a keyframe, which is then a seek point again. |
| A form of the keyframe that suits a running and a starting decoder | None found: the first needs the commands that release older pictures, and the second fails on them. |
| Replace the element's `currentTime` | It would not cover the browser's own controls. |
| Replace the MediaSource in the `seeking` event | Chosen. That event is queued before the decoder's error, and loading the element discards the error. The last picture covers it meanwhile. |

The first three were reasoned, not built.

## AV1

The new path had dropped AV1, which no document named. A clip that follows "Carriage of AV1 in MPEG-2 TS" did play in 0.3.0 (133 frames in Chromium), so it was
restored. The sample is the temporal unit, and the existing splitter finds it if the shown frame counts as the first slice and hidden frames as its prefix.
The parser reads the sequence header, and needs no AV1 descriptor.

## Open GOPs in Firefox and WebKitGTK

A first trial there, with a replay and a return, found two faults.

| observation | cause | change |
| --- | --- | --- |
| WebKitGTK hung for 8 s or more at a seek, in 2 of 2 runs. | A lead-in made the element seek before the append. | In WebKit it always seeks after the append. 2 of 2 runs then played, though the return took up to 2 s. Whether WebKit shows a lead-in was not checked. |
| Both browsers reloaded the element about 20 s into the clip. | The clip had ffmpeg's default audio, Layer II. The parser searched it for MP3 headers, and found 12 false frames in 120 s. | It follows the frames of all three layers, and outputs only the third. |

## Endless seeks after a stream's end

A test of the next stream over HLS failed in 2 of 12 runs, and had failed now and then before. After `play()` at the end, the page sought to its timeline's end. The audio that it wrote again
ended up to 10 ms earlier, so the element sought to its new duration. The page took that for a fan's seek and started again, 3,000 times a second, and stayed paused when the next stream came.
It now compares a seek with its own request limited to the duration. The test's keyframe interval of 22 is one of two among six that provoked the loop.
