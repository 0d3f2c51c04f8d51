"""The Debian package, unpacked outside the checkout, runs the main job."""
import configparser
import os
import re
import shlex
import shutil
import subprocess
import tomllib

import pytest

from processes import BRAIDCAST, allocate_address
from streams import assert_same_bytes


def run_checked(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@pytest.fixture
def prefix(tmp_path):
    run_checked("cpack", "--config", BRAIDCAST.parent / "CPackConfig.cmake", "-B", tmp_path)
    [package_path] = tmp_path.glob("braidcast_*.deb")
    assert "libsodium" in run_checked("dpkg-deb", "--field", package_path, "Depends")
    run_checked("dpkg-deb", "--extract", package_path, tmp_path / "root")
    return tmp_path / "root" / "usr"


def start_service(deployment, prefix, command, options):
    """Runs a unit's command line on its example configuration, with `options` replacing the example's addresses."""
    unit_text = (prefix / f"lib/systemd/system/braidcast-{command}.service").read_text()
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read_string(unit_text)
    example_path = prefix / f"share/braidcast/examples/{command}.toml"
    assert tomllib.loads(example_path.read_text()).keys() >= options.keys()

    credential_directory = deployment.make_path_prefix("credentials")
    credential_directory.mkdir()
    for path in (example_path, *deployment.token_path.parent.iterdir()):
        if f"LoadCredential={path.name}:/etc/braidcast/{path.name}\n" in unit_text:
            shutil.copy(path, credential_directory)
    program, *arguments = shlex.split(unit["Service"]["ExecStart"].replace("%d", str(credential_directory)))
    arguments += [f"--{name}={value}" for name, value in (options | {"metrics": allocate_address()}).items()]
    if command == "watch":
        arguments.append(f"--output={deployment.make_path_prefix(command)}.ts")
    return deployment.start_process(command, [prefix / "bin" / program, *arguments], cwd="/")


def build_example(prefix, output_path):
    flags = run_checked("pkg-config", "--cflags", "--libs", "braidcast",
                        env=os.environ | {"PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")})
    run_checked("cc", "-std=c99", "-Wall", "-Wextra", "-pedantic", "-Werror",
                prefix / "share/braidcast/examples/embedded_viewer.c", *shlex.split(flags),
                f"-Wl,-rpath,{prefix / 'lib'}", "-o", output_path)
    return output_path


def test_installation_reloads_the_units_and_restarts_no_service(prefix, tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        pytest.skip("user namespaces are not permitted")
    control_directory = tmp_path / "control"
    run_checked("dpkg-deb", "--control", *tmp_path.glob("braidcast_*.deb"), control_directory)
    for name in "systemctl", "ldconfig":
        (control_directory / name).write_text(f'#!/bin/sh\necho {name} "$@"\n')
        (control_directory / name).chmod(0o755)
    script = 'mount -t tmpfs tmpfs /run && mkdir -p /run/systemd/system && PATH="$PWD" ./postinst configure 0.1.0'
    assert run_checked(*unshare, "sh", "-c", script, cwd=control_directory) == "ldconfig\nsystemctl daemon-reload\n"


def test_library_contains_no_server_code():
    library_path = BRAIDCAST.parent / "src/capi/libbraidcast.so"
    class_names = set(re.findall(r" [TtWw] braidcast::(\w+)::", run_checked("nm", "--demangle", library_path)))
    assert "Viewer" in class_names
    assert not class_names & {"Publisher", "Seeder", "SegmentSealer", "SendScheduler", "Server", "WebTransportServer"}
    assert not re.findall("gnutls|nghttp3|prometheus|sqlite", run_checked("readelf", "--dynamic", library_path))


def test_services_and_library_deliver_the_stream(deployment, prefix, sample_path, tmp_path):
    symbols = run_checked("nm", "--dynamic", "--defined-only", "--just-symbols", prefix / "lib/libbraidcast.so").split()
    assert symbols and all(symbol.lower().startswith("braidcast_") for symbol in symbols)
    assert "NODELETE" in run_checked("readelf", "--dynamic", prefix / "lib/libbraidcast.so")
    assert (prefix / "share/braidcast/monitoring/alerts.yml").is_file()
    example_path = build_example(prefix, tmp_path / "embedded_viewer")

    addresses = [allocate_address() for _ in range(4)]
    for address in addresses:
        start_service(deployment, prefix, "seed", {"publisher": deployment.publisher_address, "listen": address})
    viewer = start_service(deployment, prefix, "watch", {"seeders": addresses[0], "http": allocate_address()})
    link = f"braidcast://{addresses[1]}/{deployment.token_path.read_text().strip()}"
    with open(tmp_path / "embedded.ts", "wb") as output_file:
        embedded_viewer = deployment.start_process("embedded", [example_path, link], stdout=output_file)
    publisher = start_service(deployment, prefix, "publish",
                              {"listen": deployment.publisher_address, "input": sample_path})

    assert [process.wait(60) for process in (publisher, viewer, embedded_viewer)] == [0, 0, 0]
    assert_same_bytes(viewer.output_path, sample_path)
    assert_same_bytes(tmp_path / "embedded.ts", sample_path)
