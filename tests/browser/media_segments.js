// Segments as parseRecord returns them.

const VIDEO_FORMAT = { codec: 'avc1.42E01E', width: 16, height: 16, pixel_aspect_ratio: [1, 1], configuration: [] };
const AUDIO_DURATION = 0.02;

/** One second from `time`. `tracks` has the codec of each audio track, or null for one without packets. */
export function makeSegment(time, { tracks = ['mp4a.40.2'], audioLag = 0, frameSize = 1, ...fields } = {}) {
  const makeFrames = (count, duration, start, makeFields) => Array.from({ length: count }, (_, index) => (
    { time: start + index * duration, decode_time: start + index * duration, duration, ...makeFields(index) }));
  return {
    start_time: time,
    duration_ms: 1000,
    video_codec: 'H.264',
    size: 25 * frameSize,
    video_frames_before_break: [],
    omitted_video_duration: 0,
    video_frames: makeFrames(25, 0.04, time, (index) => ({ format: VIDEO_FORMAT, is_keyframe: index === 0, data: { length: frameSize } })),
    audio_tracks: tracks.map((codec, id) => ({
      id, codec, language: ['eng', 'spa'][id], is_active: codec !== null, frames: makeFrames(codec ? 50 : 0, AUDIO_DURATION, time - audioLag, () => ({ format: { codec }, data: id })),
    })),
    cues: [],
    ...fields,
  };
}
