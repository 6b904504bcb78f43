# A member could cast a ballot whose change they never saw

**How it showed.** A replica left a withdrawal out of its list. The page went on without a second opinion if that took over 1.5 s, or took it from the same group's issuer under another name.
`hustings vote` asked only once, before the review, and cast "For" on a motion that was reworded meanwhile. It also sent a ballot that had stalled days earlier without showing it again.

**The cause.** Nothing proves that a list of changes is whole, so it takes two groups' word. The time limit was meant to keep an outage from stopping members, but no ballot is saved with fewer nodes anyway.

**The fix.** At Cast the page waits, however long, for one replica and two issuers, or else [a majority of replicas](cut-off-replicas-hide-a-change.md). The Go wallet asks the replicas again just before the claim, needs a majority's answers, and asks once more if the claim took over 30 s.
The command reviews a stored ballot again if the paper has any change. The load generator makes the page's new requests.

**What is left.** Two groups together can still hide a change, and a change can come in the seconds between the question and the cast. A ballot that carried the number of changes that its device saw would close both. That needs a new format, and has not been built.
`TestABallotOnItsWayIsNotSavedAfterAChange` shows the second, and is expected to fail.

A tester of the clients saw that those seconds could be a whole outage of the intake nodes, through which the command went on sending. It now asks for changes again before each further round,
and after one it stops and says that an earlier try may have been saved (`TestABallotIsNotSentAgainAfterAChangeInAnOutage`).

**Tests.** The three on hidden withdrawals and one replica's word in `web/client/liars.test.ts`, `TestTheCommandCastsNoBallotThatChangedDuringItsReview`, `TestTheCommandReviewsAStalledBallotAgainAfterAChange`
and `TestAVoterDoesNotTakeOneReplicasWordOnThePoll`.

**The cost.** One more connection to an issuer for each member, and Cast waits for the slower of two.
