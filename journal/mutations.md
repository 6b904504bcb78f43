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
