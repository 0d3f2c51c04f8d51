// The data that the C++ viewer gives both pages.

// See src/media/outputs/browser_feed.cpp and parseRecord.
interface Segment {
  number: number;
  starts_with_keyframe: boolean;
  can_start_decoder: boolean;
  is_break: boolean;
  changes_audio_format: boolean;
  audio_pid: number;
  age_ms: number;
  duration_ms: number;
  has_frames: boolean;
  entry_size: number;
  video_codec: string;
  audio_codec: string;
  unplayable_video: string;
  unplayable_audio: string;
  media: Uint8Array;
  entryMedia: Uint8Array;
}

// This and the next two are from src/media/outputs/page_statistics.cpp.
interface SenderStatistics {
  address: string;
  receive_rate_kbps: number;
  loss: number;
  rtt_ms: number;
  is_suspected?: boolean;
}

interface SegmentStatistics {
  segment: number;
  state: 'pending' | 'played' | 'skipped';
  skip_reason: string;
  packet_count: number;
  received_packet_counts: Record<string, number>;
}

interface Statistics {
  state: string;
  error?: string;
  suggested_live_delay_ms?: number;
  played_count?: number;
  skipped_count?: number;
  playout_delay_ms?: number;
  senders?: SenderStatistics[];
  segments?: SegmentStatistics[];
  demo_seeders?: { address: string; is_running: boolean }[];
}

interface PlaybackDescription {
  label: string;
  message: string;
  notice?: string;
}

// The declarations of mpegts.js omit the constructor of the class that custom loaders extend.
type MpegtsLoader = import('mpegts.js').default.BaseLoader;
declare var mpegts: typeof import('mpegts.js').default & { BaseLoader: new () => MpegtsLoader };
declare var ManagedMediaSource: typeof MediaSource | undefined;
