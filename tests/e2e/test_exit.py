"""Threads that are still running must not crash a process that exits."""
import os
import shutil
import subprocess
from pathlib import Path

from processes import BRAIDCAST, REPOSITORY


def compile_source(name, output_path, *arguments):
    subprocess.run(["cc", Path(__file__).with_name(name), "-o", output_path, *arguments], check=True)
    return output_path


def test_disk_that_resumes_during_the_exit_does_not_crash_the_viewer(deployment, publisher, sample_path, tmp_path):
    library_path = compile_source("stalled_disk.c", tmp_path / "stalled_disk.so", "-shared", "-fPIC")
    recording_path = shutil.copy(sample_path, tmp_path)
    viewer = deployment.start_viewer("--output", recording_path, env=os.environ | {"LD_PRELOAD": library_path})
    viewer.wait_for_log("player_stalled")
    viewer.terminate()
    assert viewer.wait(30) == 1
    assert "its disk has stalled" in viewer.read_log()


def test_application_can_exit_with_an_open_viewer(deployment, publisher, tmp_path):
    library_directory = BRAIDCAST.parent / "src" / "capi"
    program_path = compile_source(
        "exit_with_open_viewer.c", tmp_path / "program", f"-I{REPOSITORY}/src/capi/include", f"-L{library_directory}",
        f"-Wl,-rpath,{library_directory}", "-lbraidcast")
    link = f"braidcast://{deployment.get_seeder_addresses()}/{deployment.token_path.read_text().strip()}"
    assert deployment.start_process("program", [program_path, link]).wait(60) == 0
