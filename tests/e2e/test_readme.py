"""The README's commands."""
import re

from processes import REPOSITORY


def test_background_ffmpeg_does_not_use_the_terminal():
    """In an interactive shell, it would get SIGTTOU, which stops the publisher of the same pipeline too."""
    commands = re.findall(r"^ffmpeg [^&`]*&$", (REPOSITORY / "README.md").read_text(), re.MULTILINE)
    assert commands and all("-nostdin" in command for command in commands)
