"""The RTMP receiver of docs/encoders.md."""
import re
import signal

from players import start_encoder
from processes import REPOSITORY, allocate_address, wait_until


def test_receiver_exits_when_its_encoder_is_silent(deployment, long_sample_path, tmp_path):
    address = allocate_address()
    page = (REPOSITORY / "docs" / "encoders.md").read_text()
    command = re.search(r"ffmpeg -nostdin -listen.*? -\n", page, re.DOTALL)[0]
    output_path = tmp_path / "received.ts"
    with output_path.open("wb") as output:
        receiver = deployment.start_process(
            "receiver", command.replace("\\\n", "").replace("127.0.0.1:1935", address).split(), stdout=output)
    encoders = []

    def connect_encoder():
        if not encoders or encoders[-1].poll() is not None:
            encoders.append(start_encoder(deployment, long_sample_path, "-f", "flv", f"rtmp://{address}/live/match"))
        return output_path.stat().st_size > 0

    wait_until(connect_encoder, "media from an RTMP connection")
    encoders[-1].send_signal(signal.SIGSTOP)
    wait_until(lambda: receiver.poll() is not None, "the exit of the receiver")
