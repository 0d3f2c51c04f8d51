# The player's clock, and the start

The page used to get each segment 200 ms before its deadline and steer by its buffer's level. It moved 1.8 to 2.0 s after navigation, was 4.25 s behind, and with long
audio PES packets changed its rate every 3 s. Figures are from real processes on one busy machine, by `tests/e2e/measure_page_timing.py`: Chromium, 30 ms, 50 Mbit/s,
keyframes 2 s apart. Each row is one run, and the old page was not run again beside it.

## The clock

Each segment comes with its presentation time. The live position is the median offset of the last 8 s between ingest times and timestamps, plus the latest live delay.
So jitter at the publisher moves no fan, all fans agree, and a change of the delay applies at once. The buffer's level is not an input.

A source that delivers just in time, as `watch --http` does, needs a margin: the longest part of a segment that cannot be played before the next arrives, over 30 s.
The same formula covers both, as the larger of the two delays.

A fixed lead of 150 ms kept the default under 4 s, and would have taken a quarter of an automatic delay's reserve. It is 4% of the delay now. With segments of 100 ms and
`auto` on loopback, four runs had medians of 432 to 504 ms from the publisher's input to the element's position, at live delays of 400 to 480 ms.

## The start

| step | motion after navigation, ms | after a switch, ms | longest wait in the next 2 s, ms |
| --- | --- | --- | --- |
| Early release, starting at the live position (8 visits) | 1,294 (908 to 1,923) | 417 (339 to 544) | 424 |
| Starting with the first segment, and catching up by the rate (10 visits) | 846 (798 to 980) | 350 (304 to 376) | 67 |
| The same with the WebKitGTK changes and a newer core, at another load (20 visits) | 761 (698 to 872) | 308 (252 to 387) | 85 |

The second row also preloads `braidcast.json`, which saved nothing visible: `viewer.wasm` arrives later. Wrong guess: that loading the page dominated. The viewer starts
after 190 ms, and has sessions after 390 ms. The first segment is complete after 750 ms, and each further one takes 430 ms, which is 10 Mbit/s of the link's 50. The live
position lies in the first, second or third, which gave the three clusters of the first row. **The 0.8 s target was missed in one run and met in the other.** What remains is in the handshakes and the
viewer's initial rate.

A jump to the live position instead of the faster rate was not built, because it decodes up to 2 s of pictures during a freeze. A join whose first segment takes over a
second still waits for the live position, since its link may not outrun the stream.

## WebKitGTK

With ManagedMediaSource in 2.50, each of these showed in the first runs.

| observation | change |
| --- | --- |
| Each change of the rate stalls for about 150 ms, so a controller with two steps oscillated. | One rate per correction. The tolerance doubles if the error returns within a second. |
| A seek before the first append deadlocked in GStreamer, in 3 of 4 runs in a row. | In WebKit the element seeks after the first append, except before a lead-in. In Chromium that replayed media from the keyframe after a restart, in 10 of 10 runs. |
| A seek to the live position ended at the end of the buffer, and stalled. | Such a seek is repeated with a new MediaSource. Checking only at `seeked` missed 1 of 3; checking for a second passed 5 of 5. |

Wrong guess: that audio which starts after the video's keyframe caused the last one. Audio is still written from the keyframe, which changed nothing visible.

## Captions and controls

`@svta/cml-608` decodes CEA-608. It guesses each NAL unit's codec from its first bytes, and by its source would take some H.264 slices for H.266 messages, so it gets only SEI units.
The page has its own controls, because a browser's own cannot show the delay, the commentary or the matches in full screen.

## Where a start's time goes

Marks in the page and the worker gave these medians in three runs of 6 to 8 visits, in ms after the navigation.

| page's script | viewer starts | first session | first answer | 10th media packet | first segment | motion |
| --- | --- | --- | --- | --- | --- | --- |
| 107 | 157 | 230 | 264 | 385 | 701 | 792 |
| 117 | 188 | 264 | 300 | 432 | 749 | 835 |
| 113 | 184 | 260 | 296 | 424 | 762 | 883 |

About 550 ms are the viewer's handshakes and first download. Opening the MediaSource early was not built: it takes 7 to 11 ms. All files arrive within two round trips and 70 ms.

Creating the caption parsers only at their first bytes was timed alternately, in runs of 6 visits: 772 and 769 ms without it, 838 and 773 ms with it. The step that it shortens went from
about 10 to 8 ms, so it was not kept. The final run of 20 visits had a median of 812 ms. **So the page is at the 0.8 s target, and meets it or not by the machine's load.** One further
run never finished its visits, shortly before another took 3 to 7 s for each at a load average of 75. Its cause was not traced, and it did not recur in 56 visits.

## A picture that stepped back when an audio track was added

The player replaces its `MediaSource` when a later segment brings audio. A test of that failed twice in five runs of the suite, with picture times such as 0.08, 0.12, 0, 0.16.
Chromium starts a new element at a buffered keyframe within 1 s of position 0, before the player can seek. Runs of Chromium, three at a time on one core:

| when and where the new element starts | runs in which a picture stepped back |
| --- | --- |
| at once, at the position | 1 of 25 |
| not during a seek or from such a keyframe, unless the audio is due | 3 of 30: the shown picture was ahead of `currentTime`, by under a display interval |
| and 80 ms after the position, as any other seek (kept) | 0 of 45 |
