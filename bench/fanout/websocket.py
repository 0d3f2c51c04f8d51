"""Seeders that accept WebSocket over TLS, and `load` viewers that use it."""

from fanout.braidcast import UNLIMITED_CAP_MBPS, list_core_sets, start_load, start_pool
from fanout.links import LinkRange, start_access_links
from fanout.testbed import Deployment, Testbed


def start_websocket(testbed: Testbed, viewer_count: int, links: LinkRange) -> Deployment:
    networks = start_access_links(testbed, links)
    pool = start_pool(testbed, list_core_sets(testbed), UNLIMITED_CAP_MBPS, uses_websocket=True)
    return start_load(testbed, pool, viewer_count, networks=networks)
