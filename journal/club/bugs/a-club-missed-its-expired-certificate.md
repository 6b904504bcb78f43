# A club closed on its members once its certificate had expired

Found by a tester of whole elections, a model. Release 5.0.0 has it too.

**How it showed.** A renewal failed shortly before the closing time. No member could connect, but `/can-vote` said `ok`, and the club closed and declared.

**Cause.** A club asks its own URL in place of the replica's probe, so it missed [that probe's fix](../../closing/bugs/an-old-connection-hid-an-outage.md), and kept one connection. After a visitor had vouched for the URL, it checked nothing at all.

**Fix.** It now uses the probe too, which makes new connections. A club that cannot reach its own URL checks its certificate. Such a club still cannot see a dead proxy or a lost name.

**Tests.** `TestAClubNoticesThatNoMemberCanConnect` and `TestAVisitedClubWatchesItsCertificate`.
