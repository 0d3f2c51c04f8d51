"""Consecutive streams on one pool."""
from players import start_server_viewer
from processes import allocate_address


def test_viewer_keeps_its_pool_for_the_next_stream(deployment, sample_path, long_sample_path):
    bootstrap_seeder = deployment.start_seeders(4)[0]
    viewer = start_server_viewer(deployment, "--http", allocate_address(), "--seeders", bootstrap_seeder.address)
    publisher = deployment.start_publisher(sample_path)
    viewer.wait_for_events("played", 1)
    bootstrap_seeder.kill()
    assert publisher.wait(30) == 0
    viewer.wait_for_log("the stream has ended")
    played_count = len(viewer.read_events("played"))
    publisher = deployment.start_publisher(long_sample_path)
    viewer.wait_for_events("played", played_count + 1)
    segments = [event["segment"] for event in viewer.read_events()]
    assert segments == sorted(set(segments))
    assert publisher.read_events("published")[0]["segment"] in segments
