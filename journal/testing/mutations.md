# Do the tests notice when a safety check is removed?

A check that no test depends on can be lost in any later edit. So 73 safety checks in the code of version 2 were each weakened in turn,
by one small edit, and the tests were run on the result. A model that had not written the code chose the edits by reading it. They
are not a random sample, and the TypeScript was not mutated.

**The tests caught 64. The other nine now each have a test,** which was seen to fail under its edit. None of the nine was a fault in the
product: the check was there and right.

## Method

`go test -overlay` swaps in the edited file, so the source on disk never changes. Each edit first met the tests of the one to
four packages nearest to it. A survivor in the protocol or the issuer then met those of `voter` and `audit`, and the one in the
notary those of the board. The rehearsals, the command line's scripts and the browser tests were not run, and might have caught
more. The reasons below for why an edit survived come from reading the tests.

| area | edits | survived | examples of the edits |
| --- | --- | --- | --- |
| standing checkpoints | 6 | 0 | one replica or witness too few; a provisional head stands; a cosignature is not verified |
| following the log | 3 | 2 | a step's root is not compared |
| signed addresses | 3 | 0 | the signature leaves out the role; a missing node is allowed |
| witnesses | 5 | 0 | no consistency proof; it cosigns though its head was not stored |
| the notary | 3 | 1 | it signs what is not durable; it believes a peer's checkpoint |
| issuers | 8 | 3 | a claim's proof is not checked; registrars' signatures are not checked; one key signs for every class |
| classes | 6 | 0 | a claim may name another class; the classes share one key generation; excess is counted over all classes |
| boxes and weights | 6 | 2 | a box of 19 is allowed; every weight is 1 |
| withdrawals and corrections | 3 | 0 | a withdrawal after the close; a restarted mixer forgets withdrawals |
| changes to the roll | 6 | 0 | the approval ignores the roll's hash; one registrar can remove a member |
| slices | 5 | 0 | the weighted sum is not compared; a slice is blamed though its shares were wrong |
| pins and saved state | 4 | 0 | a second list is decrypted; the saved poll's MAC is not checked |
| admission | 3 | 0 | no limit on waiting entries; a passing refusal is remembered |
| set-up | 12 | 1 | the officer's key is not pinned; a reused invitation is not noted |

## The survivors

| edit | why no test noticed | new test |
| --- | --- | --- |
| An issuer signs a claim that is not its slot's first. | In the tests' forks, the issuer usually stopped earlier, when it failed to read the other branch. A branch of the same length needs no reading, and then this check is the only defence. | `TestAReceiptFromABranchOfTheSameLengthGetsNoSecondCredential` |
| An issuer hands out its share although the others declined. | The same: the others usually failed before they could decline. | `TestAnIssuerKeepsItsShareWhenTheOthersDeclineToSign` |
| A restarted issuer ignores its own stored checkpoint. | The other issuers' checkpoints had the same effect. | `TestAnIssuerThatRestartsAloneRefusesAnotherBranch` |
| An issuer does not check the hash of a chunk of the roll. | The lying replicas lied only about the log. With this edit they could have put their own keys on the roll. | `TestAChunkFromTheReplicasMustHaveItsHash` |
| A short step of the log may leave a checkpoint that the reader must agree with. | Other checks refused the branches that the tests used. | `TestATailTakesNoStepAwayFromACheckpointThatItMustAgreeWith` |
| A replica does not verify a witness's cosignature. | No test's witness sent a cosignature that was invalid. One such witness could have spoiled every receipt that needs witnesses. | `TestABadCosignatureDoesNotCount` |
| A small box is allowed if only its last class has open votes. | No test had a small box in which only some classes have open votes. | `TestASmallBoxIsAllowedOnlyIfAllItsClassesHaveOpenVotes` |
| An amendment may take the roll past the limit on total weight. | The limit was tested alone, since a log that reaches it needs ten million members. | `TestAnAmendmentMayNotMakeTheRollTooHeavy` |
| The set-up server takes a changed card after the manifest is made. | No test tried it. | `TestACardCannotChangeOnceThereIsAManifest` |

