"""The backup and restore commands of docs/tokens.md, while revocations arrive and processes are killed or paused."""
import os
import random
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from processes import BRAIDCAST, REPOSITORY, allocate_address, fetch_metrics, fetch_url, wait_until
from tokens import revoke_tokens

BACKUP_COMMAND, RESTORE_COMMAND = re.findall(r"(?m)^.*BACKUP.*", (REPOSITORY / "docs" / "tokens.md").read_text())


def start_seeder(deployment, state_name, address, *arguments):
    metrics_address = allocate_address()
    seeder = deployment.start_seeder("--state-directory", deployment.directory / state_name, "--metrics",
                                     metrics_address, *arguments, address=address)
    seeder.metrics_address = metrics_address
    wait_until(lambda: fetch_url(f"http://{metrics_address}/metrics")[0] == 200, "the seeder's metrics")
    return seeder


def find_database(deployment, state_name):
    return wait_until(lambda: next((deployment.directory / state_name).glob("revocations-*.db"), None), "the file")


def start_command(deployment, command, database_path):
    command = command.replace("FILE", str(database_path)).replace("BACKUP", "backup.db")
    command = command.replace("braidcast check", f"{BRAIDCAST} check")
    return deployment.start_process("sqlite3", ["sh", "-c", command], cwd=deployment.directory, start_new_session=True)


def stop_seeders(deployment):
    for seeder in deployment.seeders:
        seeder.kill()
        seeder.wait()


def count_loaded_tokens(deployment, state_name):
    """Starts a seeder that has no other source than its directory."""
    seeder = start_seeder(deployment, state_name, allocate_address())
    return fetch_metrics(seeder.metrics_address)["braidcast_seeder_revoked_tokens"]


def test_no_confirmed_revocation_is_lost_by_backups_restorations_and_kills(deployment):
    addresses = [allocate_address(), allocate_address()]
    peers = ("--peers", ",".join(addresses))
    seeder = start_seeder(deployment, "first", addresses[0], *peers)
    start_seeder(deployment, "second", addresses[1], *peers)
    path = find_database(deployment, "first")
    assert start_command(deployment, RESTORE_COMMAND, path).wait(30) != 0  # There is no backup yet.
    assert start_command(deployment, BACKUP_COMMAND, path.with_name("other.db")).wait(30) != 0
    assert not path.with_name("other.db").exists()
    assert start_command(deployment, BACKUP_COMMAND, path).wait(30) == 0

    generator, confirmed_ids = random.Random(1), []
    with ThreadPoolExecutor(3) as executor:
        for _ in range(8):
            token_ids = [generator.randbytes(8).hex() for _ in range(6)]
            results = executor.map(lambda each: revoke_tokens(deployment, peers[1], each, "--timeout-s", 25), token_ids)
            for command in RESTORE_COMMAND, BACKUP_COMMAND:
                assert start_command(deployment, command, path).wait(30) == 0
                victim = start_command(deployment, command, path)
                time.sleep(generator.uniform(0, 0.02))
                os.killpg(victim.pid, signal.SIGKILL)
            assert start_command(deployment, RESTORE_COMMAND, path).wait(30) == 0
            seeder.kill()
            seeder.wait()
            # The other seeder would supply what the file has lost, so this precedes the restart.
            rows = subprocess.check_output(["sqlite3", path, ".timeout 10000", "SELECT hex(record) FROM revocations"])
            for token_id in map(bytes.fromhex, confirmed_ids):
                assert any(form.hex().upper().encode() in rows for form in (token_id, token_id[::-1]))
            seeder = start_seeder(deployment, "first", addresses[0], *peers)
            assert [result.returncode for result in results] == [0] * len(token_ids)
            confirmed_ids += token_ids

    assert start_command(deployment, BACKUP_COMMAND, path).wait(30) == 0
    stop_seeders(deployment)
    start_seeder(deployment, "third", allocate_address())
    assert start_command(deployment, RESTORE_COMMAND, find_database(deployment, "third")).wait(30) == 0
    stop_seeders(deployment)
    for name in "first", "third":
        assert count_loaded_tokens(deployment, name) == len(confirmed_ids)


def test_damaged_file_does_not_replace_the_backup_and_damaged_backup_is_not_restored(deployment):
    addresses = [allocate_address(), allocate_address()]
    for name, address in zip(("first", "second"), addresses):
        start_seeder(deployment, name, address, "--peers", ",".join(addresses))
    assert revoke_tokens(deployment, ",".join(addresses), "0123456789abcdef", "--timeout-s", 25).returncode == 0
    stop_seeders(deployment)
    path, backup_path = find_database(deployment, "first"), deployment.directory / "backup.db"
    assert start_command(deployment, BACKUP_COMMAND, path).wait(30) == 0
    content, backup = path.read_bytes(), backup_path.read_bytes()
    record = bytes.fromhex(subprocess.check_output(["sqlite3", path, "SELECT hex(record) FROM revocations"], text=True))
    offsets = [content.index(record) + offset for offset in (0, 40, 100, len(record) - 1)]  # One in each field.
    flipped_contents = [content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1:] for offset in offsets]
    for damaged_content in b"", content[:-4096] + bytes(4096), *flipped_contents:
        path.write_bytes(damaged_content)
        assert start_command(deployment, BACKUP_COMMAND, path).wait(30) != 0
        assert backup_path.read_bytes() == backup
        path.write_bytes(content)
        backup_path.write_bytes(damaged_content)
        assert start_command(deployment, RESTORE_COMMAND, path).wait(30) != 0
        backup_path.write_bytes(backup)


def test_process_that_is_paused_with_the_lock_blocks_no_start_and_no_confirmation(deployment):
    addresses = [allocate_address(), allocate_address()]
    peers = ("--peers", ",".join(addresses))
    start_seeder(deployment, "shared", addresses[0], *peers)
    holder = deployment.start_process("sqlite3", ["sqlite3", find_database(deployment, "shared")], text=True,
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    print(".timeout 10000\nBEGIN EXCLUSIVE; SELECT 'locked';", file=holder.stdin, flush=True)
    assert holder.stdout.readline() == "locked\n"
    start_seeder(deployment, "shared", addresses[1], *peers)
    assert revoke_tokens(deployment, peers[1], "0123456789abcdef", "--timeout-s", 25).returncode == 0
    stop_seeders(deployment)
    assert count_loaded_tokens(deployment, "shared") == 1
    holder.kill()
    wait_until(lambda: not list(deployment.directory.glob("shared/*.pending-*")), "the move to the main file")
    stop_seeders(deployment)
    assert count_loaded_tokens(deployment, "shared") == 1
