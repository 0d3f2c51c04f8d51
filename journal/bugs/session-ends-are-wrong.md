# The audience report gave sessions the wrong end

Found by two independent tests, and by a trial of the guide.

| test | symptom | cause |
| --- | --- | --- |
| `audience_report_hides_viewer_limit` | 9 of 18 sessions that the viewer limit ended had `left`. | One seeder's refusal is final, and that seeder may have had none of the session's reports. |
| `one_wrong_clock_reports_sessions_as_expired` | Up to 12 of 16 sessions that played on had `expired`. | Any denial overrode the newest record. |
| the guide's step 10 | A revocation was dated 2 to 4 s early. | A record has the time of its last report. |

**Fix.** A viewer's final report states the refusal that has ended it, in extension 70. A seeder records the time from the last report to a denial. The reader applies a session's
latest denial only if the session has ended within 5 s of it, which covers the 1.5 s for which a viewer doubts refusals, and the 2 s between reports in logs without that time.

**Cost.** Three bytes in the last request of a refused viewer, and the field `end_delay_ms` in the log. A seeder of 0.4.0 skips the extension and logs `left`.

**Tests.** `SessionLogTest.ViewerLimitIsTheEndOfEachExcessSession`, `AudienceReportTest.DenialEndsASessionOnlyIfThatDidNotContinue`.
