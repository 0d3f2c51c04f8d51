// The data that the C++ viewer gives both pages.

// This and the next four are from src/media/outputs/browser_feed.cpp and parseRecord. Times are in seconds.
interface Segment {
  number: number;
  duration_ms: number;
  start_time: number | null; // Its first timestamp.
  starts_with_keyframe: boolean;
  is_break: boolean;
  continues_video: boolean; // At a break, its first picture follows the previous one, and only the timestamps have changed.
  is_end: boolean;
  video_codec: string;
  unplayable_video: string;
  video_frames_before_break: Frame[];
  video_frames: Frame[];
  omitted_video_duration: number; // Of the pictures that lack their keyframe.
  audio_tracks: AudioTrackSegment[];
  cues: SpliceCue[];
  size: number; // Of the record, which each of its frames keeps in memory.
  program_time_ms?: number;
  live_delay_ms?: number;
  presentationTime?: number; // In milliseconds of performance.now. HLS has none.
  isPreroll?: boolean;
}

interface TrackFormat {
  codec: string;
  configuration: number[];
  width: number;
  height: number;
  pixel_aspect_ratio: number[];
  sample_rate: number;
  channel_count: number;
}

interface Frame extends Sample {
  entry_data?: Uint8Array;
  lead_in?: Uint8Array[];
  // MediaTimeline sets these.
  startsDecoder?: boolean;
  pauseTime?: number; // Of a keyframe with a lead-in: where the long pause of the video before it begins.
  next?: Frame;
  isEvicted?: boolean;
  byteOffset?: number; // Of a keyframe's segment.
}

interface AudioTrackSegment {
  id: number;
  codec: string;
  language: string;
  is_active: boolean;
  is_scrambled: boolean;
  frames: Frame[];
}

interface SpliceCue {
  data: Uint8Array;
  time: number | null;
  command_type: number;
  event_id: number | null;
  is_canceled: boolean;
  is_out_of_network: boolean;
  duration_s: number | null;
}

interface Sample {
  data: Uint8Array;
  format: TrackFormat;
  time: number;
  decode_time: number;
  duration: number;
  is_keyframe: boolean;
}

type TimedCue = SpliceCue & { time: number };
type AudioTrackState = Omit<AudioTrackSegment, 'frames'> & { format?: TrackFormat };

interface TimelineSegment {
  time: number;
  byteOffset: number; // The size of all earlier segments.
  tracks: AudioTrackState[];
  programTimeMs?: number;
}

interface Caption {
  channel: string;
  startTime: number;
  endTime: number;
  text: string;
  isAtTop: boolean;
}

interface AudioPreference {
  id?: number;
  language?: string;
}

// A codec's name, or "scrambled", is unplayable if no other track of its kind can be played.
interface MediaDescription {
  hasSegment: boolean;
  video_codec?: string;
  audio_codec?: string;
  unplayable_video?: string;
  unplayable_audio?: string;
  has_audio_failed?: boolean; // The browser's decoder keeps failing at `audio_codec`.
  is_audio_late?: boolean; // It keeps arriving after its picture.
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

declare var ManagedMediaSource: typeof MediaSource | undefined;
