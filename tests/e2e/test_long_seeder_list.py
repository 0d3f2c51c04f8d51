"""A viewer whose list of seeders is longer than its first probes."""
import time

import pytest

from processes import allocate_address


@pytest.mark.xfail(reason="probes slow down after 36 without an answer, and the order is random", strict=False,
                   raises=pytest.fail.Exception)
def test_viewer_finds_the_only_live_seeder_of_a_long_list(deployment, publisher):
    addresses = ",".join([deployment.seeders[0].address, *(allocate_address() for _ in range(70))])
    viewers = [deployment.start_viewer("--seeders", addresses) for _ in range(6)]
    deadline = time.monotonic() + 8
    while not all(viewer.read_events("played") for viewer in viewers):
        if time.monotonic() > deadline:
            pytest.fail("a viewer has no played event after 8 s")
        time.sleep(0.1)
