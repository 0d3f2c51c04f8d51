"""The encoders: constant-rate MPEG-TS files, and the feeds that carry them to the publishers in real time."""

import concurrent.futures
import contextlib
import os
import socket
import struct
import subprocess

from record import FEED_DATAGRAM_SIZE, FILLER_PACKET, SOURCE_BIT_RATE, SOURCE_SIZE, TS_PACKET_SIZE

FRAME_RATE = 25
FEED_PORT = 5000
NULL_PID = 0x1FFF
RTP_VERSION_AND_TYPE = 0x8021  # Version 2, with MPEG-TS.
RTMP_STREAM_KEY = "stream-key-of-the-audit"
SRT_LATENCY_S = 0.12
INPUT_OPTIONS = f"-f lavfi -i testsrc2=size=480x270:rate={FRAME_RATE} -f lavfi -i anoisesrc=seed=1"
RATE_OPTIONS = "-vf noise=alls=20:allf=t -c:v libx264 -sc_threshold 0 -b:v 3600k -maxrate 3600k -bufsize 400k"
AAC_OPTIONS = "-c:a aac -aac_coder fast -ac 2 -b:a 320k"  # Browsers do not play MPEG audio Layer II.
# All show the same pictures. The last has other bytes, timestamps and keyframe times.
ENCODER_OPTIONS = {"keyframes_1s": "-g 25", "keyframes_2s": "-g 50",
                   "independent_2s": "-g 50 -force_key_frames 0.68 -aq-mode 2 -output_ts_offset 1000"}
LOOP_CLIP_NAME = "loop.ts"
LOOP_DURATION_S = 7


def encode_clip(path, duration_s, options):
    subprocess.run(f"ffmpeg -nostdin -loglevel error -y {INPUT_OPTIONS} -t {duration_s} {RATE_OPTIONS} -threads 2 "
                   f"-preset ultrafast {options} -muxrate {SOURCE_BIT_RATE}".split() + [path], check=True)


def start_live_encoder(output_urls):
    """Encodes in real time with B-frames, and sends the same media to each URL and to the returned pipe."""
    formats = {url: "flv" if url.startswith("rtmp:") else f"mpegts:muxrate={SOURCE_BIT_RATE}"
               for url in ["pipe:1", *output_urls]}
    outputs = "|".join(f"[f={options}:flush_packets=1:onfail=ignore]{url}" for url, options in formats.items())
    header_options = "-flags +global_header" * ("flv" in formats.values())
    command = (f"ffmpeg -nostdin -loglevel fatal {INPUT_OPTIONS.replace('-f lavfi', '-re -f lavfi')} -map 0 -map 1 "
               f"{RATE_OPTIONS} -threads 1 -preset superfast -g 50 {AAC_OPTIONS} {header_options} -f tee {outputs}")
    return subprocess.Popen(command.split(), stdout=subprocess.PIPE).stdout


def encode_sources(directory):
    def encode_source(name):
        encode_clip(directory / f"{name}.ts", SOURCE_SIZE * 8 / SOURCE_BIT_RATE + 1,
                    f"{ENCODER_OPTIONS[name]} {AAC_OPTIONS}")
        os.truncate(directory / f"{name}.ts", SOURCE_SIZE)

    encode_clip(directory / LOOP_CLIP_NAME, LOOP_DURATION_S, f"{ENCODER_OPTIONS['keyframes_1s']} -c:a mp2")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(encode_source, ENCODER_OPTIONS))


def list_frame_hashes(stream):
    command = "ffmpeg -loglevel quiet -f mpegts -i - -map 0:v -fps_mode passthrough -f framemd5 -"
    output = subprocess.run(command.split(), input=stream, capture_output=True).stdout
    return [line.split()[-1] for line in output.splitlines() if not line.startswith(b"#")]


def has_only_null_packets(payload):
    return all(int.from_bytes(payload[offset + 1:offset + 3], "big") & NULL_PID == NULL_PID
               for offset in range(0, len(payload), TS_PACKET_SIZE))


class Feed:
    """One publisher's connection to its encoder. `state` is "media", "lost" or "filler"."""

    def __init__(self, transport, address, lag_s, encoder_index, has_live_encoder):
        self.transport, self.lag_s, self.encoder_index = transport, lag_s, encoder_index
        self.destination = (address, FEED_PORT)
        self.state = "media"
        self.datagram_count, self.duplicate_period = 0, None  # One datagram of each period is sent twice.
        self.duplicates_null_packets = True  # Whether that includes datagrams of only null packets.
        self.pipe, self.queue = None, bytearray()
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.input_argument = {"udp": f"udp://{address}:{FEED_PORT}", "srt": f"srt://0.0.0.0:{FEED_PORT}",
                               "rtp": f"rtp://{address}:{FEED_PORT}", "pipe": "-",
                               "rtmp": f"rtmp://{address}:{FEED_PORT}/live/{RTMP_STREAM_KEY}"}[transport]
        self.delay_s = lag_s + (SRT_LATENCY_S if transport == "srt" else 0)
        self.output_url = (self.input_argument if transport == "rtmp"  # Of a live encoder.
                           else f"{transport}://{address}:{FEED_PORT}?pkt_size={FEED_DATAGRAM_SIZE}")
        if transport == "srt" and not has_live_encoder:
            self.destination = (f"127.0.{address.split('.')[2]}.1", FEED_PORT)
            subprocess.Popen(["srt-live-transmit", "-q", "-loglevel:fatal", "udp://%s:%d" % self.destination,
                              f"srt://{address}:{FEED_PORT}?peeridletimeo=2000&conntimeo=500"])

    def attach_process(self, popen):
        os.set_blocking(popen.stdin.fileno(), False)
        self.pipe, self.queue = popen.stdin, bytearray()

    def send_payload(self, payload):
        self.datagram_count += 1
        if self.state == "lost":
            return
        if self.state == "filler":
            payload = FILLER_PACKET * (len(payload) // TS_PACKET_SIZE)
        if self.transport == "rtp":
            timestamp = self.datagram_count * FEED_DATAGRAM_SIZE * 8 * 90_000 // SOURCE_BIT_RATE
            payload = struct.pack("!HHII", RTP_VERSION_AND_TYPE, self.datagram_count % 2**16, timestamp, 1) + payload
        if self.transport != "pipe":
            self.socket.sendto(payload, self.destination)
            if (self.duplicate_period and self.datagram_count % self.duplicate_period == 0
                    and (self.duplicates_null_packets or not has_only_null_packets(payload))):
                self.socket.sendto(payload, self.destination)
            return
        # An encoder queues what its pipe does not accept.
        queue = self.queue
        queue += payload
        with contextlib.suppress(BlockingIOError, BrokenPipeError):
            del queue[:os.write(self.pipe.fileno(), queue)]
