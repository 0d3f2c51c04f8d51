"""The commands of the README and the manual."""
import re

from processes import REPOSITORY


def test_background_ffmpeg_does_not_use_the_terminal():
    """In an interactive shell, it would get SIGTTOU, which stops the publisher of the same pipeline too."""
    commands = re.findall(r"^ffmpeg [^&`]*&$", (REPOSITORY / "README.md").read_text(), re.MULTILINE)
    assert commands and all("-nostdin" in command for command in commands)


def test_ffplay_commands_limit_its_probing():
    """With its defaults, ffplay starts seconds behind, and the viewer skips."""
    for name in ("docs/library.md", "docs/players.md", "examples/embedded_viewer.c"):
        commands = re.findall(r"\| ffplay .*", (REPOSITORY / name).read_text())
        assert commands and all("-analyzeduration" in command for command in commands)
