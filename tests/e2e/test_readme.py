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


def remove_code_blocks(text):
    return re.sub(r"```.*?```", "", text, flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", remove_code_blocks(path.read_text()), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_links_lead_to_existing_files_and_headings():
    broken_links = []
    for path in [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md")]:
        for target, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", remove_code_blocks(path.read_text())):
            target_path = path.parent / target if target else path
            if not target_path.exists() or (anchor and anchor not in list_anchors(target_path)):
                broken_links.append(f"{path.name}: {target}#{anchor}")
    assert broken_links == []


def test_manual_links_only_to_files_that_the_package_installs():
    for path in REPOSITORY.glob("docs/*.md"):
        assert set(re.findall(r"\]\(\.\./([^)#]*)", path.read_text())) <= {"README.md", "CHANGELOG.md"}, path.name


def test_index_lists_every_page():
    index = (REPOSITORY / "docs" / "README.md").read_text()
    assert {path.name for path in REPOSITORY.glob("docs/*.md") if f"({path.name})" not in index} == {"README.md"}
