// Chromium takes MPEG audio as bare frames, at the buffer's timestampOffset. hls.js sets that to the start of the media
// segment, which leaves a hole wherever the audio lags the video in the multiplex.

// In seconds. A smaller step is a rounding error, and would be audible.
const MIN_TIMESTAMP_STEP = 0.1;

/**
 * Call with a new instance of hls.js.
 * @param {Hls} hls
 */
export function correctMpegAudioTimestamps(hls) {
  /** @type {import('hls.js').Fragment | null} */
  let newFragment = null; // Until its first append. hls.js loads the next one after the last.
  let endTime = -Infinity;
  const takeStartTime = () => {
    // A reload of the playlist replaces the objects.
    const fragment = hls.latestLevelDetails?.fragments.find(({ sn }) => sn === newFragment?.sn);
    const audio = fragment?.elementaryStreams.audio ?? newFragment?.elementaryStreams.audio;
    newFragment = null;
    return audio && Math.abs(audio.startPTS - endTime) >= MIN_TIMESTAMP_STEP ? audio.startPTS : endTime;
  };
  hls.on(Hls.Events.FRAG_LOADING, (_, { frag }) => (newFragment = frag));
  hls.on(Hls.Events.BUFFER_CREATED, (_, { tracks: { audio } }) => {
    if (audio?.container !== 'audio/mpeg') return;
    const { buffer } = audio;
    buffer.addEventListener('update', () => (endTime = buffer.timestampOffset));
    buffer.appendBuffer = (frames) => {
      buffer.timestampOffset = Math.max(takeStartTime(), 0);
      SourceBuffer.prototype.appendBuffer.call(buffer, frames);
    };
  });
}
