"""Records what an HLS player gets from one server: each playlist, and each media segment that it lists."""

import collections
import http.client
import time

HTTP_PORT = 8080
ORIGIN_SECRET = "secret-of-the-audit"
POLL_INTERVAL_S = 0.5
REQUEST_TIMEOUT_S = 2

# `content` is None if the server answered the entry's request with an error.
HlsEntry = collections.namedtuple("HlsEntry", "sequence_number uri duration_s is_discontinuity content")
HlsPlaylist = collections.namedtuple("HlsPlaylist", "time server stream entries")


def send_request(address, method, path):
    """Returns the body of a successful response, or None. Raises ConnectionError without a complete response."""
    connection = http.client.HTTPConnection(address, HTTP_PORT, timeout=REQUEST_TIMEOUT_S)
    try:
        connection.request(method, path, headers={"X-Origin-Secret": ORIGIN_SECRET})
        response = connection.getresponse()
        return response.read() if response.status in (200, 204) else None
    except (OSError, http.client.HTTPException) as error:
        raise ConnectionError(f"{method} {path} at {address} failed: {error!r}") from error
    finally:
        connection.close()


def parse_playlist(text, fetch_content):
    entries, sequence_number, duration_s, is_discontinuity = [], 0, 0, False
    for line in text.splitlines():
        tag, _, value = line.partition(":")
        if tag == "#EXT-X-MEDIA-SEQUENCE":
            sequence_number = int(value)
        elif tag == "#EXTINF":
            duration_s = float(value.split(",")[0])
        elif tag == "#EXT-X-DISCONTINUITY":
            is_discontinuity = True
        elif line and not line.startswith("#"):
            entries.append(HlsEntry(sequence_number + len(entries), line, duration_s, is_discontinuity,
                                    fetch_content(line)))
            is_discontinuity = False
    return entries


def record_playlists(deployment, server, stream):
    address, directory = deployment.network.get_address(server), f"/{stream}/" if stream else "/"
    contents = {}

    def fetch_content(uri):
        if uri not in contents:
            contents[uri] = send_request(address, "GET", directory + uri)
        return contents[uri]

    while deployment.is_recording:
        try:
            if text := send_request(address, "GET", directory + "stream.m3u8"):
                deployment.record.playlists.append(
                    HlsPlaylist(time.time(), server, stream, parse_playlist(text.decode(), fetch_content)))
        except ConnectionError:
            contents.clear()  # A restarted server must serve the same bytes again.
        time.sleep(POLL_INTERVAL_S)
