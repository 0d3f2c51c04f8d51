"""The Debian package, unpacked outside the checkout, runs the main job."""
import json
import os
import re
import shlex
import shutil
import stat
import subprocess
import tomllib

import pytest

from processes import BRAIDCAST, allocate_address
from streams import assert_same_bytes
from test_websocket import create_certificate


def run_checked(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@pytest.fixture
def prefix(tmp_path):
    run_checked("cpack", "--config", BRAIDCAST.parent / "CPackConfig.cmake", "-B", tmp_path)
    [package_path] = tmp_path.glob("braidcast_*.deb")
    assert "libsodium" in run_checked("dpkg-deb", "--field", package_path, "Depends")
    run_checked("dpkg-deb", "--extract", package_path, tmp_path / "root")
    return tmp_path / "root" / "usr"


class Service:
    """Runs the commands of a unit as systemd would, with /etc and /run below the deployment's directory."""

    def __init__(self, deployment, prefix, name, options):
        """`options` replace the addresses of the example configuration."""
        command, separator, instance = name.partition("@")
        self.config_directory = deployment.make_path_prefix("etc") / instance
        root = self.config_directory.parent if instance else self.config_directory
        shutil.copytree(deployment.token_path.parent, self.config_directory)
        self.config_path = self.config_directory / f"{command}.toml"
        self.options = tomllib.loads((prefix / "share/braidcast/examples" / self.config_path.name).read_text())
        self.write_config(options | {"metrics": allocate_address()})

        credential_directory = deployment.make_path_prefix("credentials")
        credential_directory.mkdir()
        self.unit_text = (prefix / f"lib/systemd/system/braidcast-{command}{separator}.service").read_text()
        for text, value in {"/etc/braidcast": root, "%i": instance, "%d": credential_directory, "%t": root}.items():
            self.unit_text = self.unit_text.replace(text, str(value))
        for directory in self.list_values("RuntimeDirectory"):
            (root / directory).mkdir()
        for credential in self.list_values("LoadCredential"):
            shutil.copy(credential.split(":")[1], credential_directory / credential.split(":")[0])
        for line in self.list_values("ExecStartPre"):
            run_checked(*shlex.split(line))
        program, *arguments = shlex.split(*self.list_values("ExecStart"))
        if command == "watch":
            arguments.append(f"--output={deployment.make_path_prefix(command)}.ts")
        environment = os.environ | {"STATE_DIRECTORY": str(root.joinpath(*self.list_values("StateDirectory")))}
        self.process = deployment.start_process(command, [prefix / "bin" / program, *arguments], cwd="/",
                                                env=environment)

    def list_values(self, setting):
        return re.findall(rf"^{setting}=\+?(.*)", self.unit_text, re.MULTILINE)

    def write_config(self, options):
        assert self.options.keys() >= options.keys()
        self.options |= options
        self.config_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in self.options.items()))

    def reload_config(self, options):
        self.write_config(options)
        for line in self.list_values("ExecReload"):
            run_checked(*shlex.split(line.replace("${MAINPID}", str(self.process.pid))))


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


def test_systemd_accepts_the_units_and_instances_share_no_path_or_user(prefix):
    paths = list(prefix.glob("lib/systemd/system/*.service"))
    assert len(paths) == 6
    for path in paths:
        text = path.read_text()
        private_values = re.findall(r"/etc/braidcast\S*|%t\S*|(?:Directory|\bUser)=.*", text)
        assert all(("%i" in value) == ("@" in path.name) for value in private_values)
        path.write_text(text.replace("ExecStart=braidcast", f"ExecStart={prefix}/bin/braidcast"))
    assert "braidcast" not in run_checked("systemd-analyze", "verify", "--man=no", *paths, stderr=subprocess.STDOUT)


def test_seeder_unit_binds_port_443_and_renews_a_private_tls_key(deployment, prefix):
    service = Service(deployment, prefix, "seed", {"listen": allocate_address()})
    assert service.list_values("AmbientCapabilities") == ["CAP_NET_BIND_SERVICE"]
    assert service.list_values("CapabilityBoundingSet") == ["CAP_NET_BIND_SERVICE"]
    assert service.list_values("LimitMEMLOCK") == ["infinity"]
    service.process.wait_for_log("listening")
    for path in create_certificate(service.config_directory):
        path.chmod(0o600)
        service.reload_config({})
        copy_path = service.config_directory / "braidcast-seed" / path.name
        assert copy_path.read_bytes() == path.read_bytes() and copy_path.stat().st_mode & stat.S_IROTH


def test_watch_unit_reloads_its_token(deployment, prefix):
    service = Service(deployment, prefix, "watch", {"seeders": allocate_address(), "http": allocate_address()})
    service.process.wait_for_log("serving")
    (service.config_directory / "viewer.token").write_text("no token")
    service.reload_config({})
    service.process.wait_for_log("keeping the previous token")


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
    seeders = [Service(deployment, prefix, name, {"publisher": deployment.publisher_address, "listen": address})
               for name, address in zip(["seed", "seed@b", "seed@c", "seed@d"], addresses)]
    viewer = Service(deployment, prefix, "watch", {"seeders": addresses[0], "http": allocate_address()}).process
    link = f"braidcast://{addresses[1]}/{deployment.token_path.read_text().strip()}"
    with open(tmp_path / "embedded.ts", "wb") as output_file:
        embedded_viewer = deployment.start_process("embedded", [example_path, link], stdout=output_file)
    options = {"listen": deployment.publisher_address, "input": str(sample_path)}
    publisher = Service(deployment, prefix, "publish@match17", options).process
    for seeder in seeders[:2]:
        seeder.process.wait_for_log("registered")
        seeder.reload_config({"upload-cap-mbps": 500})
        seeder.process.wait_for_log("reloaded --upload-cap-mbps 500")

    assert [process.wait(60) for process in (publisher, viewer, embedded_viewer)] == [0, 0, 0]
    assert_same_bytes(viewer.output_path, sample_path)
    assert_same_bytes(tmp_path / "embedded.ts", sample_path)
