"""A seeded sample of the search over links that change within the specified ranges, in the simulator."""
import json
import subprocess

import pytest

from processes import BRAIDCAST, REPOSITORY


# In the first three, a longer route once passed for a fading link.
@pytest.mark.parametrize("seed", [232, 355, 501, *range(1, 10)])
def test_changing_links_cost_no_segment(seed, tmp_path):
    subprocess.run([REPOSITORY / "bench/search_scenarios.py", "--braidcast", BRAIDCAST, "--ranges", "links",
                    "--first-seed", str(seed), "--count", "1", "--output-directory", tmp_path], check=True)
    result = json.loads((tmp_path / "results.jsonl").read_text())
    assert result["viewer_segments"] > 2000
    assert result["skipped_segments"] == 0
