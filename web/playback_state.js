// Says in plain words what playback is doing. It uses no DOM and no network.

// The label and the message for each StreamState (src/viewer/stream_status.h) but "playing", and for those of a source.
/** @type {Record<string, [string, string]>} */
const STREAM_STATES = {
  connecting: ['Connecting', 'Connecting to the stream.'],
  no_seeder: ['No connection', 'No server of this stream answers. The servers or the network may be down. Retrying.'],
  servers_unreachable: ['No connection', 'This site answers, but the servers of the stream do not. They are down, or ' +
                                         'this network blocks them. Retrying.'],
  offline: ['No connection', 'Neither this site nor the servers of the stream answer. Check your internet ' +
                             'connection. Retrying.'],
  not_started: ['Waiting', 'The stream has not started. It will play here when it does.'],
  starting: ['Starting', 'The stream is about to play.'],
  source_stopped: ['No signal', 'The servers have no new video. Your connection works, and playback will ' +
                                'continue when the signal returns.'],
  delay_too_short: ['Delay too short', 'The live delay is too short for this connection.'],
  skipping: ['Poor connection', 'The video does not arrive in time. Your connection or the servers are too slow.'],
  pool_full: ['Servers full', 'The servers have no room for another viewer. Playback will start when they do.'],
  ended: ['Ended', 'The stream has ended. The next one will play here.'],
  no_playlist: ['Waiting', 'No stream is available now. It will play here when one is.'],
  no_stream_list: ['No connection', 'The servers that list the matches of this link do not answer, or this network blocks them. ' +
                                    'A link that names one match may work. Retrying.'],
  playlist_refused: ['No connection', 'The server of this stream reports an error. Retrying.'],
  viewer_unresponsive: ['Not responding', '"braidcast watch" does not answer. It may be suspended.'],
  viewer_unreachable: ['Disconnected', '"braidcast watch" is not running, or cannot be reached. Playback will ' +
                                       'continue when it is back.'],
  too_many_players: ['Busy', 'Too many players are connected to "braidcast watch". Close one of them.'],
  no_media_source: ['Unsupported', 'This browser cannot play live video in a page. Open the HLS address instead.'],
  // The first four are also AccessResults (src/protocol/cdn_access.h).
  expired_token: ['No access', 'This link has expired. Ask for a new one.'],
  revoked_token: ['No access', 'This link has been canceled. Ask for a new one.'],
  stream_not_in_token: ['No access', 'This link is not valid for this stream. Ask for a new one.'],
  invalid_credential: ['No access', 'This link is not valid for the current keys of this stream. Ask for a new one.'],
  replaced_keys: ['No access', 'The broadcaster has replaced all links. Ask for a new one.'],
  viewer_limit: ['No access', 'This link is playing on too many devices. Reload the page to watch here.'],
  damaged_token: ['No access', 'This link is not valid. Check that you opened all of it.'],
};

// The first that matches a viewer's error applies.
/** @type {[RegExp, string][]} */
const DENIAL_PATTERNS = [
  [/token has expired/, 'expired_token'],
  [/token was revoked/, 'revoked_token'],
  [/token has more viewers/, 'viewer_limit'],
  [/token does not cover/, 'stream_not_in_token'],
  [/wrong token/, 'invalid_credential'],
  [/(the|viewer) token/, 'damaged_token'],
];

/**
 * Returns the state for a viewer's `error` if that is about its token.
 * @param {string} error
 */
export function findAccessDenial(error) {
  return DENIAL_PATTERNS.find(([pattern]) => pattern.test(error))?.[1];
}

/** @param {string | undefined} state */
export function isAccessDenial(state) {
  return STREAM_STATES[state]?.[0] === 'No access';
}

/** @param {string} state */
export function describeStreamState(state) {
  const [label, message] = STREAM_STATES[state];
  return { label, message };
}

/**
 * @param {string} kind
 * @param {string} cause
 */
function describeUnplayableTrack(kind, cause) {
  return cause === 'scrambled' ? `The ${kind} is scrambled.` : `This browser cannot play ${cause}.`;
}

/**
 * Returns a `label` of a word or two, a `message` to show over the picture and a `notice` to show beside it. The last
 * two may be empty. `status` has a `state` and possibly `suggested_live_delay_ms`.
 * @param {Statistics} status
 * @param {Pick<import('./live_player.js').LivePlayer, 'media' | 'isPlaying' | 'isPaused' | 'isReplaying' | 'hasFailed'>} player
 */
export function describePlayback(status, player) {
  const { unplayable_video: unplayableVideo, unplayable_audio: unplayableAudio, ...segment } = player.media;
  const audioProblem = segment.has_audio_failed ? `The ${segment.audio_codec} audio is damaged, or this browser cannot decode it.`
    : unplayableAudio && describeUnplayableTrack('audio', unplayableAudio);
  const latenessNotice = segment.is_audio_late ? 'Sound is missing. The stream\'s audio arrives too long after its video.' : '';
  const notice = audioProblem ? `No sound. ${audioProblem}` : latenessNotice;
  /**
   * @param {string} label
   * @param {string} message
   */
  const describeState = (label, message = '') => ({ label, message, notice });

  if (status.error) {
    const label = findAccessDenial(status.error) ? 'No access' : 'Disconnected';
    return describeState(label, `"braidcast watch" has stopped: ${status.error}.`);
  }
  // The picture outlasts a failure of its source by the buffered media. A source that is gone is reported at once.
  const isBuffered = player.isPlaying && !isAccessDenial(status.state) &&
    (player.isReplaying || !['viewer_unresponsive', 'viewer_unreachable'].includes(status.state));
  if (status.state !== 'playing' && !isBuffered) {
    const { label, message } = describeStreamState(status.state);
    const delayMs = status.suggested_live_delay_ms;
    return describeState(label, delayMs ? `${message} Use a live delay of ${delayMs} ms or more.` : message);
  }
  if (unplayableVideo || (unplayableAudio && !segment.video_codec)) {
    const cause = unplayableVideo || unplayableAudio;
    const remedy = cause === 'scrambled' ? '' : ' Use another player, such as mpv, or encode AAC and H.264 in 4:2:0 with 8 bits.';
    return describeState('Unsupported', describeUnplayableTrack(unplayableVideo ? 'video' : 'audio', cause) + remedy);
  }
  if (segment.hasSegment && !segment.video_codec && !segment.audio_codec) {
    return describeState('No signal', 'The stream carries no video and no audio.');
  }
  if (player.isPaused) return describeState('Paused');
  if (player.isPlaying) return describeState(player.isReplaying ? 'Replay' : 'Live', segment.video_codec ? '' : 'This stream has sound only.');
  if (player.hasFailed) {
    const codecs = [segment.video_codec, segment.audio_codec].filter(Boolean).join(' and ');
    return describeState('Cannot decode', `The stream arrives, but this browser cannot decode its ${codecs}. ` +
                         'It may be damaged, or lack parameter sets at its keyframes. Retrying.');
  }
  return describeState('Buffering');
}
