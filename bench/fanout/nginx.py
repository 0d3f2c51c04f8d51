"""nginx, with one keep-alive connection per viewer and one segment per second on each."""

import os
import shutil
from pathlib import Path

from fanout.links import LinkRange, start_access_links
from fanout.testbed import SERVER_HOST, Deployment, Testbed, create_deployment, split_viewers
from harness.environment import BUILD_DIRECTORY
from harness.sandbox import BenchmarkError, run_command, sleep_for
from harness.stream import SEGMENT_SIZE

PORT = 8000
HANDSHAKES_PER_S = 1000  # A lower bound, which sizes the warm-up.

# journal/benchmark_tuning.md has what each setting gains.
CONFIGURATION = """
daemon off;
user root;
pid nginx.pid;
worker_processes {worker_count};
worker_cpu_affinity {affinity_masks};
events {{ worker_connections 19000; }}
http {{
  access_log off;
  sendfile on;
  tcp_nopush on;
  open_file_cache max=100;
  output_buffers 1 512k;
  keepalive_requests 1000000;
  server {{
    listen {host}:{port} reuseport backlog=4096 {ssl_flag};
    root .;
    ssl_certificate certificate.pem;
    ssl_certificate_key key.pem;
    ssl_protocols TLSv1.3;
    ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
    ssl_buffer_size 16k;
  }}
}}
"""


def install_openssl() -> Path:
    """Returns the directory of the newest OpenSSL 3. Debian 12's lacks AES-GCM with AVX-512, and so slows nginx."""
    prefix = BUILD_DIRECTORY / "openssl"
    if not (prefix / "lib" / "libssl.so.3").exists():
        if shutil.which("micromamba") is None:
            raise BenchmarkError("micromamba is not installed; expected it, or --openssl-directory")
        run_command("micromamba", "create", "-y", "-p", prefix, "-c", "conda-forge", "openssl=3")
    return prefix / "lib"


def start_nginx(testbed: Testbed, viewer_count: int, uses_tls: bool, links: LinkRange | None = None) -> Deployment:
    directory = testbed.directory
    # Without loss, Reno sends a segment at once, as CUBIC does. BBR's pacing timers would cost the server more.
    testbed.server.set_parameters("net.ipv4.tcp_congestion_control=reno")
    networks = start_access_links(testbed, links) if links else {}
    (directory / "segment.ts").write_bytes(os.urandom(SEGMENT_SIZE))
    run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=origin",
                "-keyout", directory / "key.pem", "-out", directory / "certificate.pem")
    (directory / "nginx.conf").write_text(CONFIGURATION.format(
        worker_count=len(testbed.server_cores), host=SERVER_HOST, port=PORT, ssl_flag="ssl" if uses_tls else "",
        affinity_masks=" ".join(f"{1 << core:b}" for core in testbed.server_cores)))
    library_directory = (testbed.arguments.openssl_directory or install_openssl()).resolve()
    if not (library_directory / "libssl.so.3").exists():
        raise BenchmarkError(f"--openssl-directory is {library_directory}; expected a directory with libssl.so.3")
    command = ["env", f"LD_LIBRARY_PATH={library_directory}", "nginx", "-p", directory, "-c", "nginx.conf", "-e",
               "stderr"]
    warmup_s = 4 + (testbed.arguments.settling_s if links else 0)
    deployment = create_deployment(warmup_s + viewer_count / HANDSHAKES_PER_S / len(testbed.server_cores))
    deployment.servers.append(testbed.start_process(testbed.server, command, cores=testbed.server_cores))
    sleep_for(0.5)
    for core, viewers in split_viewers(viewer_count, testbed.client_cores):
        namespace, first_host = networks.get(core, (None, None))
        deployment.start_client_tool(testbed, core, "segment_client", namespace, host=SERVER_HOST, port=PORT,
                                     tls=uses_tls, viewers=len(viewers), segment=directory / "segment.ts",
                                     first_source_host=first_host)
    return deployment
