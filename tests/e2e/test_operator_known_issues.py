"""Expected failures of the verdicts."""
import json

import pytest

from processes import run_braidcast


@pytest.mark.xfail(reason="existing scenario files rely on a max_skip_ratio of 0.5 to permit refusals", strict=True)
def test_high_skip_limit_does_not_permit_unstarted_viewers(tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text("""
        name = "full"
        seed = 1
        duration_s = 15
        stream = {bitrate_kbps = 4000}
        seeders = [{name = "edge", count = 4, upload_cap_mbps = 50}]
        viewers = [{name = "all", count = 60, join_s = [0, 2], rtt_ms = 20, max_skip_ratio = 0.9}]
        """)
    result = run_braidcast("sim", scenario_path, "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["unstarted_viewers"] == 0 or result.returncode == 1
