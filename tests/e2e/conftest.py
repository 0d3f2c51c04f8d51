import os

import pytest

pytest.register_assert_rewrite("deployment", "processes", "streams")

from browser_site import Site  # noqa: E402
from deployment import Deployment  # noqa: E402
from players import Browser  # noqa: E402
from streams import encode_sample  # noqa: E402


def pytest_configure(config):
    os.environ["BRAIDCAST_ASSERTIONS"] = "1"
    config.addinivalue_line("markers", "exclusive: needs two cores at times, so `make test` runs one per 8 cores")


@pytest.fixture
def deployment(tmp_path):
    """Fresh keys and no process. Processes that a test starts through it end with the test."""
    with Deployment(tmp_path) as instance:
        yield instance


@pytest.fixture
def site(deployment):
    with Site(deployment) as instance:
        yield instance
        instance.shutdown()


@pytest.fixture
def browser():
    with Browser() as instance:
        yield instance


@pytest.fixture(scope="session")
def sample_path(tmp_path_factory):
    """6 s of H.264 and AAC at 4 Mbit/s, with a keyframe every second."""
    return encode_sample(tmp_path_factory.mktemp("sample") / "sample.ts", duration_s=6)


@pytest.fixture(scope="session")
def long_sample_path(tmp_path_factory):
    """120 s of the same kind, for tests that end before the stream does."""
    return encode_sample(tmp_path_factory.mktemp("sample") / "long_sample.ts", duration_s=120, size="128x72")


@pytest.fixture
def publisher(deployment, long_sample_path):
    """A publisher that is streaming to five seeders of `deployment`."""
    deployment.start_seeders(5)
    process = deployment.start_publisher(long_sample_path)
    process.wait_for_events("published")
    return process
