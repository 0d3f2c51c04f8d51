"""Sends the same bytes to several publishers in real time, as a redundant encoder output does."""
import contextlib
import socket
import subprocess
import threading
import time

from processes import allocate_address

DATAGRAM_SIZE = 1316


class Feed:
    """One path from the encoder to its own `publisher`. What a pipe does not take at once waits in order."""

    def __init__(self, deployment, kind, *arguments, address=None):
        self.is_lost = False
        self.is_rtp = kind == "rtp"
        input_address = allocate_address()
        location = {"udp": f"udp://{input_address}", "rtp": f"rtp://{input_address}",
                    "srt": f"srt://{input_address}?mode=listener", "pipe": "-"}[kind]
        options = {"stdin": subprocess.PIPE, "bufsize": 0} if kind == "pipe" else {}
        self.publisher = deployment.start_publisher(location, *arguments, address=address, **options)
        self.publisher.wait_for_log("listening on")
        self.location = location
        if kind == "srt":
            srt_address, input_address = input_address, allocate_address()
            command = ["srt-live-transmit", f"udp://{input_address}", f"srt://{srt_address}"]
            deployment.start_process("srt", command).wait_for_log("SRT target connected")
        host, port = input_address.split(":")
        self.destination = host, int(port)

    def start_sending(self, media, duration_s, delay_s=0):
        threading.Thread(target=self.send_media, args=(media, duration_s, time.monotonic() + delay_s),
                         daemon=True).start()

    def send_media(self, media, duration_s, start_time):
        pipe = self.publisher.stdin
        with pipe or socket.socket(type=socket.SOCK_DGRAM) as output, contextlib.suppress(BrokenPipeError):
            for offset in range(0, len(media), DATAGRAM_SIZE):
                time.sleep(max(start_time + duration_s * offset / len(media) - time.monotonic(), 0))
                if self.is_lost:
                    return
                datagram = media[offset:offset + DATAGRAM_SIZE]
                if self.is_rtp:
                    datagram = b"\x80\x21" + (offset // DATAGRAM_SIZE % 65536).to_bytes(2, "big") + bytes(8) + datagram
                output.write(datagram) if pipe else output.sendto(datagram, self.destination)