The first two show a test whose strength depended on timing. `TestAForkYieldsNoMoreCredentialsThanSlots` missed both edits in the
first run and caught both in a later one. It does not wait for the issuers to read their branches, and the new tests do.

## What went wrong in the method

The first run reported all four edits of the slices that reach the checker as caught by one test about forks. That test was failing
without any edit, at that commit. The four were run again on a later commit, together with an edit that changes only a comment, and
each was then caught by another test. A run of mutations needs such a control, and needs the name of the test that failed.

## Version 3

Another model made 110 such edits to what is new since `5cb1a39`, 96 in Go and 14 in TypeScript, by the same method. It again chose them by reading. The TypeScript was edited in a copy of the tree.
Each batch had a control that changed only a comment, or nothing, and passed.

**The tests caught 87. The other 23 now each have a test,** which was seen to fail under its edit. None of the 23 was a fault in the product.

| area | edits | survived |
| --- | --- | --- |
| the equations S5 to S15 | 11 | 0 |
| a pair's transcript, Q3, Q4 and the weights | 10 | 0 |
| the chain, Q1, Q2 and checking every link | 13 | 1 |
| a partner's pins, waits and deadline | 7 | 2 |
| hops by column | 5 | 0 |
| decrypting, and decrypting ahead | 3 | 0 |
| roots and the isogeny | 6 | 2 |
| consent | 5 | 0 |
| signed holding | 5 | 2 |
| the new rules of consensus | 6 | 3 |
| the issuer's saved log and second opinion | 4 | 1 |
| moves and restoring a party | 8 | 3 |
| the poll's clock | 3 | 2 |
| the roll and the help desk | 4 | 1 |
| the set-up | 4 | 2 |
| checking the hosts | 2 | 0 |
| the second checker | 8 | 1 |
| the page | 6 | 3 |

| edit that survived | new test |
| --- | --- |
| Any published list counts as the pair's own, in either checker. | two records in `v3/checker.json`, named "publishing another list…" |
| A partner's proof is not pinned. | `TestAPartnerReleasesOneProofWhateverItsSalt` |
| A stored output is believed without its seal. | `TestAStoredOutputIsBelievedOnlyForItsOwnAttempt` |
| A root need not put its point on the curve. | `TestARootMustPutItsPointOnTheCurve` |
| Hashes are added on the wrong curve. | `TestWeighingBeforeTheIsogenyGivesTheSameSum` |
| A replica signs for a roll whose keys are malformed. | `TestNoReplicaSignsForARollWhoseKeysAreMalformed` |
| A false answer goes into a certificate. | `TestAFalseAnswerSpoilsNoCertificate` |
| Three of five are enough to apply a batch. | `TestThreeOfFiveAreNotEnoughWhileTheOtherTwoFollow` |
| A peer stands aside whatever it has applied. | `TestAPeerStandsAsideOnlyIfItHasAppliedNothingElse` |
| An admission counts from anyone. | `TestAnAdmissionCountsOnlyFromALeaderThatAnotherFollows` |
| An issuer passes on a replica's short list of changes. | `TestAnIssuerPassesOnNoListThatLacksWhatItHasRead` |
| Whoever names a party's key gets the peer addresses. | `TestOnlyAPartyGetsThePeerAddresses` |
| A restored party believes its first replica's address book. | `TestARestoredPartyTakesNoAddressOnOneReplicasWord` |
| `hustings restore` ignores `--fingerprint`. | a step in `TestGuidesJoining` |
| The officer's stop does not wait for fresh answers. | `TestTheOfficersStopWaitsForFreshAnswersFromTheOtherNodes`, which the rule's author added meanwhile |
| One replica's backlog is taken for the majority's. | `TestTwoReplicasCannotShortenTheOthersBacklog` |
| A clerk's session never ends. | `TestASessionEnds` |
| A registrar agrees with other slots. Any party may leave a digest of the roll. | `TestARegistrarPublishesOnlyOnceTheOtherHasTheSameSlots` |
| The frame takes orders from anyone. | `frame.test.ts` |
| A file's hash is not compared. | `client.test.ts` |
| The second opinion may come from the first replica's group. | `poll.test.ts` |

