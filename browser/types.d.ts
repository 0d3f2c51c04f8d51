// The data of the page that runs the viewer as WebAssembly.

// See src/cli/page_config_command.cpp.
interface PageConfig {
  version: number;
  seeders: string[];
  live_delay_ms: number;
  hls_url?: string;
  certificates: { first_period_index: number; period_s: number; sha256: string[] };
}

interface ViewerOptions extends PageConfig {
  token: string;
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
}

type ViewerExports = { memory: WebAssembly.Memory } & Record<string, (...values: (number | boolean)[]) => number>;

// Newer than TypeScript's declarations.
interface WebTransportDatagramDuplexStream {
  incomingMaxBufferedDatagrams?: number;
  createWritable?(): WritableStream;
}

type Hls = import('hls.js').default;
declare var Hls: typeof import('hls.js').default;
