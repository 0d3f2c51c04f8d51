// A video element in full screen hides the page, and so its message.

// These last until the user or the broadcaster acts.
const FINAL_LABELS = ['No access', 'Ended', 'Disconnected', 'Unsupported'];
const CUE_END_S = 1e9;

/** @type {TextTrack | undefined} */
let track;

/**
 * Shows the message of a passing state as a caption, and leaves full screen for another.
 * @param {HTMLVideoElement} video
 * @param {PlaybackDescription} description
 */
export function renderFullscreenMessage(video, { label, message }) {
  const anyVideo = /** @type {any} */ (video); // An iPhone has only the prefixed members.
  const text = document.fullscreenElement === video || anyVideo.webkitDisplayingFullscreen ? message : '';
  if (text && FINAL_LABELS.includes(label)) (document.exitFullscreen ? document.exitFullscreen() : anyVideo.webkitExitFullscreen())?.catch(() => {});
  if (text === (/** @type {VTTCue} */ (track?.cues?.[0])?.text ?? '')) return;
  track ??= video.addTextTrack('captions', 'Status');
  track.mode = 'showing';
  for (const cue of [...track.cues]) track.removeCue(cue);
  if (text) track.addCue(new VTTCue(0, CUE_END_S, text));
}