### What went wrong this time

- Two edits seemed caught, by tests of version 1 that had nothing to do with them. Those had met [a real fault](../mix/trials/cryptography-review.md#version-3), and the edits count as survivors.
- Three of the new tests did not fail under their edits at first. Twice a later check refused the same input, so those tests now call the earlier one directly. And one record told only the Go checker from its edit.
- Some edits were caught only by a test that ran out of time, which on a machine this busy is weak evidence. For one, a node that goes on after its party has moved, there is now `TestANodeStopsOnceItsPartyHasMoved`.
- The simulation's default seeds missed the three edits to consensus. `make planted` finds a bug like the first with a seed of its own.

## The last changes of version 3

A third model made 37 edits to the checks that were added or moved after `c9be8e2`, by the same method. Each met only the tests of the nearest one to three packages, so the checkers' vectors
and the rehearsals might have caught more. A control passed in the packages of the rules, the saved log, the timetable and the registrar.

**The tests caught 22. The other 15 now each have a test,** which was seen to fail under its edit. None of the 15 was a fault in the product.

| area | edits | survived |
| --- | --- | --- |
| the rules of the mix, the custodians and the backups | 12 | 4 |
| the mixer's saved log | 5 | 1 |
| the suspect and the election timer | 4 | 2 |
| the replicas' streams | 4 | 3 |
| the last call | 4 | 1 |
| files that are written once | 2 | 1 |
| the registrar and the officer | 4 | 3 |
| a broken invariant, and holders with one number | 2 | 0 |

| edit that survived | new test |
| --- | --- |
| A mixer's decryptions may have any numbers, and so have no limit. | `TestAMixersDecryptionsAreNumberedInOrderUpToALimit` |
| The votes for one move count towards the next. | `TestEachMoveOfAMixerNeedsAMajorityOfItsOwn` |
| The first box's digests let a slice into any box. | `TestASliceWaitsForTheDigestsOfItsOwnBox` |
| The first mixer's backup counts for all. | `TestEveryMixerOwesABackupOfItsOwn` |
| A mixer goes on saving after the close. | `TestNothingIsSavedFromTheCloseOn` |
| A deposed leader can raise a term alone. | `TestADeposedLeaderCannotRaiseATermAlone` |
| Every term doubles the timer, however short. | `TestTermsInQuickSuccessionDoubleTheTimerOnce` |
| The end of any stream counts as the peer's death. | `TestOnlyTheEndOfTheHeartbeatsStreamIsADisconnection` |
| The queue of news has no limit. | `TestQueueIsBounded`, now for every lane |
| A replica endorses before it has joined. | `TestAReplicaEndorsesOnlyOnceItHasJoined` |
| The officer's end waits for the other nodes' answers. | `TestTheOfficersEndWaitsForNoAnswer` |
| A call that loses the race to write a pin goes on with its own value. | `TestOnceGivesTheValueOfACallThatCameFirst` |
| A struck member who is named gets a code. | `TestAMemberWhoCannotVoteGetsNoCodeByName` |
| The logo's hash is not compared. | `TestAReplicaCannotPutItsOwnPictureInTheLetters` |
| The officer signs an end before the closing time. | `TestAFederationsElection`, which had been content with the board's refusal in the same words |

Two of the 22 were caught only by tests that then waited until their time ran out: a saved log that is not deleted at the close, and a node that goes on after a broken invariant.
