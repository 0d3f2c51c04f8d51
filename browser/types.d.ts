// The data of the page that runs the viewer as WebAssembly.

type PageConfig = import('./package/braidcast').PageConfig;
type StreamEntry = import('./package/braidcast').StreamEntry;

interface ViewerOptions extends PageConfig {
  token?: string; // Only a worker's options have it.
  stream?: string;
  transport?: string;
  hasWebTransport: boolean;
  omitsDigests: boolean;
  codecs: string[];
  module?: WebAssembly.Module;
}

// This and the next are from viewer_module.cpp.
interface ViewerEvent extends Partial<Statistics> {
  type: string;
  record?: Uint8Array;
  postTime?: number;
  message?: string;
  segment?: number;
  reason?: string;
  duration_ms?: number;
  min_duration_ms?: number;
  max_duration_ms?: number | null;
  requiredSegmentCount?: number;
  isIsolated?: boolean;
  transport?: string;
  switchCount?: number;
  token?: string;
  streams?: StreamEntry[];
}

interface TokenClaims {
  expiry_s: number; // 0 never expires.
  key_fingerprint: number;
  covers_default_stream: boolean;
  prefixes: string[];
}

// Durations are in seconds.
interface PlaylistSegment {
  number: number;
  url: string;
  duration: number;
  isBreak?: boolean;
  isGap?: boolean;
  programTimeMs?: number;
}

interface Playlist {
  segments: PlaylistSegment[];
  startIndex: number; // Of the segment at which a player joins.
  startDuration: number; // From there to the end.
  hasEnded: boolean;
  unsupportedTag?: string;
}

interface SessionHandlers {
  handleMessage(address: string, message: Uint8Array): void;
  // Returns whether the viewer uses the session.
  handleSessionStart(address: string): boolean;
  // Only for WebTransport, and also after a failed handshake.
  handleSessionEnd?(address: string): void;
}

type ViewerExports = { memory: WebAssembly.Memory } & Record<string, (...values: (number | boolean)[]) => number>;

// Newer than TypeScript's declarations.
interface WebTransportDatagramDuplexStream {
  incomingMaxBufferedDatagrams?: number;
  createWritable?(): WritableStream;
}

// A worker's.
declare function postMessage(message: unknown, transfer: Transferable[]): void;
