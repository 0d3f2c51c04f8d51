"""Upgrades running services from an earlier package under a real systemd. It takes about a minute.

It replaces /etc/braidcast and the services' state, so run it only in a disposable container, and not in `make test`:
    check_package_upgrade.py OLD.deb NEW.deb SAMPLE.ts
The sample must last two minutes. The container needs the packages' dependencies, and localhost in /etc/hosts.
"""
import shutil
import subprocess
import sys
from pathlib import Path

from processes import fetch_metrics, fetch_url, wait_until

CONFIG_DIRECTORY = Path("/etc/braidcast")
METRICS_ADDRESSES = {"publish": "127.0.0.1:9700", "seed": "127.0.0.1:9710", "watch": "127.0.0.1:9720"}
UNITS = [f"braidcast-{command}" for command in METRICS_ADDRESSES]
EXTRA_PORTS = [7101, 7102]  # A stream needs three seeders.
EXTRA_UNITS = [f"extra-seeder-{port}" for port in EXTRA_PORTS]


def run_checked(*arguments):
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def get_unit_properties(name):
    return run_checked("systemctl", "show", "--value", "--property", name, *UNITS).split()


def restart_pool():
    """The extra seeders lose their state, so only the packaged services can keep a revocation."""
    subprocess.run(["systemctl", "stop", *EXTRA_UNITS], stderr=subprocess.DEVNULL)
    run_checked("systemctl", "restart", *UNITS)
    for port, unit in zip(EXTRA_PORTS, EXTRA_UNITS):
        run_checked("systemd-run", "--quiet", "--collect", "--unit", unit, "--property", "PrivateTmp=yes", "braidcast",
                    "seed", "--key", shutil.copy(CONFIG_DIRECTORY / "seeder.key", run_checked("mktemp", "-dp", "/run")),
                    "--publisher", "localhost:7000", "--listen", f"[::]:{port}", "--upload-cap-mbps", 100)
    wait_for_playback()


def wait_for_playback():
    for address in METRICS_ADDRESSES.values():
        wait_until(lambda: fetch_url(f"http://{address}/health")[0] == 200, f"the health of {address}")

    def count_played_segments():
        return fetch_metrics(METRICS_ADDRESSES["watch"])["braidcast_viewer_played_segments_total"]
    first_count = count_played_segments()
    wait_until(lambda: count_played_segments() >= first_count + 3, "three more played segments")
    assert fetch_url("http://127.0.0.1:8080/")[0] == 200


def issue_link():
    return run_checked("braidcast", "token", "--key", CONFIG_DIRECTORY / "publisher.key", "--seeders", "localhost:7100")


def revoke_link(link):
    run_checked("braidcast", "revoke", "--key", CONFIG_DIRECTORY / "publisher.key", "--seeders", "localhost:7100", link)


def check_template_unit():
    """An instance runs beside the plain unit, reloads its cap, and writes a session log."""
    unit, address = "braidcast-seed@second", "127.0.0.1:9711"
    log_path = Path("/var/log/braidcast-seed-second/sessions.jsonl")
    (CONFIG_DIRECTORY / "second").mkdir()
    shutil.copy(CONFIG_DIRECTORY / "seeder.key", CONFIG_DIRECTORY / "second")
    for action, cap_mbps in [("start", 200), ("reload", 400)]:
        (CONFIG_DIRECTORY / "second" / "seed.toml").write_text(
            f'publisher = ["localhost:7000"]\nlisten = "[::]:7103"\nupload-cap-mbps = {cap_mbps}\n'
            f'metrics = "{address}"\nsession-log = "{log_path}"\n')
        run_checked("systemctl", action, unit)
        wait_until(lambda: fetch_url(f"http://{address}/health")[0] == 200, f"the health of {unit}")
        wait_until(lambda: fetch_metrics(address)["braidcast_server_capacity_bytes_per_second"] == cap_mbps * 125_000,
                   f"a capacity of {cap_mbps} Mbit/s")
    run_checked("braidcast", "load", issue_link(), "--viewers", 2, "--duration-s", 8, "--report", "/srv/load.json")
    wait_until(lambda: "Peak viewers: 0" not in run_checked("braidcast", "audience-report", log_path), "a session")
    assert run_checked("systemctl", "show", "--value", "--property", "NRestarts", unit) == "0"


def check_upgrade(old_package, new_package, sample_path):
    assert run_checked("systemd-detect-virt", "--container") == "systemd-nspawn"
    assert not CONFIG_DIRECTORY.exists(), f"{CONFIG_DIRECTORY} exists; expected a container without Braidcast"
    run_checked("dpkg", "--install", old_package)
    run_checked("braidcast", "keygen", CONFIG_DIRECTORY)
    input_path = shutil.copy(sample_path, "/srv")
    for command in METRICS_ADDRESSES:
        text = Path(f"/usr/share/braidcast/examples/{command}.toml").read_text()
        (CONFIG_DIRECTORY / f"{command}.toml").write_text(
            text.replace("udp://127.0.0.1:5000", input_path) + f'events = "/var/log/braidcast-{command}/events"\n')
    run_checked("systemctl", "enable", "--quiet", *UNITS)
    restart_pool()
    links = [issue_link(), issue_link()]
    can_revoke = run_checked("braidcast", "--version") != "braidcast 0.1.0"
    if can_revoke:
        revoke_link(links[0])
    process_ids = get_unit_properties("MainPID")

    run_checked("dpkg", "--install", new_package)
    wait_for_playback()
    assert get_unit_properties("MainPID") == process_ids
    assert set(get_unit_properties("NeedDaemonReload")) == {"no"}
    assert set(get_unit_properties("UnitFileState")) == {"enabled"}
    restart_pool()
    for link in links[1:] if can_revoke else links:
        revoke_link(link)
    restart_pool()
    for link in links:
        result = subprocess.run(["braidcast", "watch", link], capture_output=True, timeout=30)
        assert b"the token was revoked" in result.stderr and not result.stdout
    assert set(get_unit_properties("NRestarts")) == {"0"}
    check_template_unit()

    run_checked("systemctl", "stop", *EXTRA_UNITS)
    run_checked("dpkg", "--purge", "braidcast")
    assert set(get_unit_properties("MainPID")) == {"0"}
    assert set(get_unit_properties("LoadState")) == {"not-found"}
    assert fetch_url("http://127.0.0.1:9711/health")[0] is None
    assert (CONFIG_DIRECTORY / "publisher.key").exists()
    print("passed")


if __name__ == "__main__":
    check_upgrade(*sys.argv[1:])
