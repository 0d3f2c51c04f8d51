"""The npm package plays as docs/embedding.md says, under the content security policy given there."""
import json
import re
import shutil
import subprocess

import pytest

from browser_site import SITE_DIRECTORY, SiteHandler
from processes import REPOSITORY, allocate_port, fetch_url, wait_until

GUIDE = (REPOSITORY / "docs" / "embedding.md").read_text()
TOOL_DIRECTORY = REPOSITORY / "node_modules" / ".bin"
VIDEO = "<!doctype html><video muted playsinline></video>"
TYPED_SCRIPT = """
player.addEventListener('scte35', ({ detail }) => detail.data.byteLength + detail.position_s);
player.selectAudioTrack(player.tracks.audio[0].id);
// @ts-expect-error
player.addEventListener('tracks', ({ detail }) => detail.label);
// @ts-expect-error
player.seekBehindLive('10');
"""


def run_tool(directory, *command):
    result = subprocess.run(list(map(str, command)), cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


def read_example(language):
    return re.search(rf"```{language}\n(.*?)```", GUIDE, re.DOTALL)[1]


@pytest.fixture
def project(tmp_path):
    """An application with the installed package, whose main.js is the guide's example."""
    directory = tmp_path / "project"
    (directory / "public").mkdir(parents=True)
    (directory / "package.json").write_text('{"type": "module"}')
    archive_name = re.search(r"npm install \./(\S+)", GUIDE)[1]
    run_tool(directory, "npm", "install", "--offline", "--no-audit", SITE_DIRECTORY.parent / archive_name)
    (directory / "main.js").write_text("const token = location.hash.slice(1);\n" + read_example("js"))
    (directory / "index.html").write_text(VIDEO + '<script type="module" src="/main.js"></script>')
    return directory


@pytest.fixture
def strict_site(deployment, site, publisher, monkeypatch):
    """It has the guide's policy, and of the player's files only the settings."""
    end_headers = SiteHandler.end_headers

    def add_policy(handler):
        handler.send_header(*read_example("http").strip().split(": ", 1))
        end_headers(handler)

    monkeypatch.setattr(SiteHandler, "end_headers", add_policy)
    for path in site.directory.iterdir():
        path.unlink()
    site.write_config(deployment.get_seeder_addresses())
    return site


def assert_playback(deployment, browser, url):
    browser.get(f"{url}#{deployment.token_path.read_text().strip()}")
    wait_until(lambda: browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > 60, "60 frames")


def test_example_passes_the_type_checker_and_misuse_does_not(project):
    (project / "main.ts").write_text((project / "main.js").read_text().replace("'video')", "'video')!") + TYPED_SCRIPT)
    run_tool(project, TOOL_DIRECTORY / "tsc", "--noEmit", "--strict", "--module", "nodenext", "--target", "es2022",
             "main.ts")
    manifest = json.loads((project / "node_modules" / "braidcast-player" / "package.json").read_text())
    assert f"project(braidcast VERSION {manifest['version']} " in (REPOSITORY / "CMakeLists.txt").read_text()


def test_example_plays_from_a_vite_build_and_its_development_server(deployment, strict_site, project, browser):
    assert "exist" not in run_tool(project, TOOL_DIRECTORY / "vite", "build", "--outDir", strict_site.directory)
    assert_playback(deployment, browser, strict_site.url)

    shutil.copy(strict_site.directory / "braidcast.json", project / "public")
    port = allocate_port()
    deployment.start_process("vite", [TOOL_DIRECTORY / "vite", "--host", "127.0.0.1", "--port", port], cwd=project)
    wait_until(lambda: fetch_url(f"http://127.0.0.1:{port}/")[0] == 200, "the development server")
    assert_playback(deployment, browser, f"http://127.0.0.1:{port}/")


def test_example_plays_from_a_script_tag(deployment, strict_site, project, browser):
    (strict_site.directory / "live").symlink_to(project / "node_modules" / "braidcast-player")
    (strict_site.directory / "index.html").write_text(VIDEO + read_example("html"))
    (strict_site.directory / "app.js").write_text("""
        fetch('/braidcast.json').then((response) => response.json()).then((config) => (
          new Braidcast.BraidcastPlayer(document.querySelector('video'), { token: location.hash.slice(1), config })
        ));""")
    assert_playback(deployment, browser, strict_site.url)
