# The report on a valid token said that it was revoked

Found by an independent test (`renewed_session_is_reported_as_revoked`): a viewer renewed after a revocation, and left within 5 s.

**Cause.** `SessionTable` kept one denial for each session, and applied it to the last period, whatever its token.

**Fix.** Denials are kept by session ID and token ID. It costs 8 bytes for each denial.

**Test.** `AudienceReportTest.DenialOfAnEarlierTokenDoesNotEndARenewedSession`.
