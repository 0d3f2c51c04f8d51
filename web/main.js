import { listSupportedCodecs } from './codecs.js';
import { renderStatistics, setText } from './dashboard.js';
import { renderFullscreenMessage } from './fullscreen_message.js';
import { HttpSource } from './http_source.js';
import { LivePlayer } from './live_player.js';
import { describePlayback } from './playback_state.js';

const video = document.querySelector('video');
const player = new LivePlayer(video, { lastFrame: document.querySelector('#last-frame') });
const codecs = listSupportedCodecs();

/** @param {Statistics} status */
function renderPlayback(status) {
  const { label, message, notice } = describePlayback(codecs.length ? status : { state: 'no_media_source' }, player);
  setText('#state', label);
  setText('#message', message);
  setText('#notice', notice);
  renderFullscreenMessage(video, { label, message });
  document.getElementById('state').dataset.state = label;
  const { video_codec: videoCodec, audio_codec: audioCodec } = player.media;
  const size = video.videoWidth && `${video.videoWidth} × ${video.videoHeight}`;
  setText('#format', [size, videoCodec, audioCodec].filter(Boolean).join(' · '));
}

document.querySelector('#load-failure').remove();
for (const element of document.querySelectorAll('#addresses code')) {
  element.textContent = new URL(element.textContent, location.href).href;
}
new HttpSource(codecs, {
  handleSegment: (segment) => player.appendSegment(segment),
  handleStatistics: (statistics) => {
    renderPlayback(statistics);
    renderStatistics(statistics, player);
  },
});
