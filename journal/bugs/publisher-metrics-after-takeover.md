# Takeovers raised false critical alerts

Found by an independent test of the operator tools (`lossless_takeover_raises_unpublished_alert`,
`encoder_outage_reports_no_holders`).

**Cause.** A publisher counted the segments that its successor published as lost. It reported 0 holders for a segment of
an earlier epoch, which seeders no longer acknowledge.

**Fix.** A discarded segment counts when the same epoch commits a later one. An unknown holder count is NaN.

**Test.** tests/unit/publisher/statistics_test.cpp.
