// Downloads the media segments of a live playlist in order, and gives their frames to a LivePlayer.

import { removeCredentials } from './cdn_access.js';
import { parseRecord } from './segment_record.js';
import { ViewerCore } from './viewer_core.js';

const RESPONSE_TIMEOUT_MS = 5000;
const DOWNLOAD_TIMEOUT_MS = 30_000;
// In seconds behind the end of the playlist. An encoder's catch-up can add more.
const MAX_LAG = 12;

export class HlsLoader {
  #player;
  #authorizeUrl;
  #core;
  /** @type {Uint8Array} */
  #record;
  /** @type {Playlist} */
  #playlist;
  /** @type {PlaylistSegment | null} */
  #previous = null;
  #followsGap = false;
  #segmentCount = 0;
  /** @type {AbortController | null} */
  #request = null;

  /**
   * @param {import('./live_player.js').LivePlayer} player
   * @param {WebAssembly.Module} module
   * @param {string[]} codecs
   * @param {(url: string) => string} authorizeUrl
   */
  constructor(player, module, codecs, authorizeUrl) {
    this.#player = player;
    this.#authorizeUrl = authorizeUrl;
    this.#core = new ViewerCore(module, { handleEvent: ({ record }) => (this.#record = record) });
    this.#core.startDemuxer(codecs);
  }

  destroy() {
    this.#playlist = null;
    this.#request?.abort();
  }

  /**
   * Call after each reload, which also repeats a failed download.
   * @param {Playlist} playlist
   * @param {boolean} isAdvancing Playback starts only in such a playlist, since a CDN serves an old one for ever, or in a final
   * one that continues the player's media.
   */
  async followPlaylist(playlist, isAdvancing) {
    this.#playlist = playlist;
    if (this.#request) return;
    try {
      for (let segment; this.#playlist && (segment = this.#findNextSegment(isAdvancing));) await this.#loadSegment(segment);
      if (this.#playlist && this.#previous) this.#handlePlaylistEnd();
    } catch (error) {
      console.debug(error); // The playlist's state tells the user why.
    }
    this.#request = null;
  }

  /** @param {boolean} isAdvancing */
  #findNextSegment(isAdvancing) {
    const { segments, startIndex, hasEnded } = this.#playlist;
    if (this.#previous && segments.length > 0) {
      const index = this.#previous.number - segments[0].number;
      // Another server of the CDN may have a slightly older playlist.
      const isSameStream = index >= -1 && index < 2 * segments.length + 2 &&
        (!segments[index] || removeCredentials(segments[index].url) === removeCredentials(this.#previous.url));
      if (isSameStream) return segments[index + 1];
      if (!isAdvancing) return undefined;
      this.#previous = null;
    }
    if (hasEnded) return segments.find(({ programTimeMs }) => this.#player.continuesPreviousSource({ program_time_ms: programTimeMs }));
    if (!isAdvancing) return undefined;
    return segments.slice(startIndex).find(({ programTimeMs }) => !this.#player.repeatsPreviousSource({ program_time_ms: programTimeMs }));
  }

  /** @param {PlaylistSegment} segment */
  async #loadSegment(segment) {
    const media = segment.isGap ? null : await this.#downloadMedia(segment.url);
    if (!this.#playlist) return;
    if (media) this.#appendMedia(media, segment, !this.#previous || this.#followsGap || segment.isBreak === true, false);
    this.#followsGap = !media;
    this.#previous = segment;
  }

  /**
   * Resolves to null if the server does not have it.
   * @param {string} url
   */
  async #downloadMedia(url) {
    const request = this.#request = new AbortController();
    let timer = setTimeout(() => request.abort(), RESPONSE_TIMEOUT_MS);
    try {
      const response = await fetch(this.#authorizeUrl(url), { signal: request.signal });
      if (response.status === 404 || response.status === 410) return null;
      if (!response.ok) throw new Error(`a media segment has HTTP status ${response.status}`);
      clearTimeout(timer);
      timer = setTimeout(() => request.abort(), DOWNLOAD_TIMEOUT_MS);
      return new Uint8Array(await response.arrayBuffer());
    } finally {
      clearTimeout(timer);
    }
  }

  #handlePlaylistEnd() {
    const { hasEnded, segments, startDuration } = this.#playlist;
    if (hasEnded && segments[segments.length - 1]?.number === this.#previous.number) {
      this.#appendMedia(new Uint8Array(), { duration: 0 }, false, true);
      this.#previous = null;
    } else if (this.#player.scheduledDuration > Math.max(MAX_LAG, startDuration + MAX_LAG / 4)) {
      this.#player.limitScheduledDuration(startDuration);
    }
  }

  /**
   * @param {Uint8Array} media
   * @param {Partial<PlaylistSegment>} segment
   * @param {boolean} isBreak
   * @param {boolean} isEnd
   */
  #appendMedia(media, { duration, programTimeMs }, isBreak, isEnd) {
    this.#core.demuxSegment(media, { durationMs: 1000 * duration, isBreak, isEnd });
    this.#player.appendSegment({ ...parseRecord(this.#record), number: ++this.#segmentCount, program_time_ms: programTimeMs });
  }
}
