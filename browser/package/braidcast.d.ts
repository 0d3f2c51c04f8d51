/** The output of `braidcast page-config`. */
export interface PageConfig {
  version: number;
  seeders: string[];
  websocket_urls?: string[];
  live_delay_ms: number | 'auto';
  hls_url?: string;
  renewal_url?: string;
  certificates: { first_period_index: number; period_s: number; sha256: string[] };
}

export interface PlayerOptions {
  token: string;
  config: PageConfig;
  /** Where to read `config` again during an outage. */
  configUrl?: string;
  /** Without it, the default stream plays, or else the token's first live one. */
  stream?: string;
  /** Called one to five minutes before the token expires, and again until that has been renewed. */
  fetchToken?: () => Promise<string>;
  /** An ISO 639-2 code, such as `spa`. */
  audioLanguage?: string;
  /** `websocket` turns WebTransport off. */
  transport?: 'websocket';
  /** Saves the CPU time for the `sha256` of `played` events. */
  omitsDigests?: boolean;
  /** A canvas over the element, which shows its last picture while it has none. */
  lastFrame?: HTMLCanvasElement;
}

export interface Sender {
  address: string;
  receive_rate_kbps: number;
  loss: number;
  rtt_ms: number;
}

export interface PlayerStatus {
  state: string;
  stream: string;
  transport?: string;
  /** A word or two, such as `Live`, `Replay` or `No connection`. */
  label: string;
  /** To show over the picture. It may be empty. */
  message: string;
  /** To show beside the picture. It may be empty. */
  notice: string;
  senders: Sender[];
  /** From the publisher's input to the screen, if that is known. */
  delay_s: number | null;
  is_replaying: boolean;
  behind_live_s: number;
  /** The largest useful argument of `seekBehindLive`. */
  replay_duration_s: number;
}

export interface StreamEntry {
  /** Empty for the default stream. */
  name: string;
  is_live: boolean;
}

export interface PlayerTracks {
  /** Those that this browser can play. `language` is an ISO 639-2 code, or empty. */
  audio: { id: number; language: string; is_selected: boolean }[];
  /** The CEA-608 channels, from `CC1` to `CC4`, that have had a caption. */
  captions: { id: string; is_selected: boolean }[];
}

/** A splice_info_section of SCTE 35. */
export interface SpliceEvent {
  /** The whole section, with its descriptors. */
  data: Uint8Array;
  /** 5 is splice_insert, and 6 is time_signal. The next four fields are those of splice_insert. */
  command_type: number;
  event_id: number | null;
  is_canceled: boolean;
  is_out_of_network: boolean;
  duration_s: number | null;
  /** On the element's timeline. */
  position_s: number;
  program_time_ms: number | null;
}

export interface PlayerEventDetails {
  status: PlayerStatus;
  streams: { streams: StreamEntry[] };
  tracks: PlayerTracks;
  scte35: SpliceEvent;
  /** When the present picture reached the publisher, as Unix time. */
  programtime: { program_time_ms: number; position_s: number };
  /** `error` is empty if the player has moved to the new token. */
  renewal: { error: string };
  played: { segment: number; size_bytes: number; sha256: string };
  skipped: { segment: number; reason: string; duration_ms: number };
  gap: { segment: number; min_duration_ms: number; max_duration_ms: number | null };
  /** Playback has passed over media that the player had, and continues at `position_s`. */
  jump: { position_s: number; duration_ms: number };
  /** Only with an automatic delay. */
  live_delay: { live_delay_ms: number };
  log: { message: string };
  /** The player has stopped. */
  error: { message: string };
  ended: object;
}

export interface PlayerApi {
  /** The token in use. */
  readonly token: string;
  /** As in the latest `streams` event. */
  readonly streams: StreamEntry[];
  readonly tracks: PlayerTracks;
  /** Plays another stream of the token in the same element. The empty name is the default stream. */
  switchStream(name: string): void;
  /** Continues with another token of the same keys. A `renewal` event gives the result. */
  renewToken(token: string): void;
  /** Its language is preferred in later streams too. */
  selectAudioTrack(id: number): void;
  /** `null` turns captions off. The channel need not have had a caption yet. */
  selectCaptionTrack(id: string | null): void;
  /** Goes to `durationS` seconds behind the live position, or as far as the player has media. */
  seekBehindLive(durationS: number): void;
  /** Also ends a pause. */
  returnToLive(): void;
  /** The element's `play` continues at this position. After the element's own `pause`, it continues live. */
  pausePlayback(): void;
  destroy(): void;
}

type PlayerListener<Type extends keyof PlayerEventDetails> = (event: CustomEvent<PlayerEventDetails[Type]>) => void;

export interface BraidcastPlayer extends PlayerApi, EventTarget {
  addEventListener<Type extends keyof PlayerEventDetails>(type: Type, listener: PlayerListener<Type>, options?: boolean | AddEventListenerOptions): void;
  addEventListener(type: string, listener: EventListenerOrEventListenerObject | null, options?: boolean | AddEventListenerOptions): void;
  removeEventListener<Type extends keyof PlayerEventDetails>(type: Type, listener: PlayerListener<Type>, options?: boolean | EventListenerOptions): void;
  removeEventListener(type: string, listener: EventListenerOrEventListenerObject | null, options?: boolean | EventListenerOptions): void;
}

export declare const BraidcastPlayer: {
  prototype: BraidcastPlayer;
  new (video: HTMLVideoElement, options: PlayerOptions): BraidcastPlayer;
};

/** With `braidcast.global.js`, the exports are members of this global. */
export as namespace Braidcast;
