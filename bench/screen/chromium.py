"""A headless Chromium that reads the bar code of clock_source.py from each picture that a page's video shows."""

import json
import os
from dataclasses import dataclass
from typing import Any

from harness.sandbox import BenchmarkError, Namespace, Sandbox
from screen.clock_source import BIT_COUNT, CODE_HEIGHT, WIDTH

FLAGS = ["headless", "no-sandbox", "disable-gpu", "no-first-run", "no-proxy-server", "disable-background-networking",
         "disable-component-update", "remote-debugging-pipe", "autoplay-policy=no-user-gesture-required"]
SAMPLER_SCRIPT = f"""(() => {{
  const context = new OffscreenCanvas({BIT_COUNT}, 1).getContext("2d", {{willReadFrequently: true}});
  context.imageSmoothingEnabled = false;
  const video = document.querySelector("video");
  window.pictures = [];
  window.events = [];
  const dispatchEvent = EventTarget.prototype.dispatchEvent;
  EventTarget.prototype.dispatchEvent = function (event) {{
    events.push([Date.now(), event.type, event.detail?.live_delay_ms]);
    return dispatchEvent.call(this, event);
  }};
  const readPicture = (now, metadata) => {{
    context.drawImage(video, 0, 0, {WIDTH}, {CODE_HEIGHT}, 0, 0, {BIT_COUNT}, 1);
    const pixels = context.getImageData(0, 0, {BIT_COUNT}, 1).data;
    let code = 0;
    for (let bit = 0; bit < {BIT_COUNT}; ++bit) code |= (pixels[4 * bit] > 128) << bit;
    pictures.push([Date.now() + metadata.expectedDisplayTime - performance.now(), code]);
    video.requestVideoFrameCallback(readPicture);
  }};
  video.requestVideoFrameCallback(readPicture);
}})()"""


@dataclass(frozen=True)
class Picture:
    display_time_ms: float
    delay_ms: float  # From the raw picture to the screen.


class Chromium:
    """The DevTools protocol runs over pipes, which reach into a network namespace."""

    def __init__(self, sandbox: Sandbox, namespace: Namespace, url: str) -> None:
        (command_reader, command_writer), (reply_reader, reply_writer) = os.pipe(), os.pipe()
        sandbox.start_process(
            namespace, ["bash", "-c", f'exec "$@" 3<&{command_reader} 4>&{reply_writer}', "bash", "chromium",
                        *(f"--{flag}" for flag in FLAGS), f"--user-data-dir={sandbox.directory / 'profile'}"],
            descriptors=[command_reader, reply_writer])
        os.close(command_reader)
        os.close(reply_writer)
        self._commands = sandbox.enter_context(open(command_writer, "wb", buffering=0))
        self._replies = sandbox.enter_context(open(reply_reader, "rb", buffering=0))
        self._unread = b""
        self._session: dict[str, str] = {}
        target = self._call_method("Target.createTarget", url=url)
        self._session = self._call_method("Target.attachToTarget", flatten=True, **target)

    def start_sampling(self) -> None:
        self._evaluate_script(SAMPLER_SCRIPT)

    def read_pictures(self) -> list[Picture]:
        return [Picture(time_ms, (time_ms - code) % (1 << BIT_COUNT))
                for time_ms, code in self._evaluate_script("pictures")]

    def count_events(self, name: str) -> int:
        """Counts those that scripts have dispatched since start_sampling."""
        return sum(event[1] == name for event in self._evaluate_script("events"))

    def _evaluate_script(self, script: str) -> Any:
        reply = self._call_method("Runtime.evaluate", expression=script, returnByValue=True)
        if "exceptionDetails" in reply:
            raise BenchmarkError(f"a script failed in the page: {reply['result']}")
        return reply["result"].get("value")

    def _call_method(self, method: str, **parameters: object) -> Any:
        self._commands.write(json.dumps({"id": 1, "method": method, "params": parameters, **self._session}).encode()
                             + b"\0")
        while True:
            while b"\0" not in self._unread:
                if not (data := self._replies.read(1 << 20)):
                    raise BenchmarkError(f"Chromium exited during {method}")
                self._unread += data
            text, self._unread = self._unread.split(b"\0", 1)
            if "id" in (reply := json.loads(text)):
                return reply["result"]
