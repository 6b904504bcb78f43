# A member could cast a ballot whose change they never saw

**How it showed.** A replica left a withdrawal out of its list. The page went on without a second opinion if that took over 1.5 s, or took it from the same group's issuer under another name.
`hustings vote` asked only once, before the review, and cast "For" on a motion that was reworded meanwhile. It also sent a ballot that had stalled days earlier without showing it again.

**The cause.** Nothing proves that a list of changes is whole, so it takes two groups' word. The time limit was meant to keep an outage from stopping members, but no ballot is saved with fewer nodes anyway.

**The fix.** At Cast the page waits, however long, for one replica and two issuers, or else [a majority of replicas](../../voting/bugs/cut-off-replicas-hide-a-change.md). The Go wallet asks the replicas again just before the claim, needs a majority's answers, and asks once more if the claim took over 30 s.
The command reviews a stored ballot again if the paper has any change. The load generator makes the page's new requests.

**The officer alone could change a ballot on its way.** A change needed the registrars only once the log held a ballot. So the officer could reverse a motion while the first ballots were in flight, or held up by the intake nodes.
We found that while checking the argument below, which fails without it. In version 4 a change needs every registrar from the opening on, and the vectors hold both checkers to that.
The cost is that one registrar can block a change between the opening and the first ballot, and that the officer can no longer correct alone an open poll that nobody has used.
To spare that, we tried asking for the registrars only once the open poll had a claim. A tester then showed that the officer alone could change the paper between the first members' last question and the first claim, so we went back.
That rule would do if devices also looked for changes after their claim. We did not try that.

**What is left, and why no fix is possible.** A change can come between a device's last question and the logging of its ballot, and two groups together can hide one. The ballot then counts under a wording that its member did not see.
`TestABallotOnItsWayIsNotSavedAfterAChange` shows the first, and is expected to fail.

1. A member can press Cast and close the page, which sends the ballot and does not wait. The network may delay that request for any time, and the officer cannot know that it exists. So no change can wait for it.
2. If a change is logged first, the board must save that ballot or refuse it. Nobody else can make another, since only the device has the credential's key, and it has gone.
3. A ballot could carry the number of changes that its device saw, and the log could refuse one that is behind. That loses the vote of every such member, in all contests, for a corrected comma in one of them.
4. Saving it gives exactly the count that logging it one entry before the change gives, and such earlier ballots do count. That is what every registrar agrees to: the count passes over a withdrawn candidate, and a correction applies to the ballots cast before it.
5. A device from which a change was hidden has had the same answers as one that asked before the change, and so sends the same bytes. The board cannot tell a liar's victim from a delayed ballot, and must treat both alike.
   A time limit after the change only moves the loss in point 3 to ballots that are delayed for longer. The number would also give liars a way to mark a chosen member's ballot, by hiding a change from that member alone.

So the choice is between this and lost votes, and we keep the votes. A device can only ask more parties, and it already asks as many as must be running for a ballot to be saved.

A tester of the clients saw that those seconds could be a whole outage of the intake nodes, through which the command went on sending. It now asks for changes again before each further round,
and after one it stops and says that an earlier try may have been saved (`TestABallotIsNotSentAgainAfterAChangeInAnOutage`). The page now [does the same](released-ballot-sent-again.md).

A second tester of the clients suspended the command in its pause before the cast, and it cast untold on waking. It looked at its clock before the pause, and at one that stops while a machine sleeps.
It now looks after the pause, and at the wall clock too (`TestAVoteThatWasSuspendedInItsPauseLooksForChanges`, which failed without the fix).

**Tests.** The three on hidden withdrawals and one replica's word in `web/client/liars.test.ts`, `TestTheCommandCastsNoBallotThatChangedDuringItsReview`, `TestTheCommandReviewsAStalledBallotAgainAfterAChange`
and `TestAVoterDoesNotTakeOneReplicasWordOnThePoll`.

**The cost.** One more connection to an issuer for each member, and Cast waits for the slower of two.

**Since version 5** [the claim names the changes](../../voting/claims-name-changes.md), and no ballot is recalled. That closed what this file left open.
