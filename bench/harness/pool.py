"""A Braidcast publisher on the test stream, with its seeders and viewers."""

from collections.abc import Sequence
from pathlib import Path

from harness.sandbox import Namespace, Process, Sandbox, Stream, format_options, run_command
from harness.stream import start_source

PUBLISHER_PORT = 6999
FIRST_SEEDER_PORT = 7000
SEEDER_COUNT = 8  # For a single viewer: as many as it can use.
STARTUP_TIME_S = 2  # For seeders to register.


class Pool:
    def __init__(self, sandbox: Sandbox, namespace: Namespace, executable: Path, host: str, start_s: float,
                 publisher_cores: Sequence[int] = (), uses_websocket: bool = False,
                 publish_arguments: Sequence[str] = ()) -> None:
        self._uses_websocket = uses_websocket
        self._sandbox = sandbox
        self._namespace = namespace
        self._executable = executable
        self._publisher_endpoint = f"{host}:{PUBLISHER_PORT}"
        self.start_s = start_s
        self.key_directory = sandbox.directory / "keys"
        self.seeders: list[Process] = []
        self.endpoints: list[str] = []
        run_command(executable, "keygen", self.key_directory)
        self._certificate_path, self._tls_key_path = self.key_directory / "tls.pem", self.key_directory / "tls.key"
        if uses_websocket:
            run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", "/CN=seeder", "-addext", f"subjectAltName=IP:{host}", "-keyout", self._tls_key_path,
                        "-out", self._certificate_path)
        source = start_source(sandbox, namespace, start_s, cores=publisher_cores)
        options = format_options(key=self.key_directory / "publisher.key", listen=self._publisher_endpoint, input="-")
        sandbox.start_process(namespace, [executable, "publish", *options, *publish_arguments],
                              stdin=source.popen.stdout, cores=publisher_cores)

    def start_seeder(self, host: str, upload_cap_mbps: float = 100, thread_count: int = 1,
                     cores: Sequence[int] = (), extra_arguments: Sequence[str] = (),
                     prefix: Sequence[str] = (), executable: Path | None = None) -> Process:
        self.endpoints.append(f"{host}:{FIRST_SEEDER_PORT + len(self.endpoints)}")
        options = format_options(key=self.key_directory / "seeder.key", publisher=self._publisher_endpoint,
                                 listen=self.endpoints[-1], upload_cap_mbps=upload_cap_mbps, threads=thread_count)
        if self._uses_websocket:
            options += format_options(websocket_listen=self.endpoints[-1], websocket_host=host,
                                      tls_certificate=self._certificate_path, tls_key=self._tls_key_path)
        command = [*prefix, executable or self._executable, "seed", *options, *extra_arguments]
        self.seeders.append(self._sandbox.start_process(self._namespace, command, cores=cores))
        return self.seeders[-1]

    def start_viewer(self, namespace: Namespace, command_name: str, arguments: Sequence[str],
                     cores: Sequence[int] = (), stdout: Stream = None, prefix: Sequence[str] = ()) -> Process:
        """Starts `watch` or `load`."""
        options = format_options(token_file=self.key_directory / "viewer.token")
        if self._uses_websocket:
            prefix = [*prefix, "env", f"SSL_CERT_FILE={self._certificate_path}"]
            options += format_options(websocket_urls=",".join(f"wss://{endpoint}" for endpoint in self.endpoints))
        else:
            options += format_options(seeders=",".join(self.endpoints))
        return self._sandbox.start_process(namespace, [*prefix, self._executable, command_name, *options, *arguments],
                                           cores=cores, stdout=stdout)
